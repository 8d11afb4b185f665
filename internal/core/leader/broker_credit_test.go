package leader

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/broker"
)

func TestTheBrokerRestsAfterALateStepOnlyOnACrowdedHost(t *testing.T) {
	for _, crowded := range []bool{false, true} {
		l := solo(t)
		m := l.member
		m.Condition.Crowded = crowded
		step := brokerStep{Proposal: &broker.Proposal{Record: make([]byte, 100_000), Feeds: 1000}, at: m.Now}
		step.ahead = l.brokerCredit.spend(step.Proposal, m.Now)
		m.Now += 600 * time.Millisecond
		if l.creditBroker(&step); l.brokerHasCredit() == crowded {
			t.Errorf("crowded is %v, and so is whether the broker may go on at once", crowded)
		}
		if m.Now += time.Second; !l.brokerHasCredit() {
			t.Errorf("crowded is %v, and the broker still rests after a second", crowded)
		}
	}
}

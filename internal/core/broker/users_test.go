package broker

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
)

// journal/bugs/broker-odd-id-voids-rules.md
func TestAnOddClientIdVoidsOnlyItsOwnRuleAndEscapesNoDenial(t *testing.T) {
	for _, allows := range []bool{true, false} {
		rules := []record.BrokerRule{{Filter: "lamp/%c/#", Pattern: true, Write: allows}, {Filter: "log", Write: true}}
		b := &Broker{users: map[string]*record.BrokerUser{"lamp": {Rules: rules}}}
		s := &session{terms: terms{Hello: hello{User: "lamp", Client: "+"}}}
		if log, other := b.mayWrite(s, "log"), b.mayWrite(s, "lamp/other/set"); log != allows || other {
			t.Errorf("behind a pattern that allows (%v), it may write its log (%v) and to another lamp (%v)", allows, log, other)
		}
	}
}

package edge

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

func (h *home) listsRestart() bool {
	return strings.Contains(fmt.Sprint(h.losses().Unseen), "may have restarted")
}

// See journal/bugs/mqtt-quick-second-crash.md.
func TestACrashJustAfterABrokersStartIsAPossibleLoss(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t, "persistence true", "persistence_location "+t.TempDir()+"/", "sys_interval 1")
	h := up(t, 1, subscriber, broker.URL)
	h.listen(broker, "button", "0", "0")
	h.outage(func() {
		broker.Save()
		broker.Burst("button", 1, 50)
		broker.Restart()
		broker.Burst("button", 51, 51)
	})
	equal(t, h.recv("out", 1), "51")
	h.eventually("a possible loss is listed", h.listsRestart)
}

func TestAnUptimeThatRulesARestartOutListsNone(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t, "sys_interval 1")
	uptimes := broker.Subscribe("$SYS/broker/uptime")
	await := func(count int) {
		for range len(uptimes) + count {
			receive(t, uptimes)
		}
	}
	await(5)
	h := up(t, 1, subscriber, broker.URL)
	for n := range 2 {
		h.listen(broker, "button", fmt.Sprint(n), fmt.Sprint(n))
		if await(2); h.listsRestart() {
			t.Fatalf("the possible losses are %+v", h.losses().Unseen)
		}
		if n == 0 {
			h.outage(func() {})
		}
	}
}

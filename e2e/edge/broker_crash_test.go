package edge

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// By default the retained uptime can be 10 s old, and the report must wait as long for a live one.
func TestACrashIsReportedAtTheBrokersDefaultInterval(t *testing.T) {
	testkit.Long(t)
	if testkit.Short() {
		t.Skip("it waits for the broker's uptime")
	}
	t.Parallel()
	broker := testbroker.Start(t, "persistence true", "persistence_location "+t.TempDir()+"/")
	receive(t, broker.Subscribe("$SYS/broker/uptime"))
	h := up(t, 3, subscriber, broker.URL)
	h.listen(broker, "button", "0", "0")
	h.awaitWhole()
	time.Sleep(7 * time.Second) // An earlier crash can go unseen: journal/bugs/mqtt-quick-second-crash.md.
	h.outage(func() {
		broker.Save()
		broker.Burst("button", 1, 50)
		broker.Restart()
		broker.Burst("button", 51, 51)
	})
	equal(t, h.recv("out", 1), "51")
	if report := h.recv("errors", 1)[0]; !strings.Contains(report, "has restarted") {
		t.Fatalf("the error stream has %s", report)
	}
}

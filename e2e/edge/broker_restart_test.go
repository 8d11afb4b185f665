package edge

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// See journal/bugs/mqtt-out-misses-restart.md.
func TestAnOutputThatStartsJustAfterItsBrokerWaitsForSubscribers(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	h := up(t, 1, lampOutput, broker.URL, "")
	h.hostOf("lamp")
	h.send(1, 1)
	time.Sleep(10 * time.Second) // The lamp is slower to return.
	select {
	case got := <-broker.Subscribe("lamp"):
		equal(t, []string{got}, "lamp 1")
	case <-time.After(10 * time.Second):
		t.Error("the command did not wait for its lamp")
	}
}

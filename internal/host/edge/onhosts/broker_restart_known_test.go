package onhosts

import (
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// See journal/bugs/mqtt-out-misses-restart.md.
func TestAnOutputWithManyTopicsWaitsForSubscribersAfterAPowerCut(t *testing.T) {
	const unheard, lamps = "the command did not wait for its lamp", 500
	t.Parallel()
	broker := testbroker.Start(t)
	if known.Bug(t, unheard) {
		return
	}
	h := up(t, 1, `input "in" { type = int }
		mqtt_out "lamp" {
			from   = in
			broker = %q
			topic  = "lamp/${value}"
		}`, broker.URL)
	host, all := h.hostOf("lamp"), broker.Subscribe("lamp/#")
	h.send(1, lamps)
	for range lamps {
		receive(t, all)
	}
	time.Sleep(time.Second)
	h.signal(host, syscall.SIGKILL)
	broker.Stop()
	broker.Restart()
	h.restart(host)
	h.eventually("the host is back", func() bool { return h.status().Majority })
	h.send(lamps, lamps)
	time.Sleep(10 * time.Second) // The lamp is slower to return.
	select {
	case <-broker.Subscribe("lamp/#"):
	case <-time.After(10 * time.Second):
		t.Error(unheard)
	}
}

package onhosts

import (
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// See journal/bugs/mqtt-out-misses-restart.md.
func TestAnOutputThatStartsJustAfterItsBrokerWaitsForSubscribers(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	h := up(t, 1, `input "in" { type = int }
		mqtt_out "lamp" {
			from   = in
			broker = %q
			topic  = value == 2 ? "unread" : "lamp"
		}`, broker.URL)
	host, lamp := h.hostOf("lamp"), broker.Subscribe("lamp")
	h.send(1, 1)
	equal(t, []string{receive(t, lamp)}, "lamp 1")
	time.Sleep(time.Second)
	h.signal(host, syscall.SIGKILL)
	broker.Stop()
	broker.Restart()
	h.restart(host)
	h.eventually("the host is back", func() bool { return h.status().Majority })
	h.send(2, 3)                 // The first must not hold up the second.
	time.Sleep(10 * time.Second) // The lamp is slower to return.
	select {
	case got := <-broker.Subscribe("lamp"):
		equal(t, []string{got}, "lamp 3")
	case <-time.After(10 * time.Second):
		t.Error("the command did not wait for its lamp")
	}
}

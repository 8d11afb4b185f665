package onhosts

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

func TestAnOutputThatStartsJustAfterItsBrokerWaitsForSubscribers(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	h := up(t, 1, lampOutput, broker.URL, "")
	h.hostOf("lamp")
	h.send(1, 1)
	time.Sleep(time.Second) // The lamp is slower to return.
	equal(t, []string{receive(t, broker.Subscribe("lamp"))}, "lamp 1")
}

package edge

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

func TestAnOutputThatHasYetToPublishNoticesItsBrokersRestart(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t)
	h := up(t, 1, lampOutput, broker.URL, "")
	lamp := broker.Subscribe("lamp")
	h.send(1, 1)
	equal(t, []string{receive(t, lamp)}, "lamp 1")
	h.deploy(lampOutput, broker.URL, `expiry = "1h"`)
	h.hostOf("lamp")
	time.Sleep(2 * time.Second) // The output is idle, and its probes are over.
	broker.Stop()
	broker.Restart()
	h.send(2, 2)
	time.Sleep(time.Second) // The lamp is slower to return.
	equal(t, []string{receive(t, broker.Subscribe("lamp"))}, "lamp 2")
}

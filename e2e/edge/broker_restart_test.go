package edge

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// See journal/bugs/mqtt-out-misses-restart.md.
func TestAnOutputThatStartsJustAfterItsBrokerWaitsForSubscribers(t *testing.T) {
	testkit.Long(t)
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

func TestAHomeStaysHealthyWhileAnOutputThatNobodyReadsWaitsForSubscribers(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, setting := range map[string]string{"without an expiry": "", "with an expiry": `expiry = "10m"`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := up(t, 1, lampOutput, testbroker.Start(t).URL, setting)
			h.hostOf("lamp")
			h.send(1, 3)
			time.Sleep(timing.TroublePatience + 4*time.Second)
			if troubles := h.status().Troubles; len(troubles) > 0 {
				t.Errorf("its troubles are %+v", troubles)
			}
		})
	}
}

// See journal/bugs/expired-command-counts-as-done.md.
func TestACommandThatExpiresWhileItWaitsForASubscriberIsReported(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := up(t, 1, lampOutput, testbroker.Start(t).URL, `expiry = "2s"`)
	h.hostOf("lamp")
	h.send(7, 7)
	var failure record.Failure
	must(t, json.Unmarshal([]byte(h.recv("errors", 1)[0]), &failure))
	if failure.Component != "lamp" || !strings.HasPrefix(failure.Cause, "expired") || string(failure.Value) != `{"payload":"7","request":7,"topic":"lamp"}` {
		t.Errorf("%s has failed on %s: %s", failure.Component, failure.Value, failure.Cause)
	}
}

package mqtt_test

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

// See journal/bugs/mqtt-quick-second-crash.md.
func TestARestartJustAfterTheLastStartIsReported(t *testing.T) {
	if known.Bug(t, "the restart went unreported") {
		return
	}
	r := rig.New(t, intInput, "mqtt://hub.example", `"a"`)
	uptime(r, 108, 0, true, 0) // It started at 100, and has yet to publish a second uptime.
	uptime(r, 111, 0, true, 0) // It started again at 110.
	uptime(r, 120, 10, false, 0)
	if !strings.Contains(strings.Join(r.Emitted, ""), "has restarted") {
		t.Errorf("the restart went unreported: %q", r.Emitted)
	}
}

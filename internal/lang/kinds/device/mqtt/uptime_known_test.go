package mqtt_test

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

// See journal/bugs/mqtt-quick-second-crash.md.
func TestARestartASecondAfterTheLastStartIsReported(t *testing.T) {
	if known.Bug(t, "the restart went unreported") {
		return
	}
	r := rig.New(t, intInput, "mqtt://hub.example", `"a"`)
	uptime(r, 100, 0, true, 0)
	uptime(r, 102, 0, true, 0) // It started again at 101.
	uptime(r, 111, 10, false, 0)
	if !strings.Contains(strings.Join(r.Emitted, ""), "has restarted") {
		t.Errorf("the restart went unreported: %q", r.Emitted)
	}
}

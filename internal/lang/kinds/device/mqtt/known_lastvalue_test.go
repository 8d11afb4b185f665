package mqtt_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// journal/bugs/stale-retained-fills-gate.md
func TestANewGateDoesNotStartFromAStaleRetainedMessage(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	if known.Bug(t, "the gate is shut") {
		return
	}
	s := listen(t, broker, broker.URL, "")
	broker.Publish("a", "21", false)
	s.SaveUntil("21")
	s.Stop()
	source := fmt.Sprintf(is21, broker.URL, `"a"`)
	if !slices.Contains(gated(t, source, source, s.Start().Next().Value), `"open"`) {
		t.Error("the gate is shut, though the last message that counted was 21")
	}
}

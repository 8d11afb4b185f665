package mqtt_test

import (
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

// See journal/bugs/retained-edit-repeats.md.
func TestAnEditOfWhichRetainedMessagesCountRepeatsNoneOfVeryMany(t *testing.T) {
	if t.Parallel(); known.Bug(t, "came again: [4096]") {
		return
	}
	const input = `mqtt_in "it" { ; broker = "mqtt://hub.example" ; topic = "a/+" ; type = int ; retained = %q ; }`
	const topics = 4097
	r := rig.New(t, input, "ignore")
	r.State["flagged"] = component.Int(1)
	for n := range topics {
		r.Hear(`{"payload":"%d","topic":"a/%[1]d","retained":true,"duplicate":false}`, n)
	}
	r = r.Edited(input, "changed")
	r.Emitted = nil
	for n := range topics {
		r.Hear(`{"payload":"%d","topic":"a/%[1]d","retained":true}`, n)
	}
	if len(r.Emitted) > 0 {
		t.Errorf("these came again: %v", r.Emitted)
	}
}

package ledger

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// See journal/bugs/burst-to-a-screen-is-dropped.md.
func TestADisplayKeepsABurstOnlyWhileAScreenHasItAndNotForEver(t *testing.T) {
	const keep, burst = shape.DisplayKeep, 100
	r, p := newRig(t), program()
	for name, count := range map[string]uint64{"door": keep, "camera": 1} {
		p.Components = append(p.Components, shape.Component{
			Name: name, Kind: "display", Edge: shape.Output, Outbox: "string", Needs: []string{shape.Display}, From: []shape.Link{{Component: in}}, KeepCount: count,
		})
	}
	r.must(record.Command{Deploy: &record.Deploy{Program: p}})
	door, camera := r.Graph.Outbox("door"), r.Graph.Outbox("camera")
	move := func(session uint64) {
		for _, display := range []int{door, camera} {
			r.must(record.Command{Screens: []record.ScreenMove{{Flow: r.Flows[display].ID, Session: session, Awaited: session != 0}}})
		}
	}
	ring := func() {
		for _, display := range []int{door, camera} {
			rings := pack(slices.Repeat([]string{"ring"}, burst)...)
			r.AppendValues(display, rings)
			r.speculative.AppendValues(display, rings)
		}
	}
	expect := func(when string, got, want uint64) {
		if got != want {
			t.Errorf("%s, the values up to %d go, and not those up to %d", when, got, want)
		}
	}
	ring()
	move(7)
	ring()
	expect("on a screen", r.Outlived(door, r.Time+int64(timing.ScreenPatience)), burst-keep)
	expect("on a screen that is too slow", r.Outlived(door, r.Time+int64(timing.ScreenPatience)+1), 2*burst-keep)
	expect("with a small keep", r.Gone(camera), 2*burst-1)
	move(0)
	expect("once the screen has closed", r.Gone(door), 2*burst-keep)
}

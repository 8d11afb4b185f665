package ledger

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/trace"
)

func TestAPanicInATraceCostsNoValue(t *testing.T) {
	r := newRig(t)
	r.accept(r.send(r.open("", 1), 1, "a"))
	step := r.through("a")
	note := trace.Note{Component: count, Deed: trace.Deed{Facts: trace.Linked}, Seq: 1}
	step.Notes = note.Append(trace.Begin(nil, 1<<20), &trace.Deed{})
	// Only a trace looks up the names of ports. The graph may be shared, so it is mended afterwards.
	ports := r.Graph.Components[in].Ports
	r.Graph.Components[in].Ports = nil
	defer func() { r.Graph.Components[in].Ports = ports }()
	r.accept(r.step(step))
	want(t, r.values(r.Graph.Outbox("lamp")), "a")
	if r.Mishap == nil || r.Err() != nil {
		t.Errorf("the mishap is %v, and the ledger's error %v", r.Mishap, r.Err())
	}
}

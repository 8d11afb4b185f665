package ledger

import (
	"slices"
	"strings"
	"testing"
)

func TestARoughBacklogNeedsNoDisk(t *testing.T) {
	r := newRig(t)
	sender, inbox := r.open("", 1), r.Graph.Nodes[in].Inbox
	// Earlier values of another size must not count toward the mean.
	for round, value := range []string{"a", strings.Repeat("b", 1000), "c"} {
		values := slices.Repeat([]string{value}, 100)
		_ = r.send(sender, uint64(100*round+1), values...)
		checkpoint := r.BeginCheckpoint()
		if err := checkpoint.Write(r.disk); err != nil {
			t.Fatal(err)
		}
		r.EndCheckpoint(checkpoint)
		for ; len(values) > 0; values = values[25:] {
			r.state = nil
			if got, waiting := r.RoughBacklog(inbox), len(pack(values...)); got != int64(waiting) {
				t.Fatalf("got %d bytes, want %d", got, waiting)
			}
			r.state = r.disk
			_ = r.step(r.through(values[:25]...))
		}
	}
}

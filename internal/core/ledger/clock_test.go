package ledger

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestACorrectionDoesNotAgeWhatAnOutputKeeps(t *testing.T) {
	for _, by := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		r, p := newRig(t), program()
		p.Components = append(p.Components, shape.Component{
			Name: "out", Kind: "output", Edge: shape.Output, Outbox: "string", From: []shape.Link{{Component: in}}, KeepFor: time.Hour,
		})
		r.must(record.Command{Deploy: &record.Deploy{Program: p}})
		out := r.Graph.Outbox("out")
		r.AppendValues(out, pack("kept"))
		r.View.Clock = r.View.Clock.After(&view.Plan{Epoch: r.View.Plan.Epoch + 1, Retiming: &view.Retiming{By: int64(by)}})
		for _, c := range []struct {
			age   time.Duration
			first uint64
		}{{59 * time.Minute, 1}, {61 * time.Minute, 2}} {
			if first := r.Outlived(out, r.Time+int64(by+c.age)) + 1; first != c.first {
				t.Errorf("corrected by %v: after %v the first value kept is %d", by, c.age, first)
			}
		}
	}
}

package edge

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A successor starts its command on the word of the last report. A host that has never seen a command under this name
// cannot know that the tenure before its own had none.
func TestAnySourceReportsItsEndOnlyOnceEarlierTenuresHaveEnded(t *testing.T) {
	for name, c := range map[string]struct {
		exact        bool
		lasts, delay time.Duration
	}{
		"just after a cut":   {false, time.Second, sourceLease - time.Second},
		"long after a cut":   {false, time.Minute, 0},
		"after a clean stop": {true, time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, shape.Component{Edge: shape.Source}, component.Instance{})
			w.ends = []record.Loss{{Component: "it", Tenure: 1, Exact: c.exact}}
			w.plan(view.Tenure{ID: 2, Host: here})
			w.run(c.lasts)
			w.plan(view.Tenure{ID: 3, Host: view.Host{Member: 2}})
			w.run(c.delay)
			equal(t, "early reports", w.losses, nil)
			w.run(2 * leaseMargin)
			equal(t, "reports", w.losses, []record.LossReport{{Tenure: 2}})
		})
	}
}

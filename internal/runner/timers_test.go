package runner

import (
	"math"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/ledger"
)

type almanac struct{ component.Forward }

func (almanac) Begin(component.Context) error { return nil }
func (almanac) KeepsDates()                   {}

func TestACorrectedTimeMovesDurationsButNotDates(t *testing.T) {
	r := &Runner{Config: Config{Clock: ledger.Clock{Corrections: []ledger.Correction{{Before: 5, By: 100}}}}}
	for _, c := range []struct {
		processor component.Processor
		epoch     uint64
		due, want int64
		begun     bool
	}{
		{component.Forward{}, 4, 1000, 1100, true},
		{component.Forward{}, 5, 1000, 1000, true},
		{component.Forward{}, 4, math.MaxInt64, math.MaxInt64, true},
		{almanac{}, 4, 1000, 1000, false},
		{almanac{}, 5, 1000, 1000, true},
	} {
		u := &unit{runner: r, instance: &component.Instance{Processor: c.processor}, begun: true}
		if got := u.corrected(c.due, c.epoch); got != c.want || u.begun != c.begun {
			t.Errorf("%T from epoch %d: due at %d, begun %v; want %d, %v", c.processor, c.epoch, got, u.begun, c.want, c.begun)
		}
	}
}

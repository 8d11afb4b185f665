package ledger

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
)

func TestALongRefusalOfASourceMakesOneExactReport(t *testing.T) {
	r := newRig(t)
	tenure := r.View.Tenures["sensor"].ID
	giveUp := func(last uint64) record.Command {
		return record.Command{Counted: &record.LossReport{Tenure: tenure, Last: last, Refused: true}}
	}
	for _, last := range []uint64{2, 5, 5, 2} {
		r.must(giveUp(last))
	}
	r.restart()
	want(t, r.troubles(), "lost sensor 5 taken on a")
	r.must(record.Command{Dismiss: &record.Dismiss{}})
	r.must(giveUp(6))
	want(t, r.troubles(), "lost sensor 1 taken on a")
	want(t, r.Sender(tenure).LostAmong(1, 6), record.Range{First: 1, Last: 6})

	r.host.Boot++
	r.replan()
	if _, rejection := r.command(giveUp(7)); rejection == nil {
		t.Error("an ended tenure gave up a reading")
	}
	r.must(record.Command{Counted: &record.LossReport{Tenure: tenure, Last: 8}})
	want(t, []uint64{r.LossOf(tenure).First}, 7)
	want(t, r.troubles(), "lost sensor 3 taken on a")
}

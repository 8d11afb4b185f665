package ledger

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
)

func TestNoNumberOfOtherReportsErasesALoss(t *testing.T) {
	const others = 3 * judge.MaxLosses
	for name, other := range map[string]record.Loss{
		"clean stops on the same host": {Host: "a", First: 1, Exact: true},
		"crashes":                      {Host: "b", First: 1},
		"certain losses":               {Host: "b", First: 1, Last: 1, Exact: true},
		"unseen losses":                {Unseen: "a gap"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.must(record.Command{KeepReports: &struct{}{}})
			cutOff := r.View.Tenures["sensor"].ID
			r.host.Boot++
			r.replan()
			other.Component = "other"
			for range others {
				r.AddLoss(other)
			}
			r.restart()
			r.must(record.Command{Counted: &record.LossReport{Tenure: cutOff, Last: 4}})
			want(t, r.troubles()[:1], "lost sensor 4 taken on a")

			told := uint64(len(r.Losses) - 1)
			for _, sum := range r.SummedLosses {
				told += sum.Count
			}
			if len(r.Losses) > judge.MaxLosses+len(r.Accounts) || !other.Over() && told != others {
				t.Errorf("%d reports are listed, and %d of the others are told of", len(r.Losses), told)
			}
			cleared := r.must(record.Command{Dismiss: &record.Dismiss{Component: "other"}}).Dismissed
			if other.Certain() && cleared[0].Count != others || len(r.SummedLosses) > 0 {
				t.Errorf("a dismissal cleared %+v, and left %+v", cleared, r.SummedLosses)
			}
			want(t, r.troubles(), "lost sensor 4 taken on a")
		})
	}
}

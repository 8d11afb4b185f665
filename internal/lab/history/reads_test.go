package history_test

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

func TestReadsAreJudgedByWhatWasConfirmedBeforeThem(t *testing.T) {
	type register = *history.Register
	for name, c := range map[string]struct {
		want history.Rule
		tell func(register)
	}{
		"the first value":             {none, func(r register) { r.Read("a")(0) }},
		"a value not yet confirmed":   {none, func(r register) { r.Confirmed(1); r.Read("a")(2) }},
		"a confirmation during it":    {none, func(r register) { showed := r.Read("a"); r.Confirmed(2); showed(1) }},
		"reads that overlap":          {none, func(r register) { showed := r.Read("a"); r.Read("b")(2); showed(1) }},
		"older than a confirmation":   {history.StaleRead, func(r register) { r.Confirmed(2); r.Confirmed(1); r.Read("a")(1) }},
		"older than an earlier read":  {history.StaleRead, func(r register) { r.Read("b")(2); r.Read("a")(1) }},
		"a value that was never sent": {history.Phantom, func(r register) { r.Read("a")(3) }},
		"a value that was refused":    {history.Phantom, func(r register) { r.Never(2); r.Read("a")(2) }},
		"a value refused afterwards":  {history.Phantom, func(r register) { r.Read("a")(2); r.Never(2) }},
	} {
		s := newStory(t, workload.Reference, 1, 8)
		r := s.Register("mode")
		r.Writing(2)
		c.tell(r)
		summary, got := s.Summary(), none
		if len(summary.First) > 0 {
			got = summary.First[0].Rule
		}
		if got != c.want || summary.Violations > 1 || summary.Reads == 0 {
			t.Errorf("%s: %d reads gave %v, want %q", name, summary.Reads, summary.First, c.want)
		}
	}
}

package history_test

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

func TestAllThatIsShownOfADiaryMustAgree(t *testing.T) {
	type diary = *history.Diary
	pages := func(numbers ...uint64) (all []history.Entry) {
		for i, n := range numbers {
			all = append(all, history.Entry{N: n, Page: uint64(i + 1)})
		}
		return all
	}
	dated := func(second int64) []history.Entry {
		return []history.Entry{{N: 1, Page: 1, Time: time.Unix(second, 0)}}
	}
	// 1, 2 and 5 are saved, 3 is refused, and nothing is known of 4.
	for name, c := range map[string]struct {
		want history.Rule
		tell func(diary)
	}{
		"with the unknown":         {none, func(d diary) { d.Whole("a", pages(1, 2, 4, 5)) }},
		"without the unknown":      {none, func(d diary) { d.Whole("a", pages(1, 2, 5)) }},
		"with it, then without":    {history.Disagreement, func(d diary) { d.Whole("a", pages(1, 2, 4)); d.Whole("b", pages(1, 2, 5)) }},
		"a saved one left out":     {history.Missing, func(d diary) { d.Whole("a", pages(1, 5)) }},
		"a page left out":          {history.Missing, func(d diary) { d.Whole("a", append(pages(1, 2), history.Entry{N: 5, Page: 4})) }},
		"a number twice":           {history.Repeated, func(d diary) { d.Whole("a", pages(1, 1, 2)) }},
		"a page twice":             {history.Repeated, func(d diary) { d.Whole("a", append(pages(1), pages(2)...)) }},
		"a refused one":            {history.Phantom, func(d diary) { d.Whole("a", pages(1, 2, 3)) }},
		"one never sent":           {history.Phantom, func(d diary) { d.Whole("a", pages(1, 2, 5, 6)) }},
		"one refused afterwards":   {history.Phantom, func(d diary) { d.Whole("a", pages(1, 2, 4)); d.Never(4) }},
		"a time that stays":        {none, func(d diary) { d.Saw("a", pages(1)[0]); d.Whole("a", dated(7)); d.Whole("b", dated(7)) }},
		"a time that moves":        {history.Disagreement, func(d diary) { d.Whole("a", dated(7)); d.Saw("a", pages(1)[0]); d.Whole("b", dated(8)) }},
		"a true sum":               {none, func(d diary) { d.Summed("a", 3, 6) }},
		"a sum with a page twice":  {history.WrongResult, func(d diary) { d.Summed("a", 4, 9) }},
		"a true trace":             {none, func(d diary) { d.Traced("a", pages(1)[0], []uint64{1, 1}) }},
		"a trace of another value": {history.WrongResult, func(d diary) { d.Traced("a", pages(1)[0], []uint64{2, 1}) }},
		"a backup with more":       {none, func(d diary) { d.Restored("a", 2, pages(1, 2, 5)) }},
		"a backup with less":       {history.Missing, func(d diary) { d.Restored("a", d.NewestSaved(), pages(1, 2)) }},
	} {
		s := newStory(t, workload.Reference, 1, 8)
		d := s.Diary("annals")
		d.Writing(5)
		d.Saved(1)
		d.Saved(2)
		d.Never(3)
		d.Saved(5)
		c.tell(d)
		summary, got := s.Summary(), none
		if len(summary.First) > 0 {
			got = summary.First[0].Rule
		}
		if got != c.want || summary.Violations > 1 {
			t.Errorf("%s gave %v, want %q", name, summary.First, c.want)
		}
	}
}

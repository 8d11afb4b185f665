package upgrade

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestEventsCountOnlyBeyondWhatRestartsAndThePastExplain(t *testing.T) {
	began := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for what, c := range map[string]struct {
		// old is the count over the hour before, and added gives the further ones by each second of the trial.
		old    uint64
		added  func(second uint64) uint64
		counts bool
	}{
		"a burst at the restart":          {added: func(uint64) uint64 { return 50 }},
		"a quiet port's first line":       {added: func(s uint64) uint64 { return min(s/10, 1) }},
		"a burst at another host's":       {added: func(s uint64) uint64 { return 50 * (s / 30) }},
		"a faulty device, as before":      {old: 1800, added: func(s uint64) uint64 { return s / 2 }},
		"every value":                     {added: func(s uint64) uint64 { return s / 4 }, counts: true},
		"every value, after one long ago": {old: 1, added: func(s uint64) uint64 { return s / 4 }, counts: true},
	} {
		before, kinds := Outlook{Up: []view.MemberID{1, 2, 3}}, []record.TroubleKind{record.Failed}
		if c.old > 0 {
			before.Troubles = kinds
		}
		tally, trouble := newTally(began, before), ""
		for second := range uint64(60) {
			s := seen("HHH", true)
			s.View.Plan.Epoch = 1 + second/30
			if count := c.old + c.added(second); count > 0 {
				s.troubles, s.Troubles = kinds, record.Troubles{{Kind: record.Failed, Component: "meter", Count: count, Since: began.Add(-time.Hour).UnixNano()}}
			}
			if trouble = s.trouble(before) + tally.rising(s, began.Add(time.Duration(second)*time.Second)); trouble != "" && !c.counts {
				break
			}
		}
		if (trouble != "") != c.counts {
			t.Errorf("%s gave %q", what, trouble)
		}
	}
}

func TestTheBrokersReportsCountOnlyOnceItHasGivenUpOnLostDevices(t *testing.T) {
	began, before := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), Outlook{Up: []view.MemberID{1, 2, 3}}
	// Three devices lose their host and stay away. The reports after 100 s have another cause.
	reports := map[int]uint64{5: 4, 10: 3, 65: 3, 100: 3}
	tally, count := newTally(began, before), uint64(0)
	for second := range 110 {
		s := seen("HHH", true)
		s.View.Plan.Epoch = 1
		if count += reports[second]; count > 0 {
			s.Troubles = record.Troubles{{Kind: record.Failed, Component: record.BrokerName, Count: count}}
		}
		if trouble := tally.rising(s, began.Add(time.Duration(second)*time.Second)); (trouble != "") != (second >= 100) {
			t.Fatalf("second %d gave %q", second, trouble)
		}
	}
}

package upgrade

import (
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/broker"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

const (
	// aftermath is how long after a new plan events are put down to it.
	aftermath = 2 * time.Second
	// lateEvents more may follow at each component, as when a quiet serial port gives its first, partial line.
	lateEvents = 1
	// paceMargin times its earlier pace is still usual for a component that had such events before the trial.
	paceMargin = 4
)

// isEvent tells the troubles that count past events, and stay until the owner has seen them, from lasting conditions.
// Any restart can cause such an event, whatever the binary.
func isEvent(kind record.TroubleKind) bool {
	return slices.Contains([]record.TroubleKind{record.Failed, record.Lost, record.Dropped, record.InDoubt, record.Overtaken}, kind)
}

// series is one kind of event at one component.
type series struct {
	kind      record.TroubleKind
	component string
}

// tally follows one Body's events through a trial, to find those that neither a restart nor the Body's past explains.
type tally struct {
	began  time.Time
	before Outlook
	// pace has the events a second from before the trial.
	pace map[series]float64
	// base has the counts as of calm, which is the end of this epoch's aftermath.
	epoch uint64
	calm  time.Time
	base  map[series]uint64
}

func newTally(began time.Time, before Outlook) *tally {
	return &tally{began: began, before: before, pace: map[series]float64{}}
}

// rising takes in how the Body looks now, and says which events count against the binary, if any do.
func (t *tally) rising(s sight, now time.Time) (trouble string) {
	if s.View.Plan.Epoch != t.epoch || !s.Majority || s.deserted(t.before) {
		t.epoch, t.calm = s.View.Plan.Epoch, now.Add(aftermath)
	}
	base := map[series]uint64{}
	for _, seen := range s.Troubles {
		old := slices.Contains(t.before.Troubles, seen.Kind)
		if !isEvent(seen.Kind) || old && seen.Since == 0 { // Without a date, nobody knows what is usual.
			continue
		}
		of, since := series{seen.Kind, seen.Component}, time.Unix(0, seen.Since)
		if _, known := t.pace[of]; !known && old && since.Before(t.began) {
			t.pace[of] = (float64(seen.Count) - 1) / now.Sub(since).Seconds()
		}
		calm := t.calm
		if seen.Component == record.BrokerName {
			calm = calm.Add(broker.Aftermath)
		}
		if base[of] = min(t.base[of], seen.Count); now.Before(calm) {
			base[of] = seen.Count
		}
		usual := lateEvents + paceMargin*t.pace[of]*max(now.Sub(calm), 0).Seconds()
		if float64(seen.Count-base[of]) > usual || !old && !s.deserted(t.before) && s.failedWithin(seen) {
			trouble = fmt.Sprintf("one of its Bodies has the trouble `%s`, more than a restart explains", seen.Kind)
		}
	}
	t.base = base
	return trouble
}

// failedWithin reports whether values failed in a component that touches no device, where a restart fails none.
func (s sight) failedWithin(seen record.Trouble) bool {
	if seen.Kind != record.Failed || s.program == nil {
		return false
	}
	c, found := s.program.Index(seen.Component)
	return found && s.program.Components[c].Edge == shape.Inner
}

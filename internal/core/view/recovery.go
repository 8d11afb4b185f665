package view

import (
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// UntilVersion is the first whose recoveries have Until.
const UntilVersion = 7

// Recovery is what a release must know of how its Body began.
type Recovery struct {
	// Since is the last epoch of the last ancestor that acted.
	Since uint64 `json:"since"`
	// Undated is set if the calendar was before the ancestor's last record, so that nobody knows how long ago that was.
	Undated bool `json:"undated,omitempty"`
	// Until is the time of the last record that the recovery had, or 0 if that is not known.
	Until int64 `json:"until,omitempty" since:"7"`
}

func (v *View) LastRecovery() Recovery {
	if v.Recovery == nil {
		return Recovery{Since: v.Inherited}
	}
	return *v.Recovery
}

// RecoveryAfter is that of a Body which is recovered from this one, whose last record has the time last.
func (v *View) RecoveryAfter(last, now int64) *Recovery {
	r := Recovery{Since: v.Plan.Epoch}
	if v.Held || v.Recovery != nil {
		r = v.LastRecovery()
	}
	r.Undated = r.Undated || now < last-int64(timing.ClockTolerance)
	return &r
}

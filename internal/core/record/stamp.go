package record

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// StampsSince is the first version in which the time can move on within a log entry. See journal/timers-on-time.md.
const StampsSince = 6

// Stamp returns the record that gives the rest of its entry a later time.
func Stamp(at int64) []byte { return wire.AppendInt([]byte{KindStamp}, at) }

// StampAge is how long before a value was sent its time may be, in a Body of a version.
func StampAge(v version.Number) time.Duration {
	if v < StampsSince {
		return timing.HoldTime
	}
	return timing.StampTime
}

// TimerSlack is the most that StampAge has been for any value whose wait may still run.
func TimerSlack(v *view.View) time.Duration {
	if v.OldStamps {
		return timing.HoldTime
	}
	return StampAge(v.Version)
}

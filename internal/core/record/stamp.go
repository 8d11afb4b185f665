package record

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// StampsSince is the first version in which the time can move on within a log entry. See journal/timers-on-time.md.
const StampsSince = 6

// Stamp returns the record that gives the rest of its entry a later time.
func Stamp(at int64) []byte { return wire.AppendInt([]byte{KindStamp}, at) }

// TimerSlack is how long before it was sent the time may be of any value whose wait may still run.
func TimerSlack(v *view.View) time.Duration {
	if v.OldStamps {
		return timing.HoldTime
	}
	return timing.StampTime
}

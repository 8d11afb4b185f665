package credit

import (
	"cmp"
	"time"
)

const (
	// leastIntake keeps a step worth its record, and mostIntake within one message.
	leastIntake = 256
	mostIntake  = 256 << 10
)

// Intake is how many bytes of values a runner takes on at once: what it can work through in its slice of the
// host's loop. So no Body keeps the others waiting for long, however dear its values or slow its host.
// Its zero value is ready.
type Intake struct{ size int }

// Size returns the bytes for the next round.
func (i *Intake) Size() int { return cmp.Or(i.size, leastIntake) }

// Worked takes the bytes that a round took on, and the time that it took for them. Cheap values may be followed by dear ones, so it at most doubles.
func (i *Intake) Worked(bytes int, took, slice time.Duration) {
	if bytes > 0 {
		i.size = min(max(adjust(i.Size(), within(slice, took, bytes), took <= slice), leastIntake), 2*i.Size(), mostIntake)
	}
}

package runner

import (
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const (
	// callBytes bounds what one call adds to a step, and largeCallBytes its large values, which the step only names.
	callBytes, largeCallBytes = 24 << 20, 96 << 20
	estimatedBytes            = 512 << 10
	// maxKeyBytes bounds a state key or a timer's name.
	maxKeyBytes = 4 << 10
	// A value whose estimated size is past hopelessBytes is not encoded to find the true one.
	hopelessBytes = 8 * shape.MaxValueBytes
	// Each report counts as reportBytes of what a call may make.
	reportBytes = 64 << 10
)

// scope is the part of a component.Context that is the same on the loop and apart: the time, and the limits of a call.
type scope struct {
	unit *unit
	// origin is that of the call, which sees the time now. ringing is set if it is for a timer.
	origin  record.Origin
	now     int64
	ringing bool
	// bytes is about how much the call has made. Of that, large is in values that travel as blobs.
	bytes, large int
	scratch      []byte
	evaluator    component.Evaluator
}

// begin readies the scope for a call, at the present time.
func (s *scope) begin(origin *record.Origin, present int64) {
	s.origin, s.now, s.ringing = *origin, s.unit.timeAt(origin.Now, present), false
	s.bytes, s.large, s.evaluator.Spent = 0, 0, 0
}

// ring makes the call one for a timer, which is never early.
func (s *scope) ring(alarm *ring) { s.now, s.ringing = max(s.now, alarm.earliest), true }

// orderOf returns the place of a timer among the origins.
func (s *scope) orderOf(due int64) int64 {
	switch {
	case s.unit.live:
		return max(due, s.now) - int64(s.unit.runner.Margin)
	case s.ringing && due > s.now && !s.unit.runner.graph.Components[s.unit.index].Delays: // whose timers end with its queue
		return max(due, s.now+int64(leastTick))
	}
	return due
}

func (s *scope) Now() time.Time { return time.Unix(0, s.now) }

func (s *scope) Evaluator() *component.Evaluator {
	s.evaluator.Now = s.now
	return &s.evaluator
}

func (s *scope) Stamp(at time.Time) component.Stamp {
	return component.Stamp{Nanos: unixNano(at), Epoch: int64(s.unit.runner.Plan.Epoch)}
}

func (s *scope) When(stamp component.Stamp) time.Time {
	r, epoch := s.unit.runner, uint64(stamp.Epoch)
	at := r.Clock.Corrected(stamp.Nanos, epoch)
	if epoch != r.Plan.Epoch && s.unit.live {
		at = r.withMargin(at)
	}
	return time.Unix(0, at)
}

// unixNano saturates where Time.UnixNano would wrap a far future into the past.
func unixNano(at time.Time) int64 { return int64(at.Sub(time.Unix(0, 0))) }

func (s *scope) port(port int) *window {
	if port < 0 || port >= len(s.unit.instance.Ports) {
		refuse("the component has no port %d", port)
	}
	return s.unit.outlets[port]
}

func (s *scope) outbox() *window {
	if s.unit.instance.Outbox == nil {
		refuse("the component has no outbox")
	}
	return s.unit.outlets[len(s.unit.outlets)-1]
}

func (s *scope) checkStateKey(key string) {
	if s.unit.instance.State == nil {
		refuse("the component declares no state")
	}
	checkKey(key)
}

func checkKey(key string) {
	if len(key) > maxKeyBytes {
		refuse("a key of %d bytes is over the limit of %d", len(key), maxKeyBytes)
	}
}

func (s *scope) measureEmitted(w *window, v component.Value) int {
	if s.unit.fine {
		s.spend(originBytes + len(s.origin.Path))
	}
	if s.unit.instance.Effect != nil && w == s.outbox() {
		return s.measure(w.valueType, v, value.Wrapping)
	}
	return s.measure(w.valueType, v, 0)
}

func (s *scope) measureStored(v component.Value) {
	s.measure(s.unit.instance.State, v, value.Wrapping)
}

// measure pays for a value and returns its size: estimated, which can be out by four times either
// way, until the call comes near enough to a limit for that to matter. It may pass those by spare.
func (s *scope) measure(t *component.Type, v component.Value, spare int) int {
	size := v.Size()
	if size > value.MaxItems && v.CountItems() > value.MaxItems+spare {
		refuse("%w", value.ErrTooManyItems)
	}
	if s.unit.instance.Unchecked && size <= hopelessBytes {
		if err := t.CheckType(v); err != nil {
			refuse("the component made a value that does not have its type: %w", err)
		}
	}
	if s.bytes+size > estimatedBytes && size <= hopelessBytes {
		s.scratch = t.Append(s.scratch[:0], v)
		size = len(s.scratch)
	}
	if size > shape.MaxValueBytes+spare {
		refuse("a value of %d bytes is over the limit of %d MiB", size, shape.MaxValueBytes>>20)
	}
	if size > max(s.unit.runner.LargeBytes, estimatedBytes) {
		s.large += size
	}
	s.spend(size)
	return size
}

func (s *scope) spend(bytes int) {
	if s.bytes += bytes + 1; s.bytes-s.large > callBytes {
		refuse("one value led to more than %d MiB of output and state", callBytes>>20)
	} else if s.large > largeCallBytes {
		refuse("one value led to more than %d MiB of large values", largeCallBytes>>20)
	}
}

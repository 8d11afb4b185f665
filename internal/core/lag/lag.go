// Package lag tells how long a member waits for its host, whether that is slow, crowded, or short of the
// processor. It sets itself an alarm, and notes how late the round comes.
//
// Lag decides where the lead and the work go, and never what the Body accepts.
package lag

import (
	"cmp"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// Level is how a member's host keeps up. It is coarse and sticky, since each change is announced.
type Level int

// The levels. A member with little to do is Prompt. One whose host only has too much to do is no worse than Busy: its
// work would make any other host as late. Each step of Hunger past HeldUp adds a level.
const (
	Prompt Level = iota
	Busy
	Slow
	// Starved is beyond what hosts do to each other when they overload one machine, which moving their work does not mend.
	Starved = Slow + 3
)

// Pull is how strongly work is drawn to this level from another. A single step draws nothing, so that work does not go to and fro.
func (l Level) Pull(from Level) int {
	switch {
	case from >= Starved && from-l > 2:
		return timing.StarvedHaste
	case from-l >= 2:
		return 1
	}
	return 0
}

// Hunger is how much something other than its own work holds a host up.
type Hunger int

// A host is HeldUp if it waits for a core at all, as most do on a busy machine, and Starving if its work takes
// twice its time on the processor. Each further step doubles that.
const (
	Fed Hunger = iota
	HeldUp
	Starving
	MostHunger = Starving + 3
)

const (
	// Values flow if flowBytes of messages come in flowSamples. A trickle is not worth waking for.
	flowBytes, flowSamples = 16 << 10, 8
	// A host that is held up gets fewer messages, so it cannot go by their bytes. It is measured once they have
	// come for steadyTime with no gap of over steadyGap, which the greetings that announce its level cannot keep up.
	steadyTime, steadyGap = flowSamples * timing.LagInterval, 2 * timing.LagInterval
	// The mean follows about the last weight samples. None counts for more than longest, so a burst soon fades.
	weight  = 8
	longest = 5 * timing.SlowLag
	// Where many busy Bodies share a host, alarms are sharedRest further apart. They were a fifth of its members' rounds.
	sharedRest = 3 * timing.LagInterval
)

// Meter follows one member's lag. Its zero value is ready.
type Meter struct {
	// bytes have come since heardAt, and buy samples.
	bytes, samples int
	heardAt        time.Duration
	// Messages have come steadily from steadyFrom until steadyTo.
	steadyFrom, steadyTo time.Duration

	due, spacing, mean time.Duration
	level              Level
	hunger             Hunger
	// stalledAt is when its disk was last seen to be stalled, or 0.
	slowUntil, stalledAt time.Duration
}

// Hear counts a message.
func (m *Meter) Hear(bytes int, now time.Duration) {
	if now-m.steadyTo > steadyGap {
		m.steadyFrom = now
	}
	if m.steadyTo = now; now-m.heardAt > flowSamples*timing.LagInterval {
		m.bytes, m.heardAt = 0, now
	}
	if m.bytes += bytes; m.bytes >= flowBytes {
		m.bytes, m.heardAt, m.samples = 0, now, flowSamples
	}
}

// Compare has the member measured even on a trickle, because it may be chosen over one that is Slow.
func (m *Meter) Compare(now time.Duration) {
	if now-m.heardAt <= flowSamples*timing.LagInterval {
		m.samples = flowSamples
	}
}

// Poll is for the start of each round. Alarms are unevenly spaced, so that they keep in step with no load.
func (m *Meter) Poll(round *timing.Round, hunger Hunger, shared bool) {
	if m.hunger = hunger; hunger != Fed && m.steadyTo-m.steadyFrom >= steadyTime && round.Now-m.steadyTo <= steadyGap {
		m.samples = flowSamples
	}
	if m.due != 0 && round.Due(m.due) {
		if m.sample(min(round.Now-m.due, longest)); hunger == Fed {
			m.level = min(m.level, Busy)
		}
		if m.due, m.samples = 0, m.samples-1; m.samples == 0 {
			m.mean, m.level = 0, Prompt
		}
	}
	if m.due == 0 && m.samples > 0 {
		m.spacing = (m.spacing + timing.LagInterval*618/1000) % timing.LagInterval // the golden ratio
		if m.due = round.Now + timing.LagInterval/2 + m.spacing; shared && hunger < Starving {
			m.due += sharedRest
		}
		round.WakeAt(m.due)
	}
}

func (m *Meter) sample(late time.Duration) {
	m.mean += (late - m.mean) / weight
	m.level = min(max(m.level, levelOf(m.mean)), levelOf(m.mean+m.mean/2))
}

func levelOf(mean time.Duration) Level {
	switch {
	case mean >= timing.SlowLag:
		return Slow
	case mean >= timing.BusyLag:
		return Busy
	}
	return Prompt
}

// Mean is the recent wait.
func (m *Meter) Mean() time.Duration { return m.mean }

// Measures reports whether the member has enough to do for its Mean to be taken.
func (m *Meter) Measures() bool { return m.samples > 0 }

// Level is as measured. The hungriest hosts do not wait for their alarms, which take seconds to tell.
func (m *Meter) Level() Level {
	worse := Level(max(m.hunger-HeldUp, 0))
	if Slow+worse >= Starved {
		return Slow + worse
	}
	return m.level + worse
}

// Yield notes that the member gives up the lead for being Slow.
func (m *Meter) Yield(now time.Duration) { m.slowUntil = now + timing.SlowMemory }

// Stalled notes that the member's disk is. One that stalls again soon makes the member Slow for a good while.
func (m *Meter) Stalled(now time.Duration) {
	if since := now - m.stalledAt; m.stalledAt != 0 && since >= timing.StallTime && since < timing.SlowMemory {
		m.Yield(now)
	}
	m.stalledAt = now
}

// Announced is the level by which others should choose.
func (m *Meter) Announced(now time.Duration) Level {
	if now < m.slowUntil {
		return max(m.Level(), Slow)
	}
	return m.Level()
}

// Spell adds up the time for which work is pulled away, by the strength of that, less the time for which it is not. Its zero value is ready.
type Spell struct{ sum, at time.Duration }

// Note takes the Pull since the last call, and returns the sum.
func (s *Spell) Note(pull int, now time.Duration) time.Duration {
	elapsed := min(now-s.at, 2*timing.LagInterval) // nobody looked for longer
	s.sum, s.at = max(s.sum+elapsed*time.Duration(cmp.Or(pull, -1)), 0), now
	return s.sum
}

package tracer

import (
	"cmp"
	"time"

	"github.com/hearthnet/bodyline/internal/core/trace"
)

// pace allows a burst of values, and then one in each period. Its level is the time by which all so far are paid for.
type pace struct {
	every time.Duration
	burst uint64
}

var (
	// A connection within rare is always traced, and one within brisk while all such together are within crowd.
	rare  = pace{10 * time.Second, 4}
	brisk = pace{time.Second / 20, trace.Burst}
	crowd = pace{time.Second / 500, 2000}
	// Once the values that are fed to the runner pass flood, slow takes the place of brisk. Otherwise each
	// of a flood's many connections would be traced for a whole burst, as it begins and after each new plan.
	flood = pace{time.Second / 500, 128}
	slow  = pace{time.Second / 2, 4}
)

// rest is how long a flood must have ended before tracing begins again. Since untraced values count too, a
// flood pays for no samples.
const rest = 2 * time.Second

// recovery is how long after a flood's latest value a new plan traces nothing. Its meters know no rates yet, and it has a backlog to take.
const recovery = time.Second / 2

func (t *Tracer) recoveryEnd() int64 {
	return max(t.flood, t.overheard.level) - flood.span(flood.burst) - int64(rest-recovery)
}

// overheard follows the values that enter the whole Body. A host that inherits a flood has not been fed it.
type overheard struct {
	// So many had entered at a time, and level is that of the pace flood.
	entered   uint64
	at, level int64
}

// Overhear takes the time of the log's last entry, and now and then asks how many values had entered the Body by then.
func (t *Tracer) Overhear(now int64, entered func() uint64) {
	o := &t.overheard
	if time.Duration(now-o.at).Abs() < recovery/4 {
		return
	}
	// They are dated by the last look, so that those of a long absence do not pass for a flood.
	count := entered()
	flood.add(&o.level, o.at, count-min(count, o.entered))
	o.entered, o.at = count, now
}

func (t *Tracer) recovers(now int64) bool { return now < t.from && t.from <= now+int64(rest) }

func (p pace) span(count uint64) int64 { return int64(min(count, 1<<20)) * int64(p.every) }

// paidBy forgets a level far above any that add leaves, since the Body's time must have stepped back.
func (p pace) paidBy(level, now int64) int64 {
	if level > now+p.span(p.burst)+int64(2*rest) {
		return now
	}
	return max(now, level)
}

func (p pace) allows(level, now int64, count uint64) bool {
	return p.paidBy(level, now)+p.span(count) <= now+p.span(p.burst)
}

func (p pace) add(level *int64, now int64, count uint64) {
	*level = min(p.paidBy(*level, now)+p.span(count), now+p.span(p.burst)+int64(rest))
}

// Meter follows the rate of one connection, or of one component's timers.
type Meter struct{ rare, slow, brisk int64 }

// Traces take up to a quarter of what the Body may still store, as far as mostRoom, and nothing of less than leastRoom.
const leastRoom, mostRoom = 16 << 20, 256 << 20

// SetRoom says how many more bytes the Body may store, or 0 if that is not known.
func (t *Tracer) SetRoom(bytes int) { t.room = bytes }

func (t *Tracer) usableRoom() int { return min(cmp.Or(t.room, mostRoom), mostRoom) }

// share is what trace.Begin takes. A component may use it about four times over, and a list fits in a chunk of a snapshot.
func (t *Tracer) share() int { return min(t.usableRoom()/4/(4*len(t.instances)), t.chunkBytes) }

// Wants reports whether to trace the next of so many values that wait.
func (t *Tracer) Wants(m *Meter, now int64, waiting uint64) bool {
	if t == nil || t.usableRoom() < leastRoom || t.recovers(now) {
		return false
	}
	return rare.allows(m.rare, now, waiting) || t.keepsPace(m, now, waiting) && crowd.allows(t.crowd, now, 1)
}

func (t *Tracer) keepsPace(m *Meter, now int64, count uint64) bool {
	if flood.allows(t.flood, now, 0) {
		return brisk.allows(m.brisk, now, count)
	}
	return slow.allows(m.slow, now, count)
}

// Count follows values that were taken, traced or not. They were fed unless the same runner made them.
func (t *Tracer) Count(m *Meter, now int64, count int, fed bool) {
	if t == nil {
		return
	}
	if !t.recovers(now) {
		t.from = 0
	}
	n := uint64(count)
	if t.keepsPace(m, now, n) {
		crowd.add(&t.crowd, now, n)
	}
	if fed {
		flood.add(&t.flood, now, n)
	}
	rare.add(&m.rare, now, n)
	slow.add(&m.slow, now, n)
	brisk.add(&m.brisk, now, n)
}

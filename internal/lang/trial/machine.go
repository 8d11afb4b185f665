// Package trial runs a program on a virtual clock, with no Body, and checks it against cases.
//
// The components are the real ones. Sources and effects never run: a case feeds a source's inbox
// and reads an effect's outbox. State and values go through their binary form, as in a Body.
package trial

import (
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// maxCalls bounds one step of a case, so that a runaway loop ends in a message.
const maxCalls = 2_000_000

// outbox is the port number that stands for a component's outbox.
const outbox = -1

// stream is a port or an outbox.
type stream = shape.Link

type reader struct{ component, input int }

type delivery struct {
	reader
	value component.Value
	// origin has its turn and its birth. Its path is kept only while a block is away.
	origin record.Origin
	// branches counts what the timers that went just before it have emitted, since those share its place.
	branches int
}

// timer is the setting of one.
type timer struct {
	due  time.Time
	late record.Lateness
	// turn is when it is due, or was set if it was overdue by then.
	turn int64
}

// machine is one program with its state, timers and clock.
type machine struct {
	program   *shape.Program
	kinds     *component.Registry
	instances []component.Instance
	readers   map[stream][]reader

	now     time.Time
	state   map[slot][]byte
	timers  map[slot]timer
	heard   map[int][]byte // the last value of each inbox
	alarms  alarms
	pending []delivery
	calls   int
	random  *rand.ChaCha8
	stays   map[int]*stay

	// turns counts the values that have entered, and the timers that have fired.
	turns int64
	// lastSaved is the time of the latest value that has entered, or has had to wait.
	lastSaved int64
	// clocks has the latest time that each component has seen.
	clocks []time.Time
	away   *absence

	// arrivals and retained are the Body's broker's, oldest first.
	arrivals []arrival
	retained []retained

	// seen gathers the values on the streams that are its keys.
	seen   map[stream][]component.Value
	errors []string
	// hearsErrors is nil unless the program reads them.
	hearsErrors *shape.Listener
}

// slot is a state key or timer name of one component.
type slot struct {
	component int
	name      string
}

func newMachine(p *shape.Program, kinds *component.Registry, now time.Time) *machine {
	m := &machine{
		program: p, kinds: kinds, now: now, random: rand.NewChaCha8([32]byte{}), readers: map[stream][]reader{}, stays: map[int]*stay{},
		state: map[slot][]byte{}, timers: map[slot]timer{}, heard: map[int][]byte{}, seen: map[stream][]component.Value{},
	}
	m.hearsErrors, _ = p.Listeners()
	m.clocks = make([]time.Time, len(p.Components))
	for c, described := range p.Components {
		for input, link := range described.From {
			if link = link.Written(p.Components); !described.Twin { // nothing is ever stuck here
				m.readers[link] = append(m.readers[link], reader{c, input})
			}
		}
	}
	return m
}

// load builds every component afresh, as a host that takes over would.
func (m *machine) load() error {
	m.endStays()
	m.instances = program.Load(m.program, m.kinds)
	for _, instance := range m.instances {
		if instance.Err != nil {
			return instance.Err
		}
	}
	return nil
}

func (m *machine) send(c int, v component.Value) error {
	m.post(c, v)
	return m.advance(m.now)
}

func (m *machine) post(c int, v component.Value) {
	m.heard[c] = m.instances[c].Inbox.Append(nil, v)
	m.turns, m.lastSaved = m.turns+1, nanos(m.now)
	origin := m.present()
	origin.Seq = m.turns
	m.pending = append(m.pending, delivery{reader: reader{c, component.Inbox}, value: v, origin: origin})
}

// present is the origin of something that happens now.
func (m *machine) present() record.Origin {
	now := nanos(m.now)
	return record.Origin{Time: now, Now: now, Birth: bornAt(now)}
}

// advance runs everything that happens up to and including the time until.
func (m *machine) advance(until time.Time) error {
	if m.away != nil && !m.away.until.After(until) {
		if err := m.run(m.away.until); err != nil {
			return err
		}
		if err := m.comeBack(); err != nil {
			return err
		}
	}
	return m.run(until)
}

// run is advance, for a time in which no block comes back.
func (m *machine) run(until time.Time) error {
	for m.calls = 0; m.calls < maxCalls; {
		switch {
		case len(m.pending) > 0:
			next := m.pending[0]
			if overdue, any := m.overdue(next.component, m.timeFor(next.component, next.origin.Now)); any {
				m.ring(overdue, true)
				continue
			}
			m.pending = m.pending[1:]
			if !m.holdsValue(next) {
				m.perform(&call{component: next.component, origin: next.origin, emitted: next.branches}, func(ctx component.Context) error {
					return m.instances[next.component].Processor.Process(ctx, next.input, next.value)
				})
			}
		case m.takesTurn():
		case len(m.arrivals) > 0 && !m.isTimerDue():
			m.post(m.arrivals[0].input, m.arrivals[0].message)
			m.arrivals = m.arrivals[1:]
		case len(m.alarms) > 0 && !m.alarms[0].due.After(until):
			m.ring(heap.Pop(&m.alarms).(alarm), false)
		default:
			m.now = until
			return nil
		}
	}
	return fmt.Errorf("still busy after %d calls, at %s", maxCalls, m.now.Format(time.RFC3339))
}

// isTimerDue reports whether a timer goes before what is saved now.
func (m *machine) isTimerDue() bool { return len(m.alarms) > 0 && !m.alarms[0].due.After(m.now) }

// timeFor is the time that a component sees in a call with this Now. That never goes back.
func (m *machine) timeFor(c int, now int64) time.Time {
	if at := time.Unix(0, now); at.Before(m.now) && !m.isLive(c) {
		if m.clocks[c].After(at) {
			return m.clocks[c]
		}
		return at.In(m.now.Location())
	}
	return m.now
}

// overdue takes the first of a component's timers whose time has come. It goes before the next value, which
// must not cancel a wait that has ended.
func (m *machine) overdue(c int, now time.Time) (alarm, bool) {
	if _, timed := m.instances[c].Processor.(component.Waker); !timed {
		return alarm{}, false
	}
	first := -1
	var look func(i int)
	look = func(i int) {
		if i >= len(m.alarms) || m.alarms[i].due.After(now) {
			return
		}
		if m.alarms[i].component == c && (first < 0 || m.alarms.Less(i, first)) {
			first = i
		}
		look(2*i + 1)
		look(2*i + 2)
	}
	if look(0); first < 0 {
		return alarm{}, false
	}
	return heap.Remove(&m.alarms, first).(alarm), true
}

// ring fires a timer, which may have to go just before the first pending value.
func (m *machine) ring(a alarm, beforeValue bool) {
	t, set := m.timers[a.slot]
	if !set || !t.due.Equal(a.due) || m.holdsTimer(a) {
		return // it was cancelled or moved, or must wait
	}
	if delete(m.timers, a.slot); a.due.After(m.now) {
		m.now = a.due
	}
	m.turns++
	c, ended := &call{component: a.component, origin: a.origin(), ringing: true}, t.turn
	c.origin.Time, c.origin.Tie = t.turn, c.origin.Tie+uint64(uint32(m.turns))
	sharesPlace := beforeValue && m.away != nil
	if sharesPlace {
		c.origin, c.emitted = m.pending[0].origin, m.pending[0].branches
	}
	if m.isLive(a.component) && !m.instances[a.component].Paced {
		ended = nanos(m.now)
	}
	c.origin.Now, c.origin.Birth = nanos(m.seenBy(a)), t.late.Birth(view.Noted{At: ended})
	m.perform(c, func(ctx component.Context) error {
		waker, ok := m.instances[a.component].Processor.(component.Waker)
		if !ok {
			return errors.New("a timer fired, but the component handles none")
		}
		return waker.Wake(ctx, a.name, a.due)
	})
	if sharesPlace {
		m.pending[0].branches = c.emitted
	}
}

// alarm is one setting of a timer. It stays in the heap even if the timer is changed.
type alarm struct {
	slot
	due time.Time
}

// origin is the first that its call can have.
func (a alarm) origin() record.Origin {
	return record.Origin{Time: nanos(a.due), Seq: record.TimerSeq, Tie: uint64(a.component) << 32}
}

type alarms []alarm

func (h alarms) Len() int      { return len(h) }
func (h alarms) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *alarms) Push(a any)   { *h = append(*h, a.(alarm)) }

func (h alarms) Less(i, j int) bool {
	return cmp.Or(h[i].due.Compare(h[j].due), cmp.Compare(h[i].component, h[j].component), cmp.Compare(h[i].name, h[j].name)) < 0
}

func (h *alarms) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

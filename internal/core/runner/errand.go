package runner

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/component"
)

// errandTime is about how long an errand goes on starting calls, so that its results keep flowing.
const errandTime = 5 * time.Millisecond

// errand is some of a unit's calls, made apart from the loop. It is their component.Context. It reads
// the unit's state and timers, which stand still meanwhile, and changes neither: each call leaves
// a result, which the loop carries out as a call of its own.
type errand struct {
	scope
	// It makes the unit's first call, or else wakes it for alarms, or else gives it count values of inlet.
	begins bool
	first  func(component.Context) error
	alarms []setting
	inlet  *inlet
	input  int
	from   *component.Type
	values items
	count  int
	// made is the bytes of its results, and taken how many of those the loop has carried out.
	made, taken int

	// What its calls have changed so far, and how to take back the last one's part.
	state  map[string]content
	timers map[string]setting
	undo   []func()
	// The call in progress has done acts, and used keys. It has missed if one of those is not here.
	acts   []func(*call)
	keys   []string
	missed bool

	// mu guards the rest, and the errand's reading of its unit.
	mu sync.Mutex
	// The last of the calls that it has started may be running, and lacks keys if it has missed.
	started int
	running bool
	lacks   []string
	results []result
	// needs holds the keys of the calls that it could not finish.
	needs []string
	// long is set if the last call would have been too long for the loop.
	long bool
	// abandoned is set once the loop has stopped waiting. The errand must then leave the unit alone.
	abandoned bool
}

// content is how a key stands.
type content struct {
	value component.Value
	holds holding
}

// setting is how a timer stands.
type setting struct {
	name string
	due  int64
	set  bool
}

// result is what one call did, or why it failed.
type result struct {
	acts  []func(*call)
	bytes int
	err   error
}

var errAbandoned = errors.New("the call was given up")

// run is the only part of a Runner that is not on its loop.
func (e *errand) run() {
	clock := e.unit.runner.Link.Now
	e.state, e.timers = map[string]content{}, map[string]setting{}
	for n, began := 0, clock(); n < e.count && clock()-began < errandTime; n++ {
		if e.alarms != nil && e.overtaken(e.alarms[n]) || !e.attempt(n) {
			return
		}
	}
}

// overtaken reports whether an earlier call has changed an alarm's timer.
func (e *errand) overtaken(a setting) bool {
	_, changed := e.timers[a.name]
	return changed
}

// attempt makes call number n, and reports whether to go on. After one that has missed a key, the
// others are made only to learn theirs.
func (e *errand) attempt(n int) bool {
	e.mu.Lock()
	e.started, e.running = e.started+1, true
	e.mu.Unlock()
	e.bytes, e.acts, e.keys, e.undo, e.evaluator.Spent = 0, nil, e.keys[:0], e.undo[:0], 0
	err := guard(func() error { return e.call(n) })
	if err != nil {
		err = errors.New(fmt.Sprint(err)) // even an error's text is the kind's own code
		for i := len(e.undo) - 1; i >= 0; i-- {
			e.undo[i]()
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	switch e.running = false; {
	case e.abandoned:
		return false
	case e.missed:
		e.needs = append(e.needs, e.keys...)
		e.lacks = nil
		return len(e.needs) < lookAhead
	}
	e.results, e.long = append(e.results, result{e.acts, e.bytes, err}), e.evaluator.Spent > quickSteps
	e.made += e.bytes
	return e.made < stepBytes
}

func (e *errand) call(n int) error {
	switch {
	case e.begins:
		return e.first(e)
	case e.alarms != nil:
		e.timers[e.alarms[n].name] = setting{}
		return e.unit.wakeUp(e, e.alarms[n].name, e.alarms[n].due)
	}
	v, err := e.from.Decode(e.values.next().row)
	if err != nil {
		return unreadable(err)
	}
	e.evaluator.Spent += int64(v.CountItems() * quickSteps / quickItems)
	return e.unit.instance.Processor.Process(e, e.input, v)
}

// replay carries out a result.
func (o result) replay(c *call) error {
	if o.err != nil {
		return o.err
	}
	return guard(func() error {
		for _, act := range o.acts {
			act(c)
		}
		c.bytes = o.bytes
		return nil
	})
}

// look reads the unit, unless that has gone on without the errand.
func (e *errand) look(read func(*unit)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.abandoned {
		panic(refusal{errAbandoned})
	}
	read(e.unit)
}

// change sets an entry of one of the errand's maps.
func change[V any](e *errand, table map[string]V, name string, to V) {
	before, had := table[name]
	table[name] = to
	e.undo = append(e.undo, func() {
		if table[name] = before; !had {
			delete(table, name)
		}
	})
}

func (e *errand) Emit(port int, v component.Value) { e.push(e.port(port), v) }
func (e *errand) Hand(v component.Value)           { e.push(e.outbox(), v) }

func (e *errand) push(w *window, v component.Value) {
	size := e.measure(w.valueType, v)
	e.acts = append(e.acts, func(c *call) { c.push(w, v, size) })
}

func (e *errand) Load(key string) (v component.Value, found bool) {
	e.checkStateKey(key)
	e.keys = append(e.keys, key)
	if changed, ok := e.state[key]; ok {
		return changed.value, changed.holds == present
	}
	var unfit error
	e.look(func(u *unit) {
		if id := u.lookup(key); id != noCell {
			u.cells[id].used = true
			v, found, unfit = u.load(id, nil)
		} else if !u.whole {
			e.missed, e.lacks = true, e.keys
		}
	})
	if unfit != nil {
		startAfresh(e, key, unfit)
	}
	return v, found
}

// Missed reports whether the call is certain to be made again, so that costly work on it would be wasted.
func (e *errand) Missed() bool { return e.missed }

func (e *errand) Store(key string, v component.Value) {
	e.checkStateKey(key)
	e.measure(e.unit.instance.State, v)
	e.write(key, v, present)
}

func (e *errand) Delete(key string) {
	e.checkStateKey(key)
	e.write(key, component.Value{}, absent)
}

func (e *errand) write(key string, v component.Value, holds holding) {
	e.spend(len(key))
	change(e, e.state, key, content{v, holds})
	e.acts = append(e.acts, func(c *call) { c.write(key, v, holds) })
}

func (e *errand) SetTimer(name string, at time.Time) {
	checkKey(name)
	now := setting{due: unixNano(at), set: true}
	if _, changed := e.timers[name]; !changed {
		e.look(func(u *unit) {
			if t := u.timers[name]; t != nil && t.set && t.asked == now.due {
				now.due = t.due
			}
		})
	}
	e.spend(len(name) + timerOverhead)
	change(e, e.timers, name, now)
	e.acts = append(e.acts, func(c *call) { c.SetTimer(name, at) })
}

func (e *errand) CancelTimer(name string) {
	e.spend(len(name))
	change(e, e.timers, name, setting{})
	e.acts = append(e.acts, func(c *call) { c.CancelTimer(name) })
}

func (e *errand) Timer(name string) (due time.Time, set bool) {
	if a, changed := e.timers[name]; !changed {
		e.look(func(u *unit) { due, set = u.timerDue(name) })
	} else if a.set {
		return time.Unix(0, a.due), true
	}
	return due, set
}

func (e *errand) Report(cause string) {
	e.spend(reportBytes)
	cause = strings.Clone(cause[:min(len(cause), causeBytes)])
	e.acts = append(e.acts, func(c *call) { c.reports = append(c.reports, cause) })
}

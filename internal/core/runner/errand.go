package runner

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/keepsake"
	"github.com/hearthnet/bodyline/internal/core/keytable"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// errandTime is about how long an errand goes on starting calls, so that its results keep flowing.
const errandTime = 5 * time.Millisecond

// errand is some of a unit's calls, made apart from the loop. It is their component.Context. It reads
// the unit's state and timers, which stand still meanwhile, and changes neither: each call leaves
// a result, which the loop carries out as a call of its own.
type errand struct {
	scope
	// It makes the unit's first call, or else wakes it for alarms, or else gives it count values of inlet.
	begins  bool
	first   func(component.Context) error
	alarms  []ring
	inlet   *inlet
	input   int
	from    *component.Type
	values  items
	origins origins
	// firstSeq is that of the first value. kept is the unit's keepsake, if it has one, and toKeep the next.
	firstSeq     uint64
	kept, toKeep *keepsake.Result
	// sawTime and repeated are about the call in progress, whose value or timer row names.
	sawTime, repeated bool
	row               []byte
	// version is the account's before the first call.
	version uint64
	// slow is set once a check has found the same call twice, or its Runner has ended.
	slow atomic.Bool
	// present is the time at which it left, and soonest the order of the first timer that it has set for then or before.
	present, soonest int64
	count            int
	// paused is the Runner's as it left.
	paused []int
	// made is the bytes of its results, and taken how many of those the loop has carried out.
	made, taken int
	// misled is set if the last of those failed only as it was carried out.
	misled bool

	errandRoom
	*notes
	// The call in progress did those from firstAct on, and used keys. It has missed if one of those is not here.
	firstAct int
	keys     []string
	missed   bool

	// mu guards the rest, and the errand's reading of its unit.
	mu sync.Mutex
	// The last of the calls that it has started may be running, and lacks keys if it has missed.
	started int
	running bool
	lacks   []string
	results []result
	// needs holds the keys of the calls that it could not finish.
	needs []string
	// lackedTimers names the timers that they have missed, and lacksAllTimers is set if one has asked for all.
	lackedTimers   []string
	lacksAllTimers bool
	// long is set if the last call would have been too long for the loop, and cramped if it was dropped for want of memory.
	long, cramped bool
	// Its results take weight bytes of memory, the last call's lastWeight, and it has granted of the hoard.
	weight, lastWeight, granted int64
	// abandoned is set once the loop has stopped waiting. The errand must then leave the unit alone.
	abandoned bool
}

// notes is the memory of an errand, which a later one may have.
type notes struct {
	// acts is all that its calls have done, and state and timers give the last for each name, counting from 1.
	acts          []act
	state, timers map[string]int
	room          []result
}

var spareNotes = sync.Pool{New: func() any { return &notes{state: map[string]int{}, timers: map[string]int{}} }}

// giveBack follows the last use of an errand that has returned.
func (n *notes) giveBack() {
	if len(n.acts) <= 4*errandCalls {
		clear(n.acts)
		clear(n.room)
		clear(n.state)
		clear(n.timers)
		n.acts = n.acts[:0]
		spareNotes.Put(n)
	}
}

// act is one use of a Context that changes something.
type act struct {
	verb verb
	// moves is set if the timer that it sets keeps its age.
	moves bool
	// name is that of a key or timer, or the cause in a report. earlier is the last act with that name.
	name    string
	earlier int
	value   component.Value
	window  *window
	lost    *record.Failure
	birth   *record.Birth
	late    *record.Lateness
	// number is the size of what is emitted, or the time that a timer is set for. That is due then, unless it was already set.
	number, due int64
}

type verb uint8

const (
	emits verb = iota
	stores
	deletes
	sets
	cancels
	backdates
	bears
	ends
	fired
	reports
	counts
	// loses reports a state that cannot be converted.
	loses
)

// result is what one call did, or why it failed.
type result struct {
	acts  []act
	bytes int
	err   error
	// The call had this origin, and saw the time now.
	origin record.Origin
	now    int64
}

var errAbandoned = errors.New("the call was given up")

// run is the only part of a Runner that is not on its loop.
func (e *errand) run() {
	defer func() { e.scratch, e.evaluator = nil, component.Evaluator{} }()
	clock := e.unit.runner.Link.Now
	for n, began := 0, clock(); n < e.count && clock()-began < errandTime; n++ {
		if e.mustGoFirst(n) || !e.prepare(n) || !e.attempt(n) {
			return
		}
		if e.repeated || e.slow.Load() { // Its result must be saved before another takes its place among the keepsakes.
			return
		}
	}
}

// prepare readies call number n, unless a timer goes before it, or an earlier call has changed its own.
func (e *errand) prepare(n int) bool {
	switch {
	case e.begins:
		e.begin(new(e.unit.beginning()), e.present)
		return true
	case e.alarms != nil:
		alarm := &e.alarms[n]
		e.begin(&alarm.origin, e.present)
		e.ring(alarm)
		e.row = []byte(alarm.name)
		return e.timers[alarm.name] == 0 && e.soonest > alarm.origin.Time
	}
	origin, count := e.origins.peek()
	e.origins.skip(1, &origin)
	e.begin(&origin, e.present)
	if count == 0 || e.unit.isOverdue(e.soonest, &origin) {
		return false
	}
	e.row = e.values.next().row
	return true
}

// attempt makes call number n, and reports whether to go on. After one that has missed a key, the
// others are made only to learn theirs.
func (e *errand) attempt(n int) bool {
	e.mu.Lock()
	e.started, e.running = e.started+1, true
	e.mu.Unlock()
	e.firstAct, e.keys, e.sawTime, e.repeated = len(e.acts), e.keys[:0], false, false
	e.countAfresh()
	err := guard(func() error { return e.call(n) })
	if _, own := err.(panicked); err != nil && !own { //nolint:errorlint // to unwrap would run a kind's code
		err = errors.New(fmt.Sprint(err)) // even an error's text is the kind's own code
	}
	if e.worthKeeping(err) {
		err = guard(func() error { e.commemorate(n, err); return err })
	}
	if err != nil {
		e.undo()
	}
	weight := weigh(e.acts[e.firstAct:], e.bytes)
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.running = false; e.abandoned {
		return false
	}
	e.most = max(e.most, e.evaluator.Made)
	switch {
	case e.missed:
		if weight > lightBytes {
			e.drop()
		}
		e.needs = append(e.needs, e.keys...)
		e.lacks = nil
		return len(e.needs)+len(e.lackedTimers) < lookAhead && !e.lacksAllTimers
	case e.lacksRoom():
		e.drop()
		e.cramped = true
		return false
	}
	if e.long = e.evaluator.Spent > quickSteps; !e.admit(weight) {
		e.drop()
		return false
	}
	e.results = append(e.results, result{e.acts[e.firstAct:], e.bytes, err, e.origin, e.now})
	e.made += e.bytes
	return e.made < stepBytes
}

func (e *errand) call(n int) error {
	if e.alarms != nil {
		e.do(act{verb: fired, name: e.alarms[n].name})
		e.firstAct++ // whatever becomes of the call
	}
	switch {
	case e.recalls(n):
		return e.repeat()
	case e.begins:
		return e.first(e)
	case e.alarms != nil:
		return e.unit.wakeUp(e, e.alarms[n].name, e.alarms[n].due)
	}
	v, err := e.decode(e.row)
	if err != nil {
		return unreadable(err)
	}
	return e.unit.instance.Processor.Process(e, e.input, v)
}

// replay carries out a result.
func (o result) replay(c *call) error {
	c.now = o.now
	if o.err != nil {
		return o.err
	}
	return guard(func() error {
		for i := range o.acts {
			switch a := &o.acts[i]; a.verb {
			case emits:
				c.push(a.window, a.value, int(a.number))
			case stores:
				c.write(a.name, a.value, keytable.Present)
			case deletes:
				c.write(a.name, a.value, keytable.Absent)
			case sets:
				if a.moves {
					c.MoveTimer(a.name, time.Unix(0, a.number))
				} else {
					c.SetTimer(a.name, time.Unix(0, a.number))
				}
			case cancels:
				c.CancelTimer(a.name)
			case backdates:
				c.SetLateness(a.name, *a.late)
			case bears:
				c.bear(*a.birth)
			case ends:
				c.EndTimer(a.name)
			case reports:
				c.reports = append(c.reports, a.name)
			case counts:
				c.CountMessage()
			case loses:
				c.lost = append(c.lost, a.lost)
			}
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

// names returns the index that has acts like this one, if any does.
func (e *errand) names(v verb) map[string]int {
	switch v {
	case stores, deletes:
		return e.state
	case sets, cancels, ends, fired:
		return e.timers
	}
	return nil
}

func (e *errand) do(a act) {
	if names := e.names(a.verb); names != nil {
		a.earlier, names[a.name] = names[a.name], len(e.acts)+1
	}
	e.acts = append(e.acts, a)
}

func (e *errand) undo() {
	for _, a := range slices.Backward(e.acts[e.firstAct:]) {
		if names := e.names(a.verb); names != nil {
			names[a.name] = a.earlier
		}
	}
	e.acts = slices.Delete(e.acts, e.firstAct, len(e.acts))
}

// drop lets go of what the call in progress has made.
func (e *errand) drop() {
	e.undo()
	if len(e.results) == 0 && cap(e.acts) > 4*errandCalls {
		e.acts = slices.Clone(e.acts)
	}
}

func (e *errand) Emit(port int, v component.Value) { e.push(e.port(port), v) }
func (e *errand) Hand(v component.Value)           { e.push(e.outbox(), v) }

func (e *errand) push(w *window, v component.Value) {
	e.do(act{verb: emits, window: w, value: v, number: int64(e.measureEmitted(w, v))})
}

func (e *errand) Load(key string) (v component.Value, found bool) {
	e.checkStateKey(key)
	e.keys = append(e.keys, key)
	if n := e.state[key]; n > 0 {
		return e.acts[n-1].value, e.acts[n-1].verb == stores
	}
	var unconverted, encoded []byte
	e.look(func(u *unit) {
		if id := u.Lookup(key); id != keytable.NoCell {
			u.Cell(id).Used, unconverted = true, u.stale[key]
			v, encoded, found = u.load(id, nil)
		} else if !u.whole {
			e.missed, e.lacks = true, e.keys
		}
	})
	if encoded != nil {
		v, _ = e.unit.unpack(encoded, nil, value.MaxItems+value.Wrapping)
		e.payForDecoding(v)
	}
	if unconverted == nil {
		return v, found
	}
	e.evaluator.Spent += quickSteps + 1 // the next key is likely to be the same
	v, err := e.unit.convert(unconverted)
	if err != nil {
		layout, data := handover.Unmark(unconverted)
		lost := e.unit.lostState(key, e.unit.converter.TypeOf(layout), data, err)
		e.spend(len(data))
		e.do(act{verb: loses, lost: &lost})
		e.Delete(key)
	}
	return v, err == nil
}

// Missed reports whether the call is certain to be made again, so that costly work on it would be wasted.
func (e *errand) Missed() bool { return e.missed }

// Postpone implements resident.Postponer. The call counts as one that has missed a key, and so is made again if this Runner lasts.
func (e *errand) Postpone() { e.missed = true }

func (e *errand) Store(key string, v component.Value) {
	e.checkStateKey(key)
	e.spend(len(key))
	e.measureStored(v)
	e.do(act{verb: stores, name: key, value: v})
}

func (e *errand) Delete(key string) {
	e.checkStateKey(key)
	e.spend(len(key))
	e.do(act{verb: deletes, name: key})
}

func (e *errand) SetTimer(name string, at time.Time) { e.setTimer(name, at, false) }

func (e *errand) setTimer(name string, at time.Time, moves bool) {
	checkKey(name)
	a := act{verb: sets, moves: moves, name: name, number: unixNano(at), due: unixNano(at)}
	if n := e.timers[name]; n == 0 {
		e.look(func(u *unit) {
			if t := u.timers[name]; t != nil && t.set && t.asked == a.number {
				a.due = t.due
			}
		})
	} else if last := e.acts[n-1]; last.verb == sets && last.number == a.number {
		a.due = last.due
	}
	if e.spend(len(name) + timerOverhead); a.due <= e.present {
		e.soonest = min(e.soonest, e.orderOf(a.due))
	}
	e.do(a)
}

func (e *errand) CancelTimer(name string) {
	e.spend(len(name))
	e.do(act{verb: cancels, name: name})
}

func (e *errand) Timer(name string) (due time.Time, set bool) {
	if n := e.timers[name]; n == 0 {
		e.look(func(u *unit) {
			t := u.timers[name]
			if due, set = t.dueAt(); t == nil && u.edge != nil {
				e.missed, e.lackedTimers = true, append(e.lackedTimers, name)
			}
		})
	} else if last := e.acts[n-1]; last.verb == sets {
		return time.Unix(0, last.due), true
	}
	return due, set
}

func (e *errand) CountMessage() { e.do(act{verb: counts}) }

func (e *errand) Report(cause string) {
	e.spend(reportBytes)
	e.do(act{verb: reports, name: cause})
}

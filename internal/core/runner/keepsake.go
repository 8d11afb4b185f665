package runner

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/keepsake"
	"github.com/hearthnet/bodyline/internal/lang/resident"
)

func (e *errand) Now() time.Time {
	e.sawTime = true
	return e.scope.Now()
}

func (e *errand) Evaluator() *component.Evaluator {
	e.sawTime = true
	return e.scope.Evaluator()
}

// Place implements resident.Placed, for a call with a value. Only the errand's own goroutine changes what it reads.
func (e *errand) Place() resident.Place {
	return resident.Place{Edge: e.inlet.edge, Seq: e.firstSeq + uint64(e.started-1), Time: e.origin.Time}
}

// occasion is that of call number n, if it reads these keys and has changed nothing yet.
func (e *errand) occasion(n int, row []byte, keys []string) keepsake.Occasion {
	defer func(made int64) { e.evaluator.Made = made }(e.evaluator.Made) // The call does not pay for this.
	state := keepsake.SumOfState(e.unit.instance.State, keys, e.Load)
	occasion := keepsake.Occasion{Program: e.unit.runner.Graph.Hash, Value: ident.Sum(row), State: state}
	if e.inlet != nil {
		occasion.Edge, occasion.Seq = e.inlet.edge, e.firstSeq+uint64(n)
	}
	return occasion
}

// once makes call number n, for a value or a timer's name, unless its result is kept.
func (e *errand) once(n int, row []byte, call func() error) error {
	if e.repeat(n, row) {
		return nil
	}
	err := call()
	if err == nil {
		e.commemorate(n, row)
	}
	return err
}

// worthKeeping and timed are about the call that has just been made.
func (e *errand) worthKeeping() bool {
	return e.bytes > e.unit.runner.LargeBytes && e.bytes <= keepsake.MostBytes && e.unit.instance.Apart && !e.missed &&
		!slices.ContainsFunc(e.acts[e.firstAct:], func(a act) bool { return a.verb > cancels && a.verb != reports })
}

func (e *errand) timed() bool {
	_, wakes := e.unit.instance.Processor.(component.Waker)
	return wakes || e.sawTime
}

// standsAt reports whether call number n could have been made at that moment, and been on its way ever since.
func (e *errand) standsAt(n int, m *keepsake.Moment) bool {
	age := time.Duration(e.now - m.Now)
	return n == 0 && e.opens && m.Version == e.unit.version && m.Now >= e.unit.deployed &&
		age >= 0 && age <= keepsake.MostAge && e.unit.runner.Clock.Corrected(m.Now, m.Epoch) == m.Now
}

// repeat does what call number n did under an earlier plan, and reports false if that is not known.
func (e *errand) repeat(n int, row []byte) bool {
	if k := e.kept; k == nil || e.inlet != nil && k.Seq != e.firstSeq+uint64(n) || k.Moment != nil && !e.standsAt(n, k.Moment) || k.Occasion != e.occasion(n, row, k.Read) {
		return false
	} else if err := k.Repeat(e); err != nil {
		refuse("%w", unreadable(err))
	}
	return true
}

// commemorate follows call number n, which has succeeded.
func (e *errand) commemorate(n int, row []byte) {
	u, acts := e.unit, e.acts[e.firstAct:]
	if !e.worthKeeping() || e.timed() && (n > 0 || !e.opens) {
		return
	}
	acts, made := slices.Clone(acts), &keepsake.Result{Read: slices.Clone(e.keys)}
	if e.timed() {
		made.Moment = &keepsake.Moment{Version: u.version, Epoch: u.runner.Plan.Epoch, Now: e.now}
	}
	e.undo()
	made.Occasion, e.toKeep = e.occasion(n, row, made.Read), made
	for _, a := range acts {
		switch e.do(a); a.verb {
		case emits:
			made.Emit(u.instance, slices.Index(u.outlets, a.window), a.window.valueType, a.value)
		case stores:
			made.Store(a.name, u.instance.State, a.value)
		case sets:
			made.SetTimer(a.name, time.Unix(0, a.number))
		case cancels:
			made.CancelTimer(a.name)
		case reports:
			made.Report(a.name)
		default:
			made.Delete(a.name)
		}
	}
}

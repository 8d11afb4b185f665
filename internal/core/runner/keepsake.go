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
	return keepsake.Occasion{Program: e.unit.runner.Graph.Hash, Value: ident.Sum(row), State: state, Edge: e.inlet.edge, Seq: e.firstSeq + uint64(n)}
}

// repeat does what call number n did under an earlier plan, and reports false if that is not known.
func (e *errand) repeat(n int, row []byte) bool {
	if k := e.kept; k == nil || k.Seq != e.firstSeq+uint64(n) || k.Occasion != e.occasion(n, row, k.Read) {
		return false
	} else if err := k.Repeat(e); err != nil {
		refuse("%w", unreadable(err))
	}
	return true
}

// commemorate follows call number n, which has succeeded.
func (e *errand) commemorate(n int, row []byte) {
	u, acts := e.unit, e.acts[e.firstAct:]
	if e.bytes <= u.runner.LargeBytes || e.bytes > keepsake.MostBytes || !u.instance.Apart || e.sawTime || e.missed {
		return
	}
	if _, wakes := u.instance.Processor.(component.Waker); wakes || slices.ContainsFunc(acts, func(a act) bool { return a.verb > deletes }) {
		return
	}
	acts, made := slices.Clone(acts), &keepsake.Result{Read: slices.Clone(e.keys)}
	e.undo()
	made.Occasion, e.toKeep = e.occasion(n, row, made.Read), made
	for _, a := range acts {
		switch e.do(a); a.verb {
		case emits:
			made.Emit(u.instance, slices.Index(u.outlets, a.window), a.window.valueType, a.value)
		case stores:
			made.Store(a.name, u.instance.State, a.value)
		default:
			made.Delete(a.name)
		}
	}
}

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

// occasion is that of call number n, which is in progress, without the state that it reads.
func (e *errand) occasion(n int) keepsake.Occasion {
	occasion := keepsake.Occasion{Program: e.unit.runner.Graph.Hash, Value: ident.Sum(e.row)}
	switch {
	case e.begins:
		occasion.Edge = keepsake.FirstCall
	case e.inlet != nil:
		occasion.Edge, occasion.Seq = e.inlet.edge, e.firstSeq+uint64(n)
	}
	return occasion
}

// sumOfState is for a call that has changed nothing yet.
func (e *errand) sumOfState(keys []string) ident.Hash {
	defer func(made int64) { e.evaluator.Made = made }(e.evaluator.Made) // The call does not pay for this.
	return keepsake.SumOfState(e.unit.instance.State, keys, e.Load)
}

// worthKeeping and timed are about the call that has just been made.
func (e *errand) worthKeeping(err error) bool {
	dear := e.slow.Load() || err == nil && e.bytes > e.unit.runner.LargeBytes
	return dear && e.bytes <= keepsake.MostBytes && e.unit.instance.Apart && !e.missed && !e.repeated && !e.lacksRoom() &&
		!slices.ContainsFunc(e.acts[e.firstAct:], func(a act) bool { return a.verb > cancels && a.verb != reports })
}

func (e *errand) timed() bool {
	_, wakes := e.unit.instance.Processor.(component.Waker)
	return wakes || e.sawTime || e.begins
}

// moment is that of call number n. Only an errand's first call follows a version of the account.
func (e *errand) moment(n int) *keepsake.Moment {
	moment := &keepsake.Moment{Version: e.version, Epoch: e.unit.runner.Plan.Epoch, Now: e.now}
	if n > 0 {
		moment.Version = keepsake.NoVersion
	}
	return moment
}

// standsAt reports whether call number n could have been made at that moment, and been on its way ever since.
func (e *errand) standsAt(n int, m *keepsake.Moment) bool {
	age := time.Duration(e.now - m.Now)
	return n == 0 && m.Version == e.version && m.Version != keepsake.NoVersion && m.Now >= e.unit.deployed &&
		age >= 0 && age <= keepsake.MostAge && e.unit.runner.Clock.Corrected(m.Now, m.Epoch) == m.Now
}

// mustGoFirst reports whether call number n was worth keeping before, and can be kept only as the first of an errand.
func (e *errand) mustGoFirst(n int) bool {
	k := e.kept
	switch {
	case n == 0 || k == nil || k.Moment == nil:
		return false
	case e.inlet == nil:
		return k.Seq == 0 && k.Value == ident.Sum([]byte(e.alarms[n].name))
	}
	return k.Edge == e.inlet.edge && k.Seq == e.firstSeq+uint64(n)
}

// recalls reports whether call number n need not be made: its result is kept, or the keys that would tell are missing.
func (e *errand) recalls(n int) bool {
	k := e.kept
	if k == nil || e.inlet != nil && k.Seq != e.firstSeq+uint64(n) || k.Moment != nil && !e.standsAt(n, k.Moment) || k.Occasion != e.occasion(n) {
		return false
	}
	return k.State == e.sumOfState(k.Read) || e.missed
}

// repeat does what a call did under an earlier plan.
func (e *errand) repeat() error {
	if e.repeated = true; e.missed {
		return nil
	}
	if err := e.kept.Repeat(e); err != nil {
		return unreadable(err)
	}
	return e.kept.Err
}

// commemorate follows call number n, which has ended with err.
func (e *errand) commemorate(n int, err error) {
	u, acts := e.unit, slices.Clone(e.acts[e.firstAct:])
	made := &keepsake.Result{Occasion: e.occasion(n), Read: slices.Clone(e.keys), Err: err}
	if e.timed() {
		made.Moment = e.moment(n)
	}
	e.undo()
	made.State = e.sumOfState(made.Read)
	for _, a := range acts {
		if e.do(a); err != nil || made.Moment != nil && n > 0 {
			continue
		}
		switch a.verb {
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
	e.toKeep = made
}

// keep puts a result of the unit's errand where the next Runner finds it.
func (u *unit) keep(made *keepsake.Result) {
	r := u.runner
	r.Keepsakes.Keep(u.index, made)
	if u.keptAfter = (progress{}); made.Moment != nil {
		u.keptAfter = u.composedAt
	}
	if r.left {
		u.vetKeepsake()
	}
}

// vetKeepsake is for a Runner that has ended. A version that it has not seen saved may yet be given to another host's calls.
func (u *unit) vetKeepsake() {
	if !u.runner.hasSaved(u.keptAfter) {
		delete(u.runner.Keepsakes, u.index)
	}
}

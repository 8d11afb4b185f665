package worker

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/runner"
)

// timerRoom is what the host leaves for the Body's timers. Like a cramp, it outlasts each runner.
type timerRoom struct {
	held, most int64
	// ousted has the components of one program, by name, whose timers did not fit under that allowance.
	program   ident.Hash
	allowance int64
	ousted    map[string]ouster
}

type ouster struct {
	runner.Ousted
	reason string
}

// drawForTimers tells the host what they take, and the runner what they may. It reports whether all are counted.
func (w *Worker) drawForTimers() (complete bool) {
	t, condition := &w.timers, &w.member.Condition
	if w.runner != nil {
		t.held, complete = w.runner.TimerBytes()
	} else if (t.held > 0 || len(t.ousted) > 0) && !w.member.View().Plan.Employs(w.member.Self) { // Until then the Estate has them.
		t.held, complete = 0, true
	}
	if t.most = math.MaxInt64; condition.Draw != nil {
		t.most = condition.Draw.Hold(t.held)
	}
	if condition.TimerBytes > 0 {
		t.most = min(t.most, condition.TimerBytes)
	}
	if w.runner != nil {
		w.runner.SetTimerRoom(t.most)
	}
	return complete
}

// reviewTimers reports whether other components are ousted than before. One gets a new try in another program, with a larger
// allowance, or once its timers fit. A try that fails has found a need greater than the room, so one of the two must change before the next.
func (w *Worker) reviewTimers() (changed bool) {
	t, program, complete := &w.timers, w.member.Program(), w.drawForTimers()
	allowance := cmp.Or(w.member.Condition.TimerBytes, math.MaxInt64)
	if len(t.ousted) > 0 && (program == nil || program.Hash != t.program || allowance > t.allowance) {
		t.ousted, changed = nil, true
	}
	if len(t.ousted) > 0 && complete {
		free := t.most - t.held
		for _, name := range slices.Sorted(maps.Keys(t.ousted)) {
			if need := w.timersNeed(t.ousted[name].Ousted); need <= free {
				delete(t.ousted, name)
				free, changed = free-need, true
			}
		}
	}
	if w.runner == nil || program == nil || program.Hash != w.plan.Program {
		return changed
	}
	for _, o := range w.runner.Ousted() {
		name := program.Components[o.Component].Name
		if _, known := t.ousted[name]; known {
			continue
		}
		if t.ousted == nil {
			t.ousted = map[string]ouster{}
		}
		t.program, t.allowance = program.Hash, allowance
		t.ousted[name], changed = ouster{o, w.lacksTimerRoom()}, true
	}
	return changed
}

// timersNeed is the memory for the timers that a component has saved. Without a ledger that has reached the plan, it is what it had here.
func (w *Worker) timersNeed(o runner.Ousted) int64 {
	saved := w.member.Saved()
	if saved == nil || saved.Graph == nil || saved.Graph.Hash != w.timers.program || saved.View.Plan.Epoch < w.member.View().Plan.Epoch {
		return o.Bytes
	}
	account := &saved.Accounts[o.Component]
	return o.BytesOf(account.Timers, account.Bytes)
}

func (w *Worker) lacksTimerRoom() string {
	most := w.timers.most
	if most == w.member.Condition.TimerBytes {
		return fmt.Sprintf("the Body's timers need more than the %d MiB that this host allows it (`bodyline allow memory`)", most>>20)
	}
	return fmt.Sprintf("the Body's timers need more than the %d MiB that this host's memory has room for", most>>20)
}

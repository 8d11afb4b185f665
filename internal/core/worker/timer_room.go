package worker

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/runner"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// timerRoom is what the host leaves for the Body's timers. Like a cramp, it outlasts each runner.
type timerRoom struct {
	held, most int64
	// ousted has the components of one program, by name, that had a call for more timers than fit.
	program ident.Hash
	ousted  map[string]ouster
	// followed has, for each of those, the members that it has run on since, and that it has had a new try after.
	followed map[string][]view.MemberID
}

type ouster struct {
	runner.Ousted
	reason string
}

// drawForTimers tells the host what they take, and the runner what they may.
func (w *Worker) drawForTimers() {
	t, condition := &w.timers, &w.member.Condition
	if w.runner != nil {
		t.held = w.runner.TimerBytes()
	} else if t.held > 0 && !w.member.View().Plan.Employs(w.member.Self) { // Until then the Estate has them.
		t.held = 0
	}
	if t.most = math.MaxInt64; condition.Draw != nil {
		t.most = condition.Draw.Hold(t.held)
	}
	if condition.TimerBytes > 0 {
		t.most = min(t.most, condition.TimerBytes)
	}
	if w.runner != nil {
		w.runner.SetTimerRoom(t.most)
		w.awaitSteps()
	}
}

// reviewTimers reports whether other components are ousted than before. One gets a new try in another program, with room for its call,
// or once another member has had it, which may have made that call. Each member counts once, so two small ones do not pass it to and fro.
func (w *Worker) reviewTimers() (changed bool) {
	t, program := &w.timers, w.member.Program()
	if w.drawForTimers(); t.followed != nil && (program == nil || program.Hash != t.program) {
		t.ousted, t.followed, changed = nil, nil, len(t.ousted) > 0
	}
	maps.DeleteFunc(t.ousted, func(name string, o ouster) bool {
		ends := o.Bytes <= t.most || w.follow(name, o.Component)
		changed = changed || ends
		return ends
	})
	if w.runner == nil || program == nil || program.Hash != w.plan.Program {
		return changed
	}
	for _, o := range w.runner.Ousted() {
		name := program.Components[o.Component].Name
		if _, known := t.ousted[name]; known {
			continue
		}
		if t.followed == nil {
			t.program, t.ousted, t.followed = program.Hash, map[string]ouster{}, map[string][]view.MemberID{}
		}
		t.ousted[name], changed = ouster{o, w.lacksTimerRoom()}, true
	}
	return changed
}

// follow reports whether a component that was ousted is on a member that it has not had a try after.
func (w *Worker) follow(name string, c int) bool {
	t, plan := &w.timers, &w.member.View().Plan
	if plan.Program != t.program || w.plan != nil && w.plan.Epoch > plan.Epoch {
		return false
	}
	host, placed := plan.HostOf(c)
	if !placed || host.Member == w.member.Self.Member || slices.Contains(t.followed[name], host.Member) {
		return false
	}
	t.followed[name] = append(t.followed[name], host.Member)
	return true
}

func (w *Worker) lacksTimerRoom() string {
	most := w.timers.most
	if most == w.member.Condition.TimerBytes {
		return fmt.Sprintf("to move all its timers needs more than the %d MiB that this host allows the Body (`bodyline allow memory`)", most>>20)
	}
	return fmt.Sprintf("to move all its timers needs more than the %d MiB that this host's memory has room for", most>>20)
}

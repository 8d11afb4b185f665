package leader

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// Each plan throws away the work under way, and at a distance that is seconds of it. So whatever
// only improves a Body that works waits until the last plan has had its time.

// rest is how long that has yet to be. It is 0 on a near network.
func (l *Leader) rest() time.Duration {
	return max(l.plannedAt+timing.Rest(l.peers.Distance())-l.member.Now, 0)
}

// rested reports whether the lead may be handed on. That costs twice what a plan does, and must not hit
// the values that piled up before the last one.
func (l *Leader) rested() bool {
	rest := 2 * timing.Rest(l.peers.Distance())
	return rest == 0 || l.running != 0 && l.planDue == timing.Never && l.member.Due(max(l.plannedAt, l.peers.LastGreeted())+rest)
}

// justElected reports whether a crowded leader may still owe its Body a recovery. Another election would cost seconds there too.
func (l *Leader) justElected() bool {
	return timing.Trial != "new" && l.member.Condition.Crowded && !l.member.Due(l.openedAt+2*timing.SteadyTime)
}

// A host with many Bodies takes about sharedRest from a member's hello until its replica is ready, and one plan can serve for both.
const sharedRest = time.Second

// replanAtLeisure is Replan for a change that no component is waiting for, unless one is not placed. It waits for at most so long.
func (l *Leader) replanAtLeisure(cause string, delay, most time.Duration) {
	if plan := &l.speculative.View.Plan; len(plan.Refusals) == 0 && plan.Term == l.term {
		rest := l.rest()
		if l.member.Condition.Shared {
			rest = max(rest, sharedRest)
		}
		delay = max(delay, min(rest, most))
	}
	l.Replan(cause, delay)
}

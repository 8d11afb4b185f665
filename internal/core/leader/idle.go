package leader

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// A host with many Bodies runs nothing for most of them. When it goes or returns, their plans would move nothing, and yet
// take the processor from the few that have work to move. So they wait until that burst is over. See journal/idle-plans.md.
const (
	// By idleLossDelay a holder has been swapped or is often back, and one plan serves for both.
	idleLossDelay   = timing.SwapAfter + time.Second
	idleReturnDelay = 3 * time.Second
	// Each Body adds its own part of idleSpread.
	idleSpread = 4 * time.Second
	// On a crowded host a plan costs seconds, so there it waits for up to idleCrowdTime more.
	idleCrowdTime = 45 * time.Second
)

// idlePlan is one that has been put off, if it has causes. Any other plan does its work too.
type idlePlan struct {
	due    time.Duration
	causes []string
}

// putsOff reports whether it has asked for a late plan, for a member that runs nothing. It does not if anything rests on that plan.
func (l *Leader) putsOff(cause string, delay time.Duration) bool {
	plan := &l.speculative.View.Plan
	if !l.mayPutOff() || l.running == 0 || len(plan.Refusals)+len(plan.Closers)+len(l.closers(l.employable())) > 0 ||
		l.wouldRelieve(func(*streamServer) bool { return true }) {
		return false
	}
	if len(l.idle.causes) == 0 {
		l.idle.due = l.member.Now + delay + l.ownPartOf(idleSpread)
	}
	l.idle.causes = withCauses(l.idle.causes, cause)
	l.member.WakeAt(l.idle.due)
	return true
}

func (l *Leader) mayPutOff() bool {
	return l.member.Condition.Shared && !l.speculative.View.Settings.LaxRollCall
}

func (l *Leader) pollIdlePlan() {
	m := l.member
	if len(l.idle.causes) > 0 && (!l.mayPutOff() || m.Due(l.idle.due) && (!m.Condition.Crowded || m.Due(l.idle.due+idleCrowdTime))) {
		l.planDue = min(l.planDue, m.Now)
	}
}

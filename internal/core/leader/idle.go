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
)

// putsOff reports whether it has asked for a late plan, for a member that runs nothing. It does not if anything rests on that plan.
func (l *Leader) putsOff(cause string, delay time.Duration) bool {
	v := l.speculative.View
	if !l.member.Condition.Shared || l.running == 0 || v.Settings.LaxRollCall || len(v.Plan.Refusals) > 0 || len(v.Plan.Closers) > 0 ||
		len(l.closers(l.employable())) > 0 || l.wouldRelieve(func(*streamServer) bool { return true }) {
		return false
	}
	l.Replan(cause, delay+l.ownPartOf(idleSpread))
	return true
}

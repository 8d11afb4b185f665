package worker

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/line"
	"github.com/hearthnet/bodyline/internal/core/msg"
)

// A Body sheds load by time, because no number of bytes is right for both a fast host and a
// starved one. journal/overload.md has the measurements.
const (
	// A member whose work usually waits over bearableWait for its host has the leader refuse a
	// share of new values. That grows in msg.StrainLevels steps, and is all of them at hopelessWait.
	bearableWait = 125 * time.Millisecond
	hopelessWait = 375 * time.Millisecond
	// The usual wait moves by at most 1/strainInertia of the time that passes. No turn counts for
	// more than hopelessWait, so one stall is no strain.
	strainInertia = 4
	// Once a runner has not been through its work for backlogTime, a value is taken to wait for
	// backlogTurns turns. A slow component alone is no strain, since its turns follow each other at once.
	backlogTime  = 2 * time.Second
	backlogTurns = 4
	// strainReview is how often a strained member takes a turn, to see whether that is over.
	strainReview = 100 * time.Millisecond
)

// strain follows the median, over time, of how long a member's work waits for its host.
type strain struct {
	usualWait, notedAt time.Duration
	// finishedAt is when the runner was last left with nothing to do.
	finishedAt time.Duration
}

func (s *strain) note(now, wait time.Duration) {
	if s.notedAt-s.finishedAt > backlogTime {
		wait *= backlogTurns
	}
	passed := now - s.notedAt
	least, most := s.usualWait-passed/strainInertia, s.usualWait+min(passed, wait, hopelessWait)/strainInertia
	s.usualWait, s.notedAt = min(max(wait, least), most, hopelessWait), now
}

func (s *strain) level() uint64 {
	return uint64(max(s.usualWait-bearableWait, 0) * msg.StrainLevels / (hopelessWait - bearableWait))
}

// Waited says how long the calls before the next Poll have waited for the host to get to them.
func (w *Worker) Waited(wait time.Duration) { w.strain.note(w.member.Env.Now(), wait) }

// TellStrain keeps the leader up to date. It takes and returns the level that the leader was last told.
func (w *Worker) TellStrain(to *line.Line, told uint64) uint64 {
	level := w.strain.level()
	if level != told {
		to.Put(msg.UpStrain, level, nil)
	}
	if level > 0 {
		w.member.WakeAt(w.member.Now + strainReview)
	}
	return level
}

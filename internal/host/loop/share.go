package loop

import (
	"sync/atomic"
	"time"
)

const (
	// A job that usually takes longer than heavy is always worth waking another thread for, and one under light never.
	heavy = time.Millisecond
	light = heavy / 16
	// On a crowded machine, crowdedHeavy takes the place of heavy, and twice that of patience. It is over the length of a full round.
	crowdedHeavy = 12 * time.Millisecond
	// shareTime is how often the driver's share of the work is reviewed.
	shareTime = 50 * time.Millisecond
)

// share keeps the driver idle for over half of its time. Every message waits for it at every
// hop, so a host with work for several cores must use them before the first is full.
// A lone Body's rounds hold up only its own messages, so they stay with the driver for longer. See journal/wave-gathering.md.
type share struct {
	// limit is the usual cost above which a job runs apart.
	limit        time.Duration
	since, spent time.Duration
	// crowded is as for Loop.SetCrowded.
	crowded atomic.Bool
	// spare is the number of cores that have neither the driver nor a job that runs apart.
	spare int
	// Since the last review, jobs have worked so long, apart or not. round is the last that flushes, and several is set if another such has run.
	worked  time.Duration
	round   *Job
	several bool
}

// SetCrowded says whether work queues anyway, for the machine's cores or through rests. Another thread would then gain little,
// and a job that seems slow may only have been preempted. So the driver keeps all jobs until it is nearly full itself. See journal/crowded-loop.md.
func (l *Loop) SetCrowded(crowded bool) { l.share.crowded.Store(crowded) }

// Crowded reports whether a job had better finish its work than start a goroutine for it.
func (l *Loop) Crowded() bool { return l.share.crowded.Load() }

func (s *share) heaviest() time.Duration {
	if s.crowded.Load() {
		return crowdedHeavy
	}
	return heavy
}

func (s *share) patience() time.Duration { return max(patience, 2*s.heaviest()) }

// declines reports whether a job should run apart. Without a spare core a short one would only
// queue behind long ones, and it may be a heartbeat.
func (s *share) declines(cost time.Duration) bool {
	return cost > s.heaviest() || cost > s.limit && s.spare > 0
}

// note counts a step that the driver took itself.
func (s *share) note(began, ended time.Duration) {
	s.spent += ended - began
	if span := ended - s.since; span >= shareTime {
		easy, full := span/4, span/5*2
		if s.crowded.Load() {
			easy, full = span/4*3, span/10*9
		}
		if s.spent < easy || !s.several && s.worked < span/3*2 {
			s.limit = min(s.limit*2, s.heaviest())
		} else if s.spent > full {
			s.limit = max(s.limit/2, light)
		}
		s.since, s.spent, s.worked, s.several = ended, 0, 0, false
	}
}

// ran counts a job's run, wherever that was.
func (s *share) ran(j *Job, took time.Duration) {
	if s.worked += took; j.flush != nil && j != s.round {
		s.round, s.several = j, s.round != nil
	}
}

package body

import "time"

// A Body sheds load by time, because no number of bytes is right for both a fast host and a
// starved one. journal/overload.md has the measurements.
const (
	// A member whose work usually waits over bearableWait for its host has the leader refuse a
	// share of new values. That grows in strainLevels steps, and is all of them at hopelessWait.
	bearableWait = 125 * time.Millisecond
	hopelessWait = 375 * time.Millisecond
	strainLevels = 16
	// The usual wait moves by at most 1/strainInertia of the time that passes. No turn counts for
	// more than hopelessWait, so one stall is no strain.
	strainInertia = 4
	// Once a runner has not been through its work for backlogTime, a value is taken to wait for
	// backlogTurns turns. A slow component alone is no strain, since its turns follow each other at once.
	backlogTime  = 2 * time.Second
	backlogTurns = 4
	// strainReview is how often a strained member takes a turn, to see whether that is over.
	strainReview = 100 * time.Millisecond
	// The leader refuses for one stretch of each shedPeriod. Refusing at random would let a
	// sender's later values overtake the refused ones far more often.
	shedPeriod = time.Second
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
	return uint64(max(s.usualWait-bearableWait, 0) * strainLevels / (hopelessWait - bearableWait))
}

// Waited says how long the calls before the next Poll have waited for the host to get to them.
func (m *Member) Waited(wait time.Duration) { m.strain.note(m.env.Now(), wait) }

// tellStrain keeps the leader up to date.
func (m *Member) tellStrain() {
	u, level := &m.uplink, m.strain.level()
	if level != u.strain {
		u.strain = level
		u.line.put(upStrain, level, nil)
	}
	if level > 0 {
		m.wakeAt(m.now + strainReview)
	}
}

// sheds reports whether the member's strain calls for refusing at this moment.
func (link *downlink) sheds() bool {
	// Bodies that share a host must not all pause together.
	moment := (link.member.now + time.Duration(link.member.self.Boot)) % shedPeriod
	return uint64(moment*strainLevels/shedPeriod) < link.strain
}

// bottleneck returns a member that a value from this line would have to wait for, and that sheds.
// One that only keeps the log is waited for only if no majority can do without it.
func (l *leader) bottleneck(from *downlink) *downlink {
	var holder *downlink
	holders := l.saved.View.Holders
	for _, link := range l.downlinks {
		switch {
		case !link.sheds():
		case link == from || link.peer == l.member.me || link.epoch != 0 && link.epoch == l.running:
			return link
		case holders.Votes(link.hello.Seat):
			holder = link
		}
	}
	if holder != nil && holders.Majority(l.keepsUp) {
		return nil
	}
	return holder
}

func (l *leader) keepsUp(seat uint64) bool {
	for _, link := range l.downlinks {
		if link.hello.Seat == seat {
			return !link.sheds()
		}
	}
	return false
}

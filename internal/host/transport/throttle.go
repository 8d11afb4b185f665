package transport

import (
	"math"
	"time"
)

// The throttle's tuning; journal/full-links.md has the measurements behind it.
const (
	// Any link may lose one byte in lossShare, and lossSlack more at once, without being full.
	lossShare = 30
	lossSlack = 16 << 10
	// A full link gets this share of the rate that overfilled it, but never less than slowest.
	backOff = 0.75
	slowest = 512 << 10
	// The limit then grows by e^(t/regain)², which is slow near that rate, and ends after restraint.
	regain    = 4 * time.Second
	restraint = 3 * regain
	// paceEvery is the time between counts.
	paceEvery = 100 * time.Millisecond
	// Two counts further apart than this say nothing about the present rate.
	staleCount = time.Second
	// The limit is at least headroom times the recent peak of ordinary messages, of which each
	// round remembers this share.
	headroom   = 2
	peakMemory = 0.9
)

// count is the bytes that the kernel has sent, and those among them that replaced lost ones.
type count struct{ sent, lost int64 }

// throttle slows a session that loses packets by filling its link.
//
// A full link drops everybody's packets, heartbeats too, and TCP waits twice as long after each
// loss of the same one. Congestion control does not prevent that: it keeps the link full on purpose.
// Only bulk can be slowed, though. Ordinary messages come as fast as values are sent, so a limit
// below their rate would only queue them without end, and every further loss would lower it.
// Only the watcher uses a throttle.
type throttle struct {
	last               count
	pacedAt, countedAt time.Duration
	// excess is the recent loss beyond what any link may have.
	excess int64
	// cutTo is the limit that was set at cutAt, or 0 if there is none.
	cutTo float64
	cutAt time.Duration
	// peak is in bytes of ordinary messages a second.
	peak float64
}

func (t *throttle) holds() bool { return t.cutTo > 0 }

// queued takes the bytes of ordinary messages since the last round.
func (t *throttle) queued(bytes int64) {
	t.peak = max(float64(bytes)/paceEvery.Seconds(), peakMemory*t.peak)
}

// limit is how many bytes a second the session may send, or 0 for any number.
func (t *throttle) limit(at time.Duration) float64 {
	since := at - t.cutAt
	if since >= restraint || !t.holds() {
		return 0
	}
	return max(t.cutTo*math.Exp(math.Pow(float64(since)/float64(regain), 2)), headroom*t.peak)
}

// note takes a count from a session that has more to send than its link will take.
func (t *throttle) note(at time.Duration, total count) {
	sent, lost, passed := total.sent-t.last.sent, total.lost-t.last.lost, at-t.countedAt
	t.last, t.countedAt = total, at
	t.excess = max(t.excess+lost-sent/lossShare, 0)
	switch {
	case passed > staleCount || at-t.cutAt < 2*paceEvery: // the last cut has yet to show
		t.excess = 0
	case t.excess > lossSlack:
		rate := float64(sent-lost) / passed.Seconds()
		if limit := t.limit(at); limit > 0 {
			// A connection that stood still for a loss has shown little of what its link can carry.
			rate = min(max(rate, t.cutTo*backOff), limit)
		}
		t.cutTo, t.cutAt, t.excess = max(backOff*rate, slowest), at, 0
	}
}

// pace keeps the kernel's limit up to date, and reports whether the link has lately been full.
func (s *socket) pace(at time.Duration) (full bool) {
	t := &s.throttle
	if at-t.pacedAt < paceEvery {
		return t.holds() || at-t.countedAt < staleCount
	}
	t.pacedAt = at
	t.queued(s.ordinaryBytes.Swap(0))
	if s.heldUp.Swap(false) {
		t.note(at, s.tcp.count())
	}
	if t.holds() {
		limit := t.limit(at)
		if s.tcp.limitRate(limit); limit == 0 {
			t.cutTo = 0
		}
	}
	return t.holds() || at-t.countedAt < staleCount
}

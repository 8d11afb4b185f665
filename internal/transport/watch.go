package transport

import (
	"errors"
	"fmt"
	"time"
)

const (
	// overslept is how late the watcher must wake to conclude that this host was not running.
	overslept = 20 * time.Millisecond
	// linger keeps a session whose last Body has stopped, in case that is only restarting.
	linger = 5 * time.Second
)

var errUnwanted = errors.New("no Body is shared any more")

// UntilBeat returns the time to the next multiple of period on the calendar clock. Hosts whose
// clocks agree then beat together, and each wakes once for all its peers and clients. Hosts whose
// clocks disagree lose only that saving.
func UntilBeat(period time.Duration) time.Duration {
	at := time.Now()
	return at.Truncate(period).Add(period).Sub(at)
}

// watch sends the heartbeats of all sessions together, and ends those that have fallen silent.
func (t *Transport) watch() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var sessions []*session
	for wake, nextBeat := now(), now(); ; {
		select {
		case <-t.ctx.Done():
			return
		case <-timer.C:
		}
		at := now()
		var paused time.Duration
		if at-wake >= overslept {
			paused = at - wake
		}
		beat := at >= nextBeat
		if beat {
			nextBeat = at + UntilBeat(beatEvery)
			t.sweep(at)
		}
		wake = nextBeat
		sessions = t.sessions(sessions[:0])
		kind, skipped := frameBeat, UntilBeat(sparseStride*beatEvery) <= (sparseStride-1)*beatEvery
		if len(sessions) > crowd {
			kind = frameSparseBeat
		}
		for _, s := range sessions {
			if beat {
				s.beat(at, kind, skipped)
			}
			wake = min(wake, s.check(at, paused))
		}
		clear(sessions)
		timer.Reset(wake - now())
	}
}

// check ends the session if it has been silent too long, and says when to check again.
//
// Time for which this host was paused does not count as silence. It was not listening, and its
// peer may have been paused with it.
func (s *session) check(at, paused time.Duration) time.Duration {
	heard, tolerance := s.socket.lastHeard(), s.tolerance()
	if time.Duration(s.doubted.Load()) > heard {
		tolerance = leastTolerance
	}
	if heard != s.silentSince {
		s.silentSince, s.excused = heard, 0
	}
	s.excused += min(paused, max(0, at-heard))
	if deadline := heard + s.excused + tolerance; at < deadline {
		return deadline
	}
	// Bytes may be waiting for a reader that has not had its turn, or may just have been read.
	if !s.socket.Unread() && s.socket.lastHeard() == heard {
		s.mu.Lock()
		s.detector.GiveUp(at)
		s.mu.Unlock()
		s.end(fmt.Errorf("silent for %v", (at - heard).Round(time.Millisecond)))
	}
	return at + beatEvery
}

// Doubt says that another host has lost this peer. Two hosts that stop hearing it together have
// better evidence than either link's history, so the present silence gets the least tolerance.
func (c *Channel) Doubt() { c.session.doubted.Store(int64(now())) }

// sweep forgets the peers that nothing has wanted for a while.
func (t *Transport) sweep(at time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for key, p := range t.peers {
		switch {
		case len(p.wanted) > 0 || at-p.unwantedAt < linger:
		case p.session != nil:
			p.session.end(errUnwanted)
		default:
			delete(t.peers, key)
		}
	}
}

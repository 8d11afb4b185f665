package transport

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// overslept is how late the watcher must wake to conclude that this host was not running.
	overslept = 20 * time.Millisecond
	// suspicious is the tolerance that lateness must have added before its cause is looked into.
	suspicious = 40 * time.Millisecond
	// linger keeps a session whose last Body has stopped, in case that is only restarting.
	linger = 5 * time.Second
)

var errUnwanted = errors.New("no Body is shared any more")

// round is one waking of the watcher.
//
// Rounds fall on multiples of their period on the calendar clock. Hosts whose clocks agree then beat
// together, and each wakes once for all its peers. Hosts whose clocks disagree lose only that saving.
type round struct {
	at time.Duration
	// calendar is the time of this round, and previous that of the one before.
	calendar, previous time.Time
	// paused is how long this host had not been running, if that was long enough to tell.
	paused    time.Duration
	allowance time.Duration
	crowded   bool
	// congested is set while some session has been overfilling its link, in either direction. All
	// of the host's sessions may share that link, so it asks and grants the most tolerance on each.
	congested bool
}

// reaches reports whether this is the first round of a period.
func (r round) reaches(period time.Duration) bool {
	return !r.calendar.Truncate(period).Equal(r.previous.Truncate(period))
}

// next returns when the next period begins.
func (r round) next(period time.Duration) time.Duration { return r.after(r.at, period) }

// after returns when the first period after a given time begins.
func (r round) after(at, period time.Duration) time.Duration {
	return r.at + r.calendar.Add(at-r.at).Truncate(period).Add(period).Sub(r.calendar)
}

// watch sends the heartbeats of all sessions together, and ends those that have fallen silent.
func (t *Transport) watch() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var sessions []*session
	var strain strain
	var r round
	for wake := now(); ; {
		select {
		case <-t.ctx.Done():
			return
		case <-timer.C:
		case <-t.doubts:
		}
		sessions = t.sessions(sessions[:0])
		r = round{previous: r.calendar, calendar: time.Now(), at: now(), crowded: len(sessions) > crowd}
		if r.at-wake >= overslept {
			r.paused = r.at - wake
		}
		strain.note(r.at, r.at-wake)
		r.allowance = strain.allowance(r.at)
		if r.reaches(beatEvery) {
			t.sweep(r.at)
		}
		r.congested = slices.ContainsFunc(sessions, (*session).overfills)
		wake = r.next(beatEvery)
		for _, s := range sessions {
			s.socket.pace(r)
			wake = min(wake, r.next(s.beat(r)), s.look(r), s.check(r.at, r.paused))
		}
		clear(sessions)
		timer.Reset(wake - now())
	}
}

// look vouches that this host is listening, so that silence is the link's. It says when to look again.
//
// Being awake is proof enough while the link seems punctual. Once it seems late, the fault may lie
// with a reader that waits for a processor, so the socket must be seen to be empty.
func (s *session) look(r round) time.Duration {
	s.mu.Lock()
	suspect, quiet := s.detector.owed() > suspicious, min(s.detector.quiet, s.detector.pledge)
	s.mu.Unlock()
	if !suspect {
		s.vouch(r, beatEvery)
		return r.next(beatEvery)
	}
	if !s.socket.Unread() {
		s.vouch(r, harmless)
	}
	if quiet < beatEvery-briskBeat {
		return r.next(briskBeat)
	}
	// The link carries only heartbeats, so nothing can be late until the next is due.
	return r.after(max(r.at, s.socket.lastHeard()+quiet-harmless), briskBeat)
}

func (s *session) vouch(r round, lasting time.Duration) {
	if r.paused == 0 {
		s.socket.listening.Store(int64(r.at + lasting))
	}
}

// check ends the session if it has been silent too long, and says when to check again.
//
// Time for which this host was paused does not count as silence. It was not listening, and its
// peer may have been paused with it. Only the longest pause is excused, or a starved host would
// never give up on anyone.
func (s *session) check(at, paused time.Duration) time.Duration {
	heard := s.socket.lastHeard()
	tolerance := s.tolerance(time.Duration(s.doubted.Load()) > heard)
	if heard != s.silentSince {
		s.silentSince, s.excused = heard, 0
	}
	s.excused = max(s.excused, min(paused, at-heard))
	if deadline := heard + s.excused + tolerance; at < deadline {
		return deadline
	}
	// Bytes behind a lost packet show that the peer was there after it, and will send it again.
	if deadline := heard + s.excused + mostTolerance; at < deadline && s.socket.Gapped() {
		return min(deadline, at+beatEvery)
	}
	// Bytes may be waiting for a reader that has not had its turn, or may just have been read.
	if !s.socket.Unread() && s.socket.lastHeard() == heard {
		s.mu.Lock()
		s.detector.GiveUp()
		s.mu.Unlock()
		s.end(fmt.Errorf("silent for %v", (at - heard).Round(time.Millisecond)))
	}
	return at + beatEvery
}

// Doubt says that another host has lost this peer. Two hosts that stop hearing it together have
// better evidence than either link's history, so the present silence gets the least tolerance.
func (c *Channel) Doubt() {
	c.session.doubted.Store(int64(now()))
	select {
	case c.endpoint.transport.doubts <- struct{}{}:
	default:
	}
}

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

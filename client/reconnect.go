package client

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

const (
	// patience is how long work waits while no host answers at all, as when the only one restarts.
	patience = 2 * time.Second
	// election is how long a host may lack a majority before the others are asked.
	election = 150 * time.Millisecond
	// homeGrace and leaderGrace are how long a better host may take after a first has answered.
	homeGrace   = 100 * time.Millisecond
	leaderGrace = 3 * time.Millisecond
	// settling is how long a client that had to move puts off moving again, only to be at the leader.
	settling = 100 * time.Millisecond

	minPause = 20 * time.Millisecond
	maxPause = 500 * time.Millisecond
	// searchBurst searches may come without a pause, because a hand-over takes several.
	searchBurst = 4
	// maxSpacing bounds the time between searches while the host answers but has no majority.
	maxSpacing = 2 * time.Second
)

// keep sees to it that there is a link, and to the best host that can be found.
func (c *Client) keep() {
	var troubled, searched, fled time.Time
	var searches throttle
	pause := minPause
	for c.ctx.Err() == nil {
		c.mu.Lock()
		l := c.link
		content := l.healthy() && (!c.options.PreferLeader || l.hello.Leader == l.hello.Host)
		electing := l.usable() && !l.hello.Majority
		waiting := l != nil && !l.silent && !l.hello.Majority
		loyalty, served := c.loyalty(), l.healthy()
		c.mu.Unlock()
		if content {
			troubled, pause = time.Time{}, minPause
			if l.target.relayed() {
				c.seekDirect()
			} else {
				c.rest(nil)
			}
			continue
		}
		if troubled.IsZero() {
			troubled = time.Now()
		}
		if wait := loyalty - time.Since(troubled); electing && wait > 0 {
			c.rest(time.After(wait))
			continue
		}
		if wait := settling - time.Since(fled); served && wait > 0 {
			c.rest(time.After(wait))
			continue
		}
		// A search is a handshake with every member, and this host will say if it regains a majority.
		// So the longer it has had none, the less often the others are asked.
		if wait := min(searched.Sub(troubled)/2, maxSpacing) - time.Since(searched); waiting && searched.After(troubled) && wait > 0 {
			c.rest(time.After(wait))
			continue
		}
		searches.wait() // in case a host hangs up as soon as it says hello
		first := searched.IsZero()
		searched = time.Now()
		found, err := c.search(first)
		c.mu.Lock()
		moved := c.consider(found, err, time.Since(troubled)) || c.link != l && c.link != nil
		c.mu.Unlock()
		if moved && !served && !first {
			fled = time.Now()
		} else if !moved {
			c.rest(time.After(pause/2 + rand.N(pause)))
			pause = min(2*pause, maxPause)
		}
	}
}

// loyalty is how long a host may lack a majority before the others are asked. A large value is sent
// from its start after a move to another host, while the host keeps its progress through an election.
// It needs c.mu.
func (c *Client) loyalty() time.Duration {
	if c.carriesBulk() {
		return timing.ElectionPatience
	}
	return election
}

func (c *Client) carriesBulk() bool { return time.Since(c.bulkAt) < timing.BlobPatience }

// carry notes the size of some values that cross the link. It needs c.mu.
func (c *Client) carry(values []byte) {
	if len(values) > protocol.LargeBytes {
		c.bulkAt = time.Now()
	}
}

// throttle keeps searches minPause apart, once a burst is used up.
type throttle struct{ next time.Time }

func (t *throttle) wait() {
	if rested := time.Now().Add(-(searchBurst - 1) * minPause); t.next.Before(rested) {
		t.next = rested
	}
	time.Sleep(time.Until(t.next))
	t.next = t.next.Add(minPause)
}

func (c *Client) rest(until <-chan time.Time) {
	select {
	case <-until:
	case <-c.trouble:
	case <-c.ctx.Done():
	}
}

// errScouted ends a search that was left to scouts, which adopt what they find.
var errScouted = errors.New("scouted")

// search dials the members that might do better than the present one.
func (c *Client) search(first bool) (_ *link, err error) {
	c.mu.Lock()
	present, targets := c.link, c.targets()
	homing := first || c.carriesBulk()
	anyWillDo := present == nil || present.silent
	var gone <-chan struct{}
	if present != nil {
		leaderOnly := present.healthy()
		targets = slices.DeleteFunc(targets, func(t target) bool {
			return t.key == present.target.key && !present.silent || leaderOnly && t.name != present.hello.Leader
		})
		gone = present.gone
	}
	var spare *standby
	if anyWillDo && !homing {
		spare, c.standby = c.standby, nil
	}
	c.mu.Unlock()

	if !anyWillDo {
		c.scout(targets, gone)
		return nil, errScouted
	}
	began := time.Now()
	defer func() {
		if err != nil && time.Since(began) >= dialTimeout {
			c.outwait(targets...)
		}
	}()
	grace, ideal := leaderGrace, func(l *link) bool { return l.hello.Majority && l.hello.Leader == l.hello.Host }
	if spare != nil {
		return c.raceStandby(spare, targets, ideal)
	} else if homing && !c.options.PreferLeader {
		grace, ideal = homeGrace, func(l *link) bool { return l.target.key == c.home.key }
	}
	return race(c.ctx, targets, grace, c.connect, ideal)
}

// gainsBy reports whether found is better than the link. It needs c.mu.
func (c *Client) gainsBy(found *link) bool {
	if c.link == nil || c.link.silent {
		return true
	}
	leads := found.hello.Leader == found.hello.Host && found.hello.Host != c.link.hello.Host
	nearer, farther := c.link.target.relayed() && !found.target.relayed(), found.target.relayed() && !c.link.target.relayed()
	return found.hello.Majority && (!c.link.healthy() || nearer || c.options.PreferLeader && leads && !farther)
}

// consider adopts what a search found if it is better, and otherwise decides whether work should
// now be refused. It needs c.mu.
func (c *Client) consider(found *link, err error, troubled time.Duration) (moved bool) {
	present := c.link
	unreachable := present == nil || present.silent
	if err == nil {
		if c.gainsBy(found) {
			c.adopt(found)
			return true
		}
		found.Close()
	}
	var failure *api.Error
	switch {
	case !unreachable && present.gaveUp != nil:
		c.refuse(present.gaveUp)
	case unreachable && errors.As(err, &failure) && (failure.Code != service.Unavailable || troubled >= patience):
		c.refuse(failure)
	}
	return false
}

package client

import (
	"context"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// dialTrips is how many round trips pass before a hello, at most: TCP, TLS and the upgrade.
const dialTrips = 4

// scout asks members whether they can do better than a host that still answers. It returns when all
// have answered, the link has ended, or maxPause has passed.
//
// Each member is asked on its own, and its answer counts whenever it comes. So a silent one does
// not delay the next question to the others, and a distant one is not cut short by it.
func (c *Client) scout(targets []target, gone <-chan struct{}) {
	var unanswered sync.WaitGroup
	for _, t := range targets {
		unanswered.Add(1)
		c.sendScout(errand{t, dialTimeout}, unanswered.Done)
	}
	answered := make(chan struct{})
	c.running.Go(func() { unanswered.Wait(); close(answered) })
	select {
	case <-answered:
	case <-gone:
	case <-time.After(maxPause):
	}
}

// errand is whom a scout asks, and how long it waits.
type errand struct {
	target  target
	timeout time.Duration
}

// sendScout asks one member, unless a scout is on that errand already. It calls asked once the answer is in.
func (c *Client) sendScout(e errand, asked func()) {
	if _, busy := c.scouted.LoadOrStore(e, nil); busy {
		asked()
		return
	}
	c.running.Go(func() {
		defer c.scouted.Delete(e)
		ctx, cancel := context.WithTimeout(c.ctx, e.timeout)
		defer cancel()
		found, err := c.connect(ctx, e.target)
		settled := err != nil || c.offer(found)
		asked()
		if !settled && (!found.awaitMajority(ctx) || !c.offer(found)) {
			found.Close()
		} else if err != nil && ctx.Err() != nil && e.timeout == dialTimeout {
			c.outwait(e.target)
		}
	})
}

// outwait follows dials that ran out of time. A host that is only busy would never finish a handshake
// if each were begun afresh, so one longer dial runs beside the short ones, which notice a return sooner.
func (c *Client) outwait(targets ...target) {
	for _, t := range targets {
		if c.ctx.Err() == nil {
			c.sendScout(errand{t, longDialTimeout}, func() {})
		}
	}
}

// offer adopts found if it is better than the link.
func (c *Client) offer(found *link) (adopted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if adopted = found.hello.Majority && (c.gainsBy(found) || c.link.strayed(found.hello.Leader)); adopted {
		c.adopt(found)
		c.trouble.raise()
	}
	return adopted
}

// strayed reports whether the host lost a leader that went on leading. The fault was then in its own
// link, and it is probably back through a tunnel, which doubles every round trip.
func (l *link) strayed(leader string) bool {
	return l.lost == leader && l.hello.Leader == leader && l.hello.Host != leader && leader != ""
}

// awaitMajority reports whether a member that had no majority gains one. It says so at its next
// beat, so a near one is better dialled again.
func (l *link) awaitMajority(ctx context.Context) bool {
	if l.hello.Majority || dialTrips*l.detector.roundTrip < timing.StrainedBeat {
		return false
	}
	stop := context.AfterFunc(ctx, func() { l.Close() })
	for !l.hello.Majority {
		if l.nextHello() != nil {
			stop()
			return false
		}
	}
	if !stop() {
		return false
	}
	// After an election the client's own host hears of the winner a moment later, and staying is cheaper.
	select {
	case <-time.After(l.detector.roundTrip):
		return true
	case <-l.client.ctx.Done():
		return false
	}
}

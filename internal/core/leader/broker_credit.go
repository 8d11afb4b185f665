package leader

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/broker"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// brokerCredit keeps the broker from filling the links ahead of plans and of the program's values.
// See journal/bugs/broker-fills-narrow-links.md.
type brokerCredit struct {
	// window bounds the bytes of steps that are unsaved.
	window  credit.Window
	unsaved int
	// cadence slows the publishers on a crowded host. None is ever refused.
	cadence credit.Cadence
	// feeds counts those of the unsaved steps.
	feeds int
	// held is set while a step waits for credit.
	held      bool
	steppedAt time.Duration
	// queue is the longest on the way to any replica, as of reviewedAt, when the saved log ended at reviewed.
	queue, reviewedAt time.Duration
	reviewed          uint64
}

// While the log queues, the broker takes stepsPerQueue steps in the time that it does.
// Each step stores its sessions and listeners again, so fewer steps have fewer bytes.
const stepsPerQueue = 4

// mostUnsavedFeeds bounds the memory of small messages that each have a chunk to themselves.
const mostUnsavedFeeds = 4096

// brokerHasCredit reports whether the broker may take a step. Otherwise the member is woken once it may.
func (l *Leader) brokerHasCredit() bool {
	c, gap := &l.brokerCredit, time.Duration(0)
	if len(l.brokerSteps) > 0 {
		if late := l.member.Now - l.brokerSteps[0].at - l.quickest; late > timing.QueueTime/4 {
			gap = late / stepsPerQueue
		}
	}
	if l.reviewQueues(); c.queue > timing.QueueTime {
		gap = max(gap, min(c.queue/stepsPerQueue, timing.QueueTime))
	}
	if wait := c.cadence.Wait(false, false, l.member.Now); wait > 0 {
		gap = max(gap, l.member.Now+wait-c.steppedAt)
	}
	c.held = c.unsaved >= c.window.Size() || c.feeds >= mostUnsavedFeeds || !l.member.Due(c.steppedAt+gap)
	return !c.held
}

// reviewQueues times the way to each replica that is behind. No commit waits for that one, but its components and clients do.
// A slow disk leaves the way clear, and so holds nothing up.
func (l *Leader) reviewQueues() {
	m, c := l.member, &l.brokerCredit
	if m.Now < c.reviewedAt+timing.QueueTime {
		return
	}
	c.queue = 0
	for _, link := range l.servers {
		if p := link.Peer; !link.Local() && !link.remote && p.ReplicaID != 0 && m.Replica.Matched(p.ReplicaID) < c.reviewed {
			c.queue = max(c.queue, p.Queue())
			l.peers.Probe(p)
		}
	}
	c.reviewedAt, c.reviewed = m.Now, l.saved.Index
}

// spend returns the bytes that are unsaved with a new step's.
func (c *brokerCredit) spend(step *broker.Proposal, now time.Duration) int {
	c.unsaved, c.feeds, c.steppedAt = c.unsaved+len(step.Record), c.feeds+step.Feeds, now
	return c.unsaved
}

// creditBroker follows a step that is saved.
func (l *Leader) creditBroker(step *brokerStep) {
	m, c := l.member, &l.brokerCredit
	c.unsaved, c.feeds = c.unsaved-len(step.Record), c.feeds-step.Feeds
	if c.held {
		m.WakeAt(m.Now)
	}
	// The broker takes all clients' events in one order, so a window narrower than a lone flood's would speed none of them.
	c.window.Path = credit.Path{Distance: l.peers.Distance(), Commit: l.quickest, Alone: true, Crowded: m.Condition.Crowded}
	c.window.Answered(m.Now-step.at, step.ahead, m.Tuning.UnsavedBytes)
	c.cadence.Timed(m.Now-step.at, l.quickest, c.window.Path, m.Now)
	c.cadence.Charge(credit.Weight(step.Feeds, len(step.Record)), false, step.at, m.Now)
}

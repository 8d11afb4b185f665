package leader

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// When a host with many Bodies returns, their backlogs and their missed logs compete for the same machines. So the
// backlog goes first. The replica then gets a snapshot of what little is left, and is spared both the backlog
// and the log of working it off. journal/returns.md has the measurements.

// drainSlack is how long a drain may take to show after its plan, and its last values to be read.
const drainSlack = 500 * time.Millisecond

// Even without a backlog, the Bodies that are down go before the snapshots of sixty that are not. Those follow
// after copyDelay, each at its own part of copySpread. See journal/return-order.md.
const copyDelay, copySpread = time.Second, 3 * time.Second

// returns decides which replicas wait, unless commits need them.
type returns struct {
	postponed   []uint64
	drainsUntil time.Duration
	// forwarded has the backlogs that plans have handed to their outputs, the last at forwardedAt.
	forwarded   []forwardedBacklog
	forwardedAt time.Duration
}

// drains is set from before a drain's plan, so that no replica begins to catch up meanwhile.
func (l *Leader) drains() bool { return l.member.Now < l.drainsUntil }

// ReviewReturns is part of Poll. It must also come between a greeting and the probe of that replica.
func (l *Leader) ReviewReturns() {
	m := l.member
	if m.Condition.Shared && (l.paths.Draining() || l.maySoonPlace() || l.readsForwarded()) {
		l.drainsUntil = m.Now + drainSlack
	}
	if !m.Condition.Shared && len(l.postponed) == 0 {
		return
	}
	l.postponed = l.postponed[:0]
	for _, p := range l.peers.All {
		if p.ReplicaID != 0 && !m.Due(l.catchUpAt(p)) {
			l.postponed = append(l.postponed, p.ReplicaID)
		}
	}
	m.Replica.Postpone(l.postponed)
}

// catchUpAt is when a peer's replica may have a snapshot. While a holder may be being replaced, it waits only for a backlog.
func (l *Leader) catchUpAt(p *peers.Peer) (at time.Duration) {
	if spread := p.GreetedAt + copyDelay + l.ownPartOf(copySpread); l.member.Now < spread && l.member.Condition.Shared && !replaces(l.saved.View, p) {
		at = spread
	}
	if l.drains() && l.saved.StoredBytes() > int64(l.member.Tuning.ChunkBytes) {
		at = max(at, min(l.drainsUntil, p.GreetedAt+timing.PostponeTime))
	}
	return at
}

// replaces reports whether a change of holders may be waiting for a peer.
func replaces(v *view.View, p *peers.Peer) bool {
	return p.Greeting.Installing || len(v.Holders.Outgoing) > 0 || slices.ContainsFunc(v.Members, func(m view.Member) bool { return m.Retiring })
}

// maySoonPlace reports whether some components have no host, while a member is back that the saved plan does not have yet.
func (l *Leader) maySoonPlace() bool {
	v := l.saved.View
	return len(v.Plan.Refusals) > 0 && slices.ContainsFunc(l.peers.All, func(p *peers.Peer) bool {
		member := v.MemberByKey(p.Key)
		return p.Greeted && l.member.Now < p.GreetedAt+timing.PostponeTime && member != nil && !member.Remote && !countsOn(v, member.ID)
	})
}

func (r *returns) isPostponed(replicaID uint64) bool { return slices.Contains(r.postponed, replicaID) }

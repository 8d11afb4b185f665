// Package restart decides whether a disk may vote after its host starts, and notices when two histories meet.
package restart

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/election"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// Owner is the member that a Check works for.
type Owner interface {
	// Fork stops the member, which has met another history of its Body.
	Fork()
	// RetireSeat gives up a replica that has gone back in time.
	RetireSeat(reason string)
	// TookSeat says that the replica has started again from nothing.
	TookSeat()
	Leads() bool
}

// Check is one member's part in judging disks, its own and its peers'.
type Check struct {
	Witnesses replica.Witnesses

	member   *local.Member
	peers    *peers.Set
	election *election.Election
	owner    Owner

	rollCall
	// bootsKeptAt is the count of syncs at which the marks of all starting boots are on disk.
	bootsKeptAt uint64
}

// New returns a Check that has heard from nobody.
func New(m *local.Member, set *peers.Set, e *election.Election, owner Owner) *Check {
	return &Check{member: m, peers: set, election: e, owner: owner}
}

// Lapsed reports whether the guard on elections has run out, with no leader since.
func (c *Check) Lapsed() bool { return c.lapsed }

// Led says that there is a leader.
func (c *Check) Led() { c.lapsed = false }

// MajoritySince is when the roll call first had a majority.
func (c *Check) MajoritySince() time.Duration { return c.majoritySince }

// rollCall keeps a starting replica out of Raft until its peers could have shown it to be behind.
type rollCall struct {
	majoritySince time.Duration
	majority      bool
	floorUntil    time.Duration
	// guarded is set from the roll call until the replica has caught up with a leader.
	guarded bool
	// lapsed is set from when the guard ran out of time instead, until there is a leader. The holders
	// have been backing off from campaigns that the floor stopped, and must now start afresh.
	lapsed bool
}

// Examine checks a peer's greeting against this member's history and disk, and the other way
// round. It reports whether the peer must be told what was found.
func (c *Check) Examine(p *peers.Peer) (tell bool) {
	g := &p.Greeting
	if !g.Absent && !c.member.Forked && c.contradicts(g) || (g.Diverges || g.Forked) && p.Greeted {
		tell, p.Diverges = !p.Diverges, true
		c.owner.Fork()
		return tell
	}
	if r := c.member.Replica; r != nil && r.Seat() != 0 && r.Standing() <= replica.Copied && !r.Covers(g.Witnesses) {
		c.owner.RetireSeat("another member has seen this disk further on, or under another boot")
	}
	p.Seat = 0
	if !p.Greeted || g.Seat == 0 || !c.maySit(p, g.Seat) {
		return false
	}
	if _, refuted := c.Witnesses.Against(g.Seat, g.Chain); refuted {
		return true // our witness will show it that it is behind
	}
	p.Seat = g.Seat
	c.Witnesses.Accept(p.Seat, g.Chain.Last())
	if c.member.Replica != nil && !g.Started && p.KeptAt == 0 {
		p.KeptAt = c.saveBoots()
	}
	return false
}

// Recollect has a starting member take a peer's word on the boots of the others. It may have been
// away for a clone's roll call, or cleared the clone from memory while its disk took no writes.
func (c *Check) Recollect(from *peers.Peer) {
	if c.member.Replica == nil || c.member.Replica.Started() || !from.Greeted || from.Diverges {
		return
	}
	view := c.member.View()
	for _, witness := range from.Greeting.Witnesses {
		if witness.Seat == c.member.Replica.Seat() || view.Retired(witness.Seat) || !c.Witnesses.Learn(witness) {
			continue
		}
		c.saveBoots()
		if p := c.peers.InSeat(witness.Seat); p != nil && c.Examine(p) {
			p.MustGreet = true
		}
	}
}

// saveBoots has the marks of new boots written, and returns the count of syncs at which they are.
func (c *Check) saveBoots() uint64 {
	c.bootsKeptAt = c.member.Replica.SaveWitnesses()
	return c.bootsKeptAt
}

// Keeps reports whether this member has a starting peer's mark as safe as it can have it. Until
// then it could restart, forget a clone, and accept the original again.
func (c *Check) Keeps(p *peers.Peer) bool {
	return p.Seat != 0 && (c.member.Replica == nil || c.member.Replica.Synced() >= p.KeptAt) && len(c.unasked(p)) == 0
}

// contradicts reports whether a greeting's chain and this member's differ at the same height.
func (c *Check) contradicts(g *msg.Greeting) bool {
	if view := c.member.View(); view.Height == g.Height {
		return view.Head != g.Head
	}
	if saved := c.member.Saved(); saved != nil {
		hash, kept := saved.HashAt(g.Height)
		return kept && hash != g.Head
	}
	return false
}

// maySit reports whether a peer can be in a seat, allowing for this member's view being old.
func (c *Check) maySit(p *peers.Peer, seat uint64) bool {
	view := c.member.View()
	member, holder := view.MemberByKey(p.Key), view.MemberBySeat(seat)
	return member != nil && member.Seat <= seat && (holder == nil || holder == member)
}

// Poll starts the replica once its roll call is done, and guards its votes after that.
func (c *Check) Poll() {
	r, view := c.member.Replica, c.member.View()
	if r == nil || !c.member.Active() {
		return
	}
	// Only the boot that the log names may start a seat from nothing, and only once.
	if member := view.Member(c.member.Self.Member); member.SeatBoot == c.member.Self.Boot && member.Seat > r.Seat() {
		r.Take(member.Seat)
		c.rollCall = rollCall{}
		c.owner.TookSeat()
	}
	if r.Started() {
		c.guardElections(view)
		return
	}
	if r.Standing() != replica.Sound || r.Synced() == 0 || r.Seat() == 0 {
		return
	}
	if taken := view.Member(c.member.Self.Member).SeatBoot == c.member.Self.Boot; taken || c.rollCallDone(view) {
		c.floorUntil, c.guarded = c.member.Now+timing.FloorFor, !taken
		if call := &c.rollCall; call.majority {
			// Time spent waiting for inquiries comes out of the floor's, to keep within five seconds.
			call.floorUntil = min(call.floorUntil, max(call.majoritySince+timing.RollCallWait+timing.FloorFor, c.member.Now+timing.RollCallWait))
		}
		r.Start()
		c.guardElections(view)
	}
}

func (c *Check) rollCallDone(view *ledger.View) bool {
	everyone, everyHolder := true, true
	for i := range view.Members {
		if member := &view.Members[i]; member.ID != c.member.Self.Member {
			p := c.peers.ByKey(member.Key)
			answered := p != nil && p.Greeted && p.Greeting.Kept
			everyone, everyHolder = everyone && answered, everyHolder && (answered || !view.Holders.Votes(member.Seat))
		}
	}
	if everyone {
		return true
	}
	enough := c.peers.Seated(view.Holders) && (everyHolder || !view.Settings.StrictRollCall)
	if enough && !c.majority {
		c.majoritySince = c.member.Now
	}
	c.majority = enough
	return enough && c.member.Due(c.majoritySince+timing.RollCallWait) && view.Holders.Majority(func(seat uint64) bool {
		p := c.peers.InSeat(seat)
		return seat == c.member.Replica.Seat() || p != nil && p.Greeting.Kept
	})
}

// guardElections closes the gap that marks leave. A disk can lose its last write without any
// peer having saved the count that went with it, but a peer that holds that write has a longer
// log. So a replica that has just started supports no candidate behind any holder it knows of.
func (c *Check) guardElections(view *ledger.View) {
	if !c.guarded {
		return
	}
	floor, leader := c.longestLog(view.Holders), c.peers.Leading()
	caughtUp := c.owner.Leads() || leader != nil && c.member.Saved() != nil && c.member.Saved().Term == leader.Greeting.Leading
	if caughtUp || !view.Settings.StrictRollCall && c.member.Due(c.floorUntil) {
		c.election.Reset()
		c.lapsed = !caughtUp
		c.guarded, floor = false, replica.Position{}
	}
	c.member.Replica.SetFloor(floor)
}

// longestLog returns the furthest end of a log among the holders that this member hears, or hears of.
func (c *Check) longestLog(holders ledger.Holders) (last replica.Position) {
	consider := func(log msg.LogEnd) {
		if log.Seat != 0 && holders.Votes(log.Seat) && last.Before(log.Last) {
			last = log.Last
		}
	}
	for _, p := range c.peers.All {
		consider(msg.LogEnd{Seat: p.Seat, Last: p.Greeting.Last})
		for _, log := range p.Greeting.Logs {
			if c.peers.InSeat(log.Seat) == nil {
				consider(log)
			}
		}
	}
	return last
}

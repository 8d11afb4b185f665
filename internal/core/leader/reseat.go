package leader

import (
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/reconfig"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// reseater makes the holders follow the members, one change at a time.
type reseater struct {
	seatsDue  time.Duration
	reseating bool
	// absent says since when each seat has not been ready.
	absent        map[uint64]time.Duration
	reviewedIndex uint64
	reviewedAt    time.Duration
	// A standby is caught up if it holds the mark: what was saved at a review, long enough ago for it to have answered.
	mark     uint64
	markedAt time.Duration
	// filling has the holders that are new, and have yet to get the state.
	filling []uint64
	// standIns are the members without storage that should have seats.
	standIns []ledger.MemberID
	// eligible counts the members that are worth waiting for, rather than make do with one holder.
	eligible int
	// shrinkAt is when an accepted shrink stops waiting for members that are not there, or 0.
	shrinkAt time.Duration
}

func (l *Leader) pollSeats() {
	m := l.member
	// While the log grows, followers need to hear how much of it to keep.
	grown := l.saved.Index != l.reviewedIndex && m.Now-l.reviewedAt >= timing.KeepInterval
	if l.reseating || !grown && (l.seatsDue == timing.Never || !m.Due(l.seatsDue)) {
		return
	}
	l.seatsDue = timing.Never
	seats := l.review()
	view := l.tip.View
	if holders := view.Holders; len(holders.Outgoing) > 0 {
		// A leader that is on its way out hands over first.
		if slices.Contains(holders.Voters, m.Replica.Seat()) && l.blobsHandedOver(holders.Voters) {
			l.reseat(&ledger.Reseat{Holders: ledger.Holders{Voters: holders.Voters, Learners: holders.Learners}})
		}
	} else if len(view.Parting) > 0 {
		l.confirmSwap()
	} else if !l.seatNewcomer(view) && !l.swapHolders(view, seats) && !l.dropLearner(view) && len(l.filling) == 0 {
		l.removeRetired(view)
	}
	if l.seatsDue != timing.Never {
		m.WakeAt(l.seatsDue)
	}
}

// review rates every seat that could hold, and notes how much log the slowest still needs.
func (l *Leader) review() (seats []reconfig.Seat) {
	m, view := l.member, l.tip.View
	absent := map[uint64]time.Duration{}
	for _, id := range slices.Concat(view.Holders.Voters, view.Holders.Outgoing, view.Holders.Learners) {
		if !l.peers.Ready(id) {
			absent[id] = l.absentSince(id, view.MemberBySeat(id))
		}
	}
	l.absent, l.keepFrom, l.filling = absent, l.saved.Index, nil
	l.chooseStandIns()
	m.Replica.Progress(func(id, match uint64, flowing bool) {
		member := view.MemberBySeat(id)
		wanted, votes, ready := l.wants(member), view.Holders.Votes(id), l.peers.Ready(id)
		mayHold := member != nil && member.MayHold()
		seat := func(fitness reconfig.Fitness) reconfig.Seat {
			return reconfig.Seat{ID: id, Fitness: fitness, DialOnly: member != nil && len(member.Addrs) == 0, StandIn: mayHold && !member.Stores()}
		}
		if wanted && !ready {
			l.keepFrom = min(l.keepFrom, max(match, m.Replica.WorthReplaying()))
		} else if wanted {
			l.keepFrom = min(l.keepFrom, match)
		}
		if wanted && ready && votes && match == 0 && l.newcomer(member) {
			l.filling, l.seatsDue = append(l.filling, id), min(l.seatsDue, m.Now+timing.SeatsInterval)
		}
		switch quiet := m.Now - absent[id]; {
		case !votes && (!wanted || !ready || l.leaving(member) || l.full(member)):
		case !votes && flowing && match >= l.mark && match > 0 && !l.lacksBlobs(id):
			seats = append(seats, seat(reconfig.Standby))
		case !votes:
			seats, l.seatsDue = append(seats, seat(reconfig.Behind)), min(l.seatsDue, m.Now+timing.SeatsInterval)
		case !mayHold && !ready:
			seats = append(seats, seat(reconfig.Useless))
		case !mayHold:
			seats = append(seats, seat(reconfig.Unwanted))
		case ready && (!wanted || l.full(member)):
			seats = append(seats, seat(reconfig.Relieved))
		case ready:
			seats = append(seats, seat(reconfig.Serving))
		case quiet < timing.SwapAfter:
			seats, l.seatsDue = append(seats, seat(reconfig.Napping)), min(l.seatsDue, absent[id]+timing.SwapAfter)
		case quiet < timing.ShrinkAfter:
			seats, l.seatsDue = append(seats, seat(reconfig.Silent)), min(l.seatsDue, absent[id]+timing.ShrinkAfter)
		default:
			seats = append(seats, seat(reconfig.Gone))
		}
	})
	l.reviewedIndex, l.reviewedAt = l.saved.Index, m.Now
	if !slices.ContainsFunc(l.peers.All, func(p *peers.Peer) bool { return p.Seat != 0 && m.Now < l.markedAt+2*p.RoundTrip(m.Now) }) {
		l.mark, l.markedAt = l.saved.Index, m.Now
	}
	return seats
}

// absentSince counts from when this member lost a holder, even if that was before it led.
// Otherwise each election would put the swap off again.
func (l *Leader) absentSince(seat uint64, member *ledger.Member) time.Duration {
	if since, known := l.absent[seat]; known {
		return since
	}
	if member != nil {
		if p := l.peers.ByKey(member.Key); p != nil && !p.Up && p.Losses > 0 {
			return max(p.LostAt, l.member.Now-timing.SwapAfter+timing.RedialTime)
		}
	}
	return l.member.Now
}

// newcomer reports whether the boot that was given a member's seat is in touch.
func (l *Leader) newcomer(member *ledger.Member) bool {
	p := l.peers.ByKey(member.Key)
	return p != nil && p.Present() && p.Boot == member.SeatBoot
}

// seatNewcomer gives a new seat to a member that has a disk but no sound replica.
func (l *Leader) seatNewcomer(view *ledger.View) bool {
	for _, link := range l.downlinks {
		member := view.Member(link.host.Member)
		if !l.wants(member) || !link.hasDisk() ||
			member.Seat != 0 && (member.Seat == link.hello.Seat || member.SeatBoot == link.host.Boot) {
			continue
		}
		id := view.Height + 1
		holders := ledger.Holders{Voters: view.Holders.Voters, Learners: append(slices.Clone(view.Holders.Learners), id)}
		l.reseat(&ledger.Reseat{Holders: holders, For: link.host, Seat: id})
		return true
	}
	return false
}

func (l *Leader) swapHolders(view *ledger.View, seats []reconfig.Seat) bool {
	voters := reconfig.ChooseVoters(seats, len(view.Holders.Voters), view.Storers(), l.eligible, l.member.Replica.Seat())
	next := ledger.Holders{Voters: voters, Outgoing: view.Holders.Voters}
	if slices.Equal(voters, view.Holders.Voters) || !next.Majority(l.canSave) {
		return false
	}
	for _, id := range slices.Concat(view.Holders.Voters, view.Holders.Learners) {
		if l.wants(view.MemberBySeat(id)) && !slices.Contains(voters, id) {
			next.Learners = append(next.Learners, id)
		}
	}
	if l.mayOpenEpoch() {
		l.reseat(&ledger.Reseat{Holders: next})
	}
	return true
}

// canSave reports whether a seat could take the next entry, and not only vote.
func (l *Leader) canSave(seat uint64) bool {
	return l.peers.Ready(seat) && !slices.Contains(l.filling, seat)
}

func (l *Leader) dropLearner(view *ledger.View) bool {
	learners := view.Holders.Learners
	i := slices.IndexFunc(learners, func(id uint64) bool { return !l.wants(view.MemberBySeat(id)) })
	if i >= 0 {
		l.reseat(&ledger.Reseat{Holders: ledger.Holders{Voters: view.Holders.Voters, Learners: slices.Concat(learners[:i], learners[i+1:])}})
	}
	return i >= 0
}

func (l *Leader) removeRetired(view *ledger.View) {
	for _, member := range view.Members {
		if member.Retiring && member.Seat == 0 && !countsOn(view, member.ID) {
			l.decide(ledger.Command{Remove: &member.ID}, nil)
		}
	}
}

// reseat proposes a change of holders, in an entry of its own. One that changes who votes opens an epoch.
func (l *Leader) reseat(reseat *ledger.Reseat) {
	l.endLingering()
	l.propose()
	l.reseating = true
	// Followers use a configuration only once they know it is committed. One more saved entry
	// makes sure that a majority does, before the next change or the removal of a member.
	confirm := func() {
		if len(l.tip.View.Parting) > 0 {
			l.reseated() // confirmSwap is that entry
		} else {
			l.confirm(l.reseated)
		}
	}
	if len(reseat.Holders.Outgoing) > 0 {
		roster := l.tip.View.Name(reseat.Holders)
		if from, to := names(roster.Outgoing), names(roster.Holders); from == to {
			l.Replan("a holder's disk is being replaced", 0)
		} else {
			l.Replan("the holders are changing from "+from+" to "+to, 0)
		}
		l.openEpoch(reseat, reseat.Holders, confirm)
	} else {
		l.decide(ledger.Command{Reseat: reseat}, func(ledger.Result) { confirm() })
	}
	if entry := l.takeEntry(); !l.broken && !l.member.Replica.ProposeReseat(entry, reseat.Holders) {
		l.fail("Raft dropped a change of holders")
	}
}

// confirmSwap follows the end of a joint state, once that is applied, with the epoch of the new holders alone.
func (l *Leader) confirmSwap() {
	if holders := l.tip.View.Holders; l.mayOpenEpoch() {
		l.reseating = true
		l.Replan("the holders are now "+names(l.tip.View.Roster().Holders), 0)
		l.openEpoch(&ledger.Reseat{Holders: holders, Confirms: true}, holders, l.reseated)
	}
}

// mayOpenEpoch is mayPlan for a change of holders, which is reviewed again if it must wait.
func (l *Leader) mayOpenEpoch() bool {
	may := l.mayPlan()
	if !may {
		l.seatsDue = min(l.seatsDue, l.member.Now+timing.SeatsInterval)
	}
	return may
}

func names(holders []ledger.Holder) string { return strings.Join(ledger.Names(holders), ", ") }

func (l *Leader) reseated() {
	l.reseating, l.seatsDue = false, 0
	l.member.WakeAt(l.member.Now)
}

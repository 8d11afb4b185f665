package body

import (
	"cmp"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
)

const (
	// A holder is swapped after swapAfter of silence, and five become three after shrinkAfter.
	swapAfter   = 10 * time.Second
	shrinkAfter = 5 * time.Minute
	// redialTime is what any holder gets after an election, in case the new leader was the one away.
	redialTime = time.Second
	// seatsInterval is how often the holders are reviewed while a standby is catching up or the log grows.
	seatsInterval = 100 * time.Millisecond
	keepInterval  = time.Second
)

// reseater makes the holders follow the members, one change at a time.
type reseater struct {
	seatsDue  time.Duration
	reseating bool
	// absent says since when each seat has not been ready.
	absent map[uint64]time.Duration
	// A standby is caught up if it holds what was saved at the review before.
	reviewedIndex uint64
	reviewedAt    time.Duration
	// filling has the holders that are new, and have yet to get the state.
	filling []uint64
}

// fitness orders seats by how much they are wanted as holders. A seat with no data yet beats one
// that is gone for good: it can vote, so the Body outlives another loss during the copy. It must
// be ready, and so on its disk, or a restart would lose it.
type fitness int

const (
	serving  fitness = iota // a holder that is ready
	napping                 // a holder that has only just gone quiet
	standby                 // a learner that is ready and caught up
	silent                  // a holder that has been quiet for a while
	gone                    // a holder that has been quiet for minutes
	unwanted                // a holder that is ready, but whose member stops storing
	behind                  // a learner that is ready, and still catching up
	useless                 // a holder that is neither wanted nor ready, as in a retired seat
)

type seat struct {
	id      uint64
	fitness fitness
	// dialOnly marks a member without an address. Two such cannot reach each other.
	dialOnly bool
}

func (l *leader) pollSeats() {
	m := l.member
	// While the log grows, followers need to hear how much of it to keep.
	grown := l.saved.Index != l.reviewedIndex && m.now-l.reviewedAt >= keepInterval
	if l.reseating || !grown && (l.seatsDue == never || !m.due(l.seatsDue)) {
		return
	}
	l.seatsDue = never
	seats := l.review()
	view := l.tip.View
	if holders := view.Holders; len(holders.Outgoing) > 0 {
		// A leader that is on its way out hands over first.
		if slices.Contains(holders.Voters, m.replica.Seat()) {
			l.reseat(&ledger.Reseat{Holders: ledger.Holders{Voters: holders.Voters, Learners: holders.Learners}})
		}
	} else if len(view.Parting) > 0 {
		l.confirmSwap()
	} else if !l.seatNewcomer(view) && !l.swapHolders(view, seats) && !l.dropLearner(view) && len(l.filling) == 0 {
		l.removeRetired(view)
	}
	if l.seatsDue != never {
		m.wakeAt(l.seatsDue)
	}
}

// review rates every seat that could hold, and notes how much log the slowest still needs.
func (l *leader) review() (seats []seat) {
	m, view := l.member, l.tip.View
	absent := map[uint64]time.Duration{}
	l.keepFrom, l.filling = l.saved.Index, nil
	m.replica.Progress(func(id, match uint64, flowing bool) {
		member := view.MemberBySeat(id)
		wanted, votes, ready := member != nil && member.Stores(), view.Holders.Votes(id), m.ready(id)
		dialOnly := member != nil && len(member.Addrs) == 0
		if wanted && !ready {
			l.keepFrom = min(l.keepFrom, max(match, m.replica.WorthReplaying()))
		} else if wanted {
			l.keepFrom = min(l.keepFrom, match)
		}
		if !ready {
			absent[id] = l.absentSince(id, member)
		}
		if wanted && ready && votes && match == 0 && l.newcomer(member) {
			l.filling, l.seatsDue = append(l.filling, id), min(l.seatsDue, m.now+seatsInterval)
		}
		switch quiet := m.now - absent[id]; {
		case !votes && (!wanted || !ready || l.leaving(member)):
		case !votes && flowing && match >= l.reviewedIndex && match > 0:
			seats = append(seats, seat{id, standby, dialOnly})
		case !votes:
			seats, l.seatsDue = append(seats, seat{id, behind, dialOnly}), min(l.seatsDue, m.now+seatsInterval)
		case !wanted && !ready:
			seats = append(seats, seat{id, useless, dialOnly})
		case !wanted:
			seats = append(seats, seat{id, unwanted, dialOnly})
		case ready:
			seats = append(seats, seat{id, serving, dialOnly})
		case quiet < swapAfter:
			seats, l.seatsDue = append(seats, seat{id, napping, dialOnly}), min(l.seatsDue, absent[id]+swapAfter)
		case quiet < shrinkAfter:
			seats, l.seatsDue = append(seats, seat{id, silent, dialOnly}), min(l.seatsDue, absent[id]+shrinkAfter)
		default:
			seats = append(seats, seat{id, gone, dialOnly})
		}
	})
	l.absent, l.reviewedIndex, l.reviewedAt = absent, l.saved.Index, m.now
	return seats
}

// absentSince counts from when this member lost a holder, even if that was before it led.
// Otherwise each election would put the swap off again.
func (l *leader) absentSince(seat uint64, member *ledger.Member) time.Duration {
	if since, known := l.absent[seat]; known {
		return since
	}
	if member != nil {
		if p := l.member.peer(member.Key); p != nil && !p.up && p.losses > 0 {
			return max(p.lostAt, l.member.now-swapAfter+redialTime)
		}
	}
	return l.member.now
}

// newcomer reports whether the boot that was given a member's seat is in touch.
func (l *leader) newcomer(member *ledger.Member) bool {
	p := l.member.peer(member.Key)
	return p != nil && p.present() && p.boot == member.SeatBoot
}

func (l *leader) leaving(member *ledger.Member) bool {
	return slices.ContainsFunc(l.downlinks, func(link *downlink) bool {
		return link.host.Member == member.ID && link.hello.Condition.Leaving
	})
}

// seatNewcomer gives a new seat to a member that has a disk but no sound replica.
func (l *leader) seatNewcomer(view *ledger.View) bool {
	for _, link := range l.downlinks {
		member := view.Member(link.host.Member)
		if member == nil || !member.Stores() || !link.hello.Stores || link.hello.Condition.Withdrawn[ledger.Storage] != "" ||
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

func (l *leader) swapHolders(view *ledger.View, seats []seat) bool {
	voters := chooseVoters(seats, len(view.Holders.Voters), view.Storers(), l.member.replica.Seat())
	next := ledger.Holders{Voters: voters, Outgoing: view.Holders.Voters}
	if slices.Equal(voters, view.Holders.Voters) || !next.Majority(l.canSave) {
		return false
	}
	for _, id := range slices.Concat(view.Holders.Voters, view.Holders.Learners) {
		if member := view.MemberBySeat(id); member != nil && member.Stores() && !slices.Contains(voters, id) {
			next.Learners = append(next.Learners, id)
		}
	}
	l.reseat(&ledger.Reseat{Holders: next})
	return true
}

// canSave reports whether a seat could take the next entry, and not only vote.
func (l *leader) canSave(seat uint64) bool {
	return l.member.ready(seat) && !slices.Contains(l.filling, seat)
}

// chooseVoters picks five, three or one of the seats, in order of id.
func chooseVoters(seats []seat, current, storers int, leader uint64) []uint64 {
	count := func(kinds ...fitness) (n int) {
		for _, s := range seats {
			if slices.Contains(kinds, s.fitness) {
				n++
			}
		}
		return n
	}
	size := current
	switch ready := count(serving, standby); {
	case ready >= 5:
		size = 5
	case storers < 3:
		size = 1 // only after the owner has accepted it
	case current == 5 && storers-count(gone) < 5, current == 1 && ready >= 3:
		size = 3
	}
	for i, s := range seats {
		if s.fitness == napping && size < current {
			seats[i].fitness = silent // a smaller set has no room for a holder that may not return
		}
	}
	// A member that can be dialled goes before one that cannot, if both are fit to hold.
	tier := func(s seat) int {
		switch {
		case s.id == leader && s.fitness == serving:
			return 0
		case s.fitness <= standby && !s.dialOnly:
			return 1
		}
		return 2
	}
	slices.SortFunc(seats, func(a, b seat) int {
		return cmp.Or(tier(a)-tier(b), cmp.Compare(a.fitness, b.fitness), cmp.Compare(a.id, b.id))
	})
	voters := make([]uint64, size)
	for i := range voters {
		voters[i] = seats[i].id
	}
	slices.Sort(voters)
	return voters
}

func (l *leader) dropLearner(view *ledger.View) bool {
	learners := view.Holders.Learners
	i := slices.IndexFunc(learners, func(id uint64) bool {
		member := view.MemberBySeat(id)
		return member == nil || !member.Stores()
	})
	if i >= 0 {
		l.reseat(&ledger.Reseat{Holders: ledger.Holders{Voters: view.Holders.Voters, Learners: slices.Concat(learners[:i], learners[i+1:])}})
	}
	return i >= 0
}

func (l *leader) removeRetired(view *ledger.View) {
	for _, member := range view.Members {
		if member.Retiring && member.Seat == 0 && !countsOn(view, member.ID) {
			l.decide(ledger.Command{Remove: &member.ID}, nil)
		}
	}
}

// reseat proposes a change of holders, in an entry of its own.
func (l *leader) reseat(reseat *ledger.Reseat) {
	l.endLingering()
	l.propose()
	l.reseating = true
	l.decide(ledger.Command{Reseat: reseat}, func(ledger.Result) {
		// Followers use a configuration only once they know it is committed. One more saved entry
		// makes sure that a majority does, before the next change or the removal of a member.
		if len(l.tip.View.Parting) > 0 {
			l.confirmSwap()
		} else {
			l.confirm(l.reseated)
		}
	})
	if entry := l.takeEntry(); !l.broken && !l.member.replica.ProposeReseat(entry, reseat.Holders) {
		l.fail("Raft dropped a change of holders")
	}
}

// confirmSwap follows the end of a joint state, once that is applied, with the record that lets
// every member report the swap as done.
func (l *leader) confirmSwap() {
	l.reseating = true
	l.decide(ledger.Command{Reseat: &ledger.Reseat{Holders: l.tip.View.Holders, Confirms: true}}, func(ledger.Result) { l.reseated() })
}

func (l *leader) reseated() {
	l.reseating, l.seatsDue = false, 0
	l.member.wakeAt(l.member.now)
}

package holders

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// Member is one that could hold: it has a working disk with room, or has a replica and may soon be back.
type Member struct {
	ID view.MemberID
	// Stores marks a member that offers storage, and so keeps a replica whether or not it is needed.
	Stores, DialOnly bool
	// Members with HasReplica have one, and those that Vote are holders.
	HasReplica, Votes bool
	// Away marks one that is out of touch, and Settled one that has been in touch for a good while.
	Away, Settled bool
	// Flaps marks one that keeps dropping out.
	Flaps bool
	// Sleeper marks one that is away for hours at a time. Its storage puts it before one that stays on only for a sole seat.
	Sleeper bool
	// Remote marks a remote holder. It goes only before sleepers, and never holds alone.
	Remote bool
	// Barred marks one that may be a thief's. It comes last, but keeps a sole seat from members without storage.
	Barred bool
	// Tight marks one without a replica, whose host would leave the Body little room.
	Tight bool
}

// StandIns picks the members that should have replicas though they are barred or without storage, so that there are three
// holders, or one if three are out of reach. voters and eligible count the holders, and the members
// that could be asked whatever their state.
//
// A holder gives way only to a member of a better kind that has settled, so two that are alike never trade places.
func StandIns(members []Member, voters, eligible int) []view.MemberID {
	if len(members) >= 3 || voters >= 3 && eligible >= 3 {
		return standIns(members, 3)
	}
	return standIns(members, 1)
}

func standIns(members []Member, size int) (chosen []view.MemberID) {
	if size == 1 {
		members = slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return m.Remote })
	}
	members = slices.SortedFunc(slices.Values(members), func(a, b Member) int {
		return cmp.Or(
			first(a.Votes || !a.Barred, b.Votes || !b.Barred),
			first(a.Votes || a.Settled, b.Votes || b.Settled),
			first(!a.Barred && (size > 1 || a.Stores), !b.Barred && (size > 1 || b.Stores)),
			first(a.Stores && (!a.Sleeper || size == 1), b.Stores && (!b.Sleeper || size == 1)),
			first(!a.Barred, !b.Barred),
			first(!a.Tight, !b.Tight),
			first(!a.Sleeper, !b.Sleeper),
			first(!a.Remote, !b.Remote),
			first(a.Stores, b.Stores),
			first(!a.DialOnly, !b.DialOnly),
			first(!a.Flaps, !b.Flaps),
			first(a.Votes, b.Votes),
			first(!a.Away, !b.Away),
			first(a.HasReplica, b.HasReplica),
			cmp.Compare(a.ID, b.ID),
		)
	})
	// While one of those is away, a holder that is here keeps its replica. It would take minutes to be asked again.
	short := size > 1 && slices.ContainsFunc(members[:min(size, len(members))], func(m Member) bool { return m.Away })
	for i, m := range members {
		if (!m.Stores || m.Barred) && (i < size || short && m.Votes && !m.Away) {
			chosen = append(chosen, m.ID)
		}
	}
	return chosen
}

// first orders true before false.
func first(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

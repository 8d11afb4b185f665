package divergence

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Under format 2 a replica that rejected committed records went on regardless, and often most holders did.
// So before the rules record the leader appends nothing, and compares the states that all holders reach at the
// end of the log. One that rejected records has fallen behind, so the one that has come furthest is right.

// comparison is the state of that.
type comparison struct {
	own ledger.Tally
	// unopened says why this leader waits, and split that no wait will help.
	unopened string
	split    bool
	// forgone has the members that were silent when the owner vouched.
	forgone []ident.Key
	// stale has the replicas that this leader has overruled, which may not know it yet.
	stale []uint64
}

// holding is one holder's state.
type holding struct {
	name string
	ledger.Tally
}

func (a *Arbiter) tally() ledger.Tally {
	if saved := a.member.Saved(); saved == nil {
		a.own = ledger.Tally{}
	} else if saved.Index != a.own.Index {
		a.own = saved.Tally()
	}
	return a.own
}

// MayOpen reports whether a leader that has applied its whole log may start work, and whether it then
// overrules other holders. If another's state is the right one, the member is Outdone.
func (a *Arbiter) MayOpen() (may, overrules bool) {
	saved := a.member.Saved()
	if a.unopened, a.split = "", false; saved == nil {
		return false, false
	}
	if saved.Dispute != nil {
		return a.settlesDispute(), false
	}
	// Plans of format 1 name no holders, and its replicas did not part.
	if saved.View.HasFormat3Rules() || len(saved.View.Plan.Roster.Holders) == 0 {
		return true, false
	}
	states, missing := a.gather()
	if len(missing) > 0 {
		a.unopened = "the upgrade waits for " + english.WordSeries(missing, "and") +
			", to check that all holders have the same state; `bodyline vouch` on another host goes on without one that is away or cannot read its data"
		return false, false
	}
	switch right, found := furthest(states); {
	case !found:
		a.unopened, a.split = "the holders' states differed before the upgrade, and none has all that the others have; every disk is kept ("+describe(states)+")", true
	case right != a.own.Sum:
		a.member.Env.Log("another holder's state has come further", "states", describe(states))
		a.member.Outdone = true
		a.member.WakeAt(a.member.Now)
	default:
		for _, p := range a.peers.All {
			if tally := p.Greeting.Tally; tally.Index == a.own.Index && tally.Sum != right {
				a.stale = append(a.stale, p.ReplicaID)
			}
		}
		a.member.Replica.SyncBeforeSending(a.repairing())
		return true, slices.ContainsFunc(states, func(h holding) bool { return h.Sum != right })
	}
	return false, false
}

// gather returns the states of the holders that have applied as much as this one, and names those that may yet.
func (a *Arbiter) gather() (states []holding, missing []string) {
	view, own := a.member.View(), a.tally()
	for _, holder := range view.Roster().All() {
		member := view.MemberByReplica(holder.ReplicaID)
		if member == nil {
			continue
		}
		switch p := a.peers.ByKey(member.Key); {
		case member.Key == a.member.Key:
			states = append(states, holding{member.Name, own})
		case p != nil && p.Present() && p.Greeting.Stateless:
		case p != nil && p.Present() && p.Greeting.Tally.Index == own.Index:
			states = append(states, holding{member.Name, p.Greeting.Tally})
		case silent(p) && slices.Contains(a.forgone, member.Key):
		default:
			missing = append(missing, member.Name)
		}
	}
	return states, missing
}

// silent reports whether no wait would bring a member's state. p may be nil.
func silent(p *peers.Peer) bool { return p == nil || !p.Present() || p.Greeting.Mute }

// furthest returns the sum of the state that reaches all others. Of several, it takes one that most holders have.
func furthest(states []holding) (sum uint64, found bool) {
	counts := map[uint64]int{}
	for _, h := range states {
		if !slices.ContainsFunc(states, func(other holding) bool { return !h.Reaches(other.Tally) }) {
			counts[h.Sum]++
		}
	}
	for sum, count := range counts {
		if len(counts) == 1 || 2*count > len(states) {
			return sum, true
		}
	}
	return 0, false
}

func describe(states []holding) string {
	var each []string
	for _, h := range states {
		each = append(each, fmt.Sprintf("%s has made %d values, processed %d and had %d acknowledged", h.name, h.Made, h.Taken, h.Acked))
	}
	return strings.Join(each, "; ")
}

// Waiting reports whether the leader waits for a holder's state, which Vouch would end.
func (a *Arbiter) Waiting() bool {
	if a.member.Leads {
		return a.unopened != "" && !a.split
	}
	leader := a.peers.Leading()
	return leader != nil && leader.Greeting.Unopened != "" && !leader.Greeting.Split
}

// Vouch takes the owner's word that the silent holders are not needed, and reports whether any was awaited.
// All members hear it, since the lead may yet move to the holder that has come furthest.
func (a *Arbiter) Vouch() bool {
	if !a.Waiting() {
		return false
	}
	for _, p := range a.peers.All {
		if p.Present() {
			a.peers.Send(p, a.peers.Message(msg.KindForgo, 0), wire.Ordinary)
		}
	}
	a.Vouched()
	return true
}

// Vouched takes that word.
func (a *Arbiter) Vouched() {
	for _, member := range a.member.View().Members {
		if member.Key != a.member.Key && a.cannotTell(&member) && !slices.Contains(a.forgone, member.Key) {
			a.forgone = append(a.forgone, member.Key)
		}
	}
	a.member.WakeAt(a.member.Now)
}

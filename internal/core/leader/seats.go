package leader

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// checkSeats refuses a join that would make the Body depend on a sleeper without the owner's word.
// It drops an answer to a question that the join does not raise.
func (l *Leader) checkSeats(join *record.Join) *record.Rejection {
	v := l.speculative.View
	i := slices.IndexFunc(v.Invites, func(invite view.Invite) bool { return invite.Secret == join.Secret })
	if !join.Sleeps || i < 0 || v.Invites[i].Remote || v.MemberByKey(join.Member.Key) != nil || !v.NeedsChoice(&join.Member) {
		join.Holders = ""
		return nil
	}
	if join.Holders != "" {
		return nil
	}
	return record.Reject(record.Invalid, "%s sleeps, and fewer than three members stay on, so the owner must choose:\n%s\n%s",
		join.Member.Name, seatPrices(v.StayOn()), record.ChooseSeats)
}

func seatPrices(stayOn int) string {
	stops := "it stops whenever the sleepers are needed: all night once there are two of them, or until one wakes after a reboot"
	if stayOn == 2 {
		stops = "after a power cut at night, or the loss of a host, it stops until a sleeper wakes"
	}
	return fmt.Sprintf("  one    The house runs on one host, whether or not the sleepers are awake. If that host's disk dies, "+
		"you run `bodyline recover`, and lose all that was saved since another host was last awake.\n"+
		"  three  With three members, no dead disk loses anything or stops the house for good. But %s.", stops)
}

// dated lists the replicas whose absence a plan dates. With one seat, the owner is told how old the standbys' copies are.
func (l *Leader) dated(away []uint64, holders view.Holders) []uint64 {
	if l.speculative.View.Settings.Holders != view.OneSeat {
		return away
	}
	return slices.Concat(away, slices.DeleteFunc(slices.Clone(holders.Learners), l.peers.Ready))
}

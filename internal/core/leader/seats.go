package leader

import (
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
	return record.Reject(record.Invalid, "%s sleeps, and fewer than three members stay on, so choose how many hold the Body's data:\n"+
		"  one    The house runs on one host, also at night.\n"+
		"         If that host's disk dies, you run `bodyline recover`, and lose all since another host was last awake.\n"+
		"         If you start an old image of that disk, it runs as a second house until it meets another member.\n"+
		"  three  %s\n%s", join.Member.Name, priceOfThree(v, join.Member.Name), record.ChooseSeats)
}

func priceOfThree(v *view.View, joiner string) string {
	const safe, but = "A disk that dies loses nothing.", "\n         But the house stops "
	switch {
	case v.Eligible() == 1:
		return "Once there is a third member, a disk that dies loses nothing." + but +
			"after a reboot until " + joiner + " wakes, and every night if the third sleeps too."
	case v.StayOn() == 1:
		return safe + but + "whenever both other holders sleep, as at night."
	}
	return safe + but + "after a power cut at night, or the loss of a host, until " + joiner + " wakes."
}

// dated lists the replicas whose absence a plan dates. With one seat, the owner is told how old the standbys' copies are.
func (l *Leader) dated(away []uint64, holders view.Holders) []uint64 {
	if l.speculative.View.Settings.Holders != view.OneSeat {
		return away
	}
	return slices.Concat(away, slices.DeleteFunc(slices.Clone(holders.Learners), l.peers.Ready))
}

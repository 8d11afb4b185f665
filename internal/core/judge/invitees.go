package judge

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// questionInvitees marks the members that a thief may have let in through a removed member, directly or not.
// The log cannot tell them from the owner's, so the owner must keep or remove each.
//
// The members and tokens in between may have gone, so every later member is marked unless its invite is known to have come from elsewhere.
func questionInvitees(v *view.View, removed view.MemberID, question *record.Question) {
	lineOf := func(id view.MemberID) []view.Issuer { return v.Line(view.Issuer{Member: id}, false) }
	// If the device let in the member that asks, then it was still its owner's at that time.
	trustedUntil := removed
	if asker := v.Member(question.Asker); asker != nil && slices.Contains(lineOf(removed), asker.Inviter) {
		trustedUntil = asker.ID
	}
	trusted := []view.Issuer{{}} // format 1 recorded no inviter
	for i := range v.Members {   // in the order in which they joined
		m := &v.Members[i]
		by := m.Inviter.Member
		fromElsewhere := slices.Contains(trusted, m.Inviter) || by != 0 && by < removed
		switch {
		case m.ID == removed:
		case m.ID <= trustedUntil || fromElsewhere || m.ID == question.Asker || slices.Contains(question.Keep, m.Name):
			trusted = append(trusted, lineOf(m.ID)...)
		default:
			m.Unconfirmed, m.Decider = true, cmp.Or(question.Decider, m.Decider)
		}
	}
}

// confirm keeps a member. If no confirmed one is left to have asked for that, a thief's may be keeping itself, so all suspensions end.
func confirm(v *view.View, member *view.Member) {
	if v.Keeper() == nil {
		for i := range v.Members {
			v.Members[i].Decider = 0
		}
	}
	member.Unconfirmed, member.Decider = false, 0
}

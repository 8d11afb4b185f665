package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// questionInvitees marks the members that a thief may have let in through a removed member, directly or not.
// The log cannot tell them from the owner's, so the owner must keep or remove each.
func questionInvitees(v *view.View, removed view.MemberID, question *record.Question) {
	line := v.Line(view.Issuer{Member: removed}, false)
	// If the device let in the member that asks, then it was still its owner's at that time.
	var trustedUntil view.MemberID
	if asker := v.Member(question.Asker); asker != nil && slices.Contains(line, asker.Inviter) {
		trustedUntil = asker.ID
	}
	for i := range v.Members { // in the order in which they joined
		m := &v.Members[i]
		if m.ID > trustedUntil && m.ID != question.Asker && slices.Contains(line, m.Inviter) && !slices.Contains(question.Keep, m.Name) {
			m.Unconfirmed = true
			line = append(line, v.Line(view.Issuer{Member: m.ID}, false)...)
		}
	}
}

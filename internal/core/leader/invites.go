package leader

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// checkJoin refuses an invite from before an outage, unless a time service shows that it is still young.
// Any other calendar may only have been restored to the time of its shutdown.
func (l *Leader) checkJoin(join *record.Join) *record.Rejection {
	v := l.speculative.View
	i := slices.IndexFunc(v.Invites, func(invite view.Invite) bool { return invite.Secret == join.Secret })
	switch {
	case i < 0 || v.Invites[i].Epoch == 0 || v.Invites[i].Epoch >= v.Clock.Since:
		return nil
	case l.member.Condition.Calendar == msg.CalendarSynced && l.member.Env.Wall().UnixNano() <= v.EndOf(v.Invites[i]):
		return nil
	}
	return record.Reject(record.Invalid, "the invite may have expired while all of the Body's hosts were off; make another")
}

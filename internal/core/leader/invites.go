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
	case i < 0 || v.Invites[i].Epoch == 0 || v.Invites[i].Epoch >= l.timedSince():
		return nil
	case l.member.Condition.Calendar == msg.CalendarSynced && l.member.Env.Wall().UnixNano() <= v.EndOf(v.Invites[i]):
		return nil
	}
	return record.Reject(record.Invalid, "the invite may have expired while all of the Body's hosts were off; make another")
}

// timedSince is the first epoch after the last outage. Its plan may be yet to come.
func (l *Leader) timedSince() uint64 {
	v := l.speculative.View
	if l.clock.Term() != v.Clock.Term {
		return v.Plan.Epoch + 1
	}
	return v.Clock.Since
}

// datedNow corrects an invite whose member had yet to see the plan that followed an outage.
func (l *Leader) datedNow(invite view.Invite) *view.Invite {
	if invite.Epoch != 0 {
		invite.Epoch = max(invite.Epoch, l.timedSince())
	}
	return &invite
}

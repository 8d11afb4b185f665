package news

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Habits says, of each member that a leader has heard from, whether it last said that it has a battery or is going to sleep.
type Habits map[view.MemberID]bool

// Sleeps reports whether a member's absence is to be expected. The mark of a sleeper is not enough, since one long outage
// earns it. Of a member that this leader never heard, it goes by what was told of its absence, and else expects nothing.
func (h Habits) Sleeps(v *view.View, member *view.Member, told []record.Told) bool {
	said, heard := h[member.ID]
	return v.Sleeps(member) && (said || !heard && slices.ContainsFunc(told, func(t record.Told) bool {
		return t.Kind == record.Away && t.Subject == member.Name && t.Sleeper
	}))
}

// Package rollout decides when a Body's version may rise.
//
// A raise is the point of no return: a host with an older release can no longer take part. So it never stops a member
// that is running, and it costs a holder only on the owner's word.
//
//   - A member in touch counts by the release that it runs now.
//   - A holder that is away is waited for, since it may be away to go back to the older release.
//   - Any other member that is away counts by the release that it last ran. Two phones need never be awake together.
//   - The owner can forgo any member that is away.
package rollout

import (
	"cmp"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Progress is how far an upgrade has come.
type Progress struct {
	// Newest has the highest version of each member, as it is now or was last heard. It is 0 for one that was never heard.
	Newest map[view.MemberID]version.Number
	// InTouch lists the members whose Newest is as it is now.
	InTouch []view.MemberID
	// Target is the highest version that any member has, or the Body's if that is higher.
	Target version.Number
	// Allowed is the highest version that the Body may have now.
	Allowed version.Number
	// Awaited lists the members that keep the Body below Target.
	Awaited []view.MemberID
}

// Assess works out the Progress. running gives the highest version of a member that is in touch, and 0 for any other.
func Assess(v *view.View, running func(ident.Key) version.Number) Progress {
	p := Progress{Newest: map[view.MemberID]version.Number{}, Target: v.Version}
	for _, member := range v.Members {
		p.Newest[member.ID] = cmp.Or(running(member.Key), member.Newest)
		p.Target = max(p.Target, p.Newest[member.ID])
	}
	p.Allowed = p.Target
	for _, member := range v.Members {
		allows := running(member.Key)
		switch {
		case allows != 0:
			p.InTouch = append(p.InTouch, member.ID)
		case v.Needed().Votes(member.ReplicaID):
			allows = member.Forgone
		default:
			allows = max(member.Newest, member.Forgone)
		}
		if allows = max(allows, v.Version); allows < p.Target {
			p.Allowed, p.Awaited = min(p.Allowed, allows), append(p.Awaited, member.ID)
		}
	}
	return p
}

package host

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A host that is removed from a held Body never hears whether that is released, and so becomes the home.
// It takes that Body for a drill only if the owner brings it another held one afterwards.

func (h *Host) leftWhileHeld(v *view.View) bool { return v.Held && v.MemberByKey(h.Key()) == nil }

// drillsBefore returns the EarlierDrills of a new membership.
func (h *Host) drillsBefore(v *view.View, bodies []*Body) (drills []ident.Body) {
	for _, b := range bodies {
		if v.Held && h.leftWhileHeld(b.View()) {
			drills = append(drills, b.id)
		}
	}
	return drills
}

// FollowsDrill reports whether another Body is a drill that had ended for this host before this Body came.
func (b *Body) FollowsDrill(other *view.View) bool {
	return slices.Contains(b.earlierDrills, other.Body) && b.host.leftWhileHeld(other)
}

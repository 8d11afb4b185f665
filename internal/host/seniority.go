package host

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/host/store"
)

// bornTogether is how close two folders' births are if one copy or one upgrade made both.
const bornTogether = time.Second

// rank fills in what older versions left out of allowances.
func (id *identity) rank(memberships []membership) {
	var unranked []*view.View
	known, begun := false, false
	for _, m := range memberships {
		a, err := id.resources(m.View.Body).Allowance()
		known, begun = known || a.IsFirst(), begun || a.Unconfined != nil
		if err == nil && a.Unconfined == nil {
			unranked = append(unranked, m.View)
		}
	}
	// Once one Body has a rank, this version may have made its folder, whose age then says nothing.
	var first ident.Body
	if len(unranked) > 0 && !begun {
		first = id.eldest(memberships)
	}
	if i := slices.IndexFunc(unranked, func(view *view.View) bool { return view.Body == first }); i > 0 {
		unranked[0], unranked[i] = unranked[i], unranked[0]
	}
	hasOwn := known || !first.IsZero() || id.foundedAny(memberships)
	for _, view := range unranked {
		// A full disk must not stop the host, and the next start tries again.
		_ = id.resources(view.Body).Allow(func(a *allow.Allowance) error {
			id.place(a, view, view.Body == first, hasOwn)
			return nil
		})
	}
}

// place notes whether a Body was the host's first or is its guest. Unless the host
// is known to have a Body of its own, any may be the owner's, which must not lose a stand-in.
func (id *identity) place(a *allow.Allowance, view *view.View, first, hasOwn bool) {
	if a.Unconfined != nil {
		return
	}
	a.Unconfined = new(a.Open || first && !a.Guest)
	if self := view.MemberByKey(id.key); self != nil && hasOwn && !*a.Unconfined && !a.Guest && !id.founded(view) {
		a.Guest, a.Kept = true, self.ReplicaID
	}
}

// foundedAny leaves out Bodies that were recovered here, which may be anyone's.
func (id *identity) foundedAny(memberships []membership) bool {
	return slices.ContainsFunc(memberships, func(m membership) bool { return id.founded(m.View) && m.View.Ancestor.IsZero() })
}

// eldest returns the Body whose resources were made first, or none if their folders do not show that.
// Its commands are trusted, so it is never a guess.
func (id *identity) eldest(memberships []membership) ident.Body {
	born := map[ident.Body]time.Time{}
	var all []ident.Body
	for _, m := range memberships {
		all = append(all, m.View.Body)
		// A recovered Body's folder is younger than its place here.
		if !id.founded(m.View) || m.View.Ancestor.IsZero() {
			born[m.View.Body] = store.Born(id.resources(m.View.Body).dir)
		}
	}
	slices.SortFunc(all, func(a, b ident.Body) int { return born[a].Compare(born[b]) })
	if len(all) == 1 || !born[all[0]].IsZero() && born[all[1]].Sub(born[all[0]]) >= bornTogether {
		return all[0]
	}
	return ident.Body{}
}

// founded reports whether the Body's first record let this host in.
func (id *identity) founded(view *view.View) bool {
	self := view.MemberByKey(id.key)
	return self != nil && self.ID == 1
}

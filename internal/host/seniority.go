package host

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/host/store"
)

// bornTogether is how close two folders' births are if one copy or one upgrade made both.
const bornTogether = time.Second

// rank fills in what older versions left out of allowances: which Body was the host's first, which it joined later,
// and where those have their members.
func (id *identity) rank(memberships []membership) {
	var unranked []*ledger.View
	known := false
	for _, m := range memberships {
		a, err := id.resources(m.View.Body).Allowance()
		if known = known || a.IsUnconfined(); err == nil && !a.IsUnconfined() && (a.Unconfined == nil || a.Members == "") {
			unranked = append(unranked, m.View)
		}
	}
	var first ident.Body
	if len(unranked) > 0 && !known {
		first = id.eldest(memberships)
	}
	// Otherwise any Body that the host joined may be its owner's, which must not lose a stand-in.
	hasOwn := known || !first.IsZero() || slices.ContainsFunc(memberships, func(m membership) bool { return id.founded(m.View) && m.View.Ancestor.IsZero() })
	for _, view := range unranked {
		// A full disk must not stop the host, and the next start tries again.
		_ = id.resources(view.Body).Allow(func(a *allow.Allowance) error {
			if a.Members == "" {
				a.Members = circleOf(view, id.key)
			}
			if a.Unconfined != nil {
				return nil
			}
			a.Unconfined = new(a.Open || view.Body == first && !a.Guest)
			if self := view.MemberByKey(id.key); self != nil && hasOwn && !*a.Unconfined && !a.Guest && !id.founded(view) {
				a.Guest, a.Kept = true, self.ReplicaID
			}
			return nil
		})
	}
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
func (id *identity) founded(view *ledger.View) bool {
	self := view.MemberByKey(id.key)
	return self != nil && self.ID == 1
}

package view

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// MaxFormer is how many removed members a View lists by key.
const MaxFormer = 32

// MayHaveForgotten reports whether a member with this id, or one that joined later, was removed too long ago to be
// listed in Former. The history then includes that id's join, so whoever has the id and is not a member was removed.
// A greater Height would not show that, since an old disk image gains height by running alone.
func (v *View) MayHaveForgotten(id MemberID) bool {
	return slices.ContainsFunc(v.Departed[:max(0, len(v.Departed)-MaxFormer)], func(d Departed) bool { return d.ID >= id })
}

// NeverHad reports whether it is certain that no member has had this key. Former loses an entry when
// that host joins again, so it may have overflowed even if it is short of full by as many members as a Body can have.
func (v *View) NeverHad(key ident.Key) bool {
	return v.MemberByKey(key) == nil && !slices.Contains(v.Former, key) && len(v.Former) < MaxFormer/2
}

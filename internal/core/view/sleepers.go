package view

import "slices"

// Sleeps reports whether a member, which may be nil, is to be passed over because it sleeps. If all do, none is.
func (v *View) Sleeps(member *Member) bool {
	return member != nil && member.Sleeper && slices.ContainsFunc(v.Members, func(m Member) bool { return !m.Sleeper && !m.Retiring })
}

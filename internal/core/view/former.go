package view

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// MaxFormer is how many removed members a View lists by key.
const MaxFormer = 32

// FounderID is the member that founded a Body.
const FounderID MemberID = 1

// Founder says where a removed founder was last found. An image of its first days knows of no other member, and would
// run as a second Body, so the members go on calling there.
type Founder struct {
	Key   ident.Key `json:"key" since:"5"`
	Addrs []string  `json:"addrs,omitempty" since:"5"`
}

// CallsOn lists the removed members that a host looks for, since each may once have held alone. Only holders at home do.
func (v *View) CallsOn(host ident.Key) []ident.Key {
	if m := v.MemberByKey(host); m == nil || m.Remote || !v.Holders.Votes(m.ReplicaID) {
		return nil
	}
	if f := v.Founder; f != nil && v.MemberByKey(f.Key) == nil && !slices.Contains(v.Former, f.Key) {
		return append(slices.Clone(v.Former), f.Key)
	}
	return v.Former
}

// JoinedBefore lists the members at home that are older than a host, if that keeps the log at home.
// An image of such a member may know nothing of the host's join.
func (v *View) JoinedBefore(host ident.Key) (keys []ident.Key) {
	self := v.MemberByKey(host)
	if self == nil || self.Remote || self.ReplicaID == 0 {
		return nil
	}
	for i := range v.Members {
		if m := &v.Members[i]; m.ID < self.ID && !m.Remote {
			keys = append(keys, m.Key)
		}
	}
	return keys
}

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

package admission

import (
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Claim is what a host shows a member that shuts it out: the id that it believes it has, and how it came by that.
type Claim struct {
	ID    view.MemberID
	Chain Chain
}

// Encode returns the Claim as it travels.
func (c Claim) Encode() []byte { return append(wire.AppendUints(nil, uint64(c.ID)), c.Chain...) }

// DecodeClaim reads what Encode wrote. Anything else gives a Claim that proves nothing.
func DecodeClaim(encoded []byte) Claim {
	in := wire.NewReader(encoded)
	return Claim{ID: view.MemberID(in.Uint()), Chain: in.Rest()}
}

// Finding says why a View does not list a host that claims to be a member.
type Finding int

// The findings.
const (
	// Joined means that the host joined after the View.
	Joined Finding = iota + 1
	// Removed means that it was removed too long ago for the View to list it as a former member.
	Removed
	// Forgotten means that a member has signed for a join that the View's history lacks, though it has run past it. So there are two histories.
	Forgotten
	// JoinedBlind is Joined for a blind holder.
	JoinedBlind
)

// BringsNews reports whether the caller knows of a later View.
func (f Finding) BringsNews() bool { return f == Joined || f == JoinedBlind }

// Believes reports whether that may be learned. A blind holder's must be an outline, whose sealed view only the home can make.
func (f Finding) Believes(news *view.View) bool {
	return f == Joined || f == JoinedBlind && news.Outlined
}

// Judge weighs the Claim of a caller.
func (c Claim) Judge(v *view.View, caller ident.Key) (Finding, error) {
	finding, err := c.Chain.find(v, caller)
	switch {
	case err == nil:
		return finding, nil
	case v.MemberByKey(caller) != nil:
	case c.ID != 0 && v.MayHaveForgotten(c.ID):
		return Removed, nil
	case c.Chain.showsForgotten(v, caller):
		return Forgotten, nil
	}
	return 0, err
}

// showsForgotten reports whether the Chain has a signature by a member at home for a host that has never been a member in v's history.
// It checks that signature first, so an invented Chain costs at most one.
func (c Chain) showsForgotten(v *view.View, caller ident.Key) bool {
	links, subjects := c.links(), []ident.Key{caller}
	for i, l := range links {
		signer := ident.Sum(l.signer)
		if v.Owner(signer) != nil {
			return v.NeverHad(subjects[i]) && checkSignatures(v.Body, links[:i+1], subjects) == nil
		}
		subjects = append(subjects, signer)
	}
	return false
}

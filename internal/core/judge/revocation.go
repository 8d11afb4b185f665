package judge

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Revocation is what a record that ends credentials says of that. One of its fields is set.
type Revocation struct {
	End    *view.Ending   `json:"end,omitempty"`
	Retire *record.Retire `json:"retire,omitempty"`
}

// Outlasts reports whether a credential keeps its rights, whichever of these records are accepted after a view, in this order.
func Outlasts(c view.Credential, v *view.View, pending []Revocation) bool {
	worst := *v
	worst.Members, worst.Tokens = slices.Clone(v.Members), slices.Clone(v.Tokens)
	for i, r := range pending {
		ending, root := r.End, view.Issuer{}
		if ending != nil {
			root.Token = ending.Secret
		} else if r.Retire != nil {
			if member := worst.MemberByName(r.Retire.Name); member != nil { // Otherwise it has issued nothing that the view has.
				if root.Member = member.ID; member.Key == c.Key {
					return false
				}
				if r.Retire.Question != nil {
					questionInvitees(&worst, member.ID, r.Retire.Question)
				}
			}
			ending = r.Retire.Ending
		}
		if ending == nil {
			continue
		}
		var line []view.Issuer
		// What is kept passes to an heir, which a later record may end.
		if ends := !ending.Keep || i < len(pending)-1; ends && (root != view.Issuer{} || ending.Unnamed) {
			line = worst.Line(root, ending.Unnamed)
		}
		worst.Tokens = slices.DeleteFunc(worst.Tokens, func(t view.Token) bool {
			return root == view.Issuer{Token: t.Secret} || slices.Contains(line, t.Issuer)
		})
		if ending.Keep && worst.Suspended(ending.Heir) && slices.Contains(worst.Line(root, ending.Unnamed), issuerOf(c)) {
			return false
		}
	}
	return worst.Admits(c) && !worst.Suspends(c)
}

func issuerOf(c view.Credential) view.Issuer { return view.Issuer{Token: cmp.Or(c.Token, c.Key)} }

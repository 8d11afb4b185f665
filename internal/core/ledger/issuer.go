package ledger

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// Issuer is whoever made a token or an invite: a member, or else the token with this hashed secret.
// It is zero where nobody is on record, as in format 1.
type Issuer struct {
	Member MemberID   `json:"member,omitempty"`
	Token  ident.Hash `json:"token,omitzero"`
}

// Ending revokes a token or an invite, or comes with a Retire. What was issued by whoever goes ends
// too, and so on down.
type Ending struct {
	// Secret is that of the token or invite.
	Secret ident.Hash `json:"secret,omitzero"`
	// Name is the token's, for the history.
	Name string `json:"name,omitempty"`
	// Unnamed also takes what has no issuer on record, since whoever goes may have issued it.
	Unnamed bool `json:"unnamed,omitempty"`
	// Keep passes all that to Heir instead, or to nobody if Heir would have ended with it.
	Keep bool   `json:"keep,omitempty"`
	Heir Issuer `json:"heir,omitzero"`
	// Spare is an operator's key that asked for this. If it would end too, it stands on its own instead.
	Spare ident.Hash `json:"spare,omitzero"`
}

// Line returns the issuers that end with root: itself, and the tokens that descend from it.
func (v *View) Line(root Issuer, unnamed bool) []Issuer {
	line := []Issuer{root}
	if unnamed {
		line = append(line, Issuer{})
	}
	for i := 0; i < len(line); i++ {
		for _, token := range v.Tokens {
			if child := (Issuer{Token: token.Secret}); token.Issuer == line[i] && !slices.Contains(line, child) {
				line = append(line, child)
			}
		}
	}
	return line
}

// Sparing returns a copy of the View, with tokens of its own, in which the ending cannot reach its Spare.
func (v *View) Sparing(root Issuer, ending *Ending) *View {
	next, spare := *v, Issuer{Token: ending.Spare}
	next.Tokens = slices.Clone(v.Tokens)
	for i, token := range next.Tokens {
		if token.IsKey && token.Secret == ending.Spare && slices.Contains(v.Line(root, ending.Unnamed), spare) {
			next.Tokens[i].Issuer = spare
		}
	}
	return &next
}

// checkIssuer refuses a request that was let in just before its issuer ended.
func (v *View) checkIssuer(issuer Issuer) *Rejection {
	member := v.Member(issuer.Member)
	if issuer == (Issuer{}) || member != nil && !member.Retiring ||
		slices.ContainsFunc(v.Tokens, func(t Token) bool { return issuer == Issuer{Token: t.Secret} }) {
		return nil
	}
	return reject(Invalid, "whoever asked for this has since been removed or revoked")
}

// end takes away root, if it is a token or invite, and all that it issued.
func (v *View) end(root Issuer, ending *Ending) *Rejection {
	if root == (Issuer{}) {
		return reject(Invalid, "the record names nothing to revoke")
	}
	v.Tokens, v.Invites = v.Sparing(root, ending).Tokens, slices.Clone(v.Invites)
	line := v.Line(root, ending.Unnamed)
	if ending.Keep {
		heir := ending.Heir
		if slices.Contains(line, heir) || v.checkIssuer(heir) != nil {
			heir = Issuer{}
		}
		pass := func(issuer *Issuer) {
			if *issuer == root || *issuer == (Issuer{}) && ending.Unnamed {
				*issuer = heir
			}
		}
		for i := range v.Tokens {
			pass(&v.Tokens[i].Issuer)
		}
		for i := range v.Invites {
			pass(&v.Invites[i].Issuer)
		}
		line = nil
	}
	ends := func(secret ident.Hash, issuer Issuer) bool {
		return root == Issuer{Token: secret} || slices.Contains(line, issuer)
	}
	v.Tokens = slices.DeleteFunc(v.Tokens, func(t Token) bool { return ends(t.Secret, t.Issuer) })
	v.Invites = slices.DeleteFunc(v.Invites, func(i Invite) bool { return ends(i.Secret, i.Issuer) })
	return nil
}

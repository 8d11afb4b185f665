package view

import (
	"cmp"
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

// Unconfirmed reports whether an issuer is an unconfirmed member, or a token that descends from one.
func (v *View) Unconfirmed(issuer Issuer) bool {
	return slices.ContainsFunc(v.Members, func(m Member) bool {
		return m.Unconfirmed && slices.Contains(v.Line(Issuer{Member: m.ID}, false), issuer)
	})
}

// Sponsor returns the member that an issuer is or descends from, or nil.
func (v *View) Sponsor(issuer Issuer) *Member {
	for range len(v.Tokens) + 1 { // An operator's key can be its own issuer.
		i := slices.IndexFunc(v.Tokens, func(t Token) bool { return issuer == Issuer{Token: t.Secret} })
		if i < 0 {
			break
		}
		issuer = v.Tokens[i].Issuer
	}
	return v.Member(issuer.Member)
}

// Suspended reports whether an issuer has no rights, because its Sponsor is unconfirmed. That holds only while the plan has a member
// that can settle the question, so no fault and no unconfirmed member can leave the owner without a way in.
func (v *View) Suspended(issuer Issuer) bool {
	for i := range v.Members {
		if m := &v.Members[i]; m.Decider != 0 && m == v.Sponsor(issuer) {
			return slices.ContainsFunc(v.Plan.Hosts, func(h Host) bool { return v.MayKeep(h.Member) })
		}
	}
	return false
}

// MayKeep reports whether a member can confirm others.
func (v *View) MayKeep(id MemberID) bool {
	m := v.Member(id)
	return m != nil && m.Works() && !m.Unconfirmed
}

// Keeper returns the earliest member that can confirm others, or nil.
func (v *View) Keeper() *Member {
	if i := slices.IndexFunc(v.Members, func(m Member) bool { return v.MayKeep(m.ID) }); i >= 0 {
		return &v.Members[i]
	}
	return nil
}

// Suspends is Suspended for whoever shows a credential.
func (v *View) Suspends(c Credential) bool {
	if member := v.MemberByKey(c.Key); member != nil {
		return v.Suspended(Issuer{Member: member.ID})
	}
	return v.Suspended(Issuer{Token: cmp.Or(c.Token, c.Key)})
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

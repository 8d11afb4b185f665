package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// checkIssuer refuses a request that was let in just before its issuer ended.
func checkIssuer(v *view.View, issuer view.Issuer) *record.Rejection {
	member := v.Member(issuer.Member)
	if issuer == (view.Issuer{}) || member != nil && !member.Retiring ||
		slices.ContainsFunc(v.Tokens, func(t view.Token) bool { return issuer == view.Issuer{Token: t.Secret} }) {
		return nil
	}
	return record.Reject(record.Invalid, "whoever asked for this has since been removed or revoked")
}

// endIssuer takes away root, if it is a token or invite, and all that it issued.
func endIssuer(v *view.View, root view.Issuer, ending *view.Ending) *record.Rejection {
	if root == (view.Issuer{}) {
		return record.Reject(record.Invalid, "the record names nothing to revoke")
	}
	v.Tokens, v.Invites = v.Sparing(root, ending).Tokens, slices.Clone(v.Invites)
	line := v.Line(root, ending.Unnamed)
	if ending.Keep {
		heir := ending.Heir
		if slices.Contains(line, heir) || checkIssuer(v, heir) != nil {
			heir = view.Issuer{}
		}
		pass := func(issuer *view.Issuer) {
			if *issuer == root || *issuer == (view.Issuer{}) && ending.Unnamed {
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
	ends := func(secret ident.Hash, issuer view.Issuer) bool {
		return root == view.Issuer{Token: secret} || slices.Contains(line, issuer)
	}
	v.Tokens = slices.DeleteFunc(v.Tokens, func(t view.Token) bool { return ends(t.Secret, t.Issuer) })
	v.Invites = slices.DeleteFunc(v.Invites, func(i view.Invite) bool { return ends(i.Secret, i.Issuer) })
	return nil
}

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

// fate says whether what an issuer made outlasts an ending, and whose it is then.
type fate func(view.Issuer) (heir view.Issuer, lasts bool)

func fateOf(v *view.View, root view.Issuer, ending *view.Ending) fate {
	line, heir := v.Line(root, ending.Unnamed), ending.Heir
	if slices.Contains(line, heir) || checkIssuer(v, heir) != nil {
		heir = view.Issuer{}
	}
	return func(issuer view.Issuer) (view.Issuer, bool) {
		if ending.Keep && (issuer == root || issuer == (view.Issuer{}) && ending.Unnamed) {
			return heir, true
		}
		return issuer, ending.Keep || !slices.Contains(line, issuer)
	}
}

// endIssuer takes away root, if it is a token or invite, and all that it issued.
func (b *Metadata) endIssuer(v *view.View, root view.Issuer, ending *view.Ending) *record.Rejection {
	if root == (view.Issuer{}) {
		return record.Reject(record.Invalid, "the record names nothing to revoke")
	}
	v.Tokens, v.Invites = v.Sparing(root, ending).Tokens, slices.Clone(v.Invites)
	fate := fateOf(v, root, ending)
	ends := func(secret ident.Hash, issuer view.Issuer) bool {
		_, lasts := fate(issuer)
		return root == view.Issuer{Token: secret} || !lasts
	}
	b.endBackupKeys(v, root, ending, fate)
	v.Tokens = slices.DeleteFunc(v.Tokens, func(t view.Token) bool { return ends(t.Secret, t.Issuer) })
	v.Invites = slices.DeleteFunc(v.Invites, func(i view.Invite) bool { return ends(i.Secret, i.Issuer) })
	for i := range v.Tokens {
		v.Tokens[i].Issuer, _ = fate(v.Tokens[i].Issuer)
	}
	for i := range v.Invites {
		v.Invites[i].Issuer, _ = fate(v.Invites[i].Issuer)
	}
	b.endBrokerUsers(fate)
	return nil
}

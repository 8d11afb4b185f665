package api

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/lang/tiles"
)

func issuerName(view *view.View, issuer view.Issuer) string {
	if issuer.Member != 0 {
		return "member " + view.NameOf(issuer.Member)
	}
	for _, token := range view.Tokens {
		if token.Secret == issuer.Token {
			return "token " + token.Name
		}
	}
	return "unknown"
}

func tokens(r *Request) (any, error) {
	view, list := r.Body.View(), []api.Token{}
	for _, token := range view.Tokens {
		listed := api.Token{Name: token.Name, Role: api.Role(token.Role), Offers: token.Offers, Issuer: issuerName(view, token.Issuer)}
		if scope := token.Scope; scope != nil {
			listed.Inputs, listed.Outputs = scope.Inputs, scope.Outputs
		}
		list = append(list, listed)
	}
	return list, nil
}

func invites(r *Request) (any, error) {
	now, err := access.BodyTime(r.Context(), r.Body)
	view, list := r.Body.View(), []api.Invitation{}
	for _, invite := range view.Invites {
		if expires := time.Unix(0, view.EndOf(invite)).UTC(); !expires.Before(now) {
			list = append(list, api.Invitation{ID: invite.Secret.Short(), Expires: expires, Issuer: issuerName(view, invite.Issuer), Remote: invite.Remote})
		}
	}
	return list, err
}

func issueToken(r *Request) (any, error) {
	var token api.Token
	if err := r.Decode(&token); err != nil {
		return nil, err
	}
	if token.Role = cmp.Or(token.Role, api.Use); !slices.Contains(access.Ranks, token.Role) && token.Role != api.Hook {
		return nil, api.Errorf(body.Rejected, "a role is hook, watch, use or owner, not %q", token.Role)
	} else if token.Offers != nil {
		return nil, api.Errorf(body.Rejected, "only a link from `bodyline page --screen` makes a screen")
	}
	return issue(r.Context(), r.Grant, token)
}

// issue saves a token with the given name, role, inputs and outputs, and fills in the rest.
func issue(ctx context.Context, g access.Grant, token api.Token) (api.Token, error) {
	bearer := api.NewBearer(g.Body.ID(), g.Here)
	rec := view.Token{Name: token.Name, Secret: ident.Sum(bearer.Secret), Role: string(token.Role), Offers: token.Offers, Issuer: g.Issuer()}
	if token.Inputs != nil || token.Outputs != nil {
		program, err := access.Deployed(ctx, g.Body)
		if err != nil {
			return token, err
		}
		rec.Scope = &view.Scope{Inputs: append([]string(nil), token.Inputs...), Outputs: append([]string(nil), token.Outputs...)} // An empty list is saved as none.
		if err := access.CheckScope(rec.Scope, token.Role, program); err != nil {
			return token, err
		}
	}
	err := access.Save(ctx, g.Body, record.Command{Grant: &rec}, func(v *view.View) bool { return v.HasToken(rec) })
	v := g.Body.View()
	token.Token, token.Hosts, token.Issuer = bearer.Token(), api.Contacts(v), issuerName(v, rec.Issuer)
	return token, err
}

func revokeToken(r *Request) (any, error) {
	var request api.Revocation
	if err := r.Decode(&request); err != nil {
		return nil, err
	}
	v := r.Body.View()
	// A slip in the name must not pass for a revocation.
	i := slices.IndexFunc(v.Tokens, func(t view.Token) bool { return t.Name == request.Name })
	if person, isPage := strings.CutPrefix(request.Name, api.PersonPrefix); i < 0 && isPage && tiles.IsPerson(person) {
		return voidLinks(r, request.Name)
	} else if i < 0 {
		return nil, api.Errorf(body.Rejected, "no token is named %q", request.Name)
	}
	token := v.Tokens[i]
	ending := view.Ending{
		Secret: token.Secret, Name: token.Name, Unnamed: token.Issuer == view.Issuer{} && token.Role == string(api.Owner),
		Keep: request.KeepTokens, Heir: r.Grant.Issuer(),
	}
	answer, err := brokerUsers(r)
	if err != nil {
		return nil, err
	}
	return ended(v, answer.BrokerUsers, view.Issuer{Token: token.Secret}, ending), revoke(r.Context(), r.Body, ending)
}

func revokeInvite(r *Request) (any, error) {
	var request api.Invitation
	if err := r.Decode(&request); err != nil {
		return nil, err
	}
	for _, invite := range r.Body.View().Invites {
		if invite.Secret.Short() == request.ID {
			return done, revoke(r.Context(), r.Body, view.Ending{Secret: invite.Secret})
		}
	}
	return nil, api.Errorf(body.Rejected, "no open invite has the id %q", request.ID)
}

func revoke(ctx context.Context, b *host.Body, ending view.Ending) error {
	return access.Save(ctx, b, record.Command{End: &ending}, func(v *view.View) bool {
		return !slices.ContainsFunc(v.Tokens, func(t view.Token) bool { return t.Secret == ending.Secret }) &&
			!slices.ContainsFunc(v.Invites, func(i view.Invite) bool { return i.Secret == ending.Secret })
	})
}

// ended says what goes with root, and which members it has let in.
func ended(v *view.View, users []record.BrokerUser, root view.Issuer, ending view.Ending) api.Ended {
	report := api.Ended{Tokens: []string{}, Invites: []string{}, Admitted: []string{}}
	v = v.Sparing(root, &ending)
	line := v.Line(root, ending.Unnamed)
	if member := v.Member(root.Member); member != nil && member.Remote {
		report.RemoteCopy = member.ReplicaID != 0
	} else if slices.ContainsFunc(v.Tokens, func(t view.Token) bool { return t.Secret == root.Token && t.Role == string(api.Owner) }) || member != nil && !ending.Keep {
		sortBackupKeys(&report, v, line, ending.Keep)
	}
	if ending.Keep {
		return report
	}
	for _, token := range v.Tokens {
		if slices.Contains(line, token.Issuer) && token.Secret != root.Token {
			report.Tokens = append(report.Tokens, token.Name)
		}
	}
	for _, invite := range v.Invites {
		if slices.Contains(line, invite.Issuer) {
			report.Invites = append(report.Invites, invite.Secret.Short())
		}
	}
	for _, user := range users {
		if user.Name != "" && !user.Suspended && slices.Contains(line, user.Issuer) {
			report.MQTTUsers = append(report.MQTTUsers, user.Name)
		}
	}
	for _, member := range v.Members {
		if member.Inviter != (view.Issuer{}) && slices.Contains(line, member.Inviter) {
			report.Admitted = append(report.Admitted, member.Name)
		}
	}
	return report
}

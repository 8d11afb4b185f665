package access

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
)

// Grant is what one credential may do in one Body.
type Grant struct {
	Body *host.Body
	Role api.Role
	// Scope is nil unless the token names its inputs and outputs. Whatever may outlast a deploy asks ScopeIn.
	Scope *view.Scope
	Credential
	// Visitor is whom a link was for, if no token could be saved for it.
	Visitor string
	// hook is set for a webhook.
	hook bool
}

// Credential is a token's hashed secret, or else a key, as shown to the host with the key here.
type Credential struct {
	Token, Key, Here ident.Hash
}

var (
	ErrDenied  = service.Denial()
	ErrFamily  = api.Errorf(api.Forbidden, "this token may only use the tiles of the family's page")
	errRemoved = api.Errorf(api.Denied, "this host has been removed from the Body")
	// errElsewhere is for a credential that may well be good, which a removed host cannot know.
	errElsewhere = api.Errorf(body.Unavailable, "this host has been removed from the Body, or is only its remote holder; ask another member")
	errRemote    = api.Errorf(api.Forbidden, "this host is the Body's remote holder, which only keeps its data and votes")
	errSuspended = api.Errorf(api.Forbidden, "an unconfirmed member and its tokens cannot confirm any member, or do anything else, until the owner runs `bodyline keep` on another")
	Ranks        = []api.Role{api.Watch, api.Use, api.Owner}
)

// RoleIn returns "" for a stranger. A removed host hears of no revocation, so it admits nobody, and nor does a remote holder.
func (c Credential) RoleIn(v *view.View) (api.Role, *view.Scope) {
	if v.Owner(c.Here) == nil {
		return "", nil
	}
	role, scope := v.RoleOf(view.Credential{Token: c.Token, Key: c.Key})
	return api.Role(role), scope
}

// KnownTo reports whether the credential has any role.
func (c Credential) KnownTo(v *view.View) bool {
	role, _ := c.RoleIn(v)
	return role != ""
}

// ScopeIn returns what deploys have left of the Scope.
func (g Grant) ScopeIn(v *view.View) *view.Scope {
	if g.Scope == nil {
		return nil
	}
	_, scope := g.RoleIn(v)
	return cmp.Or(scope, new(view.Scope))
}

// Allow fails unless the grant covers role. The owner of a removed or suspended host may still read its reports.
func (g Grant) Allow(role api.Role) error {
	switch {
	case g.suspended() && (role != api.Watch || g.Key != g.Here):
		return errSuspended
	case g.Role == api.Family && role != api.Family:
		return ErrFamily
	case g.Role != api.Family && role == api.Family:
		return g.Allow(api.Watch)
	case g.Role == "" && role == api.Watch && g.Key == g.Here:
		return nil
	case g.Role == "" && g.Body.View().MemberByKey(g.Here) != nil:
		return errRemote
	case g.Role == "":
		return errRemoved
	case slices.Index(Ranks, g.Role) < slices.Index(Ranks, role):
		return api.Errorf(api.Forbidden, "this token's role is %s, and that takes %s", g.Role, role)
	}
	return nil
}

func (g Grant) suspended() bool {
	return g.Body != nil && g.Body.View().Suspends(view.Credential{Token: g.Token, Key: g.Key})
}

// While returns a context that also ends when the credential is revoked or suspended, or its member removed.
func (g Grant) While(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		if Until(ctx, g.Body, func() bool { return !g.KnownTo(g.Body.View()) || g.suspended() }) == nil {
			cancel(g.Denial())
		}
	}()
	return ctx, func() { cancel(nil) }
}

// Denial says why a grant has ended. If it is the host that was removed, the credential may well be good.
func (g Grant) Denial() error {
	if g.Body.View().Owner(g.Here) == nil && g.Key != g.Here {
		return errElsewhere
	}
	return ErrDenied
}

// Person is the name that a sign-in was made for, or "".
func (g Grant) Person() string {
	if name, is := strings.CutPrefix(g.Body.View().NameOfCaller(view.Credential{Token: g.Token}), view.PersonPrefix); is {
		return name
	}
	return g.Visitor
}

// Screen is the name of the screen that the credential signs in, or "".
func (g Grant) Screen() string {
	for _, token := range g.Body.View().Tokens {
		if token.Secret == g.Token && len(token.Offers) > 0 {
			return token.ScreenName()
		}
	}
	return ""
}

// Name is what the Body calls the host that answers.
func (g Grant) Name() string {
	if member := g.Body.View().MemberByKey(g.Here); member != nil {
		return member.Name
	}
	return ""
}

// Issuer is who the ledger takes the credential for. If that is nobody any more, it is a token that
// the ledger will not find.
func (g Grant) Issuer() view.Issuer {
	if member := g.Body.View().MemberByKey(g.Key); member != nil && g.Token.IsZero() {
		return view.Issuer{Member: member.ID}
	}
	return view.Issuer{Token: cmp.Or(g.Token, g.Key)}
}

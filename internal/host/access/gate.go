package access

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// Gate checks the credentials that are shown to one host.
type Gate struct {
	host *host.Host
	// refreshers holds a *refresher for each ident.Body.
	refreshers sync.Map
}

// NewGate makes the Gate of a host. All of the host's listeners should share it.
func NewGate(h *host.Host) *Gate { return &Gate{host: h} }

// Admit finds what a client may do. The client shows a token or, if token is nil, a key that it has proved.
// The Body is the one that prefix names, or else the only one that the credential is good for.
func (g *Gate) Admit(ctx context.Context, token *api.Bearer, key ident.Key, prefix string) (Grant, error) {
	c := Credential{Here: g.host.Key()}
	var bearer api.Bearer
	if token == nil {
		c.Key = key
	} else {
		bearer, c.Token = *token, ident.Sum(token.Secret)
	}
	candidates := g.Candidates(ctx, prefix)
	views, err := c.admittedBy(candidates)
	if errors.Is(err, ErrDenied) {
		asked := c.mayBeNewIn(candidates, bearer)
		unsure := g.refresh(ctx, asked)
		if views, err = c.admittedBy(candidates); err != nil {
			err = cmp.Or(unsure, c.remoteDenial(asked), err)
		}
	}
	if err != nil {
		return Grant{}, err
	}
	view, err := hostdir.Pick(views, prefix)
	if err != nil && token != nil {
		if home, ambiguous := hostdir.Pick(acting(views), prefix); ambiguous == nil {
			view, err = home, nil
		}
	}
	if err != nil {
		return Grant{}, err
	}
	if home := g.homeBeside(view, prefix); home != nil && token != nil && (len(bearer.Body) == 0 || !bytes.HasPrefix(view.Body[:], bearer.Body)) {
		_, err := c.admittedBy([]*host.Body{home})
		return Grant{}, cmp.Or[error](err, ErrDenied)
	}
	b := g.host.Body(view.Body)
	if b == nil {
		return Grant{}, ErrDenied
	}
	role, scope := c.RoleIn(view)
	return Grant{Body: b, Role: role, Scope: scope, Credential: c, hook: role == api.Hook}, nil
}

// remoteDenial tells the remote holder of a Body that has just saved a record from a stranger, so that it does not recover that Body.
func (c Credential) remoteDenial(refreshed []*host.Body) error {
	for _, b := range refreshed {
		if member := b.View().MemberByKey(c.Key); member != nil && member.Remote {
			return &api.Error{Code: api.Denied, Case: service.RemoteHolder, Reason: "this is the key of the Body's remote holder, which only keeps its data and votes"}
		}
	}
	return nil
}

// acting narrows down the Bodies that know one token, which they can only share through a recovery.
// The token's device belongs to the ancestor until the heir is released, and to the heir from then on.
func acting(kin []*view.View) []*view.View {
	return slices.DeleteFunc(slices.Clone(kin), func(v *view.View) bool {
		return v.Held || slices.ContainsFunc(kin, func(heir *view.View) bool { return heir.DescendsFrom(v.Body) && !heir.Held })
	})
}

// homeBeside returns the ancestor of a held Body, or a released heir of that, if this host has one and prefix does not
// tell the two apart. An inherited token is that one's alone, even if it turns the token away.
func (g *Gate) homeBeside(held *view.View, prefix string) *host.Body {
	if !held.Held || prefix != "" && strings.HasPrefix(held.Body.String(), prefix) {
		return nil
	}
	for _, home := range g.host.Bodies() {
		v := home.View()
		kin := held.DescendsFrom(v.Body) || !v.Held && slices.ContainsFunc(v.Ancestry(), held.DescendsFrom)
		// A removed host no longer knows the name of its Body.
		if _, ambiguous := hostdir.Pick([]*view.View{held, v}, prefix); kin && (ambiguous != nil || v.MemberByKey(g.host.Key()) == nil) {
			return home
		}
	}
	return nil
}

// admittedBy returns the Views that know the credential. The host's own key is good for all, even if there are none.
func (c Credential) admittedBy(bodies []*host.Body) (views []*view.View, _ error) {
	removals := 0
	for _, b := range bodies {
		if view := b.View(); c.Key == c.Here || c.KnownTo(view) {
			views = append(views, view)
		} else if view.Owner(c.Here) == nil {
			removals++
		}
	}
	switch {
	case removals > 0 && removals == len(bodies):
		return nil, errElsewhere
	case len(views) == 0 && c.Key != c.Here:
		return nil, ErrDenied
	}
	return views, nil
}

// Candidates returns the Bodies that prefix may name. A whole id spares a host with hundreds of Bodies from trying each.
// Through a relay there is only the Body that named it, whatever the credential.
func (g *Gate) Candidates(ctx context.Context, prefix string) []*host.Body {
	var id ident.Body
	whole := id.UnmarshalText([]byte(prefix)) == nil
	switch only, relayed := RelayedFor(ctx); {
	case relayed && whole && id != only:
		return nil
	case relayed:
		id = only
	case !whole:
		return g.host.Bodies()
	}
	if b := g.host.Body(id); b != nil {
		return []*host.Body{b}
	}
	return nil
}

// RelayedFor returns the Body through whose relay a request came, if it did.
func RelayedFor(ctx context.Context) (ident.Body, bool) {
	conn, _ := ctx.Value(ConnKey{}).(net.Conn)
	return transport.RelayedFor(conn)
}

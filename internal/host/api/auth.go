package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// Grant is what one credential may do in one Body.
type Grant struct {
	Body *host.Body
	Role protocol.Role
	credential
	// hook is set for a webhook.
	hook bool
}

// credential is a token's hashed secret, or else a key, as shown to the host with the key here.
type credential struct {
	token, key, here ident.Hash
}

var (
	errDenied  = msg.Denial()
	errRemoved = protocol.Errorf(protocol.Denied, "this host has been removed from the Body")
	// errElsewhere is for a credential that may well be good, which a removed host cannot know.
	errElsewhere = protocol.Errorf(body.Unavailable, "this host has been removed from the Body; ask another member")
	ranks        = []protocol.Role{protocol.Watch, protocol.Use, protocol.Owner}
)

// roleIn returns "" for a stranger. A removed host hears of no revocation, so it admits nobody.
func (c credential) roleIn(v *view.View) protocol.Role {
	if v.MemberByKey(c.here) == nil {
		return ""
	}
	return protocol.Role(v.RoleOf(view.Credential{Token: c.token, Key: c.key}))
}

// Authenticate finds the Body that a request is about: the one named by its "body" parameter, or
// the only one that its credential is good for.
func (s *Server) Authenticate(r *http.Request) (Grant, error) {
	c := credential{here: s.host.Key()}
	var bearer protocol.Bearer
	if header := r.Header.Get("Authorization"); header == "" {
		c.key, _ = transport.KeyOf(r.TLS)
	} else {
		scheme, token, _ := strings.Cut(header, " ")
		var err error
		if bearer, err = protocol.ParseBearer(token); err != nil || !strings.EqualFold(scheme, "Bearer") {
			return Grant{}, errDenied
		}
		c.token = ident.Sum(bearer.Secret)
	}

	prefix := r.URL.Query().Get("body")
	candidates := s.candidates(prefix)
	views, err := c.admittedBy(candidates)
	if errors.Is(err, errDenied) {
		unsure := s.refresh(r.Context(), c.mayBeNewIn(candidates, bearer))
		if views, err = c.admittedBy(candidates); err != nil {
			err = cmp.Or(unsure, err)
		}
	}
	if err != nil {
		return Grant{}, err
	}
	view, err := client.Pick(views, prefix)
	if err != nil {
		return Grant{}, err
	}
	grant := Grant{Body: s.host.Body(view.Body), Role: c.roleIn(view), credential: c}
	if grant.hook = grant.Role == protocol.Hook; grant.Body == nil {
		return Grant{}, errDenied
	}
	if err := s.seat(r, grant); err != nil {
		return Grant{}, err
	}
	return grant, nil
}

// admittedBy returns the Views that know the credential. The host's own key is good for all, even if there are none.
func (c credential) admittedBy(bodies []*host.Body) (views []*view.View, _ error) {
	removals := 0
	for _, b := range bodies {
		if view := b.View(); c.key == c.here || c.roleIn(view) != "" {
			views = append(views, view)
		} else if view.MemberByKey(c.here) == nil {
			removals++
		}
	}
	switch {
	case removals > 0 && removals == len(bodies):
		return nil, errElsewhere
	case len(views) == 0 && c.key != c.here:
		return nil, errDenied
	}
	return views, nil
}

// candidates spares a host with hundreds of Bodies from trying each.
func (s *Server) candidates(prefix string) []*host.Body {
	var id ident.Body
	if id.UnmarshalText([]byte(prefix)) != nil {
		return s.host.Bodies()
	}
	if b := s.host.Body(id); b != nil {
		return []*host.Body{b}
	}
	return nil
}

// isOwner reports whether a request was made with the host's own key.
func (s *Server) isOwner(r *http.Request) bool {
	key, ok := transport.KeyOf(r.TLS)
	if !ok || key != s.host.Key() {
		return false
	}
	s.recognise(r)
	return true
}

// Allow fails unless the grant covers role. The owner of a removed host may still read its reports.
func (g Grant) Allow(role protocol.Role) error {
	switch {
	case g.Role == "" && role == protocol.Watch && g.key == g.here:
		return nil
	case g.Role == "":
		return errRemoved
	case slices.Index(ranks, g.Role) < slices.Index(ranks, role):
		return protocol.Errorf(protocol.Forbidden, "this token's role is %s, and that takes %s", g.Role, role)
	}
	return nil
}

// While returns a context that also ends when the credential is revoked or its member removed.
func (g Grant) While(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		if until(ctx, g.Body, func() bool { return g.roleIn(g.Body.View()) == "" }) == nil {
			cancel(errDenied)
		}
	}()
	return ctx, func() { cancel(nil) }
}

// name is what the Body calls the host that answers.
func (g Grant) name() string {
	if member := g.Body.View().MemberByKey(g.here); member != nil {
		return member.Name
	}
	return ""
}

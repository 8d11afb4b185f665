package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
	"github.com/hearthnet/bodyline/internal/host/relay"
)

// A browser remembers every address that it has opened, so a link must be worthless afterwards.
// It holds a pass, which this host trades once for an ordinary token of the Body. Saving a token
// takes a majority, and the page is most wanted when there is none; the browser then gets a visit,
// which lets it look at this host's page for a while.
const (
	linkLife  = 15 * time.Minute
	visitLife = time.Hour
	maxPasses = 256
	// Tokens named with browserPrefix belong to browsers. Past maxBrowsers, the oldest is revoked.
	browserPrefix = view.BrowserPrefix
	maxBrowsers   = 32
)

var errLink = api.Errorf(api.Denied, "this link has been used or has expired; `bodyline page` prints a new one")

// pass is a link or a visit. It is good only while its issuer is an owner of the Body.
type pass struct {
	issuer access.Grant
	role   api.Role
	// person names the token, which then never makes way for another browser's.
	person string
	// offers is set for a screen.
	offers []string
	// height is that of the Body's chain when the link was made.
	height uint64
	visit  bool
	// expires is by nonblock.Uptime, since Go's own clock stands still while the machine sleeps.
	expires time.Duration
}

// visitorRole only lets a browser look, and at no more than its link was for.
func (p pass) visitorRole() api.Role {
	if p.role == api.Family {
		return p.role
	}
	return api.Watch
}

// passes holds the open links and visits, by the hash of their secret.
type passes struct {
	mu   sync.Mutex
	open map[ident.Hash]pass
}

func (p *passes) add(added pass) (secret string, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.open, func(_ ident.Hash, old pass) bool {
		return nonblock.Uptime() > old.expires || old.person != "" && old.person == added.person && old.issuer.Body == added.issuer.Body
	})
	ours := 0
	for _, other := range p.open {
		if other.issuer.Body == added.issuer.Body {
			ours++
		}
	}
	if ours >= maxPasses {
		return "", api.Errorf(body.Busy, "a Body has at most %d unused links on a host", maxPasses)
	}
	if p.open == nil {
		p.open = map[ident.Hash]pass{}
	}
	secret = rand.Text()
	p.open[ident.Sum([]byte(secret))] = added
	return secret, nil
}

// find returns a visit, or else uses up a link.
func (p *passes) find(ctx context.Context, secret string, visit bool) (pass, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	hash := ident.Sum([]byte(secret))
	found, ok := p.open[hash]
	if only, relayed := access.RelayedFor(ctx); !ok || found.visit != visit || relayed && only != found.issuer.Body.ID() {
		return pass{}, false
	}
	if !visit {
		delete(p.open, hash)
	}
	if nonblock.Uptime() >= found.expires {
		return found, false
	}
	role, _ := found.issuer.RoleIn(found.issuer.Body.View()) // An owner has no scope.
	return found, role == api.Owner
}

func (p *passes) drop(secret string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.open, ident.Sum([]byte(secret)))
}

func (s *Server) routeLogin() {
	s.Handle("POST /v1/page/link", api.Owner, s.link)
	s.Mux.HandleFunc("POST /v1/page/login", func(w http.ResponseWriter, r *http.Request) {
		token, err := s.login(r)
		respond(w, token, err)
	})
	s.HandlePage("POST /v1/page/logout", api.Family, s.logout)
	s.HandlePage("POST /v1/page/vouch", api.Watch, s.vouchOnPage)
}

// asOwner returns the grant under which a browser may vouch. A visitor whose link was an owner's has that of its issuer,
// since no token can be saved before the vouch.
func (s *Server) asOwner(r *Request) (access.Grant, error) {
	if visit, ok := s.passes.find(r.Context(), bearerOf(r.Request), true); ok && visit.role == api.Owner && !visit.isSpent(r.Context()) {
		return visit.issuer, nil
	}
	return r.Grant, r.Grant.Allow(api.Owner)
}

// MayVouch reports whether a page's request is an owner's.
func (s *Server) MayVouch(r *Request) bool {
	_, err := s.asOwner(r)
	return err == nil
}

// vouchOnPage only ends a wait. The page does not ask about files that changed owner, which vouch would also put back in use.
func (s *Server) vouchOnPage(r *Request) (any, error) {
	grant, err := s.asOwner(r)
	if err != nil {
		return nil, err
	}
	if !awaitsOwner(r) {
		return nil, api.Errorf(body.Rejected, "the Body is not waiting after a reboot, or not only for that")
	}
	r.Grant, r.Request = grant, r.WithContext(access.WithCaller(r.Context(), grant.Caller(r.Context())))
	return vouch(r)
}

// HandlePage adds a route for whoever has at least the given role, visitors included.
func (s *Server) HandlePage(pattern string, role api.Role, handler Handler) {
	s.Mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		grant, err := s.Authenticate(r)
		if visit, ok := s.passes.find(r.Context(), bearerOf(r), true); ok && !visit.isSpent(r.Context()) {
			grant = access.Grant{Body: visit.issuer.Body, Role: visit.visitorRole(), Visitor: visit.person}
			err = s.seat(r, access.Grant{Body: grant.Body, Credential: access.Credential{Token: ident.Sum([]byte(bearerOf(r))), Here: s.host.Key()}})
		}
		if err == nil {
			err = grant.Allow(role)
		}
		var result any
		if err == nil {
			result, err = handler(&Request{Request: r, Writer: w, Body: grant.Body, Grant: grant})
		}
		respond(w, result, err)
	})
}

func (s *Server) link(r *Request) (any, error) {
	var request api.LinkRequest
	if err := r.Decode(&request); err != nil {
		return nil, err
	}
	link := api.PageLink{Role: cmp.Or(request.Role, api.Use), Expires: time.Now().Add(linkLife)}
	if !slices.Contains(access.Ranks, link.Role) && link.Role != api.Family {
		return nil, api.Errorf(body.Rejected, "a browser's role is family, watch, use or owner, not %q", link.Role)
	}
	offers, err := screenOffers(r.Body.View(), request.Offers)
	if err != nil {
		return nil, err
	}
	if err := checkLink(r, link.Role == api.Family && offers == nil, request.For); err != nil {
		return nil, err
	}
	secret, err := s.passes.add(pass{issuer: r.Grant, role: link.Role, person: request.For, offers: offers, height: r.Body.View().Height, expires: nonblock.Uptime() + linkLife})
	if err != nil {
		return nil, err
	}
	addrs := s.host.Addrs()
	if len(addrs) == 0 {
		addrs = []string{s.host.Local()}
	}
	for _, addr := range relay.Addrs(r.Body.View(), s.host.Key()) {
		if web := relay.WebHost(addr); web != "" {
			addrs = append(addrs, web)
		}
	}
	for _, addr := range addrs {
		// Browsers send a fragment to nobody, not even in Referer.
		address := url.URL{Scheme: "https", Host: addr, Path: "/", RawQuery: fmt.Sprintf("body=%.12s", r.Body.ID().String()), Fragment: secret}
		link.URLs = append(link.URLs, address.String())
	}
	return link, nil
}

func (s *Server) login(r *http.Request) (api.Token, error) {
	link, ok := s.passes.find(r.Context(), bearerOf(r), false)
	if !ok {
		return s.stay(r)
	}
	token, err := enrolBrowser(r.Context(), link)
	if awaitsMajority(err) && link.checkUnspent(r.Context()) == nil {
		token = api.Token{Name: "visitor", Role: link.visitorRole()}
		link.visit, link.expires = true, nonblock.Uptime()+visitLife
		token.Token, err = s.passes.add(link)
	}
	return token, err
}

func awaitsMajority(err error) bool {
	return err != nil && access.AsFailure(err).Code == body.Unavailable
}

// stay gives a visitor the token that could not be saved when it came.
func (s *Server) stay(r *http.Request) (api.Token, error) {
	visit, ok := s.passes.find(r.Context(), bearerOf(r), true)
	if !ok {
		return api.Token{}, errLink
	}
	token, err := enrolBrowser(r.Context(), visit)
	if !awaitsMajority(err) {
		s.passes.drop(bearerOf(r))
	}
	return token, err
}

func enrolBrowser(ctx context.Context, link pass) (api.Token, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*access.CatchUp)
	defer cancel()
	ctx = access.WithCaller(ctx, link.issuer.Caller(ctx))
	if link.person != "" {
		ctx, err := access.UpToDate(ctx, link.issuer.Body)
		if err == nil {
			err = link.checkUnspent(ctx)
		}
		if err != nil {
			return api.Token{}, err
		}
		return issue(ctx, link.issuer, api.Token{Name: api.PersonPrefix + link.person, Role: link.role, Offers: link.offers})
	}
	b := link.issuer.Body
	browsers := slices.DeleteFunc(slices.Clone(b.View().Tokens), func(t view.Token) bool { return !strings.HasPrefix(t.Name, browserPrefix) })
	for _, oldest := range browsers[:max(0, len(browsers)+1-maxBrowsers)] {
		if err := revoke(ctx, b, view.Ending{Secret: oldest.Secret, Name: oldest.Name}); err != nil {
			return api.Token{}, err
		}
	}
	name := browserPrefix + time.Now().Format(time.DateOnly) + ":" + strings.ToLower(rand.Text()[:6])
	return issue(ctx, link.issuer, api.Token{Name: name, Role: link.role, Offers: link.offers})
}

func (s *Server) logout(r *Request) (any, error) {
	s.passes.drop(bearerOf(r.Request))
	for _, token := range r.Body.View().Tokens {
		if token.Secret == r.Grant.Token && (strings.HasPrefix(token.Name, browserPrefix) || strings.HasPrefix(token.Name, api.PersonPrefix)) {
			return done, revoke(r.Context(), r.Body, view.Ending{Secret: token.Secret, Name: token.Name})
		}
	}
	return done, nil
}

package api

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/host/register"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/host/relay/server"
	"github.com/hearthnet/bodyline/internal/host/report"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

const (
	maxHomeName = 64
	// joinPatience bounds how long one home can keep its entry from the operator.
	joinPatience = 30 * time.Second
)

// registrar enrols homes with this host, and with the relay that shares its folder.
type registrar struct {
	*register.Register
	host  *host.Host
	relay server.Folder
}

func (s *Server) routeHomes() {
	// A register that cannot be read stops no Body, so it is opened by the first request.
	open := sync.OnceValues(func() (registrar, error) {
		homes, err := register.Open(s.host.Dir())
		return registrar{homes, s.host, server.FolderIn(s.host.Dir())}, err
	})
	with := func(f func(registrar, *Request) (any, error)) Handler {
		return func(r *Request) (any, error) {
			g, err := open()
			if err != nil {
				return nil, err
			}
			return f(g, r)
		}
	}
	s.HandleHost("GET /v1/host/homes", with(registrar.list))
	s.HandleHost("POST /v1/host/homes", with(registrar.invite))
	s.HandleHost("POST /v1/host/homes/expel", with(registrar.expel))
	s.Mux.HandleFunc("POST /v1/enrol", func(w http.ResponseWriter, r *http.Request) {
		if _, err := open(); err != nil { // whose text is not for strangers
			respond(w, nil, api.Errorf(body.Unavailable, "the co-op cannot read its list of homes; tell its operator"))
			return
		}
		answer, err := with(registrar.enrol)(&Request{Request: r, Writer: w})
		respond(w, answer, err)
	})
}

// holding returns a home's Body if this host is still its member.
func (g registrar) holding(id ident.Body) *host.Body {
	if b := g.host.Body(id); b != nil && b.View().MemberByKey(g.host.Key()) != nil {
		return b
	}
	return nil
}

func (g registrar) invite(r *Request) (any, error) {
	var asked api.HomeInvite
	if err := r.Decode(&asked); err != nil {
		return nil, err
	}
	if asked.Name == "" || len(asked.Name) > maxHomeName || strings.ContainsFunc(asked.Name, func(r rune) bool { return !unicode.IsPrint(r) }) || asked.TTL <= 0 {
		return nil, api.Errorf(body.Rejected, "give the home a name of 1 to %d printable bytes, and its code some time to last", maxHomeName)
	}
	code := api.CoopCode{Holder: g.host.Key(), Secret: api.NewSecret(), Name: asked.Name, Addrs: g.host.Addrs()}
	if len(code.Addrs) == 0 {
		return nil, api.Errorf(body.Rejected, "this host can only dial out, so no home could reach it")
	}
	if _, err := g.relay.Relay(); err != nil {
		return nil, api.Errorf(body.Rejected, "%v", err)
	}
	defer g.Hold(asked.Name)()
	if home := g.Find(asked.Name); home.Owns() && g.holding(home.Body) != nil {
		return nil, api.Errorf(body.Rejected, "%s is enrolled already; if its Body has ended, first run `bodyline coop expel`", home.Name)
	}
	return code.Code(), g.Save(register.Home{Name: asked.Name, Secret: ident.Sum(code.Secret), Expires: time.Now().Add(asked.TTL), Operator: asked.Operator})
}

// expel strikes the entry last, so that it can be repeated.
func (g registrar) expel(r *Request) (any, error) {
	var asked api.HomeInvite
	if err := r.Decode(&asked); err != nil {
		return nil, err
	}
	defer g.Hold(asked.Name)()
	home := g.Find(asked.Name)
	if home.Secret.IsZero() {
		return nil, api.Errorf(body.Rejected, "no home is named %q", asked.Name)
	}
	if err := g.relay.AdmitOnly("", home.Name); err != nil {
		return nil, err
	}
	if b := g.host.Body(home.Body); home.Owns() && b != nil {
		if err := g.shutOut(b.View()); err != nil {
			return nil, err
		}
		if err := g.host.Forget(home.Body); err != nil {
			return nil, err
		}
	}
	return done, g.Strike(home.Name)
}

// shutOut ends a Body's use of the relay under whatever note that was admitted. Only its pass shows that an admission is its own.
func (g registrar) shutOut(v *view.View) error {
	through, err := g.relay.Relay()
	if err != nil {
		return err
	}
	own := relay.Home(relay.Pass(v.Settings.RelaySecret, through))
	admitted, err := g.relay.Admissions()
	if err != nil || !slices.ContainsFunc(admitted, func(a server.Admission) bool { return a.Home == own }) {
		return err
	}
	return g.relay.Revoke(own)
}

func (g registrar) list(r *Request) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), report.SurveyPatience)
	defer cancel()
	enrolled := g.Enrolled()
	homes := make([]api.EnrolledHome, len(enrolled))
	var asking sync.WaitGroup
	for i, home := range enrolled {
		if b := g.holding(home.Body); b != nil {
			asking.Go(func() {
				self := b.View().MemberByKey(g.host.Key())
				homes[i] = api.EnrolledHome{Name: home.Name, NoCopy: self == nil || self.ReplicaID == 0, Summary: summarise(&Request{Request: r.WithContext(ctx), Body: b}, nil)}
			})
		}
	}
	asking.Wait()
	return slices.DeleteFunc(homes, func(h api.EnrolledHome) bool { return h.Name == "" }), nil
}

var errSpentCode = api.Errorf(api.Denied, "the code is used, expired or replaced; ask the co-op for another")

// enrol takes one step for a member at home, whose credential is the code's secret.
func (g registrar) enrol(r *Request) (any, error) {
	caller, proved := transport.KeyOf(r.TLS)
	var asked api.HomeRequest
	if err := r.Decode(&asked); err != nil {
		return nil, err
	}
	secret := ident.Sum(asked.Secret)
	if !proved || asked.Body.IsZero() || g.Find(asked.Name).Secret != secret { // before a stranger can take a turn
		return nil, errSpentCode
	}
	defer g.Hold(asked.Name)()
	home := g.Find(asked.Name)
	if home.Secret != secret || home.Body != asked.Body && (!home.Body.IsZero() || time.Now().After(home.Expires)) {
		return nil, errSpentCode
	}
	through, err := g.relay.Relay()
	if err != nil {
		return nil, api.Errorf(body.Unavailable, "the co-op has no relay; tell its operator")
	}
	if b := g.holding(home.Body); !home.Done {
		err = g.advance(r.Context(), &home, asked, caller, through)
	} else if asked.Home != "" && b != nil && b.View().Owner(caller) != nil { // The home has a new pass.
		err = g.relay.AdmitOnly(asked.Home, home.Name)
	}
	if err != nil {
		return nil, err
	}
	return api.HomeAnswer{Relay: through.String(), Operator: home.Operator, Done: home.Done}, nil
}

func (g registrar) advance(ctx context.Context, home *register.Home, asked api.HomeRequest, caller ident.Key, through relay.Relay) error {
	others := slices.DeleteFunc(g.Enrolled(), func(other register.Home) bool { return other.Body != asked.Body || other.Name == home.Name })
	// No code may put another home's Body under its own name, where an expulsion would delete it.
	if b := g.holding(asked.Body); b != nil && (len(others) > 0 || b.View().Owner(caller) == nil) {
		return api.Errorf(body.Rejected, "the co-op holds this Body already, under another code or without knowing this host")
	}
	for _, left := range others {
		if err := g.Strike(left.Name); err != nil {
			return err
		}
	}
	if home.Body.IsZero() {
		home.Body = asked.Body
		if err := g.Save(*home); err != nil {
			return err
		}
	}
	if asked.Home != "" {
		if err := g.relay.AdmitOnly(asked.Home, home.Name); err != nil {
			return err
		}
	}
	if asked.Invite == "" {
		return nil
	}
	if invite, err := api.ParseInvite(asked.Invite); err != nil || invite.Body != home.Body || invite.Inviter != caller {
		return api.Errorf(body.Rejected, "the invite must be this member's own, to this Body")
	}
	if err := g.join(ctx, home, asked, through); err != nil {
		return err
	}
	home.Done = true
	return g.Save(*home)
}

// join gives a home none of the rights of a host's first Body, and takes no place in it but a remote holder's.
func (g registrar) join(ctx context.Context, home *register.Home, asked api.HomeRequest, through relay.Relay) error {
	ctx, cancel := context.WithTimeout(ctx, joinPatience)
	defer cancel()
	terms := api.Enrolment{Code: asked.Invite, Name: asked.Holder, Offers: []string{view.Storage}, Rank: &allow.Rank{}, MembersAt: []string{through.Addr}}
	_, err := joinIf(ctx, g.host, terms, func(v *view.View) error {
		if self := v.MemberByKey(g.host.Key()); self == nil || !self.Remote {
			return api.Errorf(body.Rejected, "the co-op joins only as a remote holder")
		}
		home.Admitted = true
		return g.Save(*home)
	})
	return err
}

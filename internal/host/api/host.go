package api

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/backup/archive"
	"github.com/hearthnet/bodyline/internal/host/report"
)

// HandleHost adds a route about the host itself, which only the host's own key may use.
func (s *Server) HandleHost(pattern string, handler Handler) {
	s.Mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if !s.isOwner(r) {
			respond(w, nil, api.Errorf(api.Denied, "this needs the host's own key"))
			return
		}
		result, err := handler(&Request{Request: r, Writer: w})
		respond(w, result, err)
	})
}

// taking makes a Handler of a function of the request's JSON.
func taking[T any](f func(context.Context, T) (any, error)) Handler {
	return func(r *Request) (any, error) {
		var message T
		if err := r.Decode(&message); err != nil {
			return nil, err
		}
		return f(r.Context(), message)
	}
}

func (s *Server) routeHost() {
	h := s.host
	s.HandleHost("GET /v1/host/bodies", func(*Request) (any, error) { return Memberships(h), nil })
	s.HandleHost("GET /v1/host/sealed", s.writeSealed)
	s.HandleHost("POST /v1/host/init", taking(func(ctx context.Context, e api.Enrolment) (any, error) { return foundAndServe(ctx, h, e) }))
	s.HandleHost("POST /v1/host/join", taking(func(ctx context.Context, e api.Enrolment) (any, error) { return Join(ctx, h, e) }))
	s.HandleHost("POST /v1/host/recover", taking(func(ctx context.Context, r api.Recovery) (any, error) {
		file, err := archive.Open(ctx, r.Backup, archive.Keys{Identity: r.Identity, Access: r.AccessKey, Secret: r.SecretKey})
		if err != nil {
			return nil, err
		}
		return Recover(ctx, h, r, file)
	}))
	s.HandleHost("POST /v1/host/locate", taking(func(_ context.Context, l api.Location) (any, error) { return done, h.Locate(l.Member, l.Addr) }))
	s.routeResources()
	s.routeHomes()
}

// Memberships lists the Bodies that a host has joined.
func Memberships(h *host.Host) []*api.Membership {
	list := []*api.Membership{}
	for _, b := range h.Bodies() {
		list = append(list, Membership(b.View(), h.Key()))
	}
	return list
}

// Membership describes the place in a Body of the host with this key. A removed host has no name.
func Membership(view *view.View, key ident.Key) *api.Membership {
	membership := &api.Membership{Body: view.Body.String(), Offers: []string{}, Held: view.Held}
	if !view.Ancestor.IsZero() {
		membership.Ancestor = view.Ancestor.String()
	}
	if r := view.Recovery; r != nil && r.Until != 0 {
		membership.SavedUntil = time.Unix(0, r.Until).UTC()
	}
	if member := view.MemberByKey(key); member != nil {
		membership.Name, membership.Offers = member.Name, append(membership.Offers, member.Offers...)
	}
	return membership
}

// Found makes h, which need not have started, the founder of a new Body.
func Found(h *host.Host, enrolment api.Enrolment) (*api.Membership, error) {
	return found(h, enrolment, nil)
}

// foundAndServe is Found for a running host. It returns once the Body has its leader, so that the next request is served.
func foundAndServe(ctx context.Context, h *host.Host, enrolment api.Enrolment) (*api.Membership, error) {
	b, err := h.Init(enrolment.Name, enrolment.Offers)
	if err != nil {
		return nil, err
	}
	_, _ = access.Submit(ctx, b, record.Command{Barrier: &struct{}{}}) // The Body is founded even if this fails.
	return Membership(b.View(), h.Key()), nil
}

func found(h *host.Host, enrolment api.Enrolment, ancestor body.Image) (*api.Membership, error) {
	b, err := h.Recover(enrolment.Name, enrolment.Offers, ancestor)
	if err != nil {
		return nil, err
	}
	return Membership(b.View(), h.Key()), nil
}

// withSleeper returns a view as it will be once the leader has heard whether a newcomer has a battery.
func withSleeper(v view.View, key ident.Key, sleeper bool) *view.View {
	v.Members = slices.Clone(v.Members)
	if member := v.MemberByKey(key); member != nil {
		member.Sleeper = sleeper
	}
	return &v
}

// Join makes h, which need not have started, a member of the Body that it is invited to.
func Join(ctx context.Context, h *host.Host, enrolment api.Enrolment) (*api.Membership, error) {
	return joinIf(ctx, h, enrolment, func(*view.View) error { return nil })
}

// joinIf changes nothing on h unless the view that it is welcomed with suits.
func joinIf(ctx context.Context, h *host.Host, enrolment api.Enrolment, suits func(*view.View) error) (*api.Membership, error) {
	invite, err := api.ParseInvite(enrolment.Code)
	if err == nil {
		err = h.CheckSharing(invite.Body) // before the Body lists this host
	}
	if err != nil {
		return nil, err
	}
	inviter, welcome, err := Apply(ctx, h, enrolment, invite.Body, h.Guest(enrolment.Rank), func(v *view.View) error {
		for _, ancestor := range v.Ancestry() {
			if enrolment.UnlessSurvivor && h.Body(ancestor) != nil && h.Body(v.Body) == nil {
				return api.Errorf(service.Rejected, "Body %s says that it was recovered from Body %s, to which this host belongs. "+
					"If that is gone for good, stop this host and give the same code with --replace; to belong to both, add --beside", v.Body.Short(), ancestor.Short())
			}
		}
		return nil
	})
	if err == nil {
		err = suits(&welcome.View)
	}
	if err != nil {
		return nil, err
	}
	b, err := h.Add(&welcome.View, welcome.Admission, Terms(enrolment))
	if err != nil {
		return nil, err
	}
	return Joined(h, b, &welcome.View), b.CatchUp(ctx, &welcome.View, inviter, welcome.Admission)
}

// Terms are those of a join.
func Terms(e api.Enrolment) host.Terms {
	return host.Terms{Offers: e.Offers, Rank: e.Rank, MembersAt: e.MembersAt}
}

// Apply has a Body let h in, and changes nothing on h. It can be repeated. It dials as the allowance of the Body like does.
// If h has a Body already, suits first judges the new one's ancestry, so that a refusal changes nothing there either.
func Apply(ctx context.Context, h *host.Host, enrolment api.Enrolment, like ident.Body, guest bool,
	suits func(*view.View) error,
) (inviter ident.Key, welcome *api.Welcome, err error) {
	invite, err := api.ParseInvite(enrolment.Code)
	if err != nil {
		return inviter, nil, err
	}
	search, err := h.Search(like, Terms(enrolment))
	if err != nil {
		return inviter, nil, api.Errorf(service.Rejected, "%v", err)
	}
	if search.BarsAll(invite.Addrs) {
		return inviter, nil, api.Errorf(service.Rejected, "this host has a Body already, so it dials no private address that another names "+
			"unless you allow it. If the inviter is there, give the same code with --members-at %s, "+
			"or run the host with your network's range in $BODYLINE_MEMBERS_AT",
			strings.Join(search.Barred(invite.Addrs), ","))
	}
	declines := h.Declines() || guest && !slices.Contains(enrolment.Offers, view.Storage)
	application := api.Application{Secret: invite.Secret, Name: enrolment.Name, Offers: enrolment.Offers, Addrs: h.Addrs(), Declines: declines}
	application.Sleeps, application.Holders = h.Portable(), enrolment.Holders
	if len(h.Bodies()) > 0 {
		question := application
		question.OnlyAsks = true
		if welcome, err = client.Apply(ctx, h.Certificate(), invite, question, search.Dial); err == nil {
			err = suits(&welcome.View)
		}
		if err != nil {
			return inviter, nil, err
		}
	}
	welcome, err = client.Apply(ctx, h.Certificate(), invite, application, search.Dial)
	return invite.Inviter, welcome, err
}

// Joined describes a new membership, as of the view that it was welcomed with.
func Joined(h *host.Host, b *host.Body, v *view.View) *api.Membership {
	membership := Membership(v, h.Key())
	membership.SleepRisk = report.SleepRisk(withSleeper(*v, h.Key(), h.Portable()))
	if a := b.Allowance(); !a.DialsAnywhere() {
		membership.Dials, membership.Undialled = a.Members, b.Undialled(v)
	}
	return membership
}

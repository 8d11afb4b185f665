package api

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

const (
	defaultInviteTTL = 15 * time.Minute
	maxInviteTTL     = 30 * 24 * time.Hour
)

func (s *Server) invite(r *Request) (any, error) {
	var request api.InviteRequest
	if err := r.Decode(&request); err != nil {
		return nil, err
	}
	ttl, err := duration("ttl", request.TTL, defaultInviteTTL)
	if err != nil {
		return nil, err
	}
	if ttl > maxInviteTTL {
		return nil, api.Errorf(body.Rejected, "an invite lasts at most 30 days")
	}
	invite := api.Invite{Body: r.Body.ID(), Inviter: s.host.Key(), Secret: api.NewSecret(), Addrs: r.Body.Addrs()}
	if len(invite.Addrs) == 0 {
		return nil, api.Errorf(body.Unavailable, "this host can only dial out, so nobody could reach it with an invite; name a relay with `bodyline set relay`, or invite from another member")
	}
	rec, err := access.OnLoop(r.Context(), r.Body, func(m *body.Member, done func(view.Invite, *body.Error)) {
		rec := view.Invite{Secret: ident.Sum(invite.Secret), Expires: m.Time().Add(ttl).UnixNano(), Issuer: r.Grant.Issuer(), Remote: request.Remote}
		if v := m.Status().View; v.HasFormat3Rules() {
			rec.Epoch = v.Plan.Epoch
		}
		done(rec, nil)
	})
	if err != nil {
		return nil, err
	}
	err = access.Save(r.Context(), r.Body, record.Command{Invite: &rec}, func(v *view.View) bool {
		return slices.ContainsFunc(v.Invites, func(saved view.Invite) bool { return saved.Secret == rec.Secret })
	})
	if issuer := r.Body.View().Member(rec.Issuer.Member); err != nil && access.AsFailure(err).Code == body.Rejected && issuer != nil && issuer.Retiring {
		return nil, access.WithDoubt(api.Errorf(body.Rejected, "%s is being removed; invite from another running member", issuer.Name), access.AsFailure(err).Unsure)
	}
	v := r.Body.View()
	return api.Invitation{
		ID: rec.Secret.Short(), Issuer: issuerName(v, rec.Issuer), Code: invite.Code(), Expires: time.Unix(0, rec.Expires).UTC(),
		Remote: rec.Remote, Blind: rec.Remote,
	}, err
}

// admit answers a joiner, whose credential is the invite's secret.
func (s *Server) admit(w http.ResponseWriter, r *http.Request) {
	welcome, err := s.admitted(&Request{Request: r, Writer: w})
	respond(w, welcome, err)
}

func (s *Server) admitted(r *Request) (*api.Welcome, error) {
	key, ok := transport.KeyOf(r.TLS)
	if !ok {
		return nil, api.Errorf(api.Denied, "a joiner must prove its key with a client certificate")
	}
	var application api.Application
	if err := r.Decode(&application); err != nil {
		return nil, err
	}
	secret := ident.Sum(application.Secret)
	// A joiner whose first answer went astray is a member already, and may ask again.
	invited := func(v *view.View) bool {
		return v.MemberByKey(key) != nil || slices.ContainsFunc(v.Invites, func(i view.Invite) bool { return i.Secret == secret })
	}
	bodies := s.gate.Candidates(r.Context(), r.URL.Query().Get("body"))
	if len(bodies) != 1 || !invited(bodies[0].View()) {
		return nil, api.Errorf(api.Denied, "the invite is used, expired or not from this Body; make another with `bodyline invite`")
	}
	if application.Version < version.Oldest {
		return nil, api.ErrOtherVersion
	}
	b := bodies[0]
	if v := b.View(); r.URL.Query().Get("only_ask") == "true" {
		return &api.Welcome{View: view.View{Body: v.Body, Ancestor: v.Ancestor, Forebears: v.Forebears}}, nil
	}
	joined := func(v *view.View) bool { return v.MemberByKey(key) != nil }
	member := view.Member{Name: application.Name, Key: key, Offers: application.Offers, Addrs: application.Addrs, Declines: application.Declines, Newest: application.Version}
	join := &record.Join{Secret: secret, Member: member}
	if err := addChoice(join, b.View(), r.URL.Query()); err != nil {
		return nil, err
	}
	if err := access.Save(r.Context(), b, record.Command{Join: join}, joined); err != nil {
		return nil, err
	}
	if v := b.View(); joined(v) {
		admission, err := b.Admit(v.MemberByKey(key))
		return &api.Welcome{View: *b.ViewFor(key), Admission: admission}, err
	}
	return nil, &api.Error{Code: body.Unavailable, Unsure: true, Reason: "the inviter has fallen behind; join again with the same code"}
}

func offer(r *Request) (any, error) {
	var offer api.Offer
	if err := r.Decode(&offer); err != nil {
		return nil, err
	}
	if offer.Offers == nil && offer.Add == nil && offer.Drop == nil {
		return nil, api.Errorf(body.Rejected, "offers is missing; to offer nothing, give []")
	}
	name := cmp.Or(offer.Name, r.Grant.Name())
	member := r.Body.View().MemberByName(name)
	if member == nil {
		return nil, api.Errorf(body.Rejected, "no member is named %q", name)
	}
	if offer.Offers == nil {
		offer.Offers = member.Offers
	}
	offers := []string{}
	for _, capability := range slices.Concat(offer.Offers, offer.Add) {
		if !slices.Contains(offers, capability) && !slices.Contains(offer.Drop, capability) {
			offers = append(offers, capability)
		}
	}
	// The host may still have its operator's consent from before another member dropped the offer.
	if slices.Contains(offers, allow.Exec) && !slices.Contains(member.Offers, allow.Exec) && r.Grant.Key != member.Key {
		return nil, api.Errorf(api.Forbidden, "only the operator of %s can offer exec: run `bodyline offer` there, with its folder", name)
	}
	update := record.Update{Name: name, Offers: &offers}
	return api.Offer{Name: name, Offers: offers}, access.Save(r.Context(), r.Body, record.Command{Update: &update}, func(v *view.View) bool {
		member := v.MemberByName(name)
		return member == nil || slices.Equal(member.Offers, offers)
	})
}

// awaitsOwner reports whether a majority of the holders is in reach and waits, so that no leader will come before a vouch.
func awaitsOwner(r *Request) bool {
	s, err := access.OnLoop(r.Context(), r.Body, func(m *body.Member, finish func(body.Status, *body.Error)) { finish(m.Status(), nil) })
	return err == nil && s.Leader == 0 && s.Vouchable && s.Disk == "" && s.View.Holders.Majority(func(replicaID uint64) bool {
		member := s.View.MemberByReplica(replicaID)
		return member != nil && slices.Contains(s.Up, member.ID)
	})
}

// vouch is for an owner. The host's own key will do even while it is suspended, since without a leader no plan can lift that.
func vouch(r *Request) (any, error) {
	if r.Grant.Role != api.Owner {
		return nil, r.Grant.Allow(api.Owner)
	}
	var request api.Vouch
	if err := r.Decode(&request); err != nil {
		return nil, err
	}
	if err := access.Confirm(r.Context(), r.Body); err != nil {
		return nil, err
	}
	return access.OnLoop(r.Context(), r.Body, func(m *body.Member, finish func(struct{}, *body.Error)) {
		m.Vouch(request.Off, func(err error) {
			if err != nil {
				finish(done, access.AsFailure(err))
			} else {
				finish(done, nil)
			}
		})
	})
}

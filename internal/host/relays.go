package host

import (
	"context"
	"crypto/rand"
	"net/netip"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/relay"
)

// followRelays keeps a line to each relay that the Body names, for as long as this host is a member.
func (l *MemberRun) followRelays(v *view.View) {
	remote, _ := v.RemoteHolder()
	l.endpoint.SetRemote(remote)
	settings := v.Settings
	if v.MemberByKey(l.body.host.Key()) == nil {
		settings = view.Settings{}
	}
	if settings.Relays != l.followed.Relays || settings.RelaySecret != l.followed.RelaySecret {
		l.followed = settings
		l.endpoint.SetRelays(relay.Of(&view.View{Settings: settings}), settings.RelaySecret)
	}
	if settings.RelayPass == view.PassSound && !mayBeDrill(v) {
		l.endpoint.DisownPasses()
	}
	if !l.renewing && settings.RelayPass == view.PassExposed {
		var heir ident.Hash
		rand.Read(heir[:])
		l.renewPass(settings.RelaySecret, heir)
	}
}

// mayBeDrill reports whether a Body was recovered and not yet released. It must then leave the true home its admission.
func mayBeDrill(v *view.View) bool { return v.Held || v.Recovery != nil }

// renewalPatience is how long the relays have to agree to a new pass, and renewalPause the time until they are asked again.
const renewalPatience, renewalPause = 2 * time.Second, time.Second

// renewPass replaces a secret for the relays that a removed member has. Every member tries, and the first record counts.
func (l *MemberRun) renewPass(exposed, heir ident.Hash) {
	v, env := l.member.View(), (*env)(l)
	l.renewing = false
	if v.Settings.RelaySecret != exposed {
		l.followRelays(v) // Another removal may have followed.
		return
	}
	removing := slices.ContainsFunc(v.Members, func(m view.Member) bool { return m.Retiring })
	if v.Settings.RelayPass != view.PassExposed || removing || mayBeDrill(v) || v.MemberByKey(l.body.host.Key()) == nil {
		return
	}
	l.renewing = true
	again := func() { env.After(renewalPause, func() { l.renewPass(exposed, heir) }) }
	agreed := false
	env.Go(func() {
		ctx, cancel := context.WithTimeout(l.body.ctx, renewalPatience)
		defer cancel()
		agreed = !slices.ContainsFunc(relay.Of(v), func(r relay.Relay) bool { return l.body.host.transport.NameHeir(ctx, v.Body, r, exposed, heir) != nil })
	}, func() {
		if !agreed {
			again()
			return
		}
		next := v.Settings
		next.RelaySecret = heir
		l.member.Submit(record.Command{Settings: &next, Renews: v.Height}, func(record.Result, *body.Error) { again() })
	})
}

// reviewReach follows a change in which members this one has sessions with.
func (l *MemberRun) reviewReach() {
	l.reviewOutside()
	v := l.member.View()
	if remote, _ := v.RemoteHolder(); !remote.IsZero() {
		l.endpoint.SpareRemote(v.MajorityAtHome(func(replicaID uint64) bool {
			key := v.MemberByReplica(replicaID).Key
			return (key == l.body.host.Key() || l.channels[key] != nil) && !slices.Contains(v.Plan.Away, replicaID)
		}))
	}
}

// reviewOutside tells the Member when it comes to need a relay to reach a majority, or no longer does.
func (l *MemberRun) reviewOutside() {
	v, relayed := l.member.View(), false
	for _, c := range l.channels {
		relayed = relayed || c.Relayed()
	}
	outside := (relayed || l.outside) && !v.Holders.Majority(func(replicaID uint64) bool {
		m := v.MemberByReplica(replicaID)
		return m != nil && (m.Key == l.body.host.Key() || l.channels[m.Key] != nil && !l.channels[m.Key].Relayed())
	})
	if outside != l.outside {
		l.outside = outside
		l.declare()
	}
}

// RelayProblem says why the Body cannot be reached on this host through one of its relays, or is nil.
func (b *Body) RelayProblem(r relay.Relay) error {
	return b.host.transport.LineProblem(b.id, r, b.View().Settings.RelaySecret)
}

// Addrs returns where the Body is reached on this host: the host's own addresses, and then those at its relays.
func (b *Body) Addrs() []string {
	return append(b.host.Addrs(), relay.Addrs(b.View(), b.host.Key())...)
}

// Reachable returns the likeliest address at which other machines can dial a listener of this one.
func Reachable(bound netip.AddrPort) string {
	return settings{Bound: netip.AddrPortFrom(bound.Addr().Unmap(), bound.Port())}.advertised(interfaceAddrs)[0]
}

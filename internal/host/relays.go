package host

import (
	"net/netip"
	"slices"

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

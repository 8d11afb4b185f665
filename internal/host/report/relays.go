package report

import (
	"errors"
	"fmt"
	"net"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/news"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// lines is what the host's lines to relays show.
type lines interface{ RelayProblem(relay.Relay) error }

// Relays describes a Body's relays as the host with this key finds them. A Body chooses their addresses,
// so only a caller who is trusted with the host's network learns how a dial went.
func Relays(v *view.View, self ident.Key, host lines, trusted bool) api.Relays {
	report, addrs := api.Relays{Relays: []api.RelayStatus{}, Exposed: v.Settings.RelayPass != view.PassSound}, relay.Addrs(v, self)
	for i, r := range relay.Of(v) {
		status := api.RelayStatus{Relay: r.String(), Home: relay.Home(relay.Pass(v.Settings.RelaySecret, r)), Addr: addrs[i]}
		status.Name, _, _ = net.SplitHostPort(relay.WebHost(status.Addr))
		switch err := host.RelayProblem(r); {
		case err == nil:
			status.Up = true
		case errors.Is(err, relay.ErrUnadmitted):
			status.Problem, status.Advice = err.Error(), "ask its operator to run `bodyline relay admit "+status.Home+"`"
		case errors.Is(err, relay.ErrCrowded):
			status.Problem, status.Advice = err.Error(), "tell its operator"
		case !trusted:
			status.Problem, status.Advice = "it cannot be reached from here", "`bodyline set relay` on this host says why"
		case errors.Is(err, transport.ErrBarred):
			status.Problem, status.Advice = transport.ErrBarred.Error(), fmt.Sprintf("run `bodyline allow network %s --body %s`", r.Addr, v.Body.Short())
		default:
			status.Problem, status.Advice = news.OneLine(err.Error()), "check this host's way to the internet, and that the relay runs"
		}
		report.Relays = append(report.Relays, status)
	}
	return report
}

// lostRelays has a trouble for each relay that does not serve this host.
func lostRelays(v *view.View, self view.MemberID, host lines) (list []api.Trouble) {
	member := v.Member(self)
	if member == nil {
		return nil
	}
	for i, status := range Relays(v, member.Key, host, false).Relays {
		if r := relay.Of(v)[i]; !status.Up && !errors.Is(host.RelayProblem(r), relay.ErrDialling) {
			list = append(list, api.Trouble{
				Kind: api.NoRelay, Count: 1, Advice: status.Advice,
				Summary: fmt.Sprintf("the relay at %s does not serve %s: %s", r.Addr, member.Name, status.Problem),
			})
		}
	}
	return list
}

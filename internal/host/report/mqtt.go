package report

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// MQTTClients lists the broker's sessions, oldest first.
func MQTTClients(ctx context.Context, b *host.Body) (*api.MQTTClients, error) {
	answer, err := access.Ask(ctx, b, body.Question{Current: true, BrokerClients: true})
	v, report := b.View(), &api.MQTTClients{Clients: []api.MQTTClient{}}
	for _, c := range answer.BrokerClients {
		client := api.MQTTClient{
			ID: c.ID, User: c.User, Connected: c.Connected, Address: c.Address, Waiting: c.Waiting, InFlight: c.InFlight, Dropped: c.Dropped,
		}
		if client.Component = c.Component; !c.Component {
			client.Since = time.Unix(0, v.Clock.Corrected(c.Since.At, c.Since.Epoch)).UTC()
		}
		if member := v.Member(c.Member); member != nil && c.Since.Epoch > v.Inherited {
			client.Host = member.Name
		}
		report.Clients = append(report.Clients, client)
	}
	return report, err
}

// Devices sums up the broker's sessions, other than the program's.
type Devices struct {
	Connected int `json:"connected"`
	Away      int `json:"away"`
	// Waiting counts the messages that their clients have not acknowledged, sent or not.
	Waiting int `json:"waiting"`
	// Listed has those for which most waits, then those with drops, and then those that are away.
	Listed []api.MQTTClient `json:"listed"`
}

// MQTTDevices lists so many sessions at most.
func MQTTDevices(ctx context.Context, b *host.Body, most int) (*Devices, error) {
	all, err := MQTTClients(ctx, b)
	if err != nil {
		return nil, err
	}
	clients, d := slices.DeleteFunc(all.Clients, func(c api.MQTTClient) bool { return c.Component }), &Devices{}
	away := func(c api.MQTTClient) int {
		if c.Connected {
			return 0
		}
		return 1
	}
	for _, c := range clients {
		d.Connected, d.Away, d.Waiting = d.Connected+1-away(c), d.Away+away(c), d.Waiting+c.Waiting+c.InFlight
	}
	slices.SortFunc(clients, func(a, b api.MQTTClient) int {
		return cmp.Or(cmp.Compare(b.Waiting, a.Waiting), cmp.Compare(b.Dropped, a.Dropped), away(b)-away(a), cmp.Compare(a.ID, b.ID), cmp.Compare(a.User, b.User))
	})
	d.Listed = slices.Clone(clients[:min(len(clients), most)])
	return d, nil
}

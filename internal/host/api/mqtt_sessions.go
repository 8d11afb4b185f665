package api

import (
	"slices"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/broker"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/host/access"
)

func forgetMQTTClient(r *Request) (any, error) {
	var request api.MQTTSession
	if err := r.Decode(&request); err != nil {
		return nil, err
	}
	answer, err := access.Ask(r.Context(), r.Body, body.Question{Current: true, BrokerClients: true})
	if err != nil {
		return nil, err
	}
	found := slices.DeleteFunc(slices.Clone(answer.BrokerClients), func(c broker.Client) bool {
		return c.Component || c.ID != request.ID || request.User != nil && c.User != *request.User
	})
	switch {
	case len(found) == 0:
		return nil, api.Errorf(body.Rejected, "the broker has no such session for the client %.100q; `bodyline mqtt clients` lists them", request.ID)
	case len(found) > 1:
		return nil, api.Errorf(body.Rejected, "%d users have a session for the client %.100q; choose one with --user, which is empty for an anonymous client", len(found), request.ID)
	}
	forget := []record.BrokerSession{{User: found[0].User, Client: found[0].ID}}
	_, err = access.Submit(r.Context(), r.Body, record.Command{BrokerAccess: &record.BrokerAccess{Forget: forget}})
	return done, err
}

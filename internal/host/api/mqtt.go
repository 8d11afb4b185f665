package api

import (
	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/listener"
	"github.com/hearthnet/bodyline/internal/host/report"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

func (s *Server) routeMQTT() {
	s.Handle("GET /v1/mqtt/clients", api.Watch, inTurn(func(r *Request) (any, error) { return report.MQTTClients(r.Context(), r.Body) }))
	s.Handle("GET /v1/mqtt/users", api.Owner, inTurn(mqttUsers))
	s.Handle("POST /v1/mqtt/users", api.Owner, setMQTTUsers)
	s.Handle("POST /v1/mqtt/users/remove", api.Owner, changing(removeMQTTUser))
	s.Handle("POST /v1/mqtt/clients/forget", api.Owner, changing(forgetMQTTClient))
	s.Handle("GET /v1/mqtt/certificate", api.Owner, mqttCertificate)
	s.Handle("POST /v1/mqtt/certificate", api.Owner, changing(setMQTTCertificate))
}

// ServeMQTT makes the host's listeners, which share the API's bounds on connections, and adds the route that needs them.
func (s *Server) ServeMQTT() *listener.Set {
	listeners := &listener.Set{Strangers: s.strangers, Guests: s.guests}
	s.Handle("POST /v1/mqtt/retained", api.Owner, func(r *Request) (any, error) { return done, retainMQTT(r, listeners) })
	return listeners
}

func retainMQTT(r *Request, listeners *listener.Set) error {
	var messages []api.MQTTMessage
	if err := r.decodeUpTo(2*api.MaxMQTTPayloadBytes, &messages); err != nil {
		return err
	}
	for _, m := range messages {
		if !mqtttopic.ValidTopic(m.Topic) || mqtttopic.Shared(m.Topic) || len(m.Payload) > api.MaxMQTTPayloadBytes {
			return api.Errorf(body.Rejected, "%.100q is no topic, or its message is too large", m.Topic)
		}
	}
	// The broker knows no tokens, so the leader is asked whether this one still holds.
	if _, err := access.Ask(r.Context(), r.Body, body.Question{Current: true}); err != nil {
		return err
	}
	return listeners.Of(r.Body).Retain(r.Context(), messages)
}

package api

import (
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/listener"
	"github.com/hearthnet/bodyline/internal/host/lobby"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

const maxMQTTUsers, maxMQTTNameBytes = 2000, 256

// Rooms returns the bounds on the API's connections, which the host's MQTT listeners share.
func (s *Server) Rooms() (*lobby.Lobby, *lobby.Hall) { return s.strangers, s.guests }

func (s *Server) routeMQTT() {
	s.Handle("GET /v1/mqtt/clients", protocol.Watch, inTurn(mqttClients))
	s.Handle("GET /v1/mqtt/users", protocol.Owner, inTurn(mqttUsers))
	s.Handle("POST /v1/mqtt/users", protocol.Owner, changing(setMQTTUser))
	s.Handle("POST /v1/mqtt/users/remove", protocol.Owner, changing(removeMQTTUser))
}

func mqttClients(r *Request) (any, error) {
	answer, err := access.Ask(r.Context(), r.Body, body.Question{Current: true, BrokerClients: true})
	v, report := r.Body.View(), protocol.MQTTClients{Clients: []protocol.MQTTClient{}}
	for _, c := range answer.BrokerClients {
		client := protocol.MQTTClient{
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

func mqttUsers(r *Request) (any, error) {
	answer, err := access.Ask(r.Context(), r.Body, body.Question{Current: true, BrokerUsers: true})
	report := protocol.MQTTUsers{Users: []protocol.MQTTUser{}, Anonymous: answer.BrokerAnonymous}
	for _, user := range answer.BrokerUsers {
		report.Users = append(report.Users, protocol.MQTTUser{Name: user.Name, Read: user.Read, Write: user.Write})
	}
	return report, err
}

func checkMQTTUser(user *protocol.MQTTUser) error {
	if user.Name == "" || len(user.Name) > maxMQTTNameBytes || strings.ContainsFunc(user.Name, unicode.IsControl) {
		return protocol.Errorf(body.Rejected, "a user's name has 1 to %d bytes, and no control characters", maxMQTTNameBytes)
	}
	if user.Password == "" {
		return protocol.Errorf(body.Rejected, "a user needs a password")
	}
	for _, filter := range slices.Concat(user.Read, user.Write) {
		if !mqtttopic.ValidFilter(filter) || mqtttopic.Shared(filter) {
			return protocol.Errorf(body.Rejected, "%.100q is not a topic filter such as home/+/lamp or home/#", filter)
		}
	}
	return nil
}

func setMQTTUser(r *Request) (any, error) {
	var request protocol.MQTTUser
	if err := r.Decode(&request); err != nil {
		return nil, err
	}
	if err := checkMQTTUser(&request); err != nil {
		return nil, err
	}
	answer, err := access.Ask(r.Context(), r.Body, body.Question{Current: true, BrokerUsers: true})
	if err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(answer.BrokerUsers, func(u record.BrokerUser) bool { return u.Name == request.Name })
	if len(others) >= maxMQTTUsers {
		return nil, protocol.Errorf(body.Rejected, "the broker has its limit of %d users", maxMQTTUsers)
	}
	user, err := listener.NewUser(request.Name, request.Password)
	if err != nil {
		return nil, err
	}
	user.Read, user.Write = request.Read, request.Write
	_, err = access.Submit(r.Context(), r.Body, record.Command{BrokerUser: user})
	return done, err
}

func removeMQTTUser(r *Request) (any, error) {
	var request protocol.MQTTUser
	if err := r.Decode(&request); err != nil {
		return nil, err
	}
	answer, err := access.Ask(r.Context(), r.Body, body.Question{Current: true, BrokerUser: &request.Name})
	if err != nil {
		return nil, err
	}
	if len(answer.BrokerUsers) == 0 {
		return nil, protocol.Errorf(body.Rejected, "the broker has no user named %q", request.Name)
	}
	_, err = access.Submit(r.Context(), r.Body, record.Command{RemoveBrokerUser: &request.Name})
	return done, err
}

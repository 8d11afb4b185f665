package client

import (
	"context"
	"net/http"

	"github.com/hearthnet/bodyline/internal/client/protocol"
)

// SetMQTTUser adds a user to the Body's broker, or replaces one. The connections of a replaced user are closed.
func (c *Client) SetMQTTUser(ctx context.Context, user protocol.MQTTUser) error {
	return c.post(ctx, "/v1/mqtt/users", user)
}

// RemoveMQTTUser removes a user of the broker, and ends its sessions.
func (c *Client) RemoveMQTTUser(ctx context.Context, name string) error {
	return c.post(ctx, "/v1/mqtt/users/remove", protocol.MQTTUser{Name: name})
}

// MQTTUsers lists who may connect to the broker.
func (c *Client) MQTTUsers(ctx context.Context) (*protocol.MQTTUsers, error) {
	return fetch[protocol.MQTTUsers](ctx, c, http.MethodGet, "/v1/mqtt/users", nil)
}

// MQTTClients lists the broker's sessions, and what waits for each.
func (c *Client) MQTTClients(ctx context.Context) (*protocol.MQTTClients, error) {
	return fetch[protocol.MQTTClients](ctx, c, http.MethodGet, "/v1/mqtt/clients", nil)
}

package client

import (
	"context"
	"net/http"

	"github.com/hearthnet/bodyline/api"
)

// SetMQTTUsers adds or replaces users of the Body's broker, all or none. Connections under an earlier password are closed.
func (c *Client) SetMQTTUsers(ctx context.Context, users ...api.MQTTUser) error {
	return c.post(ctx, "/v1/mqtt/users", users)
}

// MQTTCertificate returns the certificate that the broker's clients should trust.
func (c *Client) MQTTCertificate(ctx context.Context) (*api.MQTTCertificate, error) {
	return fetch[api.MQTTCertificate](ctx, c, http.MethodGet, "/v1/mqtt/certificate", nil)
}

// SetMQTTCertificate gives the broker a certificate and its key, in PEM. With none, it makes a new authority of its own.
func (c *Client) SetMQTTCertificate(ctx context.Context, pem string) (*api.MQTTCertificate, error) {
	return fetch[api.MQTTCertificate](ctx, c, http.MethodPost, "/v1/mqtt/certificate", api.MQTTCertificate{PEM: pem})
}

// RetainMQTT gives messages to the topics that have no retained one. After an error, some of them may be saved.
func (c *Client) RetainMQTT(ctx context.Context, messages []api.MQTTMessage) error {
	for len(messages) > 0 {
		count, size := 0, 0
		for ; count < len(messages) && size < 256<<10; count++ {
			size += len(messages[count].Topic) + len(messages[count].Payload) + 32
		}
		if err := c.post(ctx, "/v1/mqtt/retained", messages[:count]); err != nil {
			return err
		}
		messages = messages[count:]
	}
	return nil
}

// RemoveMQTTUser removes a user of the broker, and ends its sessions.
func (c *Client) RemoveMQTTUser(ctx context.Context, name string) error {
	return c.post(ctx, "/v1/mqtt/users/remove", api.MQTTUser{Name: name})
}

// MQTTUsers lists who may connect to the broker.
func (c *Client) MQTTUsers(ctx context.Context) (*api.MQTTUsers, error) {
	return fetch[api.MQTTUsers](ctx, c, http.MethodGet, "/v1/mqtt/users", nil)
}

// MQTTClients lists the broker's sessions, and what waits for each.
func (c *Client) MQTTClients(ctx context.Context) (*api.MQTTClients, error) {
	return fetch[api.MQTTClients](ctx, c, http.MethodGet, "/v1/mqtt/clients", nil)
}

// ForgetMQTTSession ends a session of the broker, with its connection, subscriptions and queue. Its will is not published.
func (c *Client) ForgetMQTTSession(ctx context.Context, session api.MQTTSession) error {
	return c.post(ctx, "/v1/mqtt/clients/forget", session)
}

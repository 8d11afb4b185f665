package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/service"
)

// secretPatience is how long one member has to take a secret, so that one that is away does not hold up the answer.
const secretPatience = 5 * time.Second

// SetSecret stores a secret on the named members or, with no names, on all that can run components. It goes to each
// directly, and never through the log. So a member that is away does not get it, now or later.
func (c *Client) SetSecret(ctx context.Context, secret api.Secret, names ...string) ([]api.SecretOutcome, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if !slices.ContainsFunc(status.Members, func(m api.MemberStatus) bool { return m.Name == name }) {
			return nil, api.Errorf(service.Rejected, "there is no member named %q", name)
		}
	}
	chosen := slices.DeleteFunc(status.Members, func(m api.MemberStatus) bool {
		return !slices.Contains(names, m.Name) && (len(names) > 0 || m.Remote || m.Retiring)
	})
	outcomes := make([]api.SecretOutcome, len(chosen))
	var sending sync.WaitGroup
	for i, member := range chosen {
		sending.Go(func() {
			outcomes[i] = api.SecretOutcome{Member: member.Name, Stored: true}
			if err := c.giveSecret(ctx, member, secret); err != nil {
				outcomes[i] = api.SecretOutcome{Member: member.Name, Problem: err.Error()}
			}
		})
	}
	sending.Wait()
	return outcomes, nil
}

// giveSecret relies on dial, which speaks to no host without the member's key.
func (c *Client) giveSecret(ctx context.Context, member api.MemberStatus, secret api.Secret) error {
	var key ident.Key
	if err := key.UnmarshalText([]byte(member.Key)); err != nil {
		return err
	}
	c.mu.Lock()
	targets := slices.DeleteFunc(c.targets(), func(t target) bool { return t.key != key || t.addr == "" })
	c.mu.Unlock()
	for _, addr := range member.Addrs { // A client with a token has yet to learn these.
		if t := (target{name: member.Name, addr: addr, key: key}); !slices.Contains(targets, t) {
			targets = append(targets, t)
		}
	}
	switch {
	case member.Remote:
		return errors.New("a remote holder runs nothing, and is given no secret")
	case member.Unconfirmed:
		return errors.New("a device that was removed let it in; `bodyline keep` it first")
	case len(targets) == 0:
		return errors.New("it only dials out")
	}
	content, err := json.Marshal(secret)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, secretPatience, errors.New("it does not answer"))
	defer cancel()
	conn, err := c.dialAny(ctx, targets)
	if err != nil {
		return err
	}
	return c.requestOn(ctx, conn, false, http.MethodPost, "/v1/secrets", content, nil)
}

package client

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"strings"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/relay"
)

// A Client gets in with a token, or with the key in a host's folder.

func (c *Client) useToken() error {
	if c.options.Addr == "" || c.options.Token == "" {
		return errors.New("an address and a token go together: give both")
	}
	if key, monitors := hostdir.ParseMonitorToken(c.options.Token); monitors {
		if c.options.Key = cmp.Or(c.options.Key, key); c.options.Key == "" {
			return errors.New("this monitor token does not name its host; give --key, or make another with `bodyline metrics --new-token`")
		}
	} else {
		bearer, err := api.ParseBearer(c.options.Token)
		if err != nil {
			return err
		}
		c.options.Token, c.home.key = bearer.Token(), bearer.Issuer
	}
	var addrs []string
	for addr := range strings.SplitSeq(c.options.Addr, ",") {
		addr = strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(addr), "https://"), "/")
		place, _ := relay.Route(addr)
		if _, _, err := net.SplitHostPort(place); err != nil {
			return fmt.Errorf("the host's address must be host:port: %w", err)
		}
		addrs = append(addrs, addr)
	}
	if c.options.Key != "" {
		if err := c.home.key.UnmarshalText([]byte(c.options.Key)); err != nil {
			return fmt.Errorf("the host's key: %w", err)
		}
	}
	c.home.addr, c.members = addrs[0], []api.Contact{{Key: c.home.key, Addrs: addrs}}
	return nil
}

func (c *Client) useFolder() error {
	identity, err := hostdir.Require(c.options.Dir)
	if err != nil {
		return err
	}
	c.certificate, c.home = &identity.Certificate, target{addr: identity.Local, key: identity.Key}
	view, err := hostdir.Pick(identity.Views, c.options.Body)
	if err != nil {
		c.noBody = err
		return nil
	}
	c.body, c.members = view.Body.String(), api.Contacts(view)
	if self := view.MemberByKey(identity.Key); self != nil && self.Remote {
		c.members = nil // No other host takes its key, and its own says why.
		c.blind = self.Blind
	}
	return nil
}

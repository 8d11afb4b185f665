package client

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/view"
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
		bearer, err := protocol.ParseBearer(c.options.Token)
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
	c.home.addr, c.members = addrs[0], []protocol.Contact{{Key: c.home.key, Addrs: addrs}}
	return nil
}

func (c *Client) useFolder() error {
	identity, err := Inspect(c.options.Dir)
	if err != nil {
		return err
	}
	c.certificate, c.home = &identity.Certificate, target{addr: identity.Local, key: identity.Key}
	view, err := Pick(identity.Views, c.options.Body)
	if err != nil {
		c.noBody = err
		return nil
	}
	c.body, c.members = view.Body.String(), protocol.Contacts(view)
	if self := view.MemberByKey(identity.Key); self != nil && self.Remote {
		c.members = nil // No other host takes its key, and its own says why.
	}
	return nil
}

// Inspect reads a host's identity, and says what to do if there is none.
func Inspect(dir string) (*hostdir.Identity, error) {
	identity, err := hostdir.Inspect(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a host's folder; name one with --dir, or make one with `bodyline init` or `bodyline join`", dir)
	}
	return identity, err
}

// Pick returns the one view whose Body's identity starts with prefix, or that has it for a name. Any Body may
// take any name, so none stands in the way of an identity that is as long as those that are printed.
func Pick(views []*view.View, prefix string) (*view.View, error) {
	identified := slices.ContainsFunc(views, func(view *view.View) bool {
		return len(prefix) >= len(view.Body.Short()) && strings.HasPrefix(view.Body.String(), prefix)
	})
	var found *view.View
	var names []string
	for _, v := range views {
		if strings.HasPrefix(v.Body.String(), prefix) || !identified && v.Labels[view.NameLabel] == prefix {
			found, names = v, append(names, strings.TrimSpace(v.Body.Short()+" "+v.Labels[view.NameLabel]))
		}
	}
	switch {
	case len(names) == 1:
		return found, nil
	case len(names) > 1:
		return nil, protocol.Errorf(service.Rejected, "this host belongs to %d Bodies, so say which with --body: %s", len(names), strings.Join(names[:min(len(names), 8)], ", "))
	case prefix != "":
		return nil, protocol.Errorf(service.Rejected, "this host belongs to no Body whose name is, or whose identity starts with, %q", prefix)
	}
	return nil, protocol.Errorf(service.Rejected, "this host belongs to no Body; found one with `bodyline init`, or use `bodyline join`")
}

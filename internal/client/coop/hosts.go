package coop

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/ident"
)

// Swap takes a host out of all its Bodies, and may put another in its place.
type Swap struct {
	Job
	// Old is a member's name, or the start of its key.
	Old string
	// Removal says what becomes of its tokens, and whether a Body may shrink. Its Name is ignored.
	Removal protocol.Removal
	// Heir, if set, is a client with the key of a running host, which joins first as HeirName.
	Heir     *client.Client
	HeirKey  ident.Key
	HeirName string
}

// Swap returns nil once no selected Body has the old host.
func (o *Operator) Swap(ctx context.Context, s Swap) error {
	bodies, err := o.Survey(ctx, s.Selection)
	if err != nil {
		return err
	}
	old, err := findHost(bodies, s.Old)
	if err != nil {
		return err
	}
	if old == s.HeirKey {
		return fmt.Errorf("%s is the new host itself", s.Old)
	}
	bodies = slices.DeleteFunc(bodies, func(b Body) bool { return b.member(old) == nil })
	t := s.begin(len(bodies))
	t.each(ctx, bodies, func(ctx context.Context, b Body) error {
		c, member := o.connect(b, old), b.member(old)
		defer c.Close()
		if s.Heir != nil && b.member(s.HeirKey) == nil {
			if err := s.join(ctx, c, member.Offers); err != nil {
				return err
			}
		}
		removal := s.Removal
		removal.Name = member.Name
		_, err := c.Retire(ctx, removal)
		return err
	})
	return t.verdict()
}

// join offers what the old host did, but for commands, which only the new host's operator may allow.
func (s Swap) join(ctx context.Context, c *client.Client, offers []string) error {
	invite, err := c.Invite(ctx, s.Timeout+time.Minute)
	if err != nil {
		return err
	}
	offers = slices.DeleteFunc(slices.Clone(offers), func(offer string) bool { return offer == "exec" })
	_, err = s.Heir.Join(ctx, protocol.Enrolment{Code: invite.Code, Name: s.HeirName, Offers: offers})
	return err
}

// findHost insists on one key, since unrelated Bodies may each have a "laptop".
func findHost(bodies []Body, name string) (ident.Key, error) {
	const shortestPrefix = 8
	var keys []ident.Key
	var short []string
	for _, b := range bodies {
		for _, m := range b.Members {
			if (m.Name == name || len(name) >= shortestPrefix && strings.HasPrefix(m.Key.String(), name)) && !slices.Contains(keys, m.Key) {
				keys, short = append(keys, m.Key), append(short, m.Key.Short())
			}
		}
	}
	switch len(keys) {
	case 0:
		return ident.Key{}, fmt.Errorf("no selected Body has a member %q", name)
	case 1:
		return keys[0], nil
	}
	return ident.Key{}, fmt.Errorf("%d hosts are named %q, so give the start of a key: %s", len(keys), name, strings.Join(short[:min(len(short), 8)], ", "))
}

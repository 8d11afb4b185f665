package coop

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/register"
	"github.com/hearthnet/bodyline/internal/host/relay"
)

// homes asks the co-op's holder for those that have enrolled, by identity. An operator without a holder has none.
func (o *Operator) homes(ctx context.Context) (map[string]api.EnrolledHome, error) {
	if _, err := os.Stat(register.Folder(o.Holder)); o.Holder == "" || err != nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, hostPatience)
	defer cancel()
	holder, err := client.Connect(client.Options{Dir: o.Holder})
	if err != nil {
		return nil, err
	}
	defer holder.Close()
	list, err := holder.Homes(ctx)
	if err != nil {
		return nil, fmt.Errorf("homes may be missing, since the co-op's holder does not answer: %w", err)
	}
	homes := map[string]api.EnrolledHome{}
	for _, home := range list {
		homes[home.Body] = home
	}
	return homes, nil
}

// door returns a member at which to ask whether a home has admitted the operator. It has only addresses at relays, since the others are private.
func door(home api.EnrolledHome) (contact api.Contact, found bool) {
	i := slices.IndexFunc(home.Members, func(m api.MemberSummary) bool { return m.Up })
	if i < 0 {
		return contact, false
	}
	contact = home.Members[i].Contact
	contact.Addrs = slices.DeleteFunc(slices.Clone(contact.Addrs), func(addr string) bool { return !relay.IsAddr(addr) })
	return contact, len(contact.Addrs) > 0
}

// named gives a Body the name under which it enrolled, if any, so that no household can pass for another.
func (b Body) named(name string) Body {
	if name != "" {
		labels := map[string]string{}
		maps.Copy(labels, b.Labels)
		b.Labels, labels[view.NameLabel] = labels, name
	}
	return b
}

// List is Survey, and also has the enrolled homes that do not answer the operator's key, as the co-op's holder sees them.
// If that cannot be asked, it returns both the others and an error.
func (o *Operator) List(ctx context.Context, selection Selection) ([]Body, error) {
	s, err := o.survey(ctx, api.Contact{})
	if err != nil {
		return nil, err
	}
	for id, home := range s.homes {
		_, heard := door(home)
		if b, known := s.bodies[id]; !known || !b.Reached && heard {
			s.bodies[id] = Body{Summary: home.Summary, Reached: heard, Sealed: true}
		}
	}
	return s.pick(selection), s.withoutHomes
}

// Connect reaches one Body, by its name or the start of its identity. It surveys only if the name is new.
func (o *Operator) Connect(ctx context.Context, name string) (*client.Client, error) {
	known, err := o.recall()
	if err != nil {
		return nil, err
	}
	var bodies []Body
	for id, summary := range known.Bodies {
		bodies = append(bodies, Body{Summary: summary}.named(known.Names[id]))
	}
	if bodies = called(name, bodies, known.Names); len(bodies) == 0 {
		s, err := o.survey(ctx, api.Contact{})
		if err != nil {
			return nil, err
		}
		bodies = called(name, s.pick(nil), s.names)
	}
	switch {
	case len(bodies) == 0:
		return nil, fmt.Errorf("no Body named %q answers this operator's key; its household can allow that with `bodyline coop admit %s`", name, o.Key)
	case len(bodies) > 1:
		return nil, fmt.Errorf("%d Bodies go by %q; give the start of an identity from `bodyline coop list`", len(bodies), name)
	}
	var members []api.Contact
	for _, member := range bodies[0].Members {
		members = append(members, member.Contact)
	}
	return client.Among(&o.certificate, bodies[0].Body, members...), nil
}

// called picks the Bodies that go by a name. One that the operator gave comes before any label.
func called(name string, bodies []Body, given map[string]string) []Body {
	if i := slices.IndexFunc(bodies, func(b Body) bool { return given[b.Body] == name }); i >= 0 {
		return bodies[i : i+1]
	}
	if slices.Contains(slices.Collect(maps.Values(given)), name) {
		return nil
	}
	return slices.DeleteFunc(bodies, func(b Body) bool { return b.Name() != name && !strings.HasPrefix(b.Body, name) })
}

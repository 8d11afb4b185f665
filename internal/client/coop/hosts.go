package coop

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/client/ashost"
	"github.com/hearthnet/bodyline/internal/core/ident"
)

// Swap takes a host out of all its Bodies, and may put another in its place.
type Swap struct {
	Job
	// Old is a member's name, or the start of its key.
	Old string
	// Removal says what becomes of its tokens, and whether a Body may shrink. Its Name is ignored.
	Removal api.Removal
	// Heir, if set, takes its place first.
	Heir *Heir
}

// Swap returns nil once it has seen that no selected Body has the old host.
func (o *Operator) Swap(ctx context.Context, s Swap) error {
	var heir api.Contact
	if s.Heir != nil {
		heir = s.Heir.contact()
	}
	found, bodies, err := o.begin(ctx, s.Job, heir)
	if err != nil {
		return err
	}
	job := fmt.Sprint(s.Old, " ", s.Selection)
	old, err := findHost(bodies, s.Old, found.before.Leaving[job])
	if err != nil {
		return err
	}
	if old == heir.Key {
		return fmt.Errorf("%s is the new host itself", s.Old)
	}
	small := found.before.Small[job]
	for _, b := range bodies {
		if s.Heir != nil && b.current() && b.host(heir.Key) == nil {
			if small = slices.DeleteFunc(small, func(id string) bool { return id == b.Body }); b.small() {
				small = append(small, b.Body)
			}
		}
	}
	if err := o.note(func(known *inventory) { known.Leaving[job], known.Small[job] = old, small }); err != nil {
		return err
	}
	// The host may have joined a Body that cannot say so now.
	bodies = slices.DeleteFunc(bodies, func(b Body) bool { return b.current() && b.host(old) == nil })
	t := s.count(len(bodies))
	t.each(ctx, bodies, func(ctx context.Context, b Body) (remark string, err error) {
		member := *b.host(old)
		if s.Heir != nil {
			if b, remark, err = o.bequeath(ctx, s, b, member); err != nil {
				return "", err
			}
		}
		c, removal := o.remover(s, b, old), s.Removal
		defer c.Close()
		// A Body of two takes three holders while it has the heir too, and goes back to what it was.
		removal.Name, removal.Shrink = member.Name, removal.Shrink || s.Heir != nil && slices.Contains(small, b.Body)
		removal.KeepAll = s.Heir != nil // a host that is replaced has broken, so those that it let in are not in question
		ended, err := c.Retire(ctx, removal)
		if err == nil && len(ended.Tokens)+len(ended.MQTTUsers) > 0 {
			remark = strings.TrimPrefix(remark+"; these tokens and MQTT users ended with it: "+strings.Join(slices.Concat(ended.Tokens, ended.MQTTUsers), ", "), "; ")
		}
		return remark, err
	})
	if s.Heir != nil { // The heir may now be the only way to a Body.
		_, err = o.survey(ctx, heir)
	}
	if err := cmp.Or(t.verdict(), err); err != nil {
		return err
	}
	return o.note(func(known *inventory) {
		delete(known.Leaving, job)
		delete(known.Small, job)
	})
}

// remover is who asks for the removal, and so takes over any tokens. With the operator, a home's devices would be locked out once that is revoked.
func (o *Operator) remover(s Swap, b Body, old ident.Key) *client.Client {
	if s.Heir != nil && s.Removal.KeepTokens {
		return ashost.Connect(s.Heir.Identity, b.Body)
	}
	return o.connect(b, old)
}

// Keep confirms a host, given by its name or key, in each selected Body that has it.
func (o *Operator) Keep(ctx context.Context, job Job, name string) error {
	_, bodies, err := o.begin(ctx, job, api.Contact{})
	if err != nil {
		return err
	}
	key, err := findHost(bodies, name, ident.Key{})
	if err != nil {
		return err
	}
	bodies = slices.DeleteFunc(bodies, func(b Body) bool { return b.current() && b.host(key) == nil })
	t := job.count(len(bodies))
	t.each(ctx, bodies, func(ctx context.Context, b Body) (string, error) {
		c := o.connect(b, ident.Key{})
		defer c.Close()
		return "", c.Keep(ctx, b.host(key).Name)
	})
	return t.verdict()
}

// small reports whether a Body has too few copies to survive a loss. An older version reports none.
func (b Body) small() bool {
	copies := len(slices.DeleteFunc(slices.Clone(b.Everyone()), func(m api.MemberSummary) bool { return !m.Holds }))
	return copies == 1 || copies == 2
}

// findHost insists on one key, since unrelated Bodies may each have a "laptop". An earlier run may have meant one.
func findHost(bodies []Body, name string, meant ident.Key) (ident.Key, error) {
	const shortestPrefix = 8
	var keys []ident.Key
	var short []string
	if !meant.IsZero() {
		keys, short = append(keys, meant), append(short, meant.Short())
	}
	for _, b := range bodies {
		for _, m := range b.Everyone() {
			if (m.Name == name || len(name) >= shortestPrefix && strings.HasPrefix(m.Key.String(), name)) && !slices.Contains(keys, m.Key) {
				keys, short = append(keys, m.Key), append(short, m.Key.Short())
			}
		}
	}
	switch len(keys) {
	case 0:
		if i := slices.IndexFunc(bodies, func(b Body) bool { return !b.current() }); i >= 0 {
			return ident.Key{}, fmt.Errorf("no selected Body is known to have a member %q, but %s could not be checked: %s", name, bodies[i].Name(), bodies[i].Problem())
		}
		return ident.Key{}, fmt.Errorf("no selected Body has a member %q", name)
	case 1:
		return keys[0], nil
	}
	return ident.Key{}, fmt.Errorf("%d hosts are named %q, so give the start of a key: %s", len(keys), name, strings.Join(short[:min(len(short), 8)], ", "))
}

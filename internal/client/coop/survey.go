package coop

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
)

const (
	hostsAtOnce  = 256
	hostPatience = 5 * time.Second
)

// Body is the best account of a Body that a survey got.
type Body struct {
	protocol.Summary
	// Reached is false if no member answered. The Summary is then the last one heard.
	Reached bool `json:"reached"`
	// Versions gives the version of each member that answered, by name.
	Versions map[string]string `json:"versions,omitempty"`
}

// Name is the Body's name, or else the start of its identity.
func (b Body) Name() string { return cmp.Or(b.Labels[ledger.NameLabel], fmt.Sprintf("%.12s", b.Body)) }

// Problem says what is most wrong with the Body, or nothing.
func (b Body) Problem() string {
	switch {
	case !b.Reached:
		return "no member answers"
	case len(b.Troubles) > 0:
		return b.Troubles[0].Summary
	}
	return ""
}

func (b Body) member(key ident.Key) *protocol.MemberSummary {
	if i := slices.IndexFunc(b.Members, func(m protocol.MemberSummary) bool { return m.Key == key }); i >= 0 {
		return &b.Members[i]
	}
	return nil
}

// Selection picks the Bodies that have all of these labels. The key "body" takes the start of an identity.
type Selection map[string]string

func (s Selection) picks(b Body) bool {
	for key, value := range s {
		if b.Labels[key] != value && (key != "body" || !strings.HasPrefix(b.Body, value)) {
			return false
		}
	}
	return true
}

// Survey asks every known host about its Bodies, and then the hosts that those name. It returns the
// selected Bodies in order of name, reached or not.
func (o *Operator) Survey(ctx context.Context, selection Selection) ([]Body, error) {
	s := survey{bodies: map[string]Body{}, versions: map[ident.Key]string{}}
	asked := map[ident.Key][]string{}
	for hosts := o.known.Hosts; len(hosts) > 0 && ctx.Err() == nil; {
		var asking errgroup.Group
		asking.SetLimit(hostsAtOnce)
		for key, addrs := range hosts {
			asked[key] = append(asked[key], addrs...)
			asking.Go(func() error { return s.ask(ctx, o, protocol.Contact{Key: key, Addrs: addrs}) })
		}
		_ = asking.Wait() // A host that fails shows in the Bodies that nobody reports.
		hosts = hostsOf(s.bodies)
		maps.DeleteFunc(hosts, func(key ident.Key, addrs []string) bool {
			_, answered := s.versions[key]
			return answered || !slices.ContainsFunc(addrs, func(addr string) bool { return !slices.Contains(asked[key], addr) })
		})
	}
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}
	for id, last := range o.known.Bodies {
		// A removed host that has not heard so must not take the Body back to its day.
		if now, heard := s.bodies[id]; !heard || now.Height < last.Height && !now.Majority {
			s.bodies[id] = Body{Summary: last}
		}
	}
	var picked []Body
	for id, b := range s.bodies {
		o.known.Bodies[id], b.Versions = b.Summary, map[string]string{}
		for _, member := range b.Members {
			if version, answered := s.versions[member.Key]; answered {
				b.Versions[member.Name] = version
			}
		}
		if selection.picks(b) {
			picked = append(picked, b)
		}
	}
	slices.SortFunc(picked, func(a, b Body) int { return cmp.Or(cmp.Compare(a.Name(), b.Name()), cmp.Compare(a.Body, b.Body)) })
	hosts := hostsOf(s.bodies)
	for key := range s.versions {
		hosts[key] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(hosts[key], asked[key][len(asked[key])-1:]))))
	}
	o.known.Hosts = hosts
	return picked, o.save()
}

type survey struct {
	mu       sync.Mutex
	bodies   map[string]Body
	versions map[ident.Key]string
}

func (s *survey) ask(ctx context.Context, o *Operator, host protocol.Contact) error {
	ctx, cancel := context.WithTimeout(ctx, hostPatience)
	defer cancel()
	c := client.WithKey(&o.certificate, "", host)
	defer c.Close()
	census, err := c.Census(ctx)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.versions[host.Key] = census.Version
	for _, summary := range census.Bodies {
		// Only a member speaks for a Body, or one Body's host could pass for another's.
		b, last := Body{Summary: summary, Reached: true}, Body{Summary: o.known.Bodies[summary.Body]}
		best, heard := s.bodies[b.Body]
		vouched := last.Body == "" && !heard || last.member(host.Key) != nil || best.member(host.Key) != nil
		if vouched && (!heard || b.better(best)) {
			s.bodies[b.Body] = b
		}
	}
	return nil
}

func (b Body) better(other Body) bool {
	if b.Majority != other.Majority {
		return b.Majority
	}
	return cmp.Or(cmp.Compare(b.Height, other.Height), len(b.Text)-len(other.Text), len(b.Troubles)-len(other.Troubles)) > 0
}

func hostsOf(bodies map[string]Body) map[ident.Key][]string {
	hosts := map[ident.Key][]string{}
	for _, b := range bodies {
		for _, member := range b.Members {
			for _, addr := range member.Addrs {
				if !slices.Contains(hosts[member.Key], addr) {
					hosts[member.Key] = append(hosts[member.Key], addr)
				}
			}
		}
	}
	return hosts
}

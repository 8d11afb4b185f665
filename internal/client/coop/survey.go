package coop

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/admission"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/relay"
)

const (
	hostsAtOnce  = 256
	hostPatience = 5 * time.Second
)

// Body is the best account of a Body that a survey got.
type Body struct {
	api.Summary
	// Reached is false if no member answered. The Summary is then the last one heard.
	Reached bool `json:"reached"`
	// Obstacle is then why, if that is known.
	Obstacle string `json:"obstacle,omitempty"`
	// Sealed says that this is only what the co-op's holder sees, without the members' names, the program or its troubles.
	Sealed bool `json:"sealed,omitempty"`
	// NoCopy says that it has enrolled, but that the co-op has no copy of it.
	NoCopy bool `json:"no_copy,omitempty"`
	// Visit says that somebody must go there.
	Visit bool `json:"visit,omitempty"`
	// Versions gives the version of each member that answered, by name.
	Versions map[string]string `json:"versions,omitempty"`
}

// Name is the Body's name, or else the start of its identity.
func (b Body) Name() string { return cmp.Or(b.Labels[view.NameLabel], fmt.Sprintf("%.12s", b.Body)) }

// Problem says what is most wrong with the Body, or nothing.
func (b Body) Problem() string {
	switch {
	case !b.Reached:
		return cmp.Or(b.Obstacle, "no member answers")
	case len(b.Troubles) > 0:
		return b.Troubles[0].Summary
	case !b.Majority:
		return "no member that answers reaches a majority"
	}
	return ""
}

// Health is the Problem, or else names the members that are down. A holder's absence needs attention, unless it is known to sleep.
// Jobs go by Problem alone, since they work without such members.
func (b Body) Health() (summary string, needsAttention bool) {
	if problem := b.Problem(); problem != "" {
		return problem, true
	}
	var down []string
	for _, m := range b.Everyone() {
		if !m.Up {
			down, needsAttention = append(down, m.Name), needsAttention || m.Holds && !m.Sleeps
		}
	}
	if len(down) == 0 {
		return "ok", false
	}
	return "down: " + strings.Join(down, ", "), needsAttention
}

// needsVisit reports whether what ails the Body lies in a machine or its link, which no command can mend.
func (b Body) needsVisit() bool {
	_, ill := b.Health()
	gone := slices.ContainsFunc(b.Members, func(m api.MemberSummary) bool { return !m.Up && !m.Sleeps })
	// A sealed account has the co-op's own disk, and none at home.
	broken := slices.ContainsFunc(b.Troubles, func(t api.Trouble) bool {
		return t.Kind == api.Copied || t.Kind == api.OldImage || t.Kind == api.BadDisk && !b.Sealed
	})
	return !b.Reached || ill && gone || broken
}

// current reports whether the Summary can be built on. Otherwise anything may have happened since.
func (b Body) current() bool { return b.Reached && b.Majority }

// member finds a host that may speak for the Body, which its remote holder may not.
func (b Body) member(key ident.Key) *api.MemberSummary { return withKey(b.Members, key) }

// host finds any host that belongs to the Body.
func (b Body) host(key ident.Key) *api.MemberSummary { return withKey(b.Everyone(), key) }

func withKey(members []api.MemberSummary, key ident.Key) *api.MemberSummary {
	if i := slices.IndexFunc(members, func(m api.MemberSummary) bool { return m.Key == key }); i >= 0 {
		return &members[i]
	}
	return nil
}

// Selection picks the Bodies that have all of these labels. The key "body" takes the start of an identity.
type Selection map[string]string

func (s Selection) picks(b Body) bool {
	for key, value := range s {
		if key == "body" && !strings.HasPrefix(b.Body, value) || key != "body" && b.Labels[key] != value {
			return false
		}
	}
	return true
}

// Survey asks every known host about its Bodies, and then the hosts that those name. It returns the
// selected Bodies in order of name, reached or not.
func (o *Operator) Survey(ctx context.Context, selection Selection) ([]Body, error) {
	s, err := o.survey(ctx, api.Contact{})
	if err != nil {
		return nil, err
	}
	return s.pick(selection), nil
}

// Add is a Survey that also starts from this host, whose addresses have commas between them. It fails unless all the host's Bodies are then known through it.
func (o *Operator) Add(ctx context.Context, key ident.Key, addr string) ([]Body, error) {
	s, err := o.survey(ctx, api.Contact{Key: key, Addrs: strings.Split(addr, ",")})
	if err != nil {
		return nil, err
	}
	if _, answered := s.versions[key]; !answered {
		if refusal, ok := errors.AsType[*api.Error](s.failures[key]); ok && refusal.Code == api.Denied {
			return nil, fmt.Errorf("the host at %s has no Body that admits this operator", addr)
		}
		return nil, fmt.Errorf("cannot ask the host at %s: %w", addr, s.failures[key])
	}
	for _, id := range s.disbelieved[key] {
		if !s.bodies[id].Reached {
			return nil, fmt.Errorf("the host at %s cannot show that it belongs to %s; if you trust it, run `bodyline coop forget --select body=%s` and add it again",
				addr, s.bodies[id].Name(), id)
		}
	}
	return s.pick(nil), nil
}

type survey struct {
	// before is the inventory that the survey began with.
	before inventory
	asked  map[ident.Key][]string
	// homes have enrolled, and names has their names. If the co-op's holder could not be asked, withoutHomes says why.
	homes        map[string]api.EnrolledHome
	names        map[string]string
	withoutHomes error

	mu       sync.Mutex
	bodies   map[string]Body
	versions map[ident.Key]string
	// partial has the hosts that have answered only through relays.
	partial     map[ident.Key]bool
	consents    map[membership]*api.Consent
	disbelieved map[ident.Key][]string
	// failures says why each host that gave no census did not.
	failures map[ident.Key]error
	// lostRelays says why each relay of a silent Body takes no connection, if it does not.
	lostRelays map[string]error
}

type membership struct {
	body string
	host ident.Key
}

func (o *Operator) survey(ctx context.Context, also api.Contact) (*survey, error) {
	before, err := o.recall()
	if err != nil {
		return nil, err
	}
	s := &survey{
		before: before, asked: map[ident.Key][]string{}, bodies: map[string]Body{}, versions: map[ident.Key]string{},
		partial: map[ident.Key]bool{}, consents: map[membership]*api.Consent{}, disbelieved: map[ident.Key][]string{}, failures: map[ident.Key]error{},
	}
	hosts := maps.Clone(before.Hosts)
	if s.homes, s.withoutHomes = o.homes(ctx); s.homes == nil {
		s.names = before.Names
	} else {
		s.names = map[string]string{}
	}
	for id, home := range s.homes {
		s.names[id] = home.Name
		if contact, found := door(home); found { // The household may have admitted the operator since.
			hosts[contact.Key] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(hosts[contact.Key], contact.Addrs))))
		}
	}
	if len(also.Addrs) > 0 {
		hosts[also.Key] = slices.Concat(hosts[also.Key], also.Addrs)
	}
	for len(hosts) > 0 && ctx.Err() == nil {
		var asking errgroup.Group
		asking.SetLimit(hostsAtOnce)
		for key, addrs := range hosts {
			s.asked[key] = append(s.asked[key], addrs...)
			asking.Go(func() error { return s.ask(ctx, o, api.Contact{Key: key, Addrs: addrs}) })
		}
		_ = asking.Wait() // A host that fails shows in the Bodies that nobody reports.
		hosts = hostsOf(s.bodies)
		maps.DeleteFunc(hosts, func(key ident.Key, addrs []string) bool {
			_, answered := s.versions[key]
			return answered && !s.partial[key] || !slices.ContainsFunc(addrs, func(addr string) bool { return !slices.Contains(s.asked[key], addr) })
		})
	}
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}
	err = o.note(s.merge)
	s.tryRelays(ctx)
	return s, err
}

// ask gets a host's census. A relay's address opens only one Body, so if that is what answers, each other Body's is asked too.
func (s *survey) ask(ctx context.Context, o *Operator, host api.Contact) error {
	census, err := s.askAt(ctx, o, host)
	refusal, _ := errors.AsType[*api.Error](err)
	if err == nil && !census.Partial || err != nil && (refusal == nil || refusal.Code != api.Denied) {
		return err
	}
	byLabel := map[string][]string{}
	for _, addr := range host.Addrs {
		if _, label := relay.Route(addr); label != "" {
			byLabel[label] = append(byLabel[label], addr)
		}
	}
	if len(byLabel) < 2 {
		return err
	}
	var asking errgroup.Group
	asking.SetLimit(hostsAtOnce / 8)
	for _, addrs := range byLabel {
		asking.Go(func() error {
			_, err := s.askAt(ctx, o, api.Contact{Key: host.Key, Addrs: addrs})
			return err
		})
	}
	return asking.Wait()
}

func (s *survey) askAt(ctx context.Context, o *Operator, host api.Contact) (*api.Census, error) {
	ctx, cancel := context.WithTimeout(ctx, hostPatience)
	defer cancel()
	c := client.WithKey(&o.certificate, "", host)
	defer c.Close()
	census, err := c.Census(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.failures[host.Key] = err
		return nil, err
	}
	s.versions[host.Key], s.partial[host.Key] = census.Version, census.Partial
	for _, summary := range census.Bodies {
		// Only a member speaks for a Body, or one Body's host could pass for another's.
		b, last := Body{Summary: summary, Reached: true}, Body{Summary: s.before.Bodies[summary.Body]}
		if home, enrolled := s.homes[b.Body]; enrolled && home.Height > last.Height {
			last.Summary = home.Summary
		}
		best, heard := s.bodies[b.Body]
		if (last.Body != "" || heard) && !last.has(host.Key, b.Admission) && !best.has(host.Key, b.Admission) {
			s.disbelieved[host.Key] = append(s.disbelieved[host.Key], b.Body)
			continue
		}
		if self := b.member(host.Key); self != nil {
			s.consents[membership{b.Body, host.Key}] = self.Consent
		}
		if b.Admission = nil; !heard || b.better(best) {
			s.bodies[b.Body] = b
		}
	}
	return census, nil
}

// has reports whether a host is among the members, or proves that they have let it in since.
func (b Body) has(key ident.Key, proof admission.Chain) bool {
	if b.member(key) != nil {
		return true
	}
	v := view.View{Height: b.Height}
	for _, member := range b.Members {
		v.Members = append(v.Members, view.Member{Key: member.Key})
	}
	return v.Body.UnmarshalText([]byte(b.Body)) == nil && proof.Verify(&v, key) == nil
}

// merge puts the answers into an inventory that other commands may have changed meanwhile.
func (s *survey) merge(known *inventory) {
	if s.homes != nil {
		known.Names = s.names
	}
	for id, last := range s.before.Bodies {
		// A removed host that has not heard so must not take the Body back to its day.
		if now, heard := s.bodies[id]; !heard || now.Height < last.Height && !now.Majority {
			delete(s.bodies, id)
			if last, kept := known.Bodies[id]; kept {
				s.bodies[id] = Body{Summary: last}
			}
		}
	}
	maps.DeleteFunc(s.bodies, func(id string, b Body) bool { return known.Ended[id] && !b.current() })
	for id, b := range s.bodies {
		delete(known.Ended, id)
		last := Body{Summary: known.Bodies[id]}
		s.fillConsents(b, last)
		if overtaken := last.Height > max(b.Height, s.before.Bodies[id].Height); overtaken {
			continue
		}
		known.inherit(b)
		if known.Bodies[id] = b.Summary; b.Text != "" && b.Text != last.Text {
			known.Texts[id] = b.Text
			known.noteRunning(id, b.Text)
		}
	}
	hosts := hostsOf(s.bodies)
	for key := range s.versions {
		hosts[key] = append(hosts[key], s.asked[key][len(s.asked[key])-1])
	}
	for key, addrs := range known.Hosts {
		if !slices.Equal(addrs, s.before.Hosts[key]) {
			hosts[key] = append(hosts[key], addrs...)
		}
	}
	for key, addrs := range hosts {
		hosts[key] = slices.Compact(slices.Sorted(slices.Values(addrs)))
	}
	known.Hosts = hosts
}

// fillConsents gives each member the consent that it last reported itself.
func (s *survey) fillConsents(b, last Body) {
	for i, member := range b.Members {
		consent := s.consents[membership{b.Body, member.Key}]
		if earlier := last.member(member.Key); consent == nil && earlier != nil {
			consent = earlier.Consent
		}
		b.Members[i].Consent = consent
	}
}

func (s *survey) pick(selection Selection) (picked []Body) {
	for _, b := range s.bodies {
		b = b.named(s.names[b.Body])
		b.Versions, b.Visit, b.NoCopy = map[string]string{}, b.needsVisit(), s.homes[b.Body].NoCopy
		if !b.Reached {
			b.Obstacle, b.Visit = s.explainSilence(b)
		}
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
	return picked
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

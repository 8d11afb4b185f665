package coop

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/client/ashost"
	"github.com/hearthnet/bodyline/internal/client/coop/waves"
	"github.com/hearthnet/bodyline/internal/client/signed"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

const (
	roundPause = 100 * time.Millisecond
	idlePause  = 2 * time.Second
	// listPause spaces the looks for newcomers while the command waits.
	listPause = time.Minute
	// maxDeclines keeps a host that answers, but takes no step, from holding the others up.
	maxDeclines = 10
	// piecePatience lets a piece of a binary through 128 kbit/s.
	piecePatience = 90 * time.Second
)

// The outcomes that only an upgrade has. Trying and Waiting are followed by another.
const (
	Trying   Outcome = "trying"
	Waiting  Outcome = "waiting"
	WentBack Outcome = "went back"
)

// Upgrade rolls signed binaries out. Without any, it takes each host on trial back. Its Results are of hosts.
type Upgrade struct {
	Job
	waves.Options
	// Paths has a binary for each platform, all of one release.
	Paths []string
	// Wait is how long to watch for the hosts that are left, once no other can be upgraded.
	Wait time.Duration
	// Minority lets trials begin and be kept though no majority of holders knows of them.
	Minority bool
	// Dir is where the command notes the trials that it begins. An Operator uses its own folder.
	Dir string
	// Retired lists what the new release would not run of a deployed program.
	Retired func(*api.Program) []error
}

// target is a host, with a Body in which the key is known there.
type target struct {
	api.Contact
	body, bodyName string
	sleeps, holds  bool
	hearsay
}

// Upgrade upgrades each member of the selected Bodies.
func (o *Operator) Upgrade(ctx context.Context, u Upgrade) error {
	bodies, err := o.Survey(ctx, u.Selection)
	if err != nil {
		return err
	}
	if len(bodies) == 0 {
		return errors.New("no Body is selected")
	}
	reached := slices.DeleteFunc(slices.Clone(bodies), func(b Body) bool { return !b.Reached })
	if err := u.screen(ctx, reached, func(b Body) *client.Client { return o.connect(b, ident.Key{}) }); err != nil {
		return err
	}
	u.Dir = o.dir
	return u.run(ctx, &o.certificate, membersOf(bodies), func(ctx context.Context) ([]target, error) {
		bodies, err := o.Survey(ctx, u.Selection)
		return membersOf(bodies), err
	})
}

func membersOf(bodies []Body) []target {
	// A host is asked through a Body that can vouch for the key, if it has one.
	stale := slices.DeleteFunc(slices.Clone(bodies), Body.current)
	var targets []target
	place := map[ident.Key]int{}
	for _, b := range append(slices.DeleteFunc(bodies, func(b Body) bool { return !b.current() }), stale...) {
		for _, m := range b.Members {
			if _, seen := place[m.Key]; !seen {
				place[m.Key], targets = len(targets), append(targets, target{Contact: m.Contact, body: b.Body, bodyName: b.Name(), sleeps: m.Sleeps})
			}
			if m.Holds {
				targets[place[m.Key]].holds = true
			}
		}
	}
	return targets
}

// UpgradeHome upgrades the host on this machine and the other members of its Bodies, with that host's key.
func UpgradeHome(ctx context.Context, identity *hostdir.Identity, u Upgrade) error {
	self := target{Contact: api.Contact{Name: "this host", Key: identity.Key, Addrs: []string{identity.Local}}}
	var targets []target
	var bodies []Body
	owned, holds := map[string]bool{}, map[ident.Key]bool{}
	for _, v := range identity.Views {
		owner := v.Owner(identity.Key)
		if owner == nil {
			continue
		}
		self.Name, owned[v.Body.String()] = owner.Name, true
		bodies = append(bodies, Body{Summary: api.Summary{Body: v.Body.String(), Labels: v.Labels}})
		for _, m := range v.Members {
			holds[m.Key] = holds[m.Key] || m.ReplicaID != 0
		}
		for _, contact := range api.Contacts(v) {
			if contact.Key != self.Key && !slices.ContainsFunc(targets, func(t target) bool { return t.Key == contact.Key }) {
				targets = append(targets, target{Contact: contact, body: v.Body.String(), sleeps: v.MemberByKey(contact.Key).Sleeper})
			}
		}
	}
	if err := u.screen(ctx, bodies, func(b Body) *client.Client { return ashost.Connect(identity, b.Body) }); err != nil {
		return err
	}
	// Later it asks the host, since this binary may not read the folder of a newer release.
	members := func(ctx context.Context) (targets []target, _ error) {
		if len(owned) == 0 {
			return nil, nil
		}
		ctx, cancel := context.WithTimeout(ctx, u.Timeout)
		defer cancel()
		c := ashost.Connect(identity, "")
		defer c.Close()
		census, err := c.Census(ctx)
		if err != nil {
			return nil, err
		}
		for _, b := range census.Bodies {
			for _, m := range b.Members {
				if owned[b.Body] {
					targets = append(targets, target{Contact: m.Contact, body: b.Body})
				}
			}
		}
		return targets, nil
	}
	// The host that somebody is at goes first.
	targets = append([]target{self}, targets...)
	for i := range targets {
		targets[i].holds = holds[targets[i].Key]
	}
	return u.run(ctx, &identity.Certificate, targets, members)
}

// parcel is a binary that has been checked against its signature.
type parcel struct {
	signed.Binary
	file *os.File
}

// upgrading is an Upgrade under way.
type upgrading struct {
	Upgrade
	certificate *tls.Certificate
	targets     []target
	members     func(context.Context) ([]target, error)
	parcels     map[string]parcel
	plan        *waves.Plan
	news        []*api.Installation
	// told is the last that was reported of each host, and finished counts the Results that were final.
	told     []Result
	finished int
	declines map[int]int
	// listed is what the trialsFile has of the targets. It is nil until the first poll.
	listed map[ident.Key]trial
	// informed is set once a majority of holders have said what earlier runs left with them.
	informed bool
	// word is the one that the hosts are to have.
	word string
}

// run begins with targets, and asks members for any that have joined since.
func (u Upgrade) run(ctx context.Context, certificate *tls.Certificate, targets []target, members func(context.Context) ([]target, error)) error {
	r := &upgrading{Upgrade: u, certificate: certificate, targets: targets, members: members, parcels: map[string]parcel{}, declines: map[int]int{}}
	for _, path := range u.Paths {
		b, err := signed.Read(path)
		if err != nil {
			return err
		}
		if _, twice := r.parcels[b.Platform]; twice || r.Release != "" && b.Release != r.Release {
			return fmt.Errorf("give one binary for each platform, all of one release; %s is %s for %s", path, b.Release, b.Platform)
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		r.Release, r.parcels[b.Platform] = b.Release, parcel{b, file}
	}
	r.plan, r.news, r.told = waves.New(r.Options, len(targets)), make([]*api.Installation, len(targets)), make([]Result, len(targets))
	began, listed := time.Now(), time.Now()
	var deadline time.Time
	for {
		r.poll(ctx)
		if ctx.Err() != nil {
			return errors.New("interrupted; the same command resumes, and with --back the hosts on trial go back")
		}
		if !r.informed {
			if err := r.resume(ctx); err != nil {
				return err
			}
		}
		steps, idle := r.plan.Next(time.Since(began), r.news)
		// A full disk must not keep hosts from ending their trials.
		if err := r.listTrials(); err != nil && slices.ContainsFunc(steps, func(s waves.Step) bool { return s.Action == waves.Try }) {
			return err
		}
		if slices.ContainsFunc(steps, func(s waves.Step) bool { return s.Action == waves.Keep }) || idle && time.Since(listed) >= listPause {
			// A newcomer tries the binary while the others can still go back. If this look fails, the last one counts.
			if joined, _ := r.takeInNewcomers(ctx); joined {
				continue
			}
			listed = time.Now()
		}
		r.leaveWord(ctx)
		r.take(ctx, steps)
		_ = r.listTrials() // That only drops the hosts that have declined.
		r.leaveWord(ctx)
		if idle && deadline.IsZero() {
			deadline = time.Now().Add(r.Wait)
		}
		over := idle && (r.plan.Returning() || !time.Now().Before(deadline))
		if r.report(idle, over); over || r.finished == len(r.targets) {
			// Once the wait is over, a newcomer is only named among those that are left.
			if joined, err := r.takeInNewcomers(ctx); !joined || over {
				r.report(idle, over)
				return errors.Join(r.verdict(), err)
			}
		}
		select {
		case <-time.After(map[bool]time.Duration{false: roundPause, true: idlePause}[idle]):
		case <-ctx.Done():
		}
	}
}

// takeInNewcomers reports whether there were any.
func (r *upgrading) takeInNewcomers(ctx context.Context) (joined bool, _ error) {
	if r.plan.Returning() {
		return false, nil
	}
	members, err := r.members(ctx)
	if err != nil {
		return false, fmt.Errorf("cannot tell whether a host has joined meanwhile: %w", err)
	}
	known := map[ident.Key]bool{}
	for _, t := range r.targets {
		known[t.Key] = true
	}
	for _, t := range members {
		if !known[t.Key] {
			known[t.Key], joined = true, true
			r.targets, r.news, r.told = append(r.targets, t), append(r.news, nil), append(r.told, Result{})
			r.plan.Add()
		}
	}
	return joined, nil
}

func (r *upgrading) connect(i int) *client.Client {
	return client.WithKey(r.certificate, r.targets[i].body, r.targets[i].Contact)
}

// visit has a group talk to one host, for hostPatience at most.
func (r *upgrading) visit(ctx context.Context, group *errgroup.Group, i int, talk func(context.Context, *client.Client)) {
	group.Go(func() error {
		ctx, cancel := context.WithTimeout(ctx, hostPatience)
		defer cancel()
		c := r.connect(i)
		defer c.Close()
		talk(ctx, c)
		return nil
	})
}

// refusal returns the reason if a host has said no for good, and sure unless it may have done as it was told.
func refusal(err error) (reason string, sure bool) {
	failure, answered := errors.AsType[*api.Error](err)
	switch {
	case !answered || failure.Unsure:
		return "", false
	case failure.Code == service.Busy || failure.Code == service.Unavailable:
		return "", true
	}
	return failure.Reason, true
}

func (r *upgrading) poll(ctx context.Context) {
	var asking errgroup.Group
	asking.SetLimit(hostsAtOnce)
	failures := make([]error, len(r.targets))
	for i := range r.targets {
		if r.news[i] = nil; r.plan.Settled(i) {
			continue
		}
		if len(r.targets[i].Addrs) == 0 {
			r.plan.Declined(waves.Step{Host: i}, "it only dials out and has no relay, so nothing can reach it; run `bodyline upgrade` on it, or set a relay")
			continue
		}
		r.visit(ctx, &asking, i, func(ctx context.Context, c *client.Client) {
			r.news[i], failures[i] = c.Installation(ctx)
		})
	}
	_ = asking.Wait()
	for i, err := range failures {
		// From a host on trial, a refusal is the new binary's, and counts as silence.
		if reason, _ := refusal(err); reason != "" && !r.plan.Trying(i) {
			if strings.HasPrefix(reason, "the API has no") {
				reason = "it takes no binaries, since it is an older release or part of another program; upgrade it by hand"
			}
			r.plan.Declined(waves.Step{Host: i}, reason)
		}
	}
	r.noteSilentTrials()
}

// noteSilentTrials tells the silent hosts that were on trial from those that were off all along.
func (r *upgrading) noteSilentTrials() {
	announced := map[string]bool{}
	for i, news := range r.news {
		if news != nil {
			r.targets[i].hear(news)
			announced[news.Word] = true
			for _, trial := range news.Trials {
				announced[trial] = true
			}
		}
	}
	for i, t := range r.targets {
		if r.news[i] == nil && announced[api.TrialTag(t.Key, r.Release)] {
			r.plan.Resume(i, false)
		}
	}
}

func (r *upgrading) take(ctx context.Context, steps []waves.Step) {
	var working errgroup.Group
	working.SetLimit(bodiesAtOnce)
	failures, ordered := make([]error, len(steps)), make([]bool, len(steps))
	for n, step := range steps {
		working.Go(func() error {
			ordered[n], failures[n] = r.order(ctx, step)
			return nil
		})
	}
	_ = working.Wait()
	for n, step := range steps {
		if reason, sure := refusal(failures[n]); sure || !ordered[n] {
			if r.declines[step.Host]++; r.declines[step.Host] >= maxDeclines {
				reason = failures[n].Error()
			}
			r.plan.Declined(step, reason)
		} else if step.Action == waves.Try {
			r.tell(step.Host, Trying, r.Release, false)
		}
	}
}

// order reports whether it came as far as to give the host its step.
func (r *upgrading) order(ctx context.Context, step waves.Step) (bool, error) {
	c, host := r.connect(step.Host), r.news[step.Host]
	defer c.Close()
	if step.Action == waves.Try {
		if lack := r.lacksMajority(r.knowsOfTrial, "could be told of the trial"); lack != "" && !host.Sleeps {
			return false, errors.New(lack)
		}
		p, found := r.parcels[host.Platform]
		if !found {
			return false, api.Errorf(service.Rejected, "no binary was given for %s", host.Platform)
		}
		if err := c.Deliver(ctx, p.Binary, p.file, piecePatience); err != nil {
			return false, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	if step.Action == waves.Try {
		return true, c.Try(ctx, api.Trial{Release: r.Release, Patience: r.Patience, Pause: r.Pause})
	}
	verdict := api.Verdict{Release: host.Release, Keep: step.Action == waves.Keep, Pause: r.Pause, Failure: r.plan.Failure(step.Host)}
	err := c.Judge(ctx, verdict)
	if reason, _ := refusal(err); reason != "" && verdict.Failure != "" { // A binary that does not know the field must go back all the same.
		verdict.Failure = ""
		err = c.Judge(ctx, verdict)
	}
	return true, err
}

// report tells what has changed.
func (r *upgrading) report(idle, over bool) {
	p := r.plan
	for i := range r.targets {
		settled, last := p.Settled(i), r.told[i].Outcome
		switch {
		case r.told[i].N != 0:
		case p.Refusal(i) != "":
			r.tell(i, Skipped, p.Refusal(i), true)
		case p.Has(i) && p.Tried(i):
			r.tell(i, Done, r.Release, true)
		case settled && p.Failure(i) != "":
			r.tell(i, Failed, p.Failure(i), true)
		case settled && p.Tried(i):
			r.tell(i, WentBack, "", true)
		case settled:
			r.tell(i, Unchanged, "", true)
		case over && p.Trying(i):
			r.tell(i, Unreached, "and may still be on trial: "+cmp.Or(p.Hindrance(i), p.Failure(i)), true)
		case over:
			r.tell(i, Unreached, p.Hindrance(i), true)
		case idle && last != Waiting:
			r.tell(i, Waiting, p.Hindrance(i), false)
		}
	}
}

func (r *upgrading) tell(i int, outcome Outcome, reason string, final bool) {
	result := Result{Total: len(r.targets), Body: r.targets[i].body, Name: r.name(i), Outcome: outcome, Reason: reason}
	if final {
		r.finished++
		result.N = r.finished
	}
	r.told[i], result.N = result, r.finished
	r.Progress(result)
}

func (r *upgrading) name(i int) string {
	if t := r.targets[i]; t.bodyName != "" {
		return t.Name + " of " + t.bodyName
	}
	return r.targets[i].Name
}

func (r *upgrading) verdict() error {
	left, onTrial, kept := 0, 0, 0
	for i, result := range r.told {
		if result.Outcome != Done && result.Outcome != Unchanged && result.Outcome != WentBack {
			left++
		}
		if r.plan.Trying(i) {
			onTrial++
		} else if r.plan.Has(i) {
			kept++
		}
	}
	var stopped error
	if failures := r.plan.Failures(); r.Release != "" && r.plan.Returning() {
		i := failures[len(failures)-1]
		switch why := fmt.Sprintf("because %s failed on %s: %s", r.Release, r.name(i), r.plan.Failure(i)); {
		case kept > 0:
			stopped = fmt.Errorf("stopped, %s; %d of %d hosts had kept it or a later release, and cannot go back", why, kept, len(r.targets))
		case onTrial > 0:
			stopped = errors.New("stopped, " + why)
		default:
			stopped = errors.New("stopped and went back, " + why)
		}
	}
	switch {
	case r.plan.Returning() && onTrial > 0:
		return errors.Join(stopped, fmt.Errorf("%d of the hosts may still be on trial; run the command with --back to take them back", onTrial))
	case stopped == nil && left > 0:
		return fmt.Errorf("%d of %d hosts are left; the same command resumes", left, len(r.targets))
	}
	return stopped
}

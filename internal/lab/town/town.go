// Package town measures a co-op's machine: one relay and one host that is the remote holder of many homes.
//
// Each home is a Body of two real hosts, behind a router that lets nothing in. The homes add the whole
// round trip to what they send, so the measured processes pay nothing for the delay.
package town

import (
	"context"
	"errors"
	"fmt"
	"log"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client/ashost"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/host/relay/server"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// Options describes a run.
type Options struct {
	Seed  uint64
	Shape workload.Shape
	// Homes each have a program of Size components, which gets Rate inputs a second.
	Homes, Size int
	Rate        float64
	// Street is how many hosts share a process, and so one thread and one collector.
	Street int
	// Favoured is how many of them go first on the cores that they share. A real home has its own, so
	// only these show what the co-op's loss costs a home, and not what it costs to have all react at once.
	Favoured int
	// Bystanders are further homes, which share processes with the crowd and have no co-op. Their waits are the lab's alone.
	Bystanders int
	// Out is the share of homes whose client is outside, so that all their values cross the relay twice.
	Out  float64
	Trip time.Duration
	// Cores are the co-op's, as taskset takes them, or empty for any.
	Cores string
	// The co-op is lost for Away, in each of these ways.
	Losses                 []lab.Loss
	Warmup, Duration, Away time.Duration
	// Lab is the bodylab command, and HomesDir an empty folder for the homes' hosts.
	Lab, HomesDir string
	// Profile, if set, is a folder for the holder's profile of each phase.
	Profile string
	Log     *log.Logger
}

const (
	homesAtOnce   = 24
	crowdNiceness = 15
	wholeLimit    = 2 * time.Minute
)

type town struct {
	Options
	holder, relay *hosts.Host
	// relayName is what an owner gives to `set relay`.
	relayName       string
	servers, boards row
	homes           []home
	loads           [groups]*lab.Load
	// cpu has what each process had used when last asked.
	cpu map[int]time.Duration
}

// The groups of homes, whose latencies are kept apart.
const (
	favoured = iota
	crowd
	outside
	bystanders
	groups
)

func (o *Options) groupOf(home int) int {
	switch {
	case home >= o.Homes:
		return bystanders
	case home >= o.Homes-int(o.Out*float64(o.Homes)):
		return outside
	case home < o.Favoured:
		return favoured
	}
	return crowd
}

type home struct {
	// owner is at home. The user sends and receives.
	owner, user *bodyline.Client
	checker     *history.Checker
}

func (t *town) build(ctx context.Context, cluster *hosts.Cluster) (err error) {
	if err := t.startCoop(ctx, cluster); err != nil {
		return err
	}
	holder, err := hostdir.Require(t.holder.Dir)
	if err != nil {
		return err
	}
	uplink := hosts.Conditions{Link: t.Trip.String(), Far: []string{holder.Key.String()}}
	for name, r := range map[string]*row{"servers": &t.servers, "boards": &t.boards} {
		dir := filepath.Join(t.HomesDir, name)
		if err := errors.Join(r.extend(&t.Options, dir, t.Favoured, 0, uplink), r.extend(&t.Options, dir, len(t.homes)-t.Favoured, crowdNiceness, uplink)); err != nil {
			return err
		}
	}
	return t.eachHome(ctx, t.found)
}

func (t *town) startCoop(ctx context.Context, cluster *hosts.Cluster) (err error) {
	if t.holder, err = cluster.NewHost("coop"); err != nil {
		return err
	}
	if t.relay, err = cluster.NewHost("relay"); err != nil {
		return err
	}
	keyed, err := server.New(server.Config{Folder: t.admissions()})
	if err != nil {
		return err
	}
	t.relay.Verb, t.relayName = "relay", relay.Relay{Addr: t.relay.Addr, Key: keyed.Key()}.String()
	err = t.holder.Change(func(c *hosts.Conditions) { c.Dials = []string{t.relay.Addr} })
	for _, h := range t.coop() {
		if h.Flags = []string{"--listen", h.Addr}; t.Cores != "" {
			h.Under = []string{"taskset", "-c", t.Cores}
		}
		err = errors.Join(err, h.Start(ctx))
	}
	return err
}

func (t *town) coop() []*hosts.Host { return []*hosts.Host{t.relay, t.holder} }

func (t *town) admissions() server.Folder { return server.Folder(filepath.Join(t.relay.Dir, "relay")) }

func (t *town) eachHome(ctx context.Context, do func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(homesAtOnce)
	for i := range t.homes {
		group.Go(func() error {
			if err := do(ctx, i); err != nil {
				return fmt.Errorf("home %d: %w", i, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// enrol has a running host found a Body, or join one if there is a code.
func enrol(ctx context.Context, dir string, e bodyline.Enrolment) error {
	identity, err := hostdir.Require(dir)
	if err != nil {
		return err
	}
	own := ashost.Connect(identity, "")
	defer own.Close()
	if e.Code == "" {
		_, err = own.Found(ctx, e)
	} else {
		_, err = own.Join(ctx, e)
	}
	return err
}

func admit(ctx context.Context, invite func(context.Context, time.Duration) (*bodyline.Invitation, error), dir, name string, offers ...string) error {
	invitation, err := invite(ctx, time.Hour)
	if err != nil {
		return err
	}
	return enrol(ctx, dir, bodyline.Enrolment{Code: invitation.Code, Name: name, Offers: offers})
}

func (t *town) found(ctx context.Context, i int) error {
	h, offers := &t.homes[i], []string{"storage", "sensor", "display"}
	program, err := workload.Generate(t.Shape, t.Seed+uint64(i), t.Size)
	if err != nil {
		return err
	}
	h.checker = history.New(program)
	if err := enrol(ctx, t.servers.dirs[i], bodyline.Enrolment{Name: "server", Offers: offers}); err != nil {
		return err
	}
	way := bodyline.Options{Dir: t.servers.dirs[i], PreferLeader: true}
	founder, err := bodyline.Connect(way)
	if err != nil {
		return err
	}
	defer founder.Close()
	if err := admit(ctx, founder.Invite, t.boards.dirs[i], "board", offers...); err != nil {
		return err
	}
	if err := hosts.Deploy(ctx, founder, program.Source()); err != nil {
		return err
	}
	if h.owner, err = bodyline.Connect(way); err != nil {
		return err
	}
	if t.groupOf(i) != bystanders {
		if err := t.joinCoop(ctx, i, founder, &way); err != nil {
			return err
		}
	}
	if h.user, err = bodyline.Connect(way); err != nil {
		return err
	}
	return t.loads[t.groupOf(i)].Add(context.WithoutCancel(ctx), program, h.checker, hosts.Session{Client: h.user})
}

// joinCoop gives a home its relay and its remote holder. It changes the way of a user who is outside.
func (t *town) joinCoop(ctx context.Context, i int, owner *bodyline.Client, way *bodyline.Options) error {
	relays, err := owner.SetRelays(ctx, t.relayName)
	if err != nil {
		return err
	}
	if err := t.admissions().Admit(server.Admission{Home: relays.Relays[0].Home}); err != nil {
		return err
	}
	if t.groupOf(i) == outside {
		token, err := owner.Issue(ctx, bodyline.Token{Name: "phone"})
		if err != nil {
			return err
		}
		*way = bodyline.Options{Addr: relays.Relays[0].Addr, Token: token.Token, Dial: hosts.DialOnly(t.relay.Addr)}
	}
	return admit(ctx, owner.InviteRemote, t.holder.Dir, "coop", "storage")
}

// awaitWhole returns once each home of the co-op has said that it can lose a holder.
func (t *town) awaitWhole(ctx context.Context) error {
	return t.eachHome(ctx, func(ctx context.Context, i int) (err error) {
		var status *bodyline.Status
		if t.groupOf(i) != bystanders && !lab.Await(ctx, wholeLimit, func() bool {
			status, err = t.homes[i].owner.Status(ctx)
			return err == nil && status.Survives == 1 && status.Settled || lab.Sleep(ctx, 200*time.Millisecond) != nil
		}) {
			return errors.Join(err, fmt.Errorf("it did not become whole: %+v", status))
		}
		return ctx.Err()
	})
}

func (t *town) close() {
	t.setRate(0)
	for _, h := range t.homes {
		for _, c := range []*bodyline.Client{h.owner, h.user} {
			if c != nil {
				c.Close()
			}
		}
	}
	t.servers.kill()
	t.boards.kill()
}

func (t *town) setRate(rate float64) {
	for _, load := range t.loads {
		load.SetRate(rate)
	}
}

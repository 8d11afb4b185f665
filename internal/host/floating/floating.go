// Package floating gives a host the Body's one address, and has it answer for the Body's name, whenever package address says so.
//
// It decides nothing. In particular, the address is renewed only at the word of the member's loop, so a host whose
// loop is stuck loses it. See journal/address.md.
package floating

import (
	"cmp"
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/core/address"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/mdns"
)

const (
	surveyEvery = 2 * time.Second
	// failureMemory is how long a host that has failed to take the address leaves it to others.
	failureMemory = 10 * time.Second
	// yieldPatience bounds the wait for the member's loop at a stop.
	yieldPatience = 500 * time.Millisecond
)

// owner is one host's means of having one Body's address.
type owner struct {
	body    *host.Body
	logger  *slog.Logger
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	stirred chan struct{}
	settle  chan struct{}
	set     *Set

	mu sync.Mutex
	// duty gathers what the loop has asked for.
	duty address.Duty

	// stale is set when a survey would find something new.
	stale  atomic.Bool
	resets resetter

	// held is used on the member's loop.
	held netip.Addr

	// The rest is used only by serve.
	run        *host.MemberRun
	fitness    address.Fitness
	site       *site
	post       *post
	neighbours *neighbours
	name       *mdns.Finder
	privileged bool
	failure    error
	failedAt   time.Time
}

// start offers the host as an owner of the Body's address, until close. While the Body has no address, that costs nothing.
func start(b *host.Body, set *Set) *owner {
	f := &owner{body: b, set: set, logger: b.Logger(), stirred: make(chan struct{}, 1), settle: make(chan struct{}), site: &site{}}
	f.ctx, f.stop = context.WithCancel(context.Background())
	f.resets.due = make(chan netip.Addr, 1)
	f.running.Go(func() { f.resets.serve(f.ctx, b) })
	f.running.Go(f.serve)
	return f
}

// yield gives the address up if another host can take it. It comes before the host closes its connections.
func (f *owner) yield() {
	if f.body.View().Address() == (view.Address{}) {
		return
	}
	ctx, cancel := context.WithTimeout(f.ctx, yieldPatience)
	defer cancel()
	if f.body.Call(ctx, (*body.Member).YieldAddress) != nil {
		return
	}
	for range 2 { // The second is taken once the work that follows the first is done.
		select {
		case f.settle <- struct{}{}:
		case <-ctx.Done():
		}
	}
}

func (f *owner) close() {
	f.stop()
	f.running.Wait()
}

// Do implements address.Network.
func (f *owner) Do(duty address.Duty) {
	var held netip.Addr
	if duty.Holds {
		held = duty.For.Prefix().Addr()
	}
	if held != f.held {
		f.set.holds(f.body, cmp.Or(held, f.held), duty.Holds)
		f.held = held
	}
	f.put(duty)
}

func (f *owner) put(duty address.Duty) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.duty = duty.After(f.duty)
	f.stir()
}

func (f *owner) stir() {
	select {
	case f.stirred <- struct{}{}:
	default:
	}
}

func (f *owner) surveySoon() {
	f.stale.Store(true)
	f.stir()
}

func (f *owner) takeDuty() address.Duty {
	f.mu.Lock()
	defer f.mu.Unlock()
	duty := f.duty
	f.duty = duty.Lasting()
	return duty
}

func (f *owner) serve() {
	defer f.perform(address.Duty{}) //nolint:errcheck // Giving up cannot fail.
	defer f.stopWatching()
	var due <-chan time.Time
	for {
		changed := f.body.Changed()
		setting := f.body.View().Address()
		if run := f.body.Current(); run != f.run {
			f.put(address.Duty{})
			if f.run, f.fitness, due = run, (address.Fitness{}), nil; run != nil {
				run.Do(func(m *body.Member) {
					f.Do(address.Duty{})
					m.Address().Attach(f)
				})
			}
		}
		if f.run != nil && setting != (view.Address{}) && (f.stale.Swap(false) || due == nil || setting != f.fitness.For) {
			f.review(setting)
			due = time.After(surveyEvery)
		}
		if setting == (view.Address{}) {
			f.stopWatching()
		}
		if err := f.perform(f.takeDuty()); err != nil {
			f.logger.Warn("cannot take the Body's address", "error", err)
			f.failure, f.failedAt = err, time.Now()
			f.review(f.fitness.For)
		}
		select {
		case <-changed:
		case <-f.stirred:
		case <-f.settle:
		case <-due:
			due = nil
		case <-f.ctx.Done():
			return
		}
	}
}

// review tells the member what has changed about the host.
func (f *owner) review(setting view.Address) {
	if time.Since(f.failedAt) > failureMemory {
		f.failure = nil
	}
	fitness, site := f.survey(setting)
	fitness.Isolation = f.isolation(site, fitness.CanHold())
	if f.name != nil && f.name.Survey() {
		f.name.Announce()
	}
	if f.site = site; fitness != f.fitness && f.run != nil {
		f.fitness = fitness
		f.run.Do(func(m *body.Member) { m.Address().Fit(fitness) })
	}
}

func (f *owner) perform(duty address.Duty) (err error) {
	if duty.For != f.fitness.For { // The member will soon see the new setting too.
		duty = address.Duty{}
	}
	defer f.performName(duty)
	duty.Listens = duty.Listens && f.fitness.CanHold()
	if f.post != nil && (!duty.Listens || !f.post.equal(f.site)) {
		f.release()
		f.post.close()
		f.post = nil
	}
	if !duty.Listens {
		return nil
	}
	if f.post == nil {
		ip := f.site.ip
		if f.post, err = openPost(f.site, func(packet arp) { f.hear(packet, ip) }); err != nil {
			return err
		}
	}
	if duty.Probe {
		f.post.probe()
	}
	if !duty.Holds {
		f.release()
		return nil
	}
	if duty.Renew {
		if f.post.perch == nil {
			f.logger.Info("taking the Body's address", "address", f.post.ip)
			duty.Announce = true // The member does not know of a move to another interface.
		}
		if err := f.post.renew(f.perchName()); err != nil {
			return err
		}
	}
	if duty.Announce && f.post.perch != nil {
		f.post.announce()
	}
	if duty.Reset {
		f.resets.ask(f.post.ip, duty.List)
	}
	return nil
}

func (f *owner) release() {
	if f.post.perch != nil {
		f.post.release()
		f.logger.Info("gave up the Body's address", "address", f.post.ip)
	}
}

func (f *owner) performName(duty address.Duty) {
	if !duty.Names {
		if f.name != nil {
			f.name.Close()
			f.name = nil
		}
		return
	}
	if f.name == nil {
		config := mdns.Config{Name: duty.For.Name}
		if i := slices.IndexFunc(f.site.doors, func(d door) bool { return d.service == mqtt }); i >= 0 && !f.site.doors[i].At().Addr().IsUnspecified() {
			config.Only = f.site.doors[i].At().Addr()
		}
		var err error
		if f.name, err = mdns.Open(config); err != nil {
			f.logger.Debug("cannot answer for the Body's name", "error", err)
			return
		}
		f.name.Survey()
	}
	var held netip.Addr
	if duty.Elsewhere || f.post != nil && f.post.perch != nil {
		held = duty.For.Prefix().Addr()
	}
	f.name.Point(held)
}

// hear passes another machine's packet on to the member. It waits for that, so a flood fills only the socket's buffer.
func (f *owner) hear(packet arp, ip netip.Addr) {
	_ = f.body.Call(f.ctx, func(m *body.Member) {
		if packet.sender == ip {
			m.Address().Claimed(hardwareText(packet.from))
		} else if !packet.reply {
			m.Address().Asked()
		}
	})
}

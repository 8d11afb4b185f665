// Package edge runs the sources and effects that are placed on one member.
//
// Everything here but Goroutines is a state machine on the Member's loop that learns
// of the world only through Config, so the simulator runs the same code as a host.
//
// An action begins only under a saved claim, and within its lease. The caller calls Changed whenever the
// Member's view or program may have changed.
package edge

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process/spawn"
)

// Member is the part of body.Member that the edges use.
type Member interface {
	body.Gateway
	Self() view.Host
	Status() body.Status
}

// Env is the Member's loop. The Member must be polled after each function that Env runs on it.
type Env interface {
	// Now is the clock of body.Env, which counts suspend. It is also called off the loop.
	Now() time.Duration
	// After runs f on the loop once d has passed.
	After(d time.Duration, f func())
	Log(message string, attrs ...any)
}

// Devices runs, off the loop, whatever may wait for the outside world. Hosts use Goroutines.
type Devices interface {
	// Go runs work, which may block until it is cancelled, and then runs then on the loop.
	Go(work func(context.Context), then func()) (cancel func())
	// Read starts a source, whose readings go to feed. After stop, feed.End must follow soon.
	Read(instance *component.Instance, site component.Site, feed Feed) (stop func())
}

// Feed takes one run of a source's readings. It is used on the loop, never during Read or stop.
type Feed interface {
	// Offer takes a reading. The caller bounds how many are not yet settled.
	Offer(Reading)
	// End says that there will be no more, and why if the source failed.
	End(err error)
}

// Reading is one value from a source.
type Reading struct {
	// Value is in the binary form of the inbox type.
	Value []byte
	// Settled, unless nil, is called on the loop, in order, with whether the reading was saved.
	Settled func(saved bool)
}

// Resources is what a host's owner has made available to sources and effects. It is used off the
// loop.
type Resources interface {
	Secret(name string) (string, error)
	Path(name string) (string, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
	Command(argv []string) error
	// Confinement returns what a command may use, or nil if that is everything.
	Confinement(argv []string) (*spawn.Confinement, error)
	// Offers fails unless the Body may use a capability on this host.
	Offers(capability string) error
}

// Config is what Edges run on.
type Config struct {
	Member    Member
	Env       Env
	Devices   Devices
	Resources Resources
	// Lasting, unless nil, runs the actions in place of Devices, and calls back on the loop of whichever Member runs by then. Bequeath needs it.
	Lasting Devices
	// AdmitLog, unless nil, waits for the turn of a line for the host's log, and returns as much of it as may be written.
	AdmitLog func(ctx context.Context, line string) (string, error)
	// Outages, unless nil, lets the host send the notice of an outage.
	Outages Outages
	// Extra is body.Condition.Extra.
	Extra []string
	// Unable is called on the loop with each new value of body.Condition.Unable.
	Unable func(reasons map[string]string)
}

// Edges runs the sources and effects of one boot of one Member. It is used on the Member's loop.
// It sets no timer and starts no work for a program that has neither.
type Edges struct {
	Config
	view    *view.View
	program *body.Program
	// drivers holds the tenures in the view, by component name. Those that have left the view
	// stay in retired until they have reported what they know.
	drivers map[string]driver
	retired []driver
	// stays has the residents that are placed here.
	stays  []*stay
	offers map[string]*offer
	unable map[string]string
	outage *outageWatch

	draining atomic.Bool
	drained  func()
	stopped  bool
}

// driver runs one tenure.
type driver interface {
	id() uint64
	// advance does whatever the driver's state now allows. It is always safe to call.
	advance()
	// end says that the tenure is over.
	end()
	// idle reports whether ending the tenure now would leave nothing lost or in doubt.
	idle() bool
	// finished reports whether the tenure is over and there is nothing left to report.
	finished() bool
	// abort stops the device at once.
	abort()
}

// New returns Edges that do nothing until Changed is called.
func New(config Config) *Edges {
	return &Edges{Config: config, drivers: map[string]driver{}, offers: map[string]*offer{}}
}

// Changed catches up with the Member's View and Program. Call it once after New, and after each
// body.Env.Changed. It uses the Gateway, so post it rather than calling it from inside the Member.
func (e *Edges) Changed() {
	view, program := e.Member.View(), e.Member.Program()
	if e.stopped || view == e.view && program == e.program {
		return
	}
	e.view, e.program = view, program
	e.endTenures()
	if program != nil && program.Instances != nil && program.Hash == view.Program {
		e.reviewOffers()
		e.reviewOutageWatch()
		// Until the new program is placed, the tenures are those of the old one.
		if view.Plan.Program == view.Program {
			e.beginTenures()
			e.reviewStays()
		}
	}
	e.advance()
}

// Drain stops taking readings and claiming actions, and calls done once every reading is saved
// and every claim confirmed or given back. A host that waits for it before it sets
// body.Condition.Leaving leaves nothing lost or in doubt. Without a majority done is never
// called, so the wait needs a limit. It may be called before Drain returns.
func (e *Edges) Drain(done func()) {
	e.draining.Store(true)
	e.drained = done
	e.advance()
}

// Resume undoes Drain.
func (e *Edges) Resume() {
	e.draining.Store(false)
	e.drained = nil
	e.advance()
}

// Stop stops every device. Call it before the Member is stopped or dropped.
func (e *Edges) Stop() {
	e.stopped = true
	for _, d := range e.all() {
		d.abort()
	}
	for _, s := range e.stays {
		s.end()
	}
}

func (e *Edges) endTenures() {
	for _, name := range slices.Sorted(maps.Keys(e.drivers)) {
		if d := e.drivers[name]; e.view.Tenures[name].ID != d.id() {
			delete(e.drivers, name)
			e.retired = append(e.retired, d)
			d.end()
		}
	}
}

func (e *Edges) beginTenures() {
	self := e.Member.Self()
	for c := range e.program.Components {
		name := e.program.Components[c].Name
		held, placed := e.view.Tenures[name]
		if !placed || held.Host != self || e.drivers[name] != nil || e.program.Instances[c].Err != nil {
			continue
		}
		t := tenure{Tenure: held, edges: e, shape: e.program.Components[c], instance: e.program.Instances[c], site: e.site(name)}
		if t.shape.Edge == shape.Source {
			e.drivers[name] = &source{tenure: t}
		} else {
			e.drivers[name] = newEffect(t)
		}
	}
}

// all lists the drivers in an order that the simulator can replay.
func (e *Edges) all() []driver {
	all := slices.Clone(e.retired)
	for _, name := range slices.Sorted(maps.Keys(e.drivers)) {
		all = append(all, e.drivers[name])
	}
	return all
}

func (e *Edges) advance() {
	if e.stopped {
		return
	}
	for _, d := range e.all() {
		d.advance()
	}
	for _, s := range e.stays {
		e.advanceStay(s)
	}
	e.retired = slices.DeleteFunc(e.retired, driver.finished)
	e.checkDrained()
}

func (e *Edges) checkDrained() {
	if e.drained == nil || slices.ContainsFunc(e.all(), func(d driver) bool { return !d.idle() }) {
		return
	}
	done := e.drained
	e.drained = nil
	done()
}

// after is Env.After, except that nothing runs after Stop.
func (e *Edges) after(d time.Duration, f func()) {
	e.Env.After(d, func() {
		if !e.stopped {
			f()
		}
	})
}

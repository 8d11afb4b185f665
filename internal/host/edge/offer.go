package edge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/shield"
	"github.com/hearthnet/bodyline/internal/lang/resident"
)

var (
	// probeRetry paces probes of a failing device. They cost no replan.
	probeRetry = pauses{250 * time.Millisecond, 10 * time.Second}
	// sourceRetry paces new runs of a source that fails although no probe finds fault with it.
	// Each may cost two replans.
	sourceRetry = pauses{time.Second, 5 * time.Minute}
)

// steadyRun is how long a source must have run for its failure not to count against it.
const steadyRun = 10 * time.Second

// probeLimit is how long a probe may take before the host withdraws. It outlasts a device's own usual timeout.
const probeLimit = 12 * time.Second

// offer is this host's judgement of whether it can run one source or effect.
type offer struct {
	name, config string
	// prober is nil if the only way to find out is to try.
	prober component.Prober
	// reason says why the host cannot. It is empty if it can, or while unproven.
	reason string
	// unproven holds back a driver until the first probe, or one after a failure, has answered.
	unproven bool
	// checking is set while a probe runs or waits for its turn.
	checking bool
	// rival is a differing reason that the last probe gave.
	rival             string
	probing, retrying backoff
	// restored is when the host last offered to run it again.
	restored time.Duration
}

// reviewOffers starts probing each source, effect and resident that could be placed here, and forgets the rest.
func (e *Edges) reviewOffers() {
	self := e.view.Member(e.Member.Self().Member)
	if self == nil {
		return
	}
	lacks := func(need string) bool { return !slices.Contains(self.Offers, need) && !slices.Contains(e.Extra, need) }
	previous := e.offers
	e.offers = make(map[string]*offer, len(previous))
	for c, placed := range e.program.Components {
		instance := &e.program.Instances[c]
		if placed.Edge != shape.Source && placed.Edge != shape.Effect && resident.Of(instance) == nil || placed.Broker != nil || instance.Err != nil || slices.ContainsFunc(placed.Needs, lacks) {
			continue
		}
		if e.view.Held && placed.Edge != shape.Inner { // Even a probe reaches the world. A worker runs, since the release waits for it.
			continue
		}
		if o := previous[placed.Name]; o != nil && o.config == placed.Config {
			e.offers[o.name] = o
			continue
		}
		o := &offer{name: placed.Name, config: placed.Config, prober: e.guard(placed.Needs, proberOf(instance))}
		e.offers[o.name] = o
		e.suspect(o.name)
	}
	e.publish()
}

// guarded is a Prober that first asks whether the operator offers what a component needs.
type guarded struct {
	resources Resources
	needs     []string
	then      component.Prober
}

func (e *Edges) guard(needs []string, then component.Prober) component.Prober {
	if e.Resources == nil || len(needs) == 0 {
		return then
	}
	return guarded{e.Resources, needs, then}
}

func (g guarded) Probe(site component.Site) error {
	for _, need := range g.needs {
		if err := g.resources.Offers(need); err != nil {
			return err
		}
	}
	if g.then == nil {
		return nil
	}
	return g.then.Probe(site)
}

// Reprobe probes everything again, after a change to the Resources. What runs goes on meanwhile.
func (e *Edges) Reprobe() {
	for _, name := range slices.Sorted(maps.Keys(e.offers)) {
		if o := *e.offers[name]; o.prober != nil && !e.stopped {
			e.offers[name] = &o // which voids any probe under way
			e.probe(&o)
		}
	}
}

func proberOf(instance *component.Instance) component.Prober {
	if prober, ok := instance.Source.(component.Prober); ok {
		return prober
	}
	if stays := resident.Of(instance); stays != nil {
		return stays
	}
	prober, _ := instance.Effect.(component.Prober)
	return prober
}

// able reports whether nothing speaks against running a component here.
func (e *Edges) able(name string) bool {
	o := e.offers[name]
	if o == nil { // No plan can make a host run what it has not checked against its Resources.
		return e.Resources == nil
	}
	return o.reason == "" && !o.unproven
}

// suspect holds a component back until a probe has passed.
func (e *Edges) suspect(name string) {
	if o := e.offers[name]; o != nil && o.prober != nil && !o.checking {
		o.unproven = true
		e.probe(o)
	}
}

// sourceFailed withdraws the offer to run a source, unless this was a hiccup in a steady run.
func (e *Edges) sourceFailed(name string, err error, started, ran time.Duration) {
	o := e.offers[name]
	switch {
	case o == nil || o.checking:
	case ran >= steadyRun:
		o.retrying = backoff{}
		e.suspect(name)
	default:
		if started-o.restored >= steadyRun { // it has worked elsewhere since the last failure here
			o.retrying = backoff{}
		}
		o.reason = clipped(err)
		e.publish()
		e.probeAfter(o, o.retrying.next(sourceRetry))
	}
}

func (e *Edges) probeAfter(o *offer, wait time.Duration) {
	o.checking = true
	e.after(wait, func() {
		switch {
		case e.offers[o.name] != o:
		case o.prober == nil:
			e.probed(o, nil)
		default:
			e.probe(o)
		}
	})
}

func (e *Edges) probe(o *offer) {
	o.checking = true
	site := e.site(o.name)
	var err error
	answered := false
	// No other probe follows meanwhile, since each would keep a thread waiting.
	e.after(probeLimit, func() {
		if !answered && e.offers[o.name] == o && o.reason == "" {
			o.reason = fmt.Sprintf("its folder or device has not answered for %v", probeLimit)
			e.advance()
			e.publish()
		}
	})
	e.Devices.Go(func(context.Context) {
		err = shield.Call(func() error { return o.prober.Probe(site) })
	}, func() {
		if answered = true; !e.stopped && e.offers[o.name] == o {
			e.probed(o, err)
		}
	})
}

func (e *Edges) probed(o *offer, err error) {
	o.checking, o.unproven = false, false
	if err == nil {
		if o.reason != "" {
			o.restored = e.Env.Now()
		}
		o.reason, o.rival, o.probing = "", "", backoff{}
	} else {
		// A new reason must come twice, so that one with a port or a time in it causes no replans.
		if o.reason == "" || o.rival == clipped(err) {
			o.reason = clipped(err)
		}
		o.rival = clipped(err)
		wait := o.probing.next(probeRetry)
		if pause, ok := errors.AsType[component.RetryAfter](err); ok {
			wait, o.probing = min(max(pause.Wait, probeRetry.first), probeRetry.longest), backoff{}
		}
		o.retrying = backoff{} // The probe has found the fault, and will find its end.
		e.probeAfter(o, wait)
	}
	e.advance()
	e.publish()
}

// publish reports the reasons if they have changed.
func (e *Edges) publish() {
	unable := map[string]string{}
	for name, o := range e.offers {
		if o.reason != "" {
			unable[name] = o.reason
		}
	}
	if !maps.Equal(unable, e.unable) {
		e.unable = unable
		e.Unable(unable)
	}
}

package handover

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Primer carries out a Plan.
//
// Present values do not travel on streams, where kept readers would take them for news and a host that
// is away could hold them up. Each component works out its own, by running those before it on scratch state.
type Primer struct {
	Plan       Plan
	Components []shape.Component
	Instances  []component.Instance

	known map[int][]present
}

// present is what one port stands at.
type present struct {
	// values has one value, unless it is keyed: it then stems from keys, in no order of time.
	values []component.Value
	keyed  bool
	is     component.Presence
	// coming marks the first value of a component that has yet to begin, and will then emit it.
	coming bool
}

// Due reports whether a component, at this version, has yet to be primed.
func (p Plan) Due(c int, version uint64) bool {
	return p[c] != nil && len(p[c].Primes) > 0 && p[c].Version == version
}

// Prime gives component c its present values, within one call. Unless act is set, it only fills slots.
func (p *Primer) Prime(ctx component.Context, c int, act bool) error {
	part := p.Plan[c]
	primes := slices.Clone(part.Primes)
	for i := range primes {
		// Queued values lead up to the present one, and will act themselves.
		primes[i].Acts = primes[i].Acts && act && (!part.New || !part.Busy)
	}
	acting := ctx
	if part.New && p.Components[c].Plain {
		acting = unheard{ctx} // its readers work out what it emits
	}
	remembered, acts := p.sort(ctx, c, primes)
	if err := p.feed(unheard{ctx}, c, remembered); err != nil {
		return err
	}
	return p.feed(acting, c, acts)
}

// unheard is a Context whose emissions reach nobody.
type unheard struct{ component.Context }

func (unheard) Emit(int, component.Value) {}

type delivery struct {
	input int
	value component.Value
	keyed bool
}

func (p present) deliver(to []delivery, input int) []delivery {
	for _, v := range p.values {
		to = append(to, delivery{input, v, p.keyed})
	}
	return to
}

// sort returns the present values that fill slots, and those that then act. Of the slots only the
// last acts, so that a combine emits once.
func (p *Primer) sort(ctx component.Context, c int, primes []Prime) (remembered, acts []delivery) {
	var last []delivery
	for _, prime := range primes {
		link := p.Components[c].From[prime.Input]
		got := p.ports(ctx, link.Component)[link.Port]
		acting := prime.Acts && got.is == component.Lasting
		if p.Components[c].Slot(prime.Input) == "" {
			if acting {
				acts = got.deliver(acts, prime.Input)
			}
			continue
		}
		// Of several keys, nothing tells which spoke last.
		if got.is == component.Absent || len(got.values) != 1 {
			continue
		}
		d := delivery{input: prime.Input, value: got.values[0]}
		// One that emits for its slots waits for a coming value, or it would emit twice.
		if !got.coming || !p.Components[c].Presents {
			remembered = append(remembered, d)
		}
		if acting {
			last = []delivery{d}
		}
	}
	return remembered, append(last, acts...)
}

func (p *Primer) feed(ctx component.Context, c int, deliveries []delivery) error {
	s, rehearsed := ctx.(*scratch)
	for _, d := range deliveries {
		if rehearsed {
			s.open(d.keyed)
		}
		if err := p.Instances[c].Processor.Process(ctx, d.input, d.value); err != nil {
			return fmt.Errorf("with the present value %.1000s: %w", p.Instances[c].From[d.input].AppendJSON(nil, d.value), err)
		}
	}
	return nil
}

// ports returns the present values of a component. One that fails has none.
func (p *Primer) ports(ctx component.Context, c int) []present {
	if known, ok := p.known[c]; ok {
		return known
	}
	if p.known == nil {
		p.known = map[int][]present{}
	}
	p.known[c] = make([]present, len(p.Components[c].Ports)) // for a loop that comes back here
	if p.Plan[c] != nil && p.Instances[c].Err == nil {
		s := &scratch{Context: ctx, state: map[string]component.Value{}, ports: slices.Clone(p.known[c])}
		if p.rehearse(s, c) == nil && p.begin(s, c) == nil {
			p.known[c] = s.presents()
		}
	}
	return p.known[c]
}

func (p *Primer) rehearse(s *scratch, c int) error {
	part, described, instance := p.Plan[c], &p.Components[c], &p.Instances[c]
	switch {
	case !part.New && described.Presents:
		return p.recall(s, c)
	case !part.New && (described.Edge == shape.Input || described.Edge == shape.Source):
		// Whether it was an event or a state is not known, so it must not act.
		v, err := instance.Inbox.Decode(part.Heard)
		if s.is = component.Remembered; err != nil {
			return err
		}
		return instance.Processor.Process(s, component.Inbox, v)
	case !part.New && described.Passes && len(described.From) == 1:
		if !part.Busy && !part.Timed {
			s.ports[0] = p.ports(s.Context, described.From[0].Component)[described.From[0].Port]
		}
		return nil
	case described.Plain && (part.New || described.State == "" && len(described.From) == 1):
		return p.relay(s, c)
	}
	return nil
}

// begin gives the first value of a component that has no state yet, so that a gate which is
// deployed with its variable does not race it.
func (p *Primer) begin(s *scratch, c int) error {
	beginner, begins := p.Instances[c].Processor.(component.Beginner)
	if !begins || !p.Components[c].Presents || len(s.state) > 0 {
		return nil
	}
	s.is, s.coming = component.Remembered, true
	return beginner.Begin(s)
}

// recall asks a kept component for its present value, once its own slots are filled.
func (p *Primer) recall(s *scratch, c int) error {
	part, instance := p.Plan[c], &p.Instances[c]
	converter, err := NewConverter(part.Earlier, instance.State)
	if err != nil {
		return err
	}
	keyed := p.Components[c].Keyed
	for i, key := range part.Keys {
		v, err := converter.Decode(Unmark(part.States[i]))
		switch {
		case err != nil && !keyed:
			return err
		case err != nil: // the key will start afresh
		case !keyed:
			s.Store(key, v)
		default:
			if v, is := instance.Present(key, v); is != component.Absent {
				s.ports[0] = present{values: append(s.ports[0].values, v), keyed: true, is: is}
			}
		}
	}
	if keyed {
		return nil // it has no slots
	}
	remembered, acts := p.sort(s.Context, c, part.Primes)
	err = p.feed(unheard{s}, c, remembered)
	if state, found := s.Load(""); found {
		v, is := instance.Present("", state)
		s.ports[0] = present{values: []component.Value{v}, is: is}
	}
	if len(remembered) > 0 && len(acts) > 0 { // it emits that value itself
		s.ports[0].is = min(s.ports[0].is, component.Remembered)
	}
	return err
}

// relay runs a component without saved state on the present values of its inputs.
func (p *Primer) relay(s *scratch, c int) error {
	part, described := p.Plan[c], &p.Components[c]
	every := make([]Prime, len(described.From))
	for input := range every {
		every[input] = Prime{Input: input, Acts: true}
	}
	remembered, acts := p.sort(s.Context, c, every)
	if described.State == "" && len(described.From) == 1 && len(acts) == 0 {
		if got := p.ports(s.Context, described.From[0].Component)[described.From[0].Port]; got.is == component.Remembered {
			remembered, s.coming = got.deliver(nil, 0), got.coming
		}
	}
	s.is = component.Remembered
	if err := p.feed(s, c, remembered); err != nil {
		return err
	}
	s.keyed = s.keyed || slices.ContainsFunc(acts, func(d delivery) bool { return d.keyed })
	// A kept component that has values queued, or that acts, will emit its present value itself.
	if !part.Busy && (part.New || len(part.Primes) == 0) {
		s.is = component.Lasting
	}
	return p.feed(s, c, acts)
}

package handover

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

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
	// Earlier has the Plan's Programs.
	Earlier map[int]Built
	// TimeOf, unless nil, corrects the time of a deploy. The components that are run on scratch state then see that of their picture's.
	TimeOf func(at int64, epoch uint64) time.Time

	deployed time.Time
	picture  int
	pictured *Primer
	known    map[int][]present
	// keyed lists the known components that stand at many values, oldest first, and values counts those.
	keyed  []int
	values int
}

// present is what one port stands at.
type present struct {
	// values has one value, unless it is keyed: it then stems from keys, in no order of time.
	values []component.Value
	keyed  bool
	// queued marks, if they are keyed, those that are on their way as ordinary values, and so must not act now.
	queued []bool
	is     component.Presence
	// coming marks the first value of a component that has yet to begin, and will then emit it.
	coming bool
}

func (p *Part) inDebt(input int) bool {
	return slices.ContainsFunc(p.Debts, func(debt Debt) bool { return debt.covers(input) })
}

// Prime gives component c all its present values, within one call. Unless act is set, it only fills slots.
// Nothing from before the deploy is left on the way to the inputs settled.
func (p *Primer) Prime(ctx component.Context, c int, act bool, settled ...int) error {
	if err := p.payDebts(ctx, c, act); err != nil {
		return err
	}
	remembered, acts := p.sort(ctx, c, p.Plan[c].afterDebts(settled))
	return p.give(ctx, c, p.manner(c, act), remembered, acts)
}

// afterDebts returns the Primes for a component whose debts are paid. It has then followed those
// connections, so their slots need only what the edits since have changed.
func (p *Part) afterDebts(settled []int) []Prime {
	primes := slices.Clone(p.Primes)
	for i, prime := range primes {
		if p.inDebt(prime.Input) && prime.Only == nil {
			primes[i] = Prime{Input: prime.Input, Kept: true, Again: prime.Again}
		}
		primes[i].settled = slices.Contains(settled, prime.Input)
	}
	return primes
}

func (p *Primer) part(c int) *Part { return p.Plan[at(p.picture, c)] }

// typeOf is that of an input whose source has given a value, and so is built or has a teller.
func (p *Primer) typeOf(c, input int) *component.Type {
	link := p.Components[c].From[input]
	if from := &p.Instances[link.Component]; from.Built() {
		return from.Ports[link.Port]
	}
	state, _, _ := p.teller(link.Component)
	return state
}

// manner is how a component takes the present values of one picture.
type manner struct {
	act bool
	// quiet is set if its readers work out what it emits, and led if queued values lead up to the present ones, and will act themselves.
	quiet, led bool
}

func (p *Primer) manner(c int, act bool) manner {
	part := p.part(c)
	return manner{act, part.starts() && p.Components[c].Plain, part.starts() && part.Busy}
}

// starts reports whether the Primes are what the component begins with, so that no value goes before them.
func (p *Part) starts() bool { return p.New && !p.Aloud }

// give feeds component c.
func (p *Primer) give(ctx component.Context, c int, how manner, remembered, acts []delivery) error {
	acting := ctx
	if how.quiet {
		acting = unheard{ctx}
	}
	acts = slices.DeleteFunc(acts, func(d delivery) bool { return !how.act || d.queued || !d.keyed && how.led })
	if err := p.feed(unheard{ctx}, c, remembered); err != nil {
		return err
	}
	return p.feed(acting, c, acts)
}

// unheard is a Context whose emissions reach nobody.
type unheard struct{ component.Context }

func (unheard) Emit(int, component.Value) {}

func (u unheard) Unwrap() component.Context { return u.Context }

type delivery struct {
	input         int
	value         component.Value
	keyed, queued bool
}

func (p present) deliver(to []delivery, input int) []delivery {
	for i, v := range p.values {
		to = append(to, delivery{input, v, p.keyed, p.keyed && p.queued[i]})
	}
	return to
}

func (p *present) addKeyed(v component.Value, is component.Presence, queued bool) {
	if !p.keyed {
		*p = present{values: p.values, keyed: true, queued: make([]bool, len(p.values))}
	}
	p.values, p.queued, p.is = append(p.values, v), append(p.queued, queued), is
}

// unpaired returns the values that a pairer stands at, without their variables.
func (p present) unpaired() (bare present) {
	for i, pair := range p.values {
		switch v := pair.Index(shape.PairValue); {
		case v.Len() == 0:
		case p.keyed:
			bare.addKeyed(v.Index(0), p.is, p.queued[i])
		default:
			bare = present{values: []component.Value{v.Index(0)}, is: p.is, coming: p.coming}
		}
	}
	return bare
}

// read returns what one input of a component stands at. A key's present value is its last, so the key
// has values queued there just if that one is among them.
func (p *Primer) read(ctx component.Context, c, input int) present {
	link := p.Components[c].From[input]
	got, queued := p.ports(ctx, link.Component)[link.Port], p.part(c).Queued[input]
	if got.keyed && slices.Contains(p.part(c).Unread, input) {
		got.queued = slices.Repeat([]bool{true}, len(got.values))
	}
	if !got.keyed || len(queued) == 0 {
		return got
	}
	counts := map[uint64]int{}
	for _, fingerprint := range queued {
		counts[fingerprint]++
	}
	got.queued = slices.Clone(got.queued)
	for i, v := range got.values {
		if fingerprint := Fingerprint(p.typeOf(c, input).Append(nil, v)); !got.queued[i] && counts[fingerprint] > 0 {
			got.queued[i] = true
			counts[fingerprint]--
		}
	}
	return got
}

// sort returns the present values that fill slots, and those that then act. Of the slots only the
// last acts, so that a combine emits once.
func (p *Primer) sort(ctx component.Context, c int, primes []Prime) (remembered, acts []delivery) {
	var last []delivery
	for _, prime := range primes {
		// The present value would come ahead of older ones, and steer those that wait between them.
		if prime.Kept && !prime.settled && p.onTheirWay(c, prime.Input) {
			continue
		}
		got := p.read(ctx, c, prime.Input)
		switch news := p.withheld(ctx, c, prime); {
		case prime.Only == nil:
		case p.Components[c].Slot(prime.Input) == "":
			for _, one := range news {
				acts = one.deliver(acts, prime.Input)
			}
			continue
		case len(news) > 0:
			got = news[len(news)-1]
		default:
			prime.Acts = false
		}
		// One that emits for its slots would go back from it to those. What waits may be of other keys, though.
		if !prime.settled && p.emitsFor(c, prime.Input) && (!got.keyed || slices.Contains(got.queued, true)) && p.wayTo(c, prime.Input).busy {
			continue
		}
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
		if acting && (!got.keyed || !got.queued[0]) {
			last = []delivery{d}
		}
	}
	return remembered, append(last, acts...)
}

func (p *Primer) emitsFor(c, input int) bool {
	return p.Components[c].Presents && p.Components[c].Slot(input) != ""
}

// feed gives values to a component. A key's value that fails is left out, and all of those make one report.
func (p *Primer) feed(ctx component.Context, c int, deliveries []delivery) error {
	s, rehearsed := ctx.(*scratch)
	var first error
	failed := 0
	for _, d := range deliveries {
		if rehearsed {
			s.open(d.keyed, d.queued)
		}
		if err := p.process(ctx, c, d); err != nil && !d.keyed {
			return err
		} else if err != nil {
			first, failed = cmp.Or(first, err), failed+1
		}
	}
	if failed > 1 {
		first = fmt.Errorf("the values of %d keys failed, the first %w", failed, first)
	}
	if first != nil {
		ctx.Report(first.Error())
	}
	return nil
}

func (p *Primer) process(ctx component.Context, c int, d delivery) (err error) {
	instance := &p.Instances[c]
	if d.keyed {
		err = processAlone(ctx, instance.Processor, d.input, d.value)
	} else {
		err = instance.Processor.Process(ctx, d.input, d.value)
	}
	if err != nil {
		return fmt.Errorf("with the present value %s: %w", instance.From[d.input].Excerpt(d.value, 1000), err)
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
	if part := p.part(c); part != nil && (p.Instances[c].Built() || p.Components[c].Presents && !part.New) {
		s := &scratch{Context: ctx, state: map[string]component.Value{}, ports: slices.Clone(p.known[c])}
		if !p.Instances[c].Live {
			s.now = p.deployed
		}
		if p.rehearse(s, c) == nil && p.begin(s, c) == nil {
			p.remember(c, s.presents())
		}
	}
	return p.known[c]
}

// A Primer keeps about keptValues, but at least those of the last keptStages components. Others are worked out again.
const keptValues, keptStages = 200_000, 3

func countValues(ports []present) (count int) {
	for _, port := range ports {
		count += len(port.values)
	}
	return count
}

func (p *Primer) remember(c int, ports []present) {
	if p.known[c] = ports; countValues(ports) > len(ports) {
		p.keyed, p.values = append(p.keyed, c), p.values+countValues(ports)
	}
	for ; p.values > keptValues && len(p.keyed) > keptStages; p.keyed = p.keyed[1:] {
		p.values -= countValues(p.known[p.keyed[0]])
		delete(p.known, p.keyed[0])
	}
}

func (p *Primer) rehearse(s *scratch, c int) error {
	part, described, instance := p.part(c), &p.Components[c], &p.Instances[c]
	switch {
	case !part.New && described.Presents:
		return p.recall(s, c)
	case !part.New && (described.Edge == shape.Input || described.Edge == shape.Source):
		// Whether it was an event or a state is not known, so it must not act.
		v, err := instance.Inbox.Decode(part.Heard)
		if s.is = component.Remembered; err != nil {
			return err
		}
		ctx := lastValue{s, described.Name}
		if err = instance.Processor.Process(ctx, component.Inbox, v); err != nil {
			ctx.Report(err.Error())
		}
		return err
	case !part.New && described.Passes && len(described.From) == 1:
		if got := p.read(s.Context, c, 0); !part.Timed && (!part.Busy || got.keyed) {
			if s.ports[0] = got; p.Components[described.From[0].Component].Variables() != nil {
				s.ports[0] = got.unpaired()
			}
		}
		return nil
	case !part.New && described.Merges():
		return p.merge(s, c)
	case described.Plain && part.New || described.Derives():
		return p.relay(s, c)
	}
	return nil
}

// begin gives the first value of a component that has no state yet, so that a gate which is
// deployed with its variable does not race it.
func (p *Primer) begin(s *scratch, c int) error {
	beginner, begins := p.Instances[c].Processor.(component.Beginner)
	if !begins || !p.Components[c].Presents || p.Instances[c].Unchecked || len(s.state) > 0 {
		return nil
	}
	if !p.Components[c].Plain { // A clock that follows variables begins with their present values.
		remembered, _ := p.sort(s.Context, c, p.part(c).Primes)
		if err := p.feed(unheard{s}, c, remembered); err != nil {
			return err
		}
	}
	s.is, s.coming = component.Remembered, true
	return beginner.Begin(s)
}

// recall asks a kept component for its present value, once its own slots are filled.
func (p *Primer) recall(s *scratch, c int) error {
	part := p.part(c)
	state, tell, err := p.teller(c)
	if err != nil {
		if len(part.Keys) > 0 {
			s.Context.Report(err.Error())
		}
		return err
	}
	converter, err := NewConverter(part.Earlier, state)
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
			if v, is := tell(key, v); is != component.Absent {
				s.ports[0].addKeyed(v, is, false)
			}
		}
	}
	if keyed {
		return nil // it has no slots
	}
	remembered, acts := p.sort(s.Context, c, part.afterDebts(nil))
	if p.Components[c].KindNeed() == "" { // a custom kind stands at what it last emitted
		err = cmp.Or(p.payDebts(s, c, false), p.feed(unheard{s}, c, remembered))
	}
	if state, found := s.Load(""); found {
		v, is := tell("", state)
		s.ports[0] = present{values: []component.Value{v}, is: is}
	}
	if len(remembered) > 0 && len(acts) > 0 { // it emits that value itself
		s.ports[0].is = min(s.ports[0].is, component.Remembered)
	}
	return err
}

// relay runs a component without saved state on the present values of its inputs.
func (p *Primer) relay(s *scratch, c int) error {
	part, described := p.part(c), &p.Components[c]
	every := make([]Prime, len(described.From))
	for input := range every {
		every[input] = Prime{Input: input, Acts: true}
	}
	remembered, acts := p.sort(s.Context, c, every)
	if described.Derives() && !slices.ContainsFunc(acts, func(d delivery) bool { return d.input == 0 }) {
		if got := p.read(s.Context, c, 0); got.is == component.Remembered {
			remembered, s.coming = got.deliver(remembered, 0), got.coming
		}
	}
	s.is = component.Remembered
	if err := p.feed(s, c, remembered); err != nil {
		return err
	}
	s.keyed = s.keyed || slices.ContainsFunc(acts, func(d delivery) bool { return d.keyed })
	// A kept component that has values queued, or that acts, will emit its present value itself.
	// With keys, it will emit only those that are queued.
	allKeyed := len(acts) > 0 && !slices.ContainsFunc(acts, func(d delivery) bool { return !d.keyed })
	if (!part.Busy || allKeyed) && (part.starts() || !p.mayEmit(c)) {
		s.is = component.Lasting
	}
	if described.State != "" && s.is == component.Lasting {
		acts = slices.DeleteFunc(acts, func(d delivery) bool { return d.queued })
	}
	return p.feed(s, c, acts)
}

// mayEmit reports whether a component is due a present value that it may emit for. One for a setting it only remembers.
func (p *Primer) mayEmit(c int) bool {
	part := p.part(c)
	for input := range p.Components[c].From {
		if !p.Components[c].IsSetting(input) && (part.inDebt(input) || part.prime(input) != nil) {
			return true
		}
	}
	return false
}

// merge runs a kept component without state on each of its sources alone, and keeps what all lead to.
func (p *Primer) merge(s *scratch, c int) error {
	part, is := p.part(c), component.Lasting
	if part.Busy || len(part.Primes) > 0 || len(part.Debts) > 0 {
		is = component.Remembered
	}
	for input := range p.Components[c].From {
		got, alone := p.read(s.Context, c, input), &scratch{Context: s.Context, now: s.now, ports: make([]present, len(s.ports))}
		if alone.is = min(is, got.is); got.is != component.Absent && !got.keyed {
			if err := p.feed(alone, c, got.deliver(nil, input)); err != nil {
				return err
			}
		}
		for port, one := range alone.ports {
			all, of := &s.ports[port], p.Instances[c].Ports[port]
			switch {
			case input == 0:
				*all = one
			case len(one.values) == 0 || len(all.values) == 0 || !bytes.Equal(of.Append(nil, one.values[0]), of.Append(nil, all.values[0])):
				*all = present{}
			default:
				all.is = min(all.is, one.is)
			}
		}
	}
	return nil
}

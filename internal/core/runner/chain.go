package runner

import (
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// A chain is a unit that is all expressions, with those that read only from it, and so on. They are
// compiled into one program, which takes a value through them all in registers. It changes nothing until
// it has ended, so a value that fails, lacks a key, or is large or slow can be left to ordinary calls.

const (
	maxChainUnits = 256
	// smallBytes bounds each part of a value in a chain, so that no whole can be past a value's limits.
	// All that one value writes is bounded too, by wave.fits.
	smallBytes = value.MaxItems / 70
)

type chain struct {
	runner *Runner
	// units starts with the head, and has each before its readers.
	units []*unit
	// code is nil until the chain first runs.
	code *chainCode
	// ranIn is the last round in which it did.
	ranIn uint64
	// clear is set from when isClear has looked at every member until something disturbs one. Meanwhile
	// nothing but the chain's own links knows what has gone through it.
	clear bool
}

type chainCode struct {
	*vm.Program
	of     *value.Type
	value  vm.Place
	layout vm.Layout
	// A value of over small bytes needs ordinary calls, and what one of up to tiny bytes writes is sure to fit.
	small, tiny int
	sites       []chainSite
	links       []link
	loads       []keyLoad
	// fine is that of the head. rivals has the sites of each fine member that emits at several.
	fine   bool
	rivals [][]int32
}

// chainSite is what a run does if it has passed a site.
type chainSite struct {
	// through, unless zero, is the wave's done once the last of the present run that passed here is.
	passes, through int
	// writes are positions in links.
	writes []int
	stores []keyStore
}

// link is a stream that a chain emits on.
type link struct {
	stream, site int32
	way          way
	written      bool
	// unchanged is set if it carries the value that the head took.
	unchanged bool
	// unnoted counts the values that have passed since the chain was last disturbed.
	unnoted uint64
	layout  vm.Layout
	window  *window
	// joined are its readers in the chain.
	joined []*inlet
	// route is nil unless its writer is fine.
	route *route
}

// way is where a link's values go.
type way uint8

const (
	// passes is to the chain's own members only, so that they are never encoded.
	passes way = iota
	// leaves is straight into the step, since nothing here reads them.
	leaves
	// waits is into the stream's window.
	waits
)

type keyLoad struct {
	unit       *unit
	key, found vm.Place
	layout     vm.Layout
	// field is the key's position in the layout of the head's value, or -1 if it is worked out.
	field int
	// cell is the one that the present run has found.
	cell int32
}

type keyStore struct {
	load   int
	layout vm.Layout
}

// isRoutine reports whether a unit's behaviour can be part of a chain.
func (u *unit) isRoutine() bool {
	if u == nil || u.instance.Err != nil || u.instance.Unchecked || u.instance.Apart || u.live || u.yielding || len(u.turns) > 1 {
		return false
	}
	switch u.instance.Processor.(type) {
	case component.Relay:
		return u.instance.Inbox == nil
	case component.Forward, expr.Routine:
		return true
	}
	return false
}

func (u *unit) follows() bool { return len(u.inlets) == 1 && u.inlets[0].window.writer.isRoutine() }

// joinChains puts every routine in a chain. Every inlet must have its shared window.
func (r *Runner) joinChains() {
	var heads []*unit
	for _, u := range r.units {
		if u.isRoutine() && len(u.inlets) > 0 && !u.follows() {
			heads = append(heads, u)
		}
	}
	for ; len(heads) > 0; heads = heads[1:] {
		c := &chain{runner: r, units: []*unit{heads[0]}}
		heads[0].head = true
		for i := 0; i < len(c.units); i++ {
			c.units[i].chain = c
			for _, w := range c.units[i].outlets {
				for _, in := range w.readers {
					switch reader := in.unit; {
					case !reader.isRoutine() || !reader.follows():
					case len(c.units) < maxChainUnits:
						c.units = append(c.units, reader)
					default:
						heads = append(heads, reader)
					}
				}
			}
		}
	}
}

// linker assembles a chain. It is the expr.Effects of the unit whose code it is writing.
type linker struct {
	*chainCode
	runner *Runner
	coder  expr.Coder
	unit   *unit
	load   int
	// branches lead to the unit, and emits has the sites at which it does.
	branches []int
	emits    []int32
	// reties is set if the unit, or one on the way to it, does so.
	reties bool
}

func (c *chain) assemble() *chainCode {
	head := c.units[0]
	l := &linker{runner: c.runner, chainCode: &chainCode{fine: head.fine, small: min(smallBytes, head.runner.LargeBytes)}}
	l.coder.Effects = l
	l.of = head.inlets[0].window.valueType
	l.value = l.coder.Allocate(l.of)
	l.layout = l.layOut(l.value, l.of)
	l.coder.TrustTexts(l.layout)
	l.join(head, l.value, nil)
	l.Program, l.tiny = l.coder.Finish(), l.surelyFits()
	return l.chainCode
}

// surelyFits finds the chain's tiny, which is -1 if it writes texts or lists of its own making.
func (l *linker) surelyFits() int {
	var written vm.Layout
	for _, site := range l.sites {
		for _, i := range site.writes {
			written = append(written, l.links[i].layout...)
		}
		for _, store := range site.stores {
			written = append(written, store.layout...)
		}
	}
	if texts, all := written.TextsOf(l.layout); all {
		return (l.runner.LargeBytes-wordBytes*len(written))/max(texts, 1) - 1
	}
	return -1
}

func (l *linker) join(u *unit, v vm.Place, branches []int) {
	defer func(outer *unit, load int, branches []int, emits []int32, reties bool) {
		l.unit, l.load, l.branches, l.emits, l.reties = outer, load, branches, emits, reties
	}(l.unit, l.load, l.branches, l.emits, l.reties)
	l.unit, l.branches, l.emits, l.reties = u, branches, nil, l.reties || u.inlets[0].reties
	if routine, ok := u.instance.Processor.(expr.Routine); ok {
		routine.Assemble(&l.coder, v)
	} else {
		l.Emit(0, v) // its only outlet
	}
	if u.fine && len(l.emits) > 1 {
		l.rivals = append(l.rivals, l.emits)
	}
}

func (l *linker) layOut(p vm.Place, t *value.Type) vm.Layout {
	return l.runner.layouts.Share(l.coder.Layout(p, t))
}

func (l *linker) site() int {
	site := l.coder.Site()
	if site == len(l.sites) {
		l.sites = append(l.sites, chainSite{})
	}
	return site
}

func (l *linker) Emit(port int, v vm.Place) {
	w := l.unit.outlets[port]
	out := link{window: w, stream: int32(w.stream), site: int32(l.site()), written: w.written()}
	l.coder.Bound(v, l.small)
	for _, edge := range l.unit.runner.graph.Streams[w.stream].Readers {
		if reader := l.unit.runner.units[l.unit.runner.graph.Edges[edge].Reader]; reader != nil && reader.chain == l.unit.chain && reader != reader.chain.units[0] {
			out.joined = append(out.joined, &reader.inlets[0])
		}
	}
	if out.written || len(out.joined) < len(w.readers) {
		if out.way = waits; len(w.readers)+w.strays == 0 {
			out.way = leaves
		}
		layout := l.coder.Layout(v, w.valueType)
		out.layout, out.unchanged = l.runner.layouts.Share(layout.Along(l.layout)), slices.Equal(layout, l.layout)
		l.sites[out.site].writes = append(l.sites[out.site].writes, len(l.links))
	}
	branches := append(slices.Clip(l.branches), 0)
	if l.unit.fine {
		out.route = &route{branches: branches, reties: l.reties}
	}
	l.links, l.emits = append(l.links, out), append(l.emits, out.site)
	for _, in := range out.joined {
		l.join(in.unit, v, append(slices.Clip(branches), in.branch()))
	}
}

func (l *linker) Load(key vm.Place, of *value.Type) (state, found vm.Place) {
	state, found, l.load = l.coder.Allocate(of), l.coder.Allocate(value.BoolType), len(l.loads)
	l.loads = append(l.loads, keyLoad{unit: l.unit, key: key, found: found, layout: l.layOut(state, of), field: l.layout.Find(key)})
	l.coder.Request(l.load)
	return state, found
}

func (l *linker) Store(state vm.Place) {
	site := l.site()
	l.coder.Bound(state, l.small)
	l.sites[site].stores = append(l.sites[site].stores, keyStore{l.load, l.layOut(state, l.unit.instance.State)})
}

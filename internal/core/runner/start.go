package runner

import (
	"cmp"

	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A member without a replica gets small states with its start, so that it never waits for a key.
const (
	preloadBytes      = 64 << 10
	preloadTotalBytes = 1 << 20
)

// AppendStart encodes where a plan's components on one host stand. It must be called
// before any step has been accepted in this epoch.
func AppendStart(dst []byte, saved *ledger.Ledger, plan *ledger.Plan, host ledger.Host, preload bool) []byte {
	dst = wire.AppendUints(dst, saved.Index)
	dst = wire.AppendUints(appendInheritance(dst, saved, plan, host), saved.Steps)
	budget := int64(preloadTotalBytes)
	for c, node := range saved.Graph.Nodes {
		if on, _ := plan.HostOf(c); on != host {
			continue
		}
		account := saved.Accounts[c]
		dst = wire.AppendBool(wire.AppendUints(dst, account.Version), account.Begun)
		dst = wire.AppendUints(dst, saved.Cursors[node.In:node.In+node.Ins]...)
		for _, flow := range saved.Flows[node.Out : node.Out+node.Outs] {
			dst = wire.AppendBool(wire.AppendUints(dst, flow.Head), flow.Watched)
		}
		dst = appendPairs(dst, saved.Timers(c))

		var state []ledger.Pair
		whole := account.Bytes == 0
		if !whole && preload && !saved.NamesState(c) && account.Bytes <= min(preloadBytes, budget) {
			state, whole = saved.AllState(c), true
			budget -= account.Bytes
		}
		dst = appendPairs(wire.AppendBool(dst, whole), state)
	}
	return dst
}

func appendPairs(dst []byte, pairs []ledger.Pair) []byte {
	dst = wire.AppendUints(dst, uint64(len(pairs)))
	for _, pair := range pairs {
		dst = wire.AppendBytes(wire.AppendBytes(dst, pair.Key), pair.Value)
	}
	return dst
}

// readStart builds the units and their windows from what AppendStart wrote.
func (r *Runner) readStart(start []byte) error {
	in := wire.NewReader(start)
	r.readFloor = in.Uint()
	left, err := readInheritance(&in)
	r.firstVersion = in.Uint()
	primer := handover.Primer{Plan: left.Plan, Components: r.graph.Components, Instances: r.Instances}
	for c := range r.graph.Nodes {
		if on, _ := r.Plan.HostOf(c); on == r.Host {
			r.units[c] = r.readUnit(&in, c)
			err = cmp.Or(err, r.units[c].inherit(left, primer))
			r.units[c].readState(&in)
			r.units[c].begun = r.units[c].begun || !r.units[c].hasFirstCall()
		}
	}
	if err = cmp.Or(in.Err(), err); err != nil {
		return err
	}
	for _, u := range r.units {
		if u != nil && u.instance.Err == nil {
			r.connect(u)
		}
	}
	r.joinChains()
	r.openFeeds()
	return nil
}

func (r *Runner) readUnit(in *wire.Reader, c int) *unit {
	node := r.graph.Nodes[c]
	u := newUnit(r, c)
	u.version, u.begun = in.Uint(), in.Bool()
	u.inlets = make([]inlet, node.Ins)
	for i := range u.inlets {
		u.inlets[i] = inlet{unit: u, edge: node.In + i, cursor: in.Uint()}
	}
	for stream := node.Out; stream < node.Out+node.Outs; stream++ {
		w := &window{stream: stream, local: true, writer: u}
		w.startAfter(in.Uint())
		w.watched = in.Bool()
		u.outlets = append(u.outlets, w)
		r.shared[stream] = w
	}
	for range in.Count() {
		name, stored := string(in.Bytes()), wire.NewReader(in.Bytes())
		t := u.timer(name)
		t.stored, t.asked = true, stored.Int()
		t.inherited = u.corrected(t.asked, stored.Uint())
		r.timers.set(t, t.inherited, u.instance.Err == nil)
	}
	return u
}

func (u *unit) readState(in *wire.Reader) {
	u.whole = in.Bool()
	for range in.Count() {
		u.remember(string(in.Bytes()), in.Bytes())
	}
}

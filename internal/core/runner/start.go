package runner

import (
	"cmp"
	"math"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A member without a replica gets small states with its start, so that it never waits for a key.
const (
	preloadBytes      = 64 << 10
	preloadTotalBytes = 1 << 20
)

// AppendStart encodes where a plan's components on one host stand. It must be called before any step has been
// accepted in this epoch, which began at a time of the Body's. That was down before the leader's term.
func AppendStart(dst []byte, saved *ledger.Ledger, plan *view.Plan, host view.Host, preload bool, began int64, down Span) []byte {
	dst = wire.AppendUints(dst, saved.Index)
	dst = wire.AppendUints(appendInheritance(dst, saved, plan, host), saved.Steps)
	dst = wire.AppendInt(wire.AppendInt(wire.AppendInt(dst, began), down.From), down.Until)
	budget := int64(preloadTotalBytes)
	var timed []byte
	for c, node := range saved.Graph.Nodes {
		if on, _ := plan.HostOf(c); on != host {
			continue
		}
		account := saved.Accounts[c]
		dst = wire.AppendBool(wire.AppendUints(dst, account.Version), account.Begun)
		dst = wire.AppendUints(account.Last.Append(wire.AppendInt(dst, account.Clock)), account.ClockEpoch)
		dst = wire.AppendInt(dst, saved.Beginning(c))
		for edge := node.In; edge < node.In+node.Ins; edge++ {
			dst = appendBranches(wire.AppendUints(dst, saved.Cursors[edge]), saved.BranchesOf(edge))
		}
		for _, flow := range saved.Flows[node.Out : node.Out+node.Outs] {
			dst = wire.AppendBool(wire.AppendUints(dst, flow.Head), flow.Watched)
		}
		due, _ := saved.FirstDue(c)
		if dst = wire.AppendInt(wire.AppendBool(dst, account.Timers > 0), due); account.Timers > 0 {
			timed = wire.AppendBytes(wire.AppendUints(timed, uint64(c)), "")
		}

		var state []ledger.Pair
		whole := account.Bytes == 0
		if !whole && preload && !saved.NamesState(c) && account.Bytes <= min(preloadBytes, budget) {
			state, whole = saved.AllState(c), true
			budget -= account.Bytes
		}
		dst = appendPairs(wire.AppendBool(dst, whole), state)
	}
	dst, _ = appendTimers(dst, saved, new(wire.NewReader(timed)), firstPageBytes)
	return dst
}

// appendBranches leaves out how far the last one goes, which is to the end.
func appendBranches(dst []byte, branches graph.Branches) []byte {
	last := len(branches) - 1
	dst = wire.AppendUints(dst, uint64(last))
	for _, former := range branches[:last] {
		dst = wire.AppendUints(dst, former.Through, uint64(former.Position))
	}
	return wire.AppendUints(dst, uint64(branches[last].Position))
}

func readBranches(in *wire.Reader) (branches graph.Branches) {
	for range in.Count() {
		branches = append(branches, graph.Branch{Through: in.Uint(), Position: in.Small()})
	}
	return append(branches, graph.Branch{Through: math.MaxUint64, Position: in.Small()})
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
	r.firstVersion, r.planned, r.down = in.Uint(), in.Int(), Span{in.Int(), in.Int()}
	r.handover = left.Plan
	for c := range r.graph.Nodes {
		if on, _ := r.Plan.HostOf(c); on == r.Host {
			r.units[c] = r.readUnit(&in, c)
			err = cmp.Or(err, r.units[c].inherit(left))
			r.units[c].readState(&in)
			r.units[c].suspectSignedZero()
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
	r.findMeetings()
	r.noteStops(nil)
	r.joinChains()
	if r.openFeeds(); !r.readTimers(&in) {
		return wire.ErrMalformed
	}
	return nil
}

func (r *Runner) readUnit(in *wire.Reader, c int) *unit {
	node := r.graph.Nodes[c]
	u := newUnit(r, c)
	u.version, u.begun = in.Uint(), in.Bool()
	clock, last, epoch := in.Int(), record.ReadTurn(in), in.Uint()
	if clock != 0 && !u.live {
		u.clock = r.Clock.Corrected(clock, epoch)
		u.floor = u.clock
	}
	if last.Seq != 0 {
		u.last = record.Origin{Time: r.Clock.Corrected(last.Time, epoch), Seq: last.Seq, Tie: last.Tie}
	}
	u.deployed = min(cmp.Or(in.Int(), r.planned), r.planned)
	u.inlets = make([]inlet, node.Ins)
	for i := range u.inlets {
		u.inlets[i] = inlet{unit: u, edge: node.In + i, cursor: in.Uint(), branches: readBranches(in)}
		u.closesLoop = u.closesLoop || r.graph.ClosesLoop(node.In+i)
	}
	u.live = u.live || u.closesLoop // or a quick loop would never catch up
	for stream := node.Out; stream < node.Out+node.Outs; stream++ {
		w := &window{stream: stream, local: true, writer: u}
		w.startAfter(in.Uint())
		w.watched = in.Bool()
		u.outlets = append(u.outlets, w)
		r.shared[stream] = w
	}
	u.loading = in.Bool() && u.instance.Err == nil
	u.savedDue, u.checksDue = in.Int(), u.loading
	return u
}

func (u *unit) readState(in *wire.Reader) {
	u.whole = in.Bool()
	for range in.Count() {
		u.remember(string(in.Bytes()), in.Bytes())
	}
}

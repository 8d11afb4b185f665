package runner

import (
	"cmp"

	"github.com/hearthnet/bodyline/internal/core/briefing"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/stall"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// readStart builds the units and their windows from what briefing.AppendStart wrote.
func (r *Runner) readStart(start []byte) error {
	in := wire.NewReader(start)
	r.readFloor = in.Uint()
	left, err := briefing.ReadInheritance(&in)
	r.firstVersion, r.planned, r.down = in.Uint(), in.Int(), briefing.Span{From: in.Int(), Until: in.Int()}
	estate := r.Estate
	r.deployedIn = in.Uint()
	r.handover, r.Estate = left.Plan, Estate{}
	for c := range r.graph.Nodes {
		if on, _ := r.Plan.HostOf(c); on == r.Host {
			r.units[c] = r.readUnit(&in, c)
			r.units[c].inheritGaps(left.Skimmed)
			err = cmp.Or(err, r.units[c].inherit(left))
			r.units[c].readState(&in)
			r.units[c].takeOver(estate)
			r.units[c].countTimers()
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
	r.findUnseen()
	r.findTies()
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
		u.last = last.Origin().Corrected(&r.Clock, epoch)
		u.led = u.last.Time + last.Led
	}
	if r.graph.Language >= graph.ChoicesSince {
		u.reached = briefing.ReadReached(in)
	}
	if reached := u.reached.Origin(); stall.Reenters(r.graph, c) && u.reached.Seq != 0 && reached.Compare(&u.last) > 0 {
		u.last = reached // Its stuck values go behind that.
	}
	u.deployed = min(cmp.Or(in.Int(), r.planned), r.planned)
	u.inlets = make([]inlet, node.Ins)
	for i := range u.inlets {
		u.inlets[i] = inlet{unit: u, edge: node.In + i, cursor: in.Uint(), branches: briefing.ReadBranches(in)}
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
	u.savedDue, u.checksDue, u.lacksPages = in.Int(), u.loading, u.loading
	return u
}

func (u *unit) readState(in *wire.Reader) {
	u.whole = in.Bool()
	for range in.Count() {
		u.remember(string(in.Bytes()), in.Bytes())
	}
}

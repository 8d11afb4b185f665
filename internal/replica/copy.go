package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/disk"
	"github.com/hearthnet/bodyline/internal/flight"
	"github.com/hearthnet/bodyline/internal/ledger"
	"github.com/hearthnet/bodyline/internal/wire"
)

// A copy's window counts in units, of which the largest page has pageUnits.
const pageUnits = 16

// copyLimits allow only a short queue, because it may be in the network, where heartbeats share it.
var copyLimits = flight.Limits{Brisk: 4 * pageUnits, Widest: 4 * pageUnits, Queue: 30 * time.Millisecond}

// copier moves a whole checkpoint to a replica that the log can no longer catch up. Pages are
// written to the receiver's spare area, and one write of its log's metadata then switches areas.
type copier struct {
	outgoing []*outgoing
	lastCopy uint64
	incoming *incoming
	// installing is set from Raft's acceptance of a copy until the switch is on disk.
	installing bool
}

type outgoing struct {
	id, seat uint64
	// image is nil until the checkpoint that it shows is written.
	image *Image
	index uint64
	// The next page starts at resume. reading is set while it is read, and done after the last.
	resume        []byte
	sent, acked   uint64
	window        flight.Window
	reading, done bool
	closed        bool
}

type incoming struct {
	from, term, id uint64
	next           uint64
	bytes, total   int64
	ledger         *ledger.Ledger
}

func (r *Replica) beginCopy(seat uint64) {
	r.closeCopy(seat)
	if !r.Owner.Reaches(seat) {
		r.node.ReportSnapshot(seat, raft.SnapshotFailure)
		return
	}
	r.lastCopy++
	out := &outgoing{id: r.lastCopy, seat: seat, index: r.checkpoint.Index}
	r.outgoing = append(r.outgoing, out)
	// A fresh checkpoint is sure to list the receiver among the holders, as Raft demands.
	r.afterCheckpoint(func() {
		if !out.closed {
			out.image, out.index = r.image(), r.checkpoint.Index
			r.readPage(out)
		}
	})
}

func (r *Replica) readPage(out *outgoing) {
	if out.reading || out.done || out.window.Full() {
		return
	}
	out.reading = true
	var pairs, resume []byte
	var err error
	// Each page costs its receiver a write, so pages are as large as lets two be on their way.
	unit := max(r.PageBytes/pageUnits, 1)
	size := unit * min(out.window.Size()/2, pageUnits)
	r.Owner.Go(func() { pairs, resume, err = out.image.page(out.resume, size) }, func() {
		out.reading = false
		if out.closed {
			out.image.Close()
			return
		}
		if r.fail(err); err != nil {
			return
		}
		out.resume, out.done = resume, resume == nil
		message := wire.AppendUints(r.Owner.Message(len(pairs)+48), kindPage, r.leading, out.id, out.sent, uint64(r.ledger.StoredBytes()))
		r.Owner.SendTo(out.seat, append(wire.AppendBool(message, out.done), pairs...), true)
		out.sent++
		out.window.Sent(r.Owner.Now(), max(len(pairs)/unit, 1))
		r.readPage(out)
	})
}

func (r *Replica) receivePageAck(from uint64, in *wire.Reader) {
	term, id, page, ok := in.Uint(), in.Uint(), in.Uint(), in.Bool()
	i := slices.IndexFunc(r.outgoing, func(out *outgoing) bool { return out.seat == from && out.id == id })
	if i < 0 || term != r.leading || r.outgoing[i].image == nil {
		return
	}
	switch out := r.outgoing[i]; {
	case !ok:
		r.abortCopy(from)
	case out.done && page+1 == out.sent:
		r.closeCopy(from)
		r.node.ReportSnapshot(from, raft.SnapshotFinish)
	default:
		for ; out.acked < min(page+1, out.sent); out.acked++ {
			out.window.Answered(r.Owner.Now(), copyLimits)
		}
		r.readPage(out)
	}
}

// abortCopy gives up any copy to or from a seat.
func (r *Replica) abortCopy(seat uint64) {
	if r.closeCopy(seat) {
		r.node.ReportSnapshot(seat, raft.SnapshotFailure)
	}
	if r.incoming != nil && r.incoming.from == seat && !r.installing {
		r.incoming = nil
	}
}

func (r *Replica) closeCopy(seat uint64) bool {
	i := slices.IndexFunc(r.outgoing, func(out *outgoing) bool { return out.seat == seat })
	if i < 0 {
		return false
	}
	out := r.outgoing[i]
	r.outgoing = slices.Delete(r.outgoing, i, i+1)
	if out.closed = true; out.image != nil && !out.reading {
		out.image.Close()
	}
	return true
}

func (r *Replica) closeOutgoing() {
	for len(r.outgoing) > 0 {
		r.closeCopy(r.outgoing[0].seat)
	}
}

func (r *Replica) closeCopies() {
	r.closeOutgoing()
	r.incoming, r.installing = nil, false
}

// copiesFrom is the lowest index after which a copy under way will need the log.
func (r *Replica) copiesFrom() uint64 {
	from := uint64(math.MaxUint64)
	for _, out := range r.outgoing {
		from = min(from, out.index)
	}
	return from
}

// SendingCopy reports whether a copy is on its way from this replica.
func (r *Replica) SendingCopy() bool { return len(r.outgoing) > 0 }

// Filling reports whether the replica lacks the state, or is too far behind to do without a copy.
func (r *Replica) Filling() bool { return r.ledger == nil || r.incoming != nil }

// Copying returns the bytes received so far of a copy, and about how many it has.
func (r *Replica) Copying() (bytes, total int64) {
	if r.incoming == nil {
		return 0, 0
	}
	return r.incoming.bytes, max(r.incoming.total, r.incoming.bytes)
}

func (r *Replica) receivePage(from uint64, in *wire.Reader) {
	term, id, page, total, last := in.Uint(), in.Uint(), in.Uint(), int64(in.Uint()), in.Bool()
	ack := func(ok bool) {
		r.Owner.SendTo(from, wire.AppendBool(wire.AppendUints(r.Owner.Message(32), kindPageAck, term, id, page), ok), false)
	}
	area, pairs := spareArea(r.meta.area), in.Rest()
	current := r.incoming
	var changes []disk.Change
	if page == 0 && !r.installing && term >= r.meta.term && (current == nil || term > current.term || id > current.id) {
		current = &incoming{from: from, term: term, id: id, total: total}
		r.incoming, changes = current, []disk.Change{clearArea(area)}
	}
	if current == nil || current.term != term || current.id != id || page > current.next {
		ack(false)
		return
	}
	if page < current.next {
		return
	}
	current.next++
	current.bytes += int64(len(pairs))
	state := r.Storage.State
	var copied *ledger.Ledger
	r.enqueue(func() (err error) {
		if err = state.Write(appendPage(changes, area, pairs)); err == nil && last {
			copied, err = ledger.Open(state, area)
		}
		return err
	}, func() {
		switch {
		case r.incoming != current:
			ack(false)
		case last:
			r.offerCopy(current, copied, ack)
		default:
			ack(true)
		}
	})
}

// offerCopy shows a complete copy to Raft, which takes it unless the log has caught up meanwhile.
func (r *Replica) offerCopy(in *incoming, copied *ledger.Ledger, ack func(ok bool)) {
	in.ledger = copied
	r.step(&pb.Message{Type: pb.MsgSnap.Enum(), From: &in.from, To: new(r.meta.seat), Term: &in.term, Snapshot: snapshotOf(copied)})
	r.Advance()
	if !r.installing {
		r.incoming = nil
		ack(true)
		return
	}
	// The leader hears of the end only after the switch, so that it does not start another copy.
	last := &r.writes[len(r.writes)-1]
	switched := last.then
	last.then = func() {
		if switched != nil {
			switched()
		}
		ack(true)
	}
}

// installCopy points the metadata at the copy, and returns what to do once that is on disk.
func (r *Replica) installCopy() (then func()) {
	copied, old := r.incoming.ledger, r.meta.area
	r.installing, r.meta.area, r.meta.hasState = true, spareArea(old), true
	// Entries that were still waiting are in the copy, and must not change Raft's holders again.
	applies := r.applies
	r.applies = nil
	return func() {
		r.abandonCheckpoints()
		r.ledger, r.checkpoint, r.incoming, r.installing = copied, Position{copied.Index, copied.Term}, nil, false
		for _, request := range applies {
			r.respond(request.Responses)
		}
		r.log.reset(r.checkpoint)
		state := r.Storage.State
		r.enqueue(func() error { return state.Write([]disk.Change{clearArea(old)}) }, nil)
	}
}

// WorthReplaying is the index from which a seat that has been away catches up more cheaply from
// the log than from a copy. A seat that is in touch is allowed far more, lest it copy for ever.
func (r *Replica) WorthReplaying() uint64 {
	return r.log.within(max(r.ledger.StoredBytes(), int64(r.PageBytes)))
}

package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/hearthnet/bodyline/internal/core/flight"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

const (
	// A copy's window counts in units, of which the largest page has pageUnits.
	pageUnits = 16
	// resumeTime is how long, at least, the image of a copy is kept after its connection broke.
	resumeTime = 10 * time.Second
)

// copyLimits allow only a short queue, because it may be in the network, where heartbeats share it.
var copyLimits = flight.Limits{Widest: 4 * pageUnits, Queue: 30 * time.Millisecond}

// copier moves a whole checkpoint to a replica that the log can no longer catch up. Pages are
// written to the receiver's spare area, and one write of its log's metadata then switches areas.
//
// Page 0 is only an offer. Its answer has digests of what the spare area holds already, and spans
// that match are not sent. So a copy that broke off carries on, whoever sends the rest.
type copier struct {
	outgoing []*outgoing
	lastCopy uint64
	incoming *incoming
	// offered has the term and id of the newest offer. None is taken twice, since its pages rely on its answer.
	offered Position
	// installing is set from Raft's acceptance of a copy until the switch is on disk.
	installing bool
}

type outgoing struct {
	seat uint64
	// image is nil until the checkpoint that it shows is written.
	image *Image
	index uint64
	// reading is set while the image is in use off the loop.
	reading, closed bool
	// attempt is nil once the connection has broken, which it did at brokeAt.
	attempt *attempt
	brokeAt time.Duration
}

// attempt is the part of a copy that ends with its connection.
type attempt struct {
	id uint64
	// rest is what has yet to be sent or compared. It is empty until the offer is answered.
	rest []span
	// skipped counts the bytes that have matched since the last page.
	skipped     int
	sent, acked uint64
	window      flight.Window
}

func (out *outgoing) broken() bool { return out.attempt == nil }

func (r *Replica) copyTo(seat uint64) *outgoing {
	if i := slices.IndexFunc(r.outgoing, func(out *outgoing) bool { return out.seat == seat }); i >= 0 {
		return r.outgoing[i]
	}
	return nil
}

func (r *Replica) beginCopy(seat uint64) {
	if !r.Owner.Reaches(seat) {
		r.breakCopy(seat)
		r.node.ReportSnapshot(seat, raft.SnapshotFailure)
		return
	}
	r.lastCopy++
	next := &attempt{id: r.lastCopy}
	if out := r.copyTo(seat); out != nil && out.broken() {
		out.attempt = next // of the same image, all that has arrived is sure to match
		r.offer(out)
		return
	}
	r.closeCopy(seat)
	out := &outgoing{seat: seat, index: r.checkpoint.Index, attempt: next}
	r.outgoing = append(r.outgoing, out)
	// A fresh checkpoint is sure to list the receiver among the holders, as Raft demands.
	r.afterCheckpoint(r.copyAwaits(seat, func() {
		if !out.closed {
			out.image, out.index = r.image(), r.checkpoint.Index
			r.offer(out)
		}
	}))
}

func (r *Replica) offer(out *outgoing) {
	r.Owner.SendTo(out.seat, wire.AppendUints(r.beginPage(out.attempt, 0), uint64(r.ledger.StoredBytes())), false)
}

func (r *Replica) beginPage(a *attempt, size int) []byte {
	a.sent++
	return wire.AppendUints(r.Owner.Message(size+128), kindPage, r.leading, a.id, a.sent-1)
}

// sendPages reads and sends pages, one after another, while the window has room.
func (r *Replica) sendPages(out *outgoing) {
	a := out.attempt
	if out.reading || a == nil || len(a.rest) == 0 || a.window.Full() {
		return
	}
	// Each page costs its receiver a write, so pages are as large as lets two be on their way.
	unit := max(r.PageBytes/pageUnits, 1)
	size := unit * min(a.window.Size()/2, pageUnits)
	var p page
	var rest []span
	var err error
	out.reading = true
	r.Owner.Go(func() { p, rest, err = out.image.next(a.rest, size, r.PageBytes) }, r.copyAwaits(out.seat, func() {
		if out.reading = false; out.closed {
			out.image.Close()
			return
		}
		if r.fail(err); err != nil {
			return
		}
		a.rest, a.skipped = rest, a.skipped+p.skipped
		if out.attempt == a && !p.idle() {
			p.skipped, a.skipped = a.skipped, 0
			r.Owner.SendTo(out.seat, p.append(r.beginPage(a, len(p.pairs))), true)
			a.window.Sent(r.Owner.Now(), min(max(len(p.pairs)/unit, 1), pageUnits)) // one long row must not fill the window
		}
		r.sendPages(out)
	}))
}

func (r *Replica) receivePageAck(from uint64, in *wire.Reader) {
	term, id, number, ok := in.Uint(), in.Uint(), in.Uint(), in.Bool()
	out := r.copyTo(from)
	if out == nil || out.broken() || out.attempt.id != id || term != r.leading || number >= out.attempt.sent {
		return
	}
	switch a := out.attempt; {
	case !ok:
		r.closeCopy(from)
		r.node.ReportSnapshot(from, raft.SnapshotFailure)
	case number < a.acked:
	case number == 0:
		a.acked, a.rest = 1, readHeld(in)
		r.sendPages(out)
	case len(a.rest) == 0 && number+1 == a.sent:
		r.closeCopy(from)
		r.node.ReportSnapshot(from, raft.SnapshotFinish)
	default:
		for ; a.acked <= number; a.acked++ {
			a.window.Answered(r.Owner.Now(), copyLimits)
		}
		r.sendPages(out)
	}
}

// abortCopy ends any copy to or from a seat, because messages may have been lost.
func (r *Replica) abortCopy(seat uint64) {
	if r.breakCopy(seat) {
		r.node.ReportSnapshot(seat, raft.SnapshotFailure)
	}
	if r.incoming != nil && r.incoming.from == seat && !r.installing {
		r.incoming = nil
	}
}

// breakCopy ends the attempt at a copy to a seat, if there is one, but keeps its image.
func (r *Replica) breakCopy(seat uint64) bool {
	out := r.copyTo(seat)
	if out == nil || out.broken() {
		return false
	}
	if out.attempt, out.brokeAt = nil, r.Owner.Now(); out.image == nil {
		r.closeCopy(seat)
	}
	return true
}

// expireCopies closes the broken copies that nobody came back for, since they hold on to the log.
func (r *Replica) expireCopies() {
	for _, out := range slices.Clone(r.outgoing) {
		if out.broken() && r.Owner.Now()-out.brokeAt > resumeTime {
			r.closeCopy(out.seat)
		}
	}
}

func (r *Replica) closeCopy(seat uint64) {
	out := r.copyTo(seat)
	if out == nil {
		return
	}
	r.outgoing = slices.DeleteFunc(r.outgoing, func(other *outgoing) bool { return other == out })
	if out.closed = true; out.image != nil && !out.reading {
		out.image.Close()
	}
}

func (r *Replica) closeOutgoing() {
	for len(r.outgoing) > 0 {
		r.closeCopy(r.outgoing[0].seat)
	}
}

func (r *Replica) closeCopies() {
	r.closeOutgoing()
	r.incoming, r.offered, r.installing = nil, Position{}, false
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
func (r *Replica) SendingCopy() bool {
	return slices.ContainsFunc(r.outgoing, func(out *outgoing) bool { return !out.broken() })
}

// WorthReplaying is the index from which a seat that has been away catches up more cheaply from
// the log than from a copy. A seat that is in touch is allowed far more, lest it copy for ever.
func (r *Replica) WorthReplaying() uint64 {
	return r.log.within(max(r.ledger.StoredBytes(), int64(r.PageBytes)))
}

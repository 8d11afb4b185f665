package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/hearthnet/bodyline/internal/core/flight"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

const (
	// A snapshot's window counts in units, of which the largest chunk has chunkUnits.
	chunkUnits = 16
	// resumeTime is how long, at least, the image of a snapshot is kept after its connection broke.
	resumeTime = 10 * time.Second
)

// snapshotLimits allow only a short queue, because it may be in the network, where heartbeats share it.
var snapshotLimits = flight.Limits{Widest: 4 * chunkUnits, Queue: 30 * time.Millisecond}

// copyLimits allows for a shared host. An answer there mostly waits for turns and for the store, and a narrower window would only add trips.
func (r *Replica) copyLimits() flight.Limits {
	if r.Owner.Strain().Shared {
		return flight.Limits{Widest: snapshotLimits.Widest, Queue: time.Second}
	}
	return snapshotLimits
}

// snapshots moves a whole checkpoint to a replica that the log can no longer catch up. Chunks are
// written to the receiver's spare area, and one write of its log's metadata then switches areas.
//
// Page 0 is only an offer. Its answer has digests of what the spare area holds already, and spans
// that match are not sent. So a snapshot that broke off carries on, whoever sends the rest.
type snapshots struct {
	outgoing     []*outgoing
	lastSnapshot uint64
	incoming     *incoming
	unanswered   *openOffer
	// offered has the term and id of the newest offer. None is taken twice, since its chunks rely on its answer.
	offered Position
	// installing is set from Raft's acceptance of a snapshot until the switch is on disk.
	installing bool
	held       bool
	disputed   bool
	// partialAt is when a partial snapshot may next be offered, since a follower could not take the last.
	partialAt time.Duration
}

type outgoing struct {
	replicaID uint64
	// image is nil until the checkpoint that it shows is written.
	image *Image
	index uint64
	// reading is set while the image is in use off the loop.
	reading, closed bool
	// small is known once the image is measured.
	measured, small bool
	// partial is set if this replica lacked segments. Such an image is only for a follower that adds all that it has had.
	partial bool
	// shortcut is set if the follower has not been offered one since it last kept up, so that Raft may not need this one.
	shortcut bool
	// attempt is nil once the connection has broken, which it did at brokeAt.
	attempt *attempt
	brokeAt time.Duration
}

// attempt is the part of a snapshot that ends with its connection.
type attempt struct {
	id uint64
	// image is the outgoing one, or a thin view of it. It is chosen once the offer is answered.
	image *Image
	// standing is nil if the image is thin already, and if the offer did not allow that.
	standing *standing
	// rest is what has yet to be sent or compared. It is empty until the offer is answered.
	rest []span
	// skipped counts the bytes that have matched since the last chunk.
	skipped int
	// bytes counts what has been sent.
	bytes       int64
	sent, acked uint64
	window      flight.Window
}

func (out *outgoing) broken() bool { return out.attempt == nil }

func (r *Replica) snapshotTo(replicaID uint64) *outgoing {
	if i := slices.IndexFunc(r.outgoing, func(out *outgoing) bool { return out.replicaID == replicaID }); i >= 0 {
		return r.outgoing[i]
	}
	return nil
}

// HoldSnapshots says whether new snapshots must wait, because this replica's state is in question.
func (r *Replica) HoldSnapshots(held bool) { r.held = held }

func (r *Replica) beginSnapshot(replicaID uint64) {
	partial := r.LacksSegments()
	if !r.Owner.Reaches(replicaID) || r.postpones(replicaID) || !r.mayCopy() || partial && r.Owner.Now() < r.partialAt {
		r.breakSnapshot(replicaID)
		r.node.ReportSnapshot(replicaID, raft.SnapshotFailure)
		return
	}
	shortcut := !slices.Contains(r.shortcuts, replicaID)
	if shortcut {
		r.shortcuts = append(r.shortcuts, replicaID)
	}
	next := r.newAttempt()
	if out := r.snapshotTo(replicaID); out != nil && out.broken() {
		out.attempt, out.shortcut = next, false // of the same image, all that has arrived is sure to match
		r.offer(out)
		return
	}
	r.closeSnapshot(replicaID)
	out := &outgoing{replicaID: replicaID, index: r.checkpoint.Index, attempt: next, shortcut: shortcut, partial: partial}
	r.outgoing = append(r.outgoing, out)
	// A fresh checkpoint is sure to list the receiver among the holders, as Raft demands.
	r.afterCheckpoint(r.snapshotAwaits(replicaID, func() {
		if !out.closed {
			out.image, out.index = r.image(), r.checkpoint.Index
			r.measureSnapshot(out)
		}
	}))
}

func (r *Replica) newAttempt() *attempt {
	r.lastSnapshot++
	return &attempt{id: r.lastSnapshot, window: flight.Sized(flight.Narrowest * r.firstUnits())}
}

// measureSnapshot finds out whether the first chunk would hold all of a new image, and then offers it.
func (r *Replica) measureSnapshot(out *outgoing) {
	var beyond []byte
	size := max(r.ChunkBytes/chunkUnits, 1) * r.firstUnits()
	r.readImage(out, func() (err error) {
		_, beyond, err = out.image.chunk(span{}, size)
		return err
	}, func() {
		out.measured, out.small = true, beyond == nil && !out.partial
		r.offer(out)
	})
}

// firstUnits is the size of the first chunk. On a shared host a trip costs far more than a whole one.
func (r *Replica) firstUnits() int {
	if r.Owner.Strain().Shared {
		return chunkUnits
	}
	return 1
}

// readImage uses an image off the loop, and goes on unless its snapshot has been closed meanwhile.
func (r *Replica) readImage(out *outgoing, read func() error, then func()) {
	var err error
	out.reading = true
	r.Owner.Go(func() { err = read() }, r.snapshotAwaits(out.replicaID, func() {
		if out.reading = false; out.closed {
			out.image.Close()
		} else if r.fail(err); err == nil {
			then()
		}
	}))
}

// offer begins an attempt. A small state is not worth the answer's round trip, and follows at once in place of whatever is there.
func (r *Replica) offer(out *outgoing) {
	a := out.attempt
	if a == nil || !out.measured {
		return
	}
	message := wire.AppendBool(wire.AppendUints(r.beginPage(a, 0), uint64(r.ledger.StoredBytes())), out.small)
	message = r.appendThinOffer(wire.AppendUints(message, uint64(r.sourcesOfCopy())), out)
	r.Owner.SendTo(out.replicaID, message, out.small)
	if out.small {
		a.acked, a.rest = 1, []span{{digest: []byte{0}}}
		r.sendPages(out)
	}
}

func (r *Replica) beginPage(a *attempt, size int) []byte {
	a.sent++
	return wire.AppendUints(r.Owner.Message(size+128), kindPage, r.leading, a.id, a.sent-1)
}

// sendPages reads and sends chunks, one after another, while the window has room.
func (r *Replica) sendPages(out *outgoing) {
	a := out.attempt
	if out.reading || a == nil || len(a.rest) == 0 || a.window.Full() {
		return
	}
	if a.image == nil && a.standing != nil && !r.commitsWithout(out.replicaID) {
		r.thin(out, a)
		return
	}
	a.image = cmp.Or(a.image, out.image)
	// Each chunk costs its receiver a write, so chunks are as large as lets two be on their way.
	unit := max(r.ChunkBytes/chunkUnits, 1)
	size := unit * min(a.window.Size()/2, chunkUnits)
	var p chunk
	var rest []span
	r.readImage(out, func() (err error) {
		p, rest, err = a.image.next(a.rest, size, r.ChunkBytes)
		return err
	}, func() {
		a.rest, a.skipped = rest, a.skipped+p.skipped
		if out.attempt == a && !p.idle() {
			p.skipped, a.skipped = a.skipped, 0
			r.Owner.SendTo(out.replicaID, p.append(r.beginPage(a, len(p.pairs))), true)
			a.bytes += int64(len(p.pairs))
			a.window.Sent(r.Owner.Now(), min(max(len(p.pairs)/unit, 1), chunkUnits)) // one long row must not fill the window
		}
		r.sendPages(out)
	})
}

func (r *Replica) receivePageAck(from uint64, in *wire.Reader) {
	term, id, number, ok := in.Uint(), in.Uint(), in.Uint(), in.Bool()
	out := r.snapshotTo(from)
	if out == nil || out.broken() || out.attempt.id != id || term != r.leading || number >= out.attempt.sent {
		return
	}
	giveUp := func() {
		r.closeSnapshot(from)
		r.node.ReportSnapshot(from, raft.SnapshotFailure)
	}
	switch a := out.attempt; {
	case !ok:
		giveUp()
	case number < a.acked:
	case number == 0:
		a.acked, a.rest = 1, readHeld(in)
		if standing := readStanding(in); !out.partial {
			a.standing = standing
		} else if standing == nil || !standing.keeps {
			r.partialAt = r.Owner.Now() + refusalDelay
			giveUp()
			return
		}
		r.sendPages(out)
	case len(a.rest) == 0 && number+1 == a.sent:
		r.closeSnapshot(from)
		r.node.ReportSnapshot(from, raft.SnapshotFinish)
	default:
		for ; a.acked <= number; a.acked++ {
			a.window.Answered(r.Owner.Now(), r.copyLimits())
		}
		r.sendPages(out)
	}
}

// abortSnapshot ends any snapshot to or from a replica, because messages may have been lost.
func (r *Replica) abortSnapshot(replicaID uint64) {
	if r.breakSnapshot(replicaID) {
		r.node.ReportSnapshot(replicaID, raft.SnapshotFailure)
	}
	if r.incoming != nil && r.incoming.from == replicaID && !r.installing {
		r.incoming = nil
	}
}

// breakSnapshot ends the attempt at a snapshot to a replica, if there is one, but keeps its image.
func (r *Replica) breakSnapshot(replicaID uint64) bool {
	out := r.snapshotTo(replicaID)
	if out == nil || out.broken() {
		return false
	}
	if out.attempt, out.brokeAt = nil, r.Owner.Now(); out.image == nil {
		r.closeSnapshot(replicaID)
	}
	return true
}

// expireSnapshots closes the broken snapshots that nobody came back for, since they hold on to the log, and
// those that hold on to far more of it than a new one would cost. That carries on from what has arrived.
func (r *Replica) expireSnapshots() {
	for _, out := range slices.Clone(r.outgoing) {
		switch outrun := r.log.bytesAfter(out.index) > 2*r.storedBytes+int64(r.mostUnwritten()/2); {
		case outrun && !out.broken():
			r.closeSnapshot(out.replicaID)
			r.node.ReportSnapshot(out.replicaID, raft.SnapshotFailure)
		case outrun, out.broken() && r.Owner.Now()-out.brokeAt > resumeTime:
			r.closeSnapshot(out.replicaID)
		}
	}
}

func (r *Replica) closeSnapshot(replicaID uint64) {
	out := r.snapshotTo(replicaID)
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
		r.closeSnapshot(r.outgoing[0].replicaID)
	}
}

func (r *Replica) closeSnapshots() {
	r.closeOutgoing()
	r.incoming, r.unanswered, r.offered, r.installing = nil, nil, Position{}, false
}

// copiesFrom is the lowest index after which a snapshot under way will need the log.
func (r *Replica) copiesFrom() uint64 {
	from := r.uploadsFrom()
	for _, out := range r.outgoing {
		from = min(from, out.index)
	}
	return from
}

// SendingSnapshot reports whether a snapshot is on its way from this replica.
func (r *Replica) SendingSnapshot() bool {
	return r.sealing.upload != nil || slices.ContainsFunc(r.outgoing, func(out *outgoing) bool { return !out.broken() })
}

// CopiedTo counts the bytes that the snapshot under way has sent to a replica.
func (r *Replica) CopiedTo(replicaID uint64) int64 {
	if out := r.snapshotTo(replicaID); out != nil && !out.broken() {
		return out.attempt.bytes
	}
	return 0
}

// LogBytes is the size of the entries after one index and up to another, as far as they are kept.
func (r *Replica) LogBytes(after, upTo uint64) int64 {
	return r.log.bytesAfter(after) - r.log.bytesAfter(upTo)
}

// WorthReplaying is the index from which a replica that has been away catches up more cheaply from
// the log than from a snapshot. A replica that is in touch is allowed far more, lest it copy for ever.
func (r *Replica) WorthReplaying() uint64 {
	return r.log.within(max(r.ledger.StoredBytes(), int64(r.ChunkBytes)))
}

package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/flight"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A leader uploads a base when the blind replica is too far behind for the log, when its log has outgrown the state,
// and when somebody has come who cannot open what it has. Entries go on flowing meanwhile, if they can.

// upload is a base on its way. An image always gives the same parts, so any can be sent again.
type upload struct {
	manifest
	sealer *seal.Key
	// image is nil until its checkpoint is written, and reading is set while it is in use off the loop.
	image           *Image
	reading, closed bool
	// starts has the first key of each part from acked to sent, the next to be sent. ended is set once that is past the last.
	starts      [][]byte
	acked, sent uint64
	ended       bool
	window      flight.Window
	// heardAt is when the replica last answered, or its connection broke.
	heardAt time.Duration
	// next is nil unless the base has had to wait for blobs, which are named under secret.
	next   *NextBase
	secret ident.Hash
}

// NextBase is a base that is not sent until the blind replica has the blobs of its program and state, since it replaces a copy that is whole.
type NextBase struct {
	Index uint64
	Blobs []blob.ID

	sends, givenUp bool
}

// Send lets the base go.
func (b *NextBase) Send() { b.sends = true }

// GiveUp has a later base take its place.
func (b *NextBase) GiveUp() { b.givenUp = true }

// NextBase returns the one that waits, or nil.
func (r *Replica) NextBase() *NextBase {
	if u := r.sealing.upload; u != nil && u.next != nil && !u.next.sends && !r.outdated(u) {
		return u.next
	}
	return nil
}

// outdated reports whether a base can no longer be given its blobs.
func (r *Replica) outdated(u *upload) bool {
	return u.next != nil && !u.next.sends && (u.next.givenUp || u.secret != r.ledger.View.BlobSecret())
}

// earlySupplyVersion is the first whose blind holders keep their streams to a leader that is not open.
const earlySupplyVersion = 7

// opensOnlyWithBase reports whether this leader needs the blind replica for its first entry, and cannot supply blobs until that is saved.
// Holders at home that are in reach count, unless they have let a resumeTime pass.
func (r *Replica) opensOnlyWithBase(late bool) bool {
	atHome := func(replicaID uint64) bool {
		return replicaID == r.meta.replicaID || replicaID != r.sealing.to && r.Owner.Reaches(replicaID)
	}
	return r.ledger.View.Version < earlySupplyVersion && r.ledger.Term != r.leading && (late || !r.ledger.View.Holders.Majority(atHome))
}

// awaitBlobs follows the making of an upload's image. A disk's first base replaces nothing, and so need not wait.
func (r *Replica) awaitBlobs(u *upload) {
	if stock := r.sealing.stock; stock.told && stock.base == 0 && !stock.inherited || !r.ledger.KeepsBlobs() || r.ledger.View.BlobSecret().IsZero() {
		return
	}
	l, err := ledger.Open(u.image.snapshot, u.image.area)
	if r.fail(err); err != nil {
		return
	}
	if blobs := l.StateBlobs(); len(blobs) > 0 {
		u.next, u.secret = &NextBase{Index: u.Index, Blobs: blobs}, l.View.BlobSecret()
	}
}

func (u *upload) close() {
	if u == nil || u.closed {
		return
	}
	if u.closed = true; u.image != nil && !u.reading {
		u.image.Close()
	}
}

// rewind has all that is unanswered sent again.
func (u *upload) rewind(now time.Duration) {
	if u != nil {
		u.sent, u.ended, u.starts, u.window, u.heardAt = u.acked, false, u.starts[:1], flight.Window{}, now
	}
}

// mayCopy reports whether this replica's state may be given to another.
func (r *Replica) mayCopy() bool { return !r.held && (r.WithholdsCopy == nil || !r.WithholdsCopy()) }

// needBase is Raft's request for a snapshot to a blind replica.
func (r *Replica) needBase(to uint64) {
	if r.sealing.to != to {
		r.endUpload(false)
	}
	switch {
	case r.sealing.upload != nil:
	case !r.takesBase(to) || r.postpones(to) || !r.mayCopy():
		if r.node.ReportSnapshot(to, raft.SnapshotFailure); r.Owner.Reaches(to) && r.paused(to) {
			last := r.Last()
			r.transmitSealed(&pb.Message{Type: pb.MsgApp.Enum(), To: &to, Term: new(r.leading), Index: &last.Index, LogTerm: &last.Term}, 64)
		}
	default:
		r.beginUpload(to)
		if !slices.Contains(r.shortcuts, to) {
			r.shortcuts = append(r.shortcuts, to)
		}
	}
}

func (r *Replica) beginUpload(to uint64) {
	r.cover(to)
	s := &r.sealing
	u := &upload{manifest: manifest{Position: r.checkpoint, upload: r.Random() | 1}, starts: [][]byte{nil}}
	s.upload = u
	r.afterCheckpoint(r.snapshotAwaits(to, func() {
		if u.closed {
			return
		}
		s.toldKey = nil // so that it has a view which is no older than its base
		r.cover(to)
		u.image, u.Position, u.bytes, u.heardAt = r.image(), r.checkpoint, uint64(r.ledger.StoredBytes()), r.Owner.Now()
		if u.sealer, u.key = s.key, s.key.ID(); u.Index >= s.floor && u.Term == r.leading {
			u.audience = s.audience
		}
		r.awaitBlobs(u)
	}))
}

// endUpload lets Raft go on, if it was waiting for the base.
func (r *Replica) endUpload(installed bool) {
	s := &r.sealing
	if s.upload == nil {
		return
	}
	s.upload.close()
	if s.upload = nil; installed {
		r.node.ReportSnapshot(s.to, raft.SnapshotFinish)
	} else {
		r.node.ReportSnapshot(s.to, raft.SnapshotFailure)
		s.retryAt = r.Owner.Now() + refusalDelay
	}
}

// baseIsDue reports whether the blind replica should have another base, though the log reaches it.
func (r *Replica) baseIsDue() bool {
	s := &r.sealing
	if s.stock.base == 0 || r.ledger.Index < s.floor || r.ledger.Term != r.leading {
		return false
	}
	return (s.stock.audience != s.audience || r.logCallsForBase(int64(s.stock.logBytes))) && r.takesBase(s.to)
}

func (r *Replica) logCallsForBase(bytes int64) bool {
	return bytes > int64(r.CheckpointBytes) && bytes > mostSealedLog(r.ledger.StoredBytes(), r.sealing.room)
}

// takesBase reports whether a blind replica may be sent one. A burst can outgrow a copy without a seat before that is paused.
func (r *Replica) takesBase(to uint64) bool {
	if !r.Owner.Reaches(to) || r.paused(to) {
		return false
	}
	v, room := r.ledger.View, r.sealing.room
	member := v.MemberByReplica(to)
	return room == 0 || member == nil || !v.DoesWithout(member) || r.ledger.StoredBytes() <= room
}

// awaitsBase reports whether an append must be dropped, because the log ahead of it would leave the blind replica no room for two bases.
// That also gives the base the whole uplink.
func (r *Replica) awaitsBase(m *pb.Message) bool {
	s, to := &r.sealing, m.GetTo()
	if s.room == 0 || s.to != to || s.stock.base == 0 {
		return false
	}
	ahead := int64(s.stock.logBytes)
	if len(m.Entries) > 0 { // Without any, it only finds out what has been dropped.
		ahead += max(r.log.bytesAfter(max(r.Matched(to), s.stock.base))-r.log.bytesAfter(m.GetIndex()), 0)
	}
	waits := ahead > s.room && ahead > 2*s.room-r.ledger.StoredBytes() && r.logCallsForBase(ahead) && r.doesWithout(to)
	if waits {
		s.overfull = s.stock.base
	}
	return waits
}

func (r *Replica) doesWithout(blindID uint64) bool {
	return r.Spares(blindID) && r.commitsWithout(blindID)
}

// resumeEntries has what awaitsBase has dropped sent again, once there is another base or the blind replica is needed.
func (r *Replica) resumeEntries() {
	if s := &r.sealing; s.overfull != 0 && (s.overfull != s.stock.base || !r.doesWithout(s.to)) {
		s.overfull = 0
		r.Reconnected(s.to)
	}
}

// mostSealedLog is how much log may follow a base. A longer one saves the uplink, but must leave room for the next base.
func mostSealedLog(stored, room int64) int64 {
	if room == 0 {
		return 2 * stored
	}
	return min(2*stored, max(room+room/2-stored, room/4))
}

// SetSealedRoom passes on what the blind replica has said of its disk, for this term.
func (r *Replica) SetSealedRoom(bytes int64) { r.sealing.room = bytes }

func (r *Replica) pollUpload(now time.Duration) (next time.Duration) {
	s := &r.sealing
	switch u := s.upload; {
	case u == nil && !r.baseIsDue():
	case u == nil && now < s.retryAt:
		return s.retryAt
	case u == nil:
		if r.mayCopy() {
			r.beginUpload(s.to)
		}
	case u.image == nil:
	// An image keeps the store from freeing space, and the log from being trimmed.
	case u.sealer != s.key, r.paused(s.to), r.outdated(u), r.log.bytesAfter(u.Index) > 2*r.storedBytes+int64(r.mostUnwritten()/2):
		r.endUpload(false)
	case now >= u.heardAt+resumeTime && !r.Owner.Reaches(s.to):
		r.endUpload(false)
	default:
		if base := r.NextBase(); base != nil && r.opensOnlyWithBase(now >= u.heardAt+resumeTime) {
			base.Send()
		}
		if now >= u.heardAt+resumeTime { // It may have dropped what it was sent.
			u.rewind(now)
		}
		if r.Owner.Reaches(s.to) && r.NextBase() == nil {
			r.sendParts(u)
		}
		return u.heardAt + resumeTime
	}
	return never
}

// sendParts reads and sends the next part, if the window has room. The poll that follows sends another.
func (r *Replica) sendParts(u *upload) {
	if u.reading || u.ended || u.window.Full() {
		return
	}
	part, from, size, to := u.sent, u.starts[len(u.starts)-1], max(r.ChunkBytes/chunkUnits, 1), r.sealing.to
	var pairs, next []byte
	var err error
	u.reading = true
	r.Owner.Go(func() { pairs, next, err = u.image.chunk(span{from: from}, size) }, r.snapshotAwaits(to, func() {
		if u.reading = false; u.closed {
			u.image.Close()
			return
		}
		if r.fail(err); err != nil || u.sent != part {
			return
		}
		head := u.manifest
		head.parts, u.ended = part, next == nil
		message := wire.AppendUints(r.Owner.Message(len(pairs)+256), kindBasePart, r.leading)
		message = wire.AppendBool(head.append(message), u.ended)
		r.Owner.SendTo(to, wire.AppendBytes(message, u.sealer.Seal(nil, u.label(part, u.ended), pairs)), true)
		u.sent, u.starts = part+1, append(u.starts, next)
		u.window.Sent(r.Owner.Now(), 1)
	}))
}

func (r *Replica) receiveBaseAck(from uint64, in *wire.Reader) {
	id, part, verdict := in.Uint(), in.Uint(), in.Uint()
	r.noteStock(from, in)
	u := r.sealing.upload
	switch {
	case u == nil || u.upload != id || in.Err() != nil:
	case verdict != baseStored:
		r.endUpload(verdict == baseInstalled)
	// The last part stays unanswered until the base is installed, so that a loss of that answer has it sent again.
	case part < u.sent && (!u.ended || part+1 < u.sent):
		for u.heardAt = r.Owner.Now(); u.acked <= part; u.acked, u.starts = u.acked+1, u.starts[1:] {
			u.window.Answered(u.heardAt, r.copyLimits())
		}
	}
}

// uploadsFrom is the index after which a base under way will need the log.
func (r *Replica) uploadsFrom() uint64 {
	if u := r.sealing.upload; u != nil {
		return u.Index
	}
	return math.MaxUint64
}

package replica

import (
	"encoding/binary"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A base comes to a blind replica in parts, which fill its spare area. One write of the log's metadata then switches
// areas, and only after that is the log trimmed. So the replica always has a whole base, and every entry since.

// manifest describes a base.
type manifest struct {
	Position
	// upload is drawn for each image that is sent, and key has sealed all its parts.
	upload uint64
	key    seal.KeyID
	// audience is the fingerprint of those who can open the base and every entry after it, or 0 if that is not known.
	audience     uint64
	parts, bytes uint64
}

func (m *manifest) append(dst []byte) []byte {
	return wire.AppendUints(m.Position.append(dst), m.upload, uint64(m.key), m.audience, m.parts, m.bytes)
}

func readManifest(in *wire.Reader) manifest {
	return manifest{Position: readPosition(in), upload: in.Uint(), key: seal.KeyID(in.Uint()), audience: in.Uint(), parts: in.Uint(), bytes: in.Uint()}
}

func (m *manifest) label(part uint64, last bool) seal.Label {
	return seal.Base(m.Index, m.Term, m.upload, part, last)
}

func manifestKey(area byte) []byte { return []byte{area, 0xff} }

func partKey(area byte, part uint64) []byte { return binary.BigEndian.AppendUint64([]byte{area}, part) }

// arrival is a base that is filling the spare area. Its parts and bytes count what has come.
type arrival struct {
	manifest
	total int64
	// switching is set from when the base is whole until the switch is on disk.
	switching bool
}

// Base returns where a blind replica's base stands. It is zero until one is synced.
func (r *Replica) Base() Position { return r.vault.base.Position }

// What a blind replica says of a part.
const (
	baseRefused = iota
	baseStored
	baseInstalled
)

// receiveBasePart takes a part with the manifest so far. There, parts is the number of this one, and bytes is about the size of all.
func (r *Replica) receiveBasePart(from uint64, in *wire.Reader) {
	term, head, last, sealed := in.Uint(), readManifest(in), in.Bool(), in.Bytes()
	v := &r.vault
	answer := func(verdict uint64) {
		message := wire.AppendUints(r.Owner.Message(64), kindBaseAck, head.upload, head.parts, verdict)
		r.Owner.SendTo(from, r.appendStock(message), false)
	}
	repeats := v.arriving != nil && v.arriving.upload == head.upload
	switch {
	case in.Err() != nil:
		return
	case head.upload == v.base.upload:
		answer(baseInstalled)
		return
	case repeats && head.parts < v.arriving.parts:
		r.enqueue(func() error { return nil }, func() { answer(baseStored) })
		return
	case repeats && head.parts > v.arriving.parts, !repeats && (head.parts != 0 || v.arriving != nil && v.arriving.switching),
		term < r.meta.term, v.outline == nil, !v.hasKey(sealed):
		answer(baseRefused)
		return
	case !repeats && r.declines(int64(head.bytes), func() { answer(baseRefused) }):
		return
	}
	state, area := r.Storage.State, spareArea(r.meta.area)
	var changes []disk.Change
	if !repeats {
		v.arriving, changes = &arrival{total: int64(head.bytes)}, []disk.Change{clearArea(area)}
	}
	a := v.arriving
	stored := a.bytes + uint64(len(sealed))
	if r.outgrows(&incoming{bytes: int64(a.bytes), total: a.total}, len(sealed)) {
		v.arriving = nil
		answer(baseRefused)
		return
	}
	a.manifest = head
	a.parts, a.bytes = head.parts+1, stored
	if changes = append(changes, disk.Change{Key: partKey(area, head.parts), Value: sealed}); last {
		changes = append(changes, disk.Change{Key: manifestKey(area), Value: a.append(nil)})
	}
	r.enqueue(func() error { return state.Write(changes) }, func() {
		switch {
		case v.arriving != a:
			answer(baseRefused)
		case last:
			r.offerBase(from, term, answer)
		default:
			answer(baseStored)
		}
	})
}

// offerBase shows a whole base to Raft. That starts the log afresh from it, or else finds it in the log, and commits so far.
func (r *Replica) offerBase(from, term uint64, answer func(verdict uint64)) {
	a := r.vault.arriving
	snapshot := &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(a.Index), Term: new(a.Term), ConfState: r.blindConf()}}
	r.step(&pb.Message{Type: pb.MsgSnap.Enum(), From: &from, To: new(r.meta.replicaID), Term: &term, Snapshot: snapshot})
	r.Advance()
	switch {
	case a.switching:
	case a.Index <= r.meta.commit && a.Index >= r.vault.base.Index:
		r.write(disk.Batch{}, r.switchBase(false))
	default:
		r.vault.arriving = nil
		answer(baseRefused)
		return
	}
	r.write(disk.Batch{}, func() { answer(baseInstalled) })
}

// switchBase points the metadata at the base that has arrived, and returns what to do once that is on disk.
func (r *Replica) switchBase(restartsLog bool) (then func()) {
	v, old := &r.vault, r.meta.area
	a := v.arriving
	a.switching, r.meta.area, r.meta.blindness = true, spareArea(old), blindWithBase
	return func() {
		v.base, v.arriving, v.inherited, r.checkpoint = a.manifest, nil, false, a.Position
		if restartsLog {
			r.log.reset(a.Position)
		}
		changes, own := []disk.Change{clearArea(old)}, v.envelopes[a.key]
		for _, id := range v.keysInOrder() {
			if a.audience != 0 && v.envelopes[id].Before(own) { // Nothing after such a base has an earlier key.
				delete(v.envelopes, id)
				changes = append(changes, disk.Change{Key: envelopeKey(id)})
			}
		}
		state := r.Storage.State
		r.enqueue(func() error { return state.Write(changes) }, nil)
	}
}

// clearSpare deletes what a crash has left beside the base, which may be the state from when the replica could read.
func (r *Replica) clearSpare() {
	r.enqueue(emptying(r.Storage.State, spareArea(r.meta.area)), nil)
}

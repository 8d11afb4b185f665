package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A snapshot for a follower that commits wait for is thin: it leaves out the segments of the backlog that the follower
// has never had. That one then acknowledges entries at once, and fetches the segments later. See journal/segments.md.
//
// A disk that has acknowledged an entry counts as a copy of its values, and a snapshot replaces all that the disk has.
// So the follower first applies all of its log that is committed, and then says how far each stream has come.
// What it has had is left out too, and it moves that over from its own state before it takes the snapshot.

const (
	// An offer says where so many terms have ended. A follower from before those gets a whole snapshot.
	offeredTerms = 256
	// Values take at most about logExpansion times as much in a backlog as in the log.
	logExpansion = 8
)

// mayThin reports whether copies of a state may be thin. A remote holder may be unable to supply segments.
// Before QueuedSince, a replica needs them to apply a deploy.
// The end of a joint state counts on what the new holders have said that they have.
func mayThin(l *ledger.Ledger) bool {
	_, remote := l.View.RemoteHolder()
	return l.View.Version >= ledger.QueuedSince && remote == 0 && len(l.View.Holders.Outgoing) == 0
}

// worthThinning reports whether a thin snapshot may be smaller than so much missed log. Its follower's answer will show.
func (r *Replica) worthThinning(missed int64) bool {
	stored, keyed := r.ledger.StoredBytes(), r.ledger.KeyedBytes()
	return mayThin(r.ledger) && stored-keyed > int64(r.ChunkBytes) && missed > max(keyed, stored/logExpansion)
}

// outgrowsThin reports whether what is left of a replay should give way to a thin snapshot.
func (r *Replica) outgrowsThin(p *catchUp) bool {
	return p.held != nil && r.mayShortcut(p.held.GetIndex()+1) && !slices.Contains(r.shortcuts, p.replicaID) &&
		r.worthThinning(r.log.bytesAfter(p.held.GetIndex()))
}

// appendThinOffer adds what a follower needs to find out how much of its log is committed.
func (r *Replica) appendThinOffer(offer []byte, out *outgoing) []byte {
	if out.small || !mayThin(r.ledger) {
		return offer
	}
	return r.ledger.TermsSince(r.ledger.Term - min(r.ledger.Term, offeredTerms)).Append(offer)
}

// openOffer is one that may become thin, and has yet to be answered.
type openOffer struct {
	*incoming
	terms  ledger.Terms
	answer func(bool, ...byte)
}

// pollOffer answers it once the ledger has caught up with the log.
func (r *Replica) pollOffer() {
	defer r.guard()
	o := r.unanswered
	if o == nil {
		return
	}
	if r.incoming != o.incoming {
		r.unanswered = nil
		o.answer(false)
		return
	}
	committed, known := r.learnCommitted(o.from, o.terms)
	l := r.Ledger()
	if !known || l != nil && l.Index < min(committed, r.meta.commit) {
		return
	}
	var own standing
	if l != nil {
		own.applied = l.Index
		if l.Index >= committed && l.Term >= o.terms.Since && l.View.Version >= ledger.QueuedSince && r.hasRoomForSegments(o.incoming) {
			own.heads, o.thinAt = l.Heads(), r.End()
			if own.keeps = !l.LacksSegments() && r.Dissent().Index == 0; own.keeps {
				o.kept = own.heads
			}
		}
	}
	r.unanswered = nil
	r.survey(o.incoming, nil, nil, func(ok bool, held ...byte) { o.answer(ok, own.append(held)...) })
}

// hasRoomForSegments is false for a disk that they might not fit on beside its headroom, since its replica could then neither lead nor let another.
// Otherwise it has that room promised.
func (r *Replica) hasRoomForSegments(in *incoming) bool {
	if credit.Fits(r.promise(in.total)+credit.Headroom/2, r.room.free) {
		return true
	}
	r.promise(r.ledger.LackedBytes())
	return false
}

// keepOwn adds to a complete snapshot the values that this replica has had, a chunk in each job, and reports whether it could.
func (r *Replica) keepOwn(in *incoming, copied *ledger.Ledger, then func(kept bool)) {
	wants := slices.DeleteFunc(copied.Wants(), func(want ledger.Want) bool { return want.First > in.kept[want.Flow] })
	if len(wants) == 0 {
		then(true)
		return
	}
	supplied, room := map[uint64][]record.Chunk{}, r.ChunkBytes
	for own := r.Ledger(); own != nil && room > 0 && len(wants) > 0; wants = wants[1:] {
		for _, chunk := range own.Supply(wants[0], room) {
			supplied[wants[0].Flow], room = append(supplied[wants[0].Flow], chunk), room-chunk.Size()
		}
	}
	filling := copied.BeginFilling(supplied)
	if filling == nil || r.Err() != nil || r.outgrows(in, r.ChunkBytes-room) {
		r.incoming = nil
		then(false)
		return
	}
	in.sources |= r.meta.sources
	state := r.Storage.State
	r.enqueue(func() error { return filling.Write(state) }, func() {
		if copied.EndFilling(filling); r.incoming == in {
			r.keepOwn(in, copied, then)
		} else {
			then(false)
		}
	})
}

// outdates reports whether the log has changed since a snapshot was told what it may leave out.
func (r *Replica) outdates(in *incoming, copied *ledger.Ledger) bool {
	if !copied.LacksSegments() {
		return false
	}
	r.Advance()
	return in.thinAt != r.End()
}

// standing is what a follower has answered to an offer that may become thin.
type standing struct {
	applied uint64
	// heads is nil if it takes no thin snapshot.
	heads ledger.Heads
	// keeps says that it will supply the values up to those itself.
	keeps bool
}

func (s standing) append(dst []byte) []byte {
	return s.heads.Append(wire.AppendBool(wire.AppendBool(wire.AppendUints(dst, s.applied), s.heads != nil), s.keeps))
}

func readStanding(in *wire.Reader) *standing {
	applied, takesThin, keeps, heads := in.Uint(), in.Bool(), in.Bool(), ledger.ReadHeads(in)
	switch {
	case in.Err() != nil:
		return nil
	case !takesThin:
		heads = nil
	}
	return &standing{applied, heads, keeps}
}

// thin makes the image for a follower that commits wait for. It goes back to the log if that is smaller still.
func (r *Replica) thin(out *outgoing, a *attempt) {
	var size int64
	var thin *Image
	r.readImage(out, func() (err error) {
		thin, size, err = out.image.without(a.standing)
		return err
	}, func() {
		applied := a.standing.applied
		if out.attempt == a && out.shortcut && r.log.base <= applied && applied <= r.log.last() && r.log.bytesAfter(applied) < size {
			r.closeSnapshot(out.replicaID)
			r.node.ReportSnapshot(out.replicaID, raft.SnapshotFailure)
			// Raft would start again from what it knows to match. What a follower has applied does, and is committed already.
			r.step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: &out.replicaID, To: new(r.meta.replicaID), Term: new(r.leading), Index: &applied})
			return
		}
		a.image, a.standing = thin, nil
		r.sendPages(out)
	})
}

// without returns a view of the image that lacks what a follower can do without, and about how much that one has to write before it counts.
func (i *Image) without(follower *standing) (thin *Image, size int64, err error) {
	l, err := ledger.Open(i.snapshot, i.area)
	if err != nil {
		return nil, 0, err
	}
	if size = l.StoredBytes(); follower.heads == nil || !mayThin(l) {
		return i, size, l.Err()
	}
	changes, saved := l.LeaveOut(follower.heads)
	if follower.keeps {
		changes, _ = l.LeaveOut(nil)
	}
	state := &patched{base: i.snapshot}
	if err := state.Write(changes); err != nil {
		return nil, 0, err
	}
	return &Image{snapshot: state, area: i.area}, size - saved, l.Err()
}

// thinNeeded offers a whole snapshot anew once commits have come to wait for it. What has arrived of the state stays.
func (r *Replica) thinNeeded() {
	for _, out := range slices.Clone(r.outgoing) {
		a := out.attempt
		if a == nil || a.image == nil || a.standing == nil || a.standing.heads == nil || len(a.rest) == 0 {
			continue
		}
		if !r.commitsWithout(out.replicaID) && r.worthThinning(r.ledger.StoredBytes()-a.bytes) {
			out.attempt, out.shortcut = r.newAttempt(), false
			r.offer(out)
		}
	}
}

package replica

import (
	"cmp"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// incoming is a snapshot that is filling the spare area.
type incoming struct {
	from, term, id uint64
	next           uint64
	bytes, total   int64
	// logged is where the log ended at the last page.
	logged  uint64
	sources Kin
	ledger  *ledger.Ledger
	// thinAt is where the log ended when the sender was told what it may leave out.
	thinAt Position
	// unstored bytes wait for the disk, and owed, unless nil, answers the newest of their chunks.
	unstored int
	owed     func(bool, ...byte)
	// kept, unless it is nil, says up to where this replica has promised to supply the values.
	kept ledger.Heads
}

// Installing reports whether the replica lacks the state, or is too far behind to do without a snapshot.
func (r *Replica) Installing() bool {
	if r.Blind() {
		return r.vault.base.Index == 0
	}
	return r.Ledger() == nil || r.receiving()
}

// receiving reports whether a snapshot is under way. A leader that steps down drops its own without a word,
// and one that has gone on to append needs none.
func (r *Replica) receiving() bool {
	return r.incoming != nil && (r.installing || r.incoming.term >= r.meta.term && r.log.last() <= r.incoming.logged)
}

// Copying returns the bytes received so far of a snapshot, and about how many it has.
func (r *Replica) Copying() (bytes, total int64) {
	if a := r.vault.arriving; a != nil {
		return int64(a.bytes), max(a.total, int64(a.bytes))
	}
	if !r.receiving() {
		return 0, 0
	}
	return r.incoming.bytes, max(r.incoming.total, r.incoming.bytes)
}

// IsPage reports whether a message is part of a snapshot.
func IsPage(message []byte) bool {
	in := wire.NewReader(message)
	kind := in.Uint()
	return kind == kindPage || kind == kindBasePart
}

// MissedPage tells a replica that a page came before its greeting, as a small snapshot can. It would wait for the answer for ever.
func (r *Replica) MissedPage(from uint64) {
	r.Owner.SendTo(from, wire.AppendUints(r.Owner.Message(1), kindMissedPage), false)
}

func (r *Replica) receivePage(from uint64, in *wire.Reader) {
	term, id, number := in.Uint(), in.Uint(), in.Uint()
	answer := func(ok bool, held ...byte) {
		message := wire.AppendUints(r.Owner.Message(32+len(held)), kindPageAck, term, id, number)
		r.Owner.SendTo(from, append(wire.AppendBool(message, ok), held...), false)
	}
	r.pagedAt, r.spareEmpty = r.log.last(), false
	switch current, offer := r.incoming, (Position{id, term}); {
	case number == 0 && !r.installing && term >= r.meta.term && r.offered.Before(offer):
		total := int64(in.Uint())
		if r.offered = offer; r.declines(total, func() { answer(false) }) {
			return
		}
		r.incoming = &incoming{from: from, term: term, id: id, next: 1, total: total, logged: r.log.last()}
		follows := in.Bool()
		if in.More() {
			r.incoming.sources = Kin(in.Uint())
		}
		if in.More() {
			r.unanswered = &openOffer{r.incoming, ledger.ReadTerms(in), answer}
		} else if !follows {
			r.survey(r.incoming, nil, nil, answer)
		}
	case current == nil || current.term != term || current.id != id || number > current.next:
		answer(false)
	case number == current.next:
		current.logged = r.log.last()
		if next := readChunk(in); r.outgrows(current, len(next.pairs)) {
			answer(false)
		} else {
			r.storeChunk(current, next, answer)
		}
	}
}

// giveUpCopy returns the deletion of what snapshots have left in the spare area, once the log has gone on without them.
// Until then another could carry on from it.
func (r *Replica) giveUpCopy() (work func() error) {
	if r.spareEmpty || r.log.last() <= max(r.loaded, r.pagedAt) {
		return func() error { return nil }
	}
	r.incoming, r.spareEmpty = nil, true
	return emptying(r.Storage.State, spareArea(r.meta.area))
}

// emptying returns work that deletes whatever an area has.
func emptying(state disk.State, area byte) (work func() error) {
	return func() error {
		left := false
		lo, hi := span{}.bounds(area)
		if err := state.Scan(lo, hi, func(_, _ []byte) bool { left = true; return false }); err != nil || !left {
			return err
		}
		return state.Write([]disk.Change{clearArea(area)})
	}
}

// survey tells the sender what earlier copies have left in the spare area, after adding the spans
// from a key on. It reads one for each job, so that a newer copy or a stop need not wait for all.
func (r *Replica) survey(current *incoming, from, held []byte, answer func(bool, ...byte)) {
	state, area := r.Storage.State, spareArea(r.meta.area)
	var found span
	r.enqueue(func() (err error) {
		spare := &Image{snapshot: state.Snapshot(), area: area}
		defer spare.Close()
		found, _, err = spare.measure(span{from: from}, r.ChunkBytes)
		return err
	}, func() {
		switch held = found.appendHeld(held); {
		case r.incoming != current:
			answer(false)
		case found.to == nil:
			answer(true, held...)
		default:
			r.survey(current, found.to, held, answer)
		}
	})
}

// pages is the chunks of a snapshot that share one write. The last has the answer.
type pages struct {
	of      *incoming
	changes []disk.Change
	bytes   int
	last    bool
	answer  func(bool, ...byte)
}

// So many chunks may be answered before they are stored. The sender's window then times the link and not the disk, and each write is large.
// Only the last answer promises anything, since a snapshot that carries on begins with a survey.
const gatheredChunks = 8

func (r *Replica) storeChunk(current *incoming, p chunk, answer func(bool, ...byte)) {
	current.next++
	current.bytes += int64(p.skipped + len(p.pairs))
	most := gatheredChunks * r.ChunkBytes
	gathers := !r.Owner.Strain().Shared && credit.Fits(r.scaled(int64(ampleRoom*most)), r.room.free)
	batch, area := &pages{of: current}, spareArea(r.meta.area)
	joins := gathers && len(r.jobs) > 0 && r.jobs[len(r.jobs)-1].pages != nil && r.jobs[len(r.jobs)-1].pages.of == current
	if joins {
		batch = r.jobs[len(r.jobs)-1].pages
	}
	if p.stale != nil {
		batch.changes = append(batch.changes, p.stale.deletion(area))
	}
	batch.changes, batch.last, batch.answer = appendPage(batch.changes, area, p.pairs), p.last, answer
	batch.bytes, current.unstored = batch.bytes+len(p.pairs), current.unstored+len(p.pairs)
	if gathers && !p.last {
		current.owed = answer
		r.answerEarly(current)
	}
	if !joins {
		r.storePages(batch, area)
	}
}

func (r *Replica) answerEarly(current *incoming) {
	if current.owed != nil && current.unstored <= gatheredChunks*r.ChunkBytes {
		current.owed(true)
		current.owed = nil
	}
}

func (r *Replica) storePages(batch *pages, area byte) {
	state, current := r.Storage.State, batch.of
	var copied *ledger.Ledger
	r.enqueueJob(job{pages: batch, work: func() (err error) {
		if err = state.Write(batch.changes); err == nil && batch.last {
			copied, err = ledger.OpenUpTo(cmp.Or(r.Newest, version.Newest), state, area)
		}
		return err
	}, then: func() {
		switch current.unstored -= batch.bytes; {
		case r.incoming != current:
			batch.answer(false)
		case batch.last:
			r.keepOwn(current, copied, func(kept bool) {
				if kept {
					r.offerSnapshot(current, copied, batch.answer)
				} else {
					batch.answer(false)
				}
			})
		default:
			batch.answer(true)
			r.answerEarly(current)
		}
	}})
}

// offerSnapshot shows a complete snapshot to Raft, which takes it unless the log has caught up meanwhile.
func (r *Replica) offerSnapshot(in *incoming, copied *ledger.Ledger, answer func(bool, ...byte)) {
	if r.outdates(in, copied) {
		r.incoming = nil
		answer(false)
		return
	}
	in.ledger = copied
	snapshot := snapshotOf(copied)
	// Raft takes no snapshot that lacks its receiver, as a base from before this replica's time does. The log will add it again.
	if conf := snapshot.Metadata.ConfState; !copied.View.Holders.Has(r.meta.replicaID) && r.blinded(in.from) {
		conf.Learners = append(conf.Learners, r.meta.replicaID)
	}
	r.step(&pb.Message{Type: pb.MsgSnap.Enum(), From: &in.from, To: new(r.meta.replicaID), Term: &in.term, Snapshot: snapshot})
	r.Advance()
	if !r.installing {
		r.incoming = nil
		answer(true)
		return
	}
	// The leader hears of the end only after the switch, so that it does not start another copy.
	last := &r.writes[len(r.writes)-1]
	switched := last.then
	last.then = func() {
		if switched != nil {
			switched()
		}
		answer(true)
	}
}

// installSnapshot points the metadata at the snapshot, and returns what to do once that is on disk.
func (r *Replica) installSnapshot() (then func()) {
	copied, old := r.incoming.ledger, r.meta.area
	r.installing, r.meta.area, r.meta.hasState, r.meta.sources = true, spareArea(old), true, r.incoming.sources
	r.doubtSources(copied)
	// Entries that were still waiting are in the snapshot, and must not change Raft's holders again.
	applies := r.applies
	r.applies = nil
	return func() {
		r.abandonCheckpoints()
		r.inspected, r.agreedTo = Inspected{}, record.Inspect{}
		r.ledger, r.checkpoint, r.incoming, r.installing = copied, Position{copied.Index, copied.Term}, nil, false
		for _, request := range applies {
			r.respond(request.Responses)
		}
		r.log.reset(r.checkpoint)
		state := r.Storage.State
		r.enqueue(func() error { return state.Write([]disk.Change{clearArea(old)}) }, nil)
	}
}

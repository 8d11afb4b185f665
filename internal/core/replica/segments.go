package replica

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/flight"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A replica that lacks segments asks one other at a time for them. That needs no leader, since it may have the only log
// that can win, and may not run the Body until it is whole. Asks and answers both say what is committed: the other may have yet to apply
// the values, or may have applied the entry that lets them go.
//
// Neither has to take part in Raft. Survivors that have rebooted or been moved may never do so again, and a recovery needs all that they have.

const (
	// An ask is given up after firstPatience, which doubles up to replayPatience, or after twice what the last took.
	firstPatience = time.Second
	// fetchPause follows an answer that had nothing.
	fetchPause = probeInterval
)

// segmentFetcher brings the segments that a thin snapshot has left out.
type segmentFetcher struct {
	// source is the replica that was asked last. It is asked again for as long as it supplies values.
	source   uint64
	supplies bool
	// asks counts them. The last was made at askedAt, and is awaited until answered or until fetchDue.
	asks              uint64
	awaited           bool
	askedAt, fetchDue time.Duration
	askPatience       time.Duration
	askWindow         flight.Window
	// sourcesTerm is the earliest in which a source has been seen to stand.
	sourcesTerm uint64
	filling     bool
	// promised is the last that promise was given.
	promised int64
	aside    aside
}

// LacksSegments reports whether the replica is no copy of some waiting values, though it has acknowledged later entries.
func (r *Replica) LacksSegments() bool { return r.Ledger() != nil && r.ledger.LacksSegments() }

// CanPassOn reports whether it lacks some, and could still bring others up to its log, as Raft's leader. A blind one needs a whole state.
func (r *Replica) CanPassOn() bool { return r.LacksSegments() && mayThin(r.ledger) }

// fetching returns the ledger that lacks segments, or nil. A disk that may not be used fetches them too, for a recovery.
func (r *Replica) fetching() *ledger.Ledger {
	l := r.Ledger()
	if r.ledger == nil {
		l = r.aside.sound()
	}
	if l == nil || !l.LacksSegments() {
		return nil
	}
	return l
}

// LackedBytes is about the size of the waiting values that the disk has yet to fetch.
func (r *Replica) LackedBytes() int64 {
	if l := r.fetching(); l != nil {
		return l.LackedBytes()
	}
	return 0
}

// mayFetch is false during a drain, which would take most of what is fetched. Without a leader there is none.
func (r *Replica) mayFetch() bool { return !r.applyLater }

func (r *Replica) fetchUnits() int {
	return min(max(r.askWindow.Size()/flight.Narrowest, r.firstUnits()), chunkUnits)
}

func (r *Replica) fetchBytes() int { return r.fetchUnits() * max(r.ChunkBytes/chunkUnits, 1) }

// promise tells the disk's other replicas how much this one has yet to fetch, and returns the room that all their fetches need.
func (r *Replica) promise(bytes int64) (all int64) {
	if r.promised = bytes; r.Storage.Promise != nil {
		bytes += r.Storage.Promise(bytes)
	}
	return r.scaled(bytes)
}

func (r *Replica) pollSegments(now time.Duration) (next time.Duration) {
	r.lookAside()
	l := r.fetching()
	if r.promised != 0 && l == nil && !r.receiving() {
		r.promise(0)
	}
	if l == nil || r.installing || r.filling {
		return never
	}
	if now < r.fetchDue && (!r.awaited || r.Owner.Supplies(r.source)) {
		return r.fetchDue
	}
	if r.awaited {
		r.awaited, r.supplies, r.askWindow = false, false, flight.Window{}
		r.askPatience = min(2*max(r.askPatience, firstPatience), replayPatience)
	}
	if !r.chooseSource(l.View.Holders) || !r.mayFetch() {
		return never
	}
	// The headroom is for all Bodies to go on with, so only fetches that can end may use any of it.
	if all := r.promise(l.LackedBytes()); r.room.short() && !credit.Fits(all, r.room.free) || !r.fits(2*r.fetchBytes()) {
		r.fetchDue = now + crampedDelay
		return r.fetchDue
	}
	r.asks, r.awaited, r.askedAt, r.fetchDue = r.asks+1, true, now, now+max(r.askPatience, firstPatience)
	since := l.Term
	if r.sourcesTerm != 0 {
		since = min(since, r.sourcesTerm)
	}
	ask := wire.AppendUints(r.Owner.Message(256), kindAskSegments, r.Boot, r.asks, uint64(r.fetchBytes()), l.Term)
	ask = l.TermsSince(since).Append(ask)
	for _, want := range l.Wants() {
		ask = want.Append(ask)
	}
	r.askWindow.Sent(now, flight.Narrowest*r.fetchUnits())
	r.Owner.SendTo(r.source, ask, false)
	return r.fetchDue
}

// chooseSource goes round the replicas in reach, and reports whether there is any.
func (r *Replica) chooseSource(holders view.Holders) bool {
	if r.supplies && r.Owner.Supplies(r.source) {
		return true
	}
	others := slices.DeleteFunc(slices.Concat(holders.Voters, holders.Outgoing, holders.Learners), func(replicaID uint64) bool {
		return replicaID == r.meta.replicaID || !r.Owner.Supplies(replicaID)
	})
	if len(others) == 0 {
		return false
	}
	slices.Sort(others)
	next, _ := slices.BinarySearch(others, r.source+1)
	r.source = others[next%len(others)]
	return true
}

// supplySegments answers an ask with as much as this replica has, up to the size that it names.
func (r *Replica) supplySegments(to uint64, in *wire.Reader) {
	boot, ask, room, term, terms := in.Uint(), in.Uint(), min(in.Small(), r.ChunkBytes), in.Uint(), ledger.ReadTerms(in)
	var wants []ledger.Want
	for in.More() {
		wants = append(wants, ledger.ReadWant(in))
	}
	if in.Err() != nil {
		return
	}
	r.learnCommitted(to, terms)
	answer := wire.AppendUints(r.Owner.Message(256), kindSegments, boot, ask)
	// A state that is in question is passed on to nobody.
	if !r.held || r.leading == 0 {
		l := r.Ledger()
		supplied := appendSupplied(nil, l, wants, room)
		if len(supplied) == 0 && r.node == nil {
			l = r.readAside(terms)
			supplied = appendSupplied(nil, l, wants, room)
		}
		if l != nil && l.Err() == nil {
			answer = append(l.TermsSince(term).Append(wire.AppendUints(answer, uint64(r.sourcesOfCopy()), l.Term)), supplied...)
		}
	}
	if r.Err() == nil {
		r.Owner.SendTo(to, answer, true)
	}
}

// appendSupplied adds about so many bytes of what is wanted from a ledger, which may be nil.
func appendSupplied(dst []byte, l *ledger.Ledger, wants []ledger.Want, room int) []byte {
	for ; l != nil && len(wants) > 0 && room > 0; wants = wants[1:] {
		for _, chunk := range l.Supply(wants[0], room) {
			dst = append(chunk.AppendHeader(wire.AppendUints(dst, wants[0].Flow)), chunk.Values...)
			room -= chunk.Size()
		}
	}
	return dst
}

// IsForSegments reports whether a message asks for segments, or answers that.
func IsForSegments(message []byte) bool {
	in := wire.NewReader(message)
	kind := in.Uint()
	return kind == kindAskSegments || kind == kindSegments
}

func (r *Replica) receiveSegments(from uint64, in *wire.Reader) {
	if boot, ask := in.Uint(), in.Uint(); !r.awaited || from != r.source || boot != r.Boot || ask != r.asks {
		return
	}
	now, limits := r.Owner.Now(), r.copyLimits()
	limits.Widest = flight.Narrowest * chunkUnits
	r.askWindow.Answered(now, limits)
	r.awaited, r.supplies, r.fetchDue, r.askPatience = false, false, now+fetchPause, min(2*(now-r.askedAt), replayPatience)
	sources, term, terms := Kin(in.Uint()), in.Uint(), ledger.ReadTerms(in)
	supplied := map[uint64][]record.Chunk{}
	for in.More() {
		flow := in.Uint()
		supplied[flow] = append(supplied[flow], record.ReadChunk(in))
	}
	if in.Err() != nil {
		return
	}
	if r.sourcesTerm == 0 || term < r.sourcesTerm {
		r.sourcesTerm = term
	}
	if r.learnCommitted(from, terms); r.ledger == nil {
		r.readAside(terms)
	}
	if l := r.fetching(); l != nil && !r.installing {
		r.fill(l, supplied, sources)
	}
}

func (r *Replica) fill(l *ledger.Ledger, supplied map[uint64][]record.Chunk, sources Kin) {
	filling := l.BeginFilling(supplied)
	if filling == nil {
		return
	}
	if r.meta.sources|sources != r.meta.sources {
		r.meta.sources |= sources
		r.write(disk.Batch{}, nil)
	}
	r.filling, r.supplies, r.fetchDue = true, true, 0
	state := r.Storage.State
	r.enqueue(func() error { return filling.Write(state) }, func() {
		r.filling = false
		l.EndFilling(filling)
	})
}

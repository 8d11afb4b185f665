package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/invariant"
)

const (
	// checkpointDelay bounds how long applied entries stay only in the log, unless they are a trickle.
	checkpointDelay = time.Minute
	trickleDelay    = time.Hour
	// On a disk that is short of room they are crampedDelay apart, since only they free what has been read.
	crampedDelay = time.Second
	// checkpointEntries bounds the replay after a restart when entries are small.
	checkpointEntries = 20_000
	// lightStretch times as much log may pass between checkpoints that have little to write.
	lightStretch = 4
	// In a flood, checkpoints come floodGap apart, or after floodStretch times as much log.
	floodGap     = time.Second
	floodStretch = 12
	// While little is stored, passingStretch times as much may wait in memory, since it is likely to be on its way out.
	passingStretch = 3
	// A checkpoint may hold 1/storedShare of the state, up to that same stretch.
	storedShare = 16
	// A remote holder puts no checkpoint off that would free remoteBytes of memory. An entry takes about indexBytes, here and in the store.
	remoteBytes, indexBytes = 64 << 10, 40
	// Applying pauses while this many checkpoints' worth of changes wait for the disk.
	maxCheckpointsBehind = 16
	// One may store unloggedStretch times its usual size beyond that log, as when doubts are retried. A store takes no larger write.
	unloggedStretch = 256
)

// checkpointer moves applied entries into the state store, so that the log can be trimmed.
type checkpointer struct {
	checkpoint    Position
	checkpointing bool
	checkpointDue time.Duration
	// floodUntil is floodGap after the last one began, and trickleUntil is trickleDelay after.
	floodUntil, trickleUntil time.Duration
	// unfitUntil is when a checkpoint that did not fit is measured again.
	unfitUntil time.Duration
	// staggered is set while the checkpoints come at moments of this replica's own.
	staggered bool
	// storedBytes is the size of the state and backlog at the last checkpoint, and keyedBytes that of the state.
	storedBytes, keyedBytes int64
	// piling is set if that checkpoint added to the backlog.
	piling  bool
	cramped bool
	// waiters run after the next checkpoint that begins, and served after the one that is under way.
	waiters, served []func()
	backups         []*awaitedImage
	// pagedAt is where the log ended at the last page of a snapshot, and spareEmpty is set if none has come since the spare area was cleared.
	pagedAt    uint64
	spareEmpty bool

	// jobs write to the state store one at a time, in order.
	jobs    []job
	working bool
	// era changes when the ledger is dropped, and with it the meaning of all earlier jobs.
	era int
}

type job struct {
	work func() error
	then func()
	era  int
	// logged is how far the log must be on disk first.
	logged uint64
	// pages is set if the job stores chunks of a snapshot.
	pages *pages
}

// enqueue runs work off the loop after all earlier jobs, and then on the loop if it succeeds.
func (r *Replica) enqueue(work func() error, then func()) {
	r.enqueueJob(job{work: work, then: then})
}

// enqueueAfter also waits until an entry is on disk.
func (r *Replica) enqueueAfter(index uint64, work func() error, then func()) {
	r.enqueueJob(job{work: work, then: then, logged: index})
}

func (r *Replica) enqueueJob(j job) {
	j.era = r.era
	r.jobs = append(r.jobs, j)
	r.work()
}

func (r *Replica) work() {
	if r.working || len(r.jobs) == 0 || r.jobs[0].logged > r.log.last() {
		return
	}
	next := r.jobs[0]
	r.jobs[0], r.jobs, r.working = job{}, r.jobs[1:], true
	var err error
	r.Owner.Go(func() { err = next.work() }, func() {
		r.working = false
		if r.fail(err); r.err != nil {
			return
		}
		defer r.guard()
		if next.era == r.era && next.then != nil {
			next.then()
		}
		r.work()
	})
}

func (r *Replica) abandonCheckpoints() {
	r.era++
	r.segmentFetcher = segmentFetcher{asks: r.asks, promised: r.promised}
	r.waiters, r.served = append(r.served, r.waiters...), nil
	r.checkpointing, r.checkpointDue, r.jobs, r.staggered = false, 0, nil, false
}

// afterCheckpoint calls f once the state store holds everything applied so far.
func (r *Replica) afterCheckpoint(f func()) { r.waiters = append(r.waiters, f) }

// unwritten is about how much has been applied since the last checkpoint.
func (r *Replica) unwritten() int {
	return int(r.log.bytesAfter(r.checkpoint.Index)-r.log.bytesAfter(r.ledger.Index)) + r.ledger.Unlogged()
}

// Congested reports whether the state store is too far behind for more entries to be applied.
func (r *Replica) Congested() bool {
	return r.ledger != nil && r.checkpointing && r.unwritten() > r.mostUnwritten()
}

func (r *Replica) mostUnwritten() int { return maxCheckpointsBehind * max(r.CheckpointBytes, 1<<20) }

// outgrown reports whether enough has been applied to be worth a checkpoint. While little of it
// stays in memory, only the replay after a restart grows, and waiting saves rewriting the same keys.
// A large store waits too: it compacts fewer files, and takes in less backlog that is about to go.
func (r *Replica) outgrown() bool {
	applied, enough := r.unwritten(), int(r.stagger(int64(r.CheckpointBytes)))
	return applied+r.ledger.UnusedBlobBytes() >= lightStretch*enough ||
		applied >= enough && int64(applied) >= r.rewrittenBytes()/storedShare && r.ledger.Held() >= enough/lightStretch
}

// rewrittenBytes is the part of what is stored for which larger checkpoints save work. A backlog that grows is only
// appended to, and a checkpoint is in memory four times over while it is written.
func (r *Replica) rewrittenBytes() int64 {
	if r.piling {
		return r.keyedBytes
	}
	return r.storedBytes
}

// flooded reports whether a checkpoint would follow the last too soon. Each stores the hot keys, and
// the values that are on their way to readers, which the next deletes. A backlog does not wait.
func (r *Replica) flooded(now time.Duration) bool {
	held := r.CheckpointBytes
	if r.storedBytes < int64(passingStretch*held) {
		held *= passingStretch
	}
	return now < r.floodUntil && r.unwritten()+r.ledger.UnusedBlobBytes() < floodStretch*r.CheckpointBytes && r.ledger.Held() < held
}

// trickling reports whether a checkpoint would free next to nothing. Even then it writes tens of
// KiB, which each minute would be more than a quiet Body's whole log.
func (r *Replica) trickling(now time.Duration) bool {
	if r.ledger.Remote() && r.ledger.Held()+indexBytes*int(r.ledger.Index-r.checkpoint.Index) >= remoteBytes {
		return false
	}
	little := r.CheckpointBytes / lightStretch
	return r.staggered && now < r.trickleUntil && r.unwritten() < little && r.storedBytes-r.ledger.StoredBytes() < int64(little) &&
		r.ledger.UnusedBlobBytes() == 0 && !slices.ContainsFunc(r.outgoing, (*outgoing).broken)
}

// stagger shortens the way to the first checkpoint by a random part. Bodies that start or return
// together would otherwise all write theirs at once, ever after, and stall the hosts that they share.
func (r *Replica) stagger(limit int64) int64 {
	const least, whole = 8, 64
	if r.staggered {
		return limit
	}
	return limit * (least + int64(r.Boot>>1%(whole-least+1))) / whole
}

// SetRoom says how much its disk lets a Body store, or 0 if that is unknown.
func (r *Replica) SetRoom(bytes int64) {
	r.cramped = bytes > 0 && bytes < 2*r.storedBytes+maxCheckpointsBehind*int64(r.CheckpointBytes)
}

func (r *Replica) pollCheckpoint(now time.Duration) (next time.Duration) {
	if r.Ledger() == nil || r.checkpointing || r.installing {
		return never
	}
	behind := r.ledger.Index - r.checkpoint.Index
	// Only a checkpoint closes a broken snapshot, whose image keeps the store from freeing any Body's space.
	if behind == 0 && len(r.waiters) == 0 && !slices.ContainsFunc(r.outgoing, (*outgoing).broken) {
		return never
	}
	if r.checkpointDue == 0 || now >= r.checkpointDue && r.trickling(now) && !r.cramped {
		r.checkpointDue = now + time.Duration(r.stagger(int64(checkpointDelay)))
	}
	if r.cramped {
		r.checkpointDue = min(r.checkpointDue, now+crampedDelay)
	}
	if now < r.checkpointDue && len(r.waiters) == 0 && behind < checkpointEntries && (!r.outgrown() || r.flooded(now) && !r.cramped) {
		return r.checkpointDue
	}
	// What waits in memory is safe in the log, and once it has been read the checkpoint will be small.
	if pages := r.ledger.Rewritten(); !r.fits(pages + r.ledger.Held()) {
		if now < r.unfitUntil {
			return r.unfitUntil
		}
		if r.ledger.Tidy(); !r.fits(pages + r.ledger.Unstored()) {
			r.checkpointDue, r.unfitUntil = now+crampedDelay, now+crampedDelay
			r.backUpFromLog()
			return r.checkpointDue
		}
	}
	checkpoint, waiters := r.ledger.BeginCheckpoint(), r.waiters
	if r.ledger.Err() != nil {
		return never
	}
	invariant.Check(checkpoint.ValueBytes() <= 2*int64(r.unwritten())+unloggedStretch*int64(r.CheckpointBytes), "a checkpoint stores what the log has brought, and no multiple of that")
	r.checkpointing, r.checkpointDue, r.waiters, r.staggered = true, 0, nil, len(waiters) == 0
	r.floodUntil = now + floodGap
	r.trickleUntil = now + trickleDelay
	r.served = waiters
	state, clearSpare := r.Storage.State, r.giveUpCopy()
	r.enqueueAfter(checkpoint.Index, func() error { return errors.Join(clearSpare(), checkpoint.Write(state)) }, func() {
		invariant.Check(r.checkpoint.Index <= checkpoint.Index && checkpoint.Index <= r.ledger.Index, "checkpoints advance, and hold only what is applied")
		r.checkpointing, r.checkpoint, r.served = false, Position{checkpoint.Index, checkpoint.Term}, nil
		r.ledger.EndCheckpoint(checkpoint)
		for _, waiter := range waiters {
			waiter()
		}
		r.trimLog()
	})
	return never
}

func (r *Replica) fits(bytes int) bool { return credit.StateFits(r.scaled(int64(bytes)), r.room.free) }

// LagBytes is how far a holder may fall behind before senders wait for it. Three times as much log is kept, for what is under way by then.
const LagBytes = 16 << 20

// trimLog drops what the checkpoint covers, but keeps what an absent holder has missed until
// that outweighs the state: past that point a snapshot is the cheaper way for it to catch up.
func (r *Replica) trimLog() {
	if r.installing {
		return // the log is about to be replaced
	}
	backlog := r.storedBytes - r.keyedBytes
	r.storedBytes, r.keyedBytes = r.ledger.StoredBytes(), r.ledger.KeyedBytes()
	r.piling = r.storedBytes-r.keyedBytes > backlog
	r.expireSnapshots()
	keep := max(r.ledger.KeepFrom, r.log.within(max(r.storedBytes, int64(r.KeptLogBytes))))
	if r.held || r.disputed { // nothing but the log may catch a holder up now
		keep = min(keep, r.log.within(3*LagBytes))
	}
	if r.aheadTo > r.log.base && r.node != nil { // Raft reads each entry once more, as if to apply it.
		keep = min(keep, r.node.BasicStatus().Applied)
	}
	r.log.trim(min(r.checkpoint.Index, keep, r.copiesFrom()))
}

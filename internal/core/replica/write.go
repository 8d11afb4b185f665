package replica

import (
	"github.com/hearthnet/bodyline/internal/core/probe"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/invariant"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// write is a batch on its way to the disk, with everything that must wait for it.
type write struct {
	began time.Duration
	// firstAt is when the write before it was done, if it had to wait for that.
	firstAt time.Duration
	// outrunAt is when the others had saved its first entry without it, or 0.
	outrunAt  time.Duration
	count     uint64
	term      uint64
	then      func()
	entries   []*pb.Entry
	responses []*pb.Message
}

// write saves the metadata as it stands, together with batch.
func (r *Replica) write(batch disk.Batch, then func()) *write {
	if len(r.meta.chain.Boots) == 0 {
		r.meta.chain = r.meta.chain.then(r.Boot)
	}
	boot := &r.meta.chain.Boots[len(r.meta.chain.Boots)-1]
	boot.Count++
	batch.Meta = r.meta.append(make([]byte, 0, 160), r.Witnesses)
	r.Witnesses.changed, r.witnessDue = false, 0
	r.writes = append(r.writes, write{began: r.Owner.Now(), count: boot.Count, term: r.meta.term, then: then})
	r.Storage.Log.Append(batch, func(err error) {
		r.log.finished.Add(1)
		at := time.Now()
		r.Owner.Post(func() { probe.Note("told", time.Since(at)); r.written(err) })
	})
	return &r.writes[len(r.writes)-1]
}

func (r *Replica) written(err error) {
	w := r.writes[0]
	r.writes = slices.Delete(r.writes, 0, 1)
	if len(r.writes) > 0 {
		r.writes[0].firstAt = r.Owner.Now()
	}
	r.log.finished.Add(-1)
	if r.fail(err); r.err != nil {
		return
	}
	defer r.guard()
	r.synced, r.savedTerm = max(r.synced, w.count), max(r.savedTerm, w.term)
	r.rate(w)
	r.writeTime = max(r.Owner.Now()-w.began, r.writeTime-r.writeTime/4)
	if w.then != nil {
		w.then()
	}
	r.log.append(w.entries)
	r.unsyncedBytes -= dataBytes(w.entries)
	r.work()
	r.respond(w.responses)
}

// WriteTime is how long a write has lately taken, with the waits for a busy host before and after it.
func (r *Replica) WriteTime(now time.Duration) time.Duration {
	return min(max(r.writeTime, r.Stalled(now)), timing.MaxBackoff)
}

// Stalled reports for how long the disk has had a write to do, and finished none. One that only
// waits for a busy loop to hear of it is finished.
func (r *Replica) Stalled(now time.Duration) time.Duration {
	if r.vault.covering { // The log waits for the state store.
		return now - r.vault.coveringAt
	}
	if len(r.writes) > 0 && r.log.finished.Load() == 0 {
		return now - max(r.writes[0].began, r.writes[0].firstAt)
	}
	return 0
}

// store carries out Raft's request to write.
func (r *Replica) store(request *pb.Message) {
	r.noteChanges(request)
	voted := false
	if request.Term != nil {
		invariant.Check(request.GetTerm() >= r.meta.term, "the term never goes back")
		invariant.Check(request.GetTerm() > r.meta.term || r.meta.vote == 0 || request.GetVote() == r.meta.vote, "a replica votes once in a term")
		invariant.Check(request.GetCommit() >= r.meta.commit, "the commit index never goes back")
		voted = request.GetTerm() != r.meta.term || request.GetVote() != r.meta.vote
		r.meta.term, r.meta.vote, r.meta.commit = request.GetTerm(), request.GetVote(), request.GetCommit()
		r.noteCommit(r.meta.commit)
	}
	invariant.Check(len(request.Entries) == 0 || r.ledger == nil || request.Entries[0].GetIndex() > r.ledger.Index, "an applied entry is never replaced")
	switch {
	case voted || len(request.Entries) > 0 || request.Snapshot != nil:
		batch := disk.Batch{Entries: toDisk(request.Entries), Reset: request.Snapshot != nil}
		var then func()
		if batch.Reset && r.Blind() {
			then = r.switchBase(true)
		} else if batch.Reset {
			then = r.installSnapshot()
		}
		w := r.write(batch, then)
		r.unsyncedBytes += dataBytes(request.Entries)
		w.entries, w.responses = request.Entries, request.Responses
	case len(r.writes) > 0:
		// There is nothing new to sync, but the responses may speak of earlier writes.
		last := &r.writes[len(r.writes)-1]
		last.responses = append(last.responses, request.Responses...)
	default:
		r.respond(request.Responses)
	}
}

func (r *Replica) respond(responses []*pb.Message) {
	for _, response := range responses {
		if response.GetTo() == r.meta.replicaID {
			r.step(response)
		} else {
			r.send(response)
		}
	}
}

// WritingSince is when the oldest write that is under way began, if any is.
func (r *Replica) WritingSince() (began time.Duration, writing bool) {
	if len(r.writes) == 0 {
		return 0, false
	}
	return r.writes[0].began, true
}

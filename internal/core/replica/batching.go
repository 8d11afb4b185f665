package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// batchAppends at most are withheld from a follower at once.
const batchAppends = 16

// deferredBytes of entries at most are committed without the followers being told.
const deferredBytes = 16 << 10

// thrift spares a busy Body the rounds that no commit waits for. The followers race to save an entry.
// Enough of the winners to make a majority then get each entry at once, and the rest get them in
// batches. A remote holder that loses gets batches from a quiet Body too, since it serves hundreds.
// It only delays and joins messages, so it does not bear on safety.
type thrift struct {
	// remote is the remote holder's replica, or 0. It is spare from when the others win a race until a commit is late.
	remote uint64
	spare  bool
	// shared is set on a host with many busy Bodies, whose waves and commits take longer.
	shared bool
	// newest is the last entry to have been sent to anyone, and brisk says that it soon followed another.
	newest moment
	brisk  bool
	// race is the entry whose acknowledgements choose prompt, which is complete once patience is set.
	race     moment
	prompt   []uint64
	patience time.Duration
	// favourite has had the most clients waiting lately, by lead. It takes a lone winner's place if it finishes by closeBy.
	favourite uint64
	lead      int
	closeBy   time.Duration

	batches []batch
	// awaited is a withheld entry that is not known to be committed.
	awaited moment
	// told is the last commit that an append has carried.
	told moment
}

// moment is when an entry was first sent.
type moment struct {
	index uint64
	at    time.Duration
}

// batch is what has been withheld from one follower.
type batch struct {
	message        *pb.Message
	appends, bytes int
	// It is sent when due, or once a commit has been awaited for patience.
	due, patience time.Duration
}

// deferCommit has appends tell of small entries' commits in batches, since a follower applies them more cheaply together.
// That needs a later commit to come, so an append whose entries are all committed tells so at once.
func (t *thrift) deferCommit(m *pb.Message, now time.Duration, pressing bool) {
	if commit := m.GetCommit(); pressing || commit >= t.told.index+batchAppends || now >= t.told.at+timing.BatchTime {
		t.told = moment{commit, now}
	} else if commit > t.told.index && commit < m.GetIndex()+uint64(len(m.Entries)) {
		m.Commit = new(t.told.index)
	}
}

// withhold reports whether it has taken an append, which has entries, to send later.
func (t *thrift) withhold(m *pb.Message, now time.Duration, mostBytes int) bool {
	last := m.GetIndex() + uint64(len(m.Entries))
	if last > t.newest.index {
		t.brisk, t.newest = now-t.newest.at < timing.BatchTime/2 || t.shared && now-t.newest.at < timing.SharedBatchTime, moment{last, now}
		if t.race.index == 0 || now-t.race.at > timing.RaceInterval {
			t.race, t.prompt, t.patience = t.newest, t.prompt[:0], 0
		}
	}
	wait, patience := t.terms(m.GetTo())
	if wait == 0 || last < t.newest.index {
		return false
	}
	bytes := dataBytes(m.Entries)
	if i := t.find(m.GetTo()); i < 0 && bytes < mostBytes {
		m.Entries = slices.Clone(m.Entries) // the slice is Raft's
		t.batches = append(t.batches, batch{message: m, appends: 1, bytes: bytes, due: now + wait, patience: patience})
	} else if i < 0 || !t.batches[i].join(m, bytes, mostBytes) {
		return false
	}
	if t.awaited.index == 0 {
		t.awaited = t.newest
	}
	return true
}

// terms says for how long entries may be withheld from a follower, and how late a commit may be meanwhile.
func (t *thrift) terms(replicaID uint64) (wait, patience time.Duration) {
	switch {
	case t.spare && replicaID == t.remote:
		return timing.RemoteBatchTime, timing.RemoteHedge
	case !t.brisk || t.patience == 0 || slices.Contains(t.prompt, replicaID):
	case t.shared:
		return timing.SharedBatchTime, max(t.patience, timing.SharedHedge)
	case t.patience <= timing.MaxHedge:
		return timing.BatchTime, t.patience
	}
	return 0, 0
}

// sentUpTo is the end of the log, less what is being withheld from a replica.
func (t *thrift) sentUpTo(replicaID, last uint64) uint64 {
	if i := t.find(replicaID); i >= 0 {
		return t.batches[i].message.GetIndex()
	}
	return last
}

func (t *thrift) find(replicaID uint64) int {
	return slices.IndexFunc(t.batches, func(b batch) bool { return b.message.GetTo() == replicaID })
}

func (b *batch) join(m *pb.Message, bytes, mostBytes int) bool {
	held := b.message
	if b.appends == batchAppends || b.bytes+bytes > mostBytes || m.GetIndex() != held.GetIndex()+uint64(len(held.Entries)) {
		return false
	}
	held.Entries, held.Commit = append(held.Entries, m.Entries...), m.Commit
	b.appends, b.bytes = b.appends+1, b.bytes+bytes
	return true
}

// acknowledged notes that a voter has saved the log up to index. A majority needs so many followers.
func (t *thrift) acknowledged(replicaID, index uint64, needed int, now time.Duration) {
	if t.race.index != 0 && index >= t.race.index && t.patience == 0 && !slices.Contains(t.prompt, replicaID) {
		if t.prompt = append(t.prompt, replicaID); len(t.prompt) >= needed {
			t.patience, t.spare = 2*(now-t.race.at)+timing.MinHedge, !slices.Contains(t.prompt, t.remote)
			t.closeBy = now + (now-t.race.at)/2
		}
	} else if index >= t.race.index && t.patience != 0 && replicaID == t.favourite && needed == 1 && now <= t.closeBy {
		t.prompt[0] = replicaID
	}
}

func (t *thrift) favour(replicaID uint64) {
	const mostLead = 16
	if t.lead == 0 || replicaID == t.favourite {
		t.favourite, t.lead = replicaID, min(t.lead+1, mostLead)
	} else {
		t.lead--
	}
}

// release sends what has been withheld from a replica, which must precede any other message to it.
func (t *thrift) release(replicaID uint64, transmit func(*pb.Message)) {
	if i := t.find(replicaID); i >= 0 {
		transmit(t.batches[i].message)
		t.batches = slices.Delete(t.batches, i, i+1)
	}
}

// reset sends all that has been withheld, and has the followers race again.
func (t *thrift) reset(transmit func(*pb.Message)) {
	for _, b := range t.batches {
		transmit(b.message)
	}
	*t = thrift{shared: t.shared, newest: t.newest, remote: t.remote, favourite: t.favourite, lead: t.lead}
}

// poll gives up on the prompt followers if a commit is late, and ends the batches that are old.
func (t *thrift) poll(now time.Duration, committed uint64, transmit func(*pb.Message)) (next time.Duration) {
	if len(t.batches) == 0 || t.newest.index <= committed {
		t.awaited = moment{}
	} else if t.awaited.index <= committed {
		t.awaited = t.newest
	}
	if next = never; t.awaited.index != 0 {
		for _, b := range t.batches {
			next = min(next, t.awaited.at+b.patience)
		}
	}
	if now >= next {
		t.reset(transmit)
		return never
	}
	t.batches = slices.DeleteFunc(t.batches, func(b batch) bool {
		if now < b.due {
			next = min(next, b.due)
			return false
		}
		transmit(b.message)
		return true
	})
	return next
}

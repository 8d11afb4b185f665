package replica

import (
	"github.com/hearthnet/bodyline/internal/core/probe"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

const (
	// A write that keeps the Body waiting for noticeable counts against the disk.
	noticeable = 20 * time.Millisecond
	// A disk is slow once such writes outnumber the others by slowWrites, over at least timing.SlowSpell.
	slowWrites = 8
	// Waits of grievous or more are added up instead, since a few quick writes between them help nobody.
	// Other time takes its length off the sum, and once the disk is slow only 1/forgiveness of that.
	grievous    = 300 * time.Millisecond
	forgiveness = 4
	// A write waits for its host before and after the disk, and each wait can be twice the mean.
	lagsPerWrite = 4
)

// pace judges the disk by how long the followers commit entries without it. Meanwhile nothing is foretold, and checkpoints
// and changes of holders wait. That is worth an election only if it is so for most of the time. Disks that are all slow,
// or all busy, outrun none of each other, and nothing moves.
type pace struct {
	strikes int
	since   time.Duration
	slow    bool

	// lost is that sum, as of lostAt.
	lost, lostAt time.Duration
	// congestedAt is when applying began to wait for the state store, or 0.
	congestedAt   time.Duration
	snapshotWaits []*snapshotWait
}

// snapshotWait is something that the snapshot to a replica has asked of the state store.
type snapshotWait struct {
	replicaID uint64
	since     time.Duration
	era       int
}

// Slow reports whether this disk held the Body up while it led, and has not been quick since.
func (r *Replica) Slow() bool { return r.pace.slow }

// Strain is how hard pressed the replica's host is.
type Strain struct {
	// Shared says that it has many busy Bodies, and Crowded that they all queue for its machine.
	Shared, Crowded bool
	// Lag is the member's mean wait for a turn, if it KnowsLag.
	Lag      time.Duration
	KnowsLag bool
}

// blameless is how long a write may keep the Body waiting. On a crowded host much of that is the wait for turns.
// But a slow disk is enough to make a host seem crowded, and its turns then come promptly.
func (s Strain) blameless() time.Duration {
	switch {
	case !s.Crowded:
		return noticeable
	case !s.KnowsLag:
		return grievous
	}
	return min(noticeable+lagsPerWrite*s.Lag, grievous)
}

// Clogged reports for how long applying, or a holder's copy, has been waiting for the state store.
// A standby's copy holds up nobody, and is not worth an election.
func (r *Replica) Clogged(now time.Duration) (waited time.Duration) {
	if r.pace.congestedAt != 0 {
		waited = now - r.pace.congestedAt
	}
	for _, w := range r.pace.snapshotWaits {
		if w.era == r.era && r.ledger != nil && r.ledger.View.Holders.Votes(w.replicaID) {
			waited = max(waited, now-w.since)
		}
	}
	return waited
}

// snapshotAwaits times a part of the snapshot to a replica, until then is called. That may be after the lead has gone,
// which keeps it from coming back.
func (r *Replica) snapshotAwaits(replicaID uint64, then func()) func() {
	w := &snapshotWait{replicaID, r.Owner.Now(), r.era}
	r.pace.snapshotWaits = append(r.pace.snapshotWaits, w)
	return func() {
		r.pace.snapshotWaits = slices.DeleteFunc(r.pace.snapshotWaits, func(other *snapshotWait) bool { return other == w })
		then()
	}
}

func (r *Replica) noteCongestion() {
	if !r.Congested() {
		r.pace.congestedAt = 0
	} else if r.pace.congestedAt == 0 {
		r.pace.congestedAt = r.Owner.Now()
	}
}

// noteCommit marks the writes whose entries a majority has saved without this disk.
func (r *Replica) noteCommit(commit uint64) {
	for i := range r.writes {
		if w := &r.writes[i]; r.leading != 0 && w.outrunAt == 0 && len(w.entries) > 0 && w.entries[0].GetIndex() <= commit {
			w.outrunAt = r.Owner.Now()
		}
	}
}

// rate takes a finished write. A follower cannot tell what its disk costs, only that it is quick again.
func (r *Replica) rate(w write) {
	if len(w.entries) == 0 {
		return
	}
	probe.Note("write", r.Owner.Now()-w.began)
	r.pace.note(w, r.Owner.Now(), r.Owner.Strain())
}

func (p *pace) note(w write, now time.Duration, strain Strain) {
	least := strain.blameless()
	late := w.outrunAt != 0 && now-w.outrunAt >= max(least, (now-w.began)/2)
	if p.strikes == 0 {
		p.since = now
	}
	if late || p.slow && now-w.began >= least {
		p.strikes = min(p.strikes+1, slowWrites)
	} else {
		p.strikes = max(p.strikes-1, 0)
	}
	from := now
	if late && now-w.outrunAt >= grievous {
		from = max(w.outrunAt, p.lostAt)
	} else if p.slow && now-w.began >= grievous {
		from = max(w.began, p.lostAt)
	}
	forgiven := from - p.lostAt
	if p.slow {
		forgiven /= forgiveness
	}
	p.lost, p.lostAt = min(max(0, p.lost-forgiven)+now-from, timing.StallTime), now
	// A stall costs the lead at once, which must not come back before the spell could be counted.
	if late && now-w.began >= timing.StallTime || p.lost == timing.StallTime {
		p.strikes, p.slow = slowWrites, true
	}
	p.slow = p.slow && p.lost > 0 || p.strikes > 0 && (p.slow || p.strikes == slowWrites && now-p.since >= timing.SlowSpell)
}

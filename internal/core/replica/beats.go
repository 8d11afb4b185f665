package replica

import "time"

// silence is how long a crowded host waits for a follower's answer before it asks whether the entries came.
const silence = time.Second

// beats chooses who needs Raft's heartbeats. Among crowded hosts some entry is always unanswered, and a heartbeat
// to each follower costs four messages, and ends the batch that thrift holds for it.
type beats struct {
	heard map[uint64]moment
	// spared lists the followers that the heartbeat under way leaves out.
	spared []uint64
}

// spareFollowers leaves out of the next heartbeat each follower that takes entries, and has all or has lately saved more.
func (r *Replica) spareFollowers(now time.Duration) {
	if !r.Owner.Strain().Crowded || !r.ledger.View.HasFormat3Rules() {
		return
	}
	b := &r.beats
	if b.heard == nil {
		b.heard = map[uint64]moment{}
	}
	r.Progress(func(replicaID, match uint64, flowing bool) {
		heard, known := b.heard[replicaID]
		if !known || heard.index != match || match >= r.thrift.sentUpTo(replicaID, r.log.last()) {
			heard = moment{match, now}
			b.heard[replicaID] = heard
		}
		if flowing && now-heard.at < silence {
			b.spared = append(b.spared, replicaID)
		}
	})
}

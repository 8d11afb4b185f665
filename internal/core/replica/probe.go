package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"
)

// repeatBytes is the size of an append that is not worth sparing a link.
const repeatBytes = 1 << 10

// repeatsProbe reports whether an append is the same probe as the last large one to its replica.
//
// Raft probes again at every answer to a heartbeat. On a slow link the heartbeats pile up behind
// the first probe, and each would bring another copy of its entries, ahead of the plan. A repeat
// needs none: if the first was lost, the answer to an empty one ends the probing just as well.
// The answer to the first can end the probing while its repeats have yet to be sent.
func (r *Replica) repeatsProbe(message *pb.Message) (repeats bool) {
	to, at := message.GetTo(), Position{message.GetIndex(), message.GetTerm()}
	if r.appended == nil {
		r.appended = map[uint64]Position{}
	}
	if r.appended[to] == at && r.leading != 0 {
		r.Progress(func(replicaID, match uint64, flowing bool) {
			repeats = repeats || replicaID == to && (!flowing || match > at.Index)
		})
	}
	r.appended[to] = at
	return repeats
}

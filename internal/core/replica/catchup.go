package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/flight"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// replayUnit is the bytes of entries that a replay's window counts in.
const replayUnit = 16 << 10

var replayLimits = flight.Limits{Widest: inflightBytes / replayUnit, Queue: timing.PieceQueue}

// replayPatience without an answer means that the follower has dropped what was sent, as one with a stalled disk does.
// Raft would notice by a refusal, but its messages wait behind the window.
const replayPatience = 10 * time.Second

// catchUp paces the committed entries that a follower has missed. Raft would hand its link megabytes at
// once, and the member's plans and values would wait behind them. It only delays, joins and splits appends.
type catchUp struct {
	answeredAt time.Duration
	replicaID  uint64
	// held, unless nil, has the entries up to end. sent has the last index of each part that is unanswered.
	held   *pb.Message
	end    uint64
	sent   []uint64
	window flight.Window
}

func (r *Replica) replayTo(replicaID uint64) *catchUp {
	if i := slices.IndexFunc(r.replays, func(p *catchUp) bool { return p.replicaID == replicaID }); i >= 0 {
		return r.replays[i]
	}
	return nil
}

// endReplay forgets what is held. Raft must have stopped counting on it.
func (r *Replica) endReplay(replicaID uint64) {
	r.replays = slices.DeleteFunc(r.replays, func(p *catchUp) bool { return p.replicaID == replicaID })
}

// holdReplay reports whether it has taken an append, to send as the follower answers.
func (r *Replica) holdReplay(m *pb.Message) bool {
	to, last := m.GetTo(), m.GetIndex()+uint64(len(m.Entries))
	p := r.replayTo(to)
	if p != nil && m.GetIndex() != p.end { // Raft has gone back
		r.endReplay(to)
		p = nil
	}
	if p == nil {
		if len(m.Entries) == 0 || m.Entries[0].GetIndex() > m.GetCommit() || !r.commitsWithout(to) {
			return false
		}
		if _, rest, units := splitAppend(m, flight.Narrowest); rest == nil && units < flight.Narrowest {
			return false
		}
		p = &catchUp{replicaID: to, answeredAt: r.Owner.Now()}
		r.replays = append(r.replays, p)
		r.thrift.release(to, r.transmit)
	}
	// Each part takes at least a unit of the window. Were small appends not joined, a narrow one would pass fewer than the leader makes.
	if p.end = last; p.held == nil {
		p.held, m.Entries = m, slices.Clone(m.Entries) // the slice is Raft's
	} else {
		p.held.Entries, p.held.Commit = append(p.held.Entries, m.Entries...), m.Commit
	}
	return true
}

// commitsWithout reports whether the followers that keep up make a majority without this one.
func (r *Replica) commitsWithout(behind uint64) bool {
	var abreast []uint64
	r.Progress(func(replicaID, _ uint64, flowing bool) {
		if replicaID == r.meta.replicaID || flowing && replicaID != behind && r.Owner.Reaches(replicaID) && r.replayTo(replicaID) == nil {
			abreast = append(abreast, replicaID)
		}
	})
	return r.ledger.View.Holders.Majority(func(replicaID uint64) bool { return slices.Contains(abreast, replicaID) })
}

// replayed takes a follower's answer.
func (r *Replica) replayed(answer *pb.Message) {
	for p := r.replayTo(answer.GetFrom()); p != nil && len(p.sent) > 0 && p.sent[0] <= answer.GetIndex(); p.sent = p.sent[1:] {
		p.answeredAt = r.Owner.Now()
		p.window.Answered(p.answeredAt, replayLimits)
	}
}

// sendReplays fills the windows. A follower that commits wait for gets everything, since nothing else can go on.
func (r *Replica) sendReplays() {
	for _, p := range slices.Clone(r.replays) {
		if p.held != nil && r.Owner.Now()-p.answeredAt > replayPatience {
			r.Reconnected(p.replicaID)
			continue
		}
		needed, probing := !r.commitsWithout(p.replicaID), false
		if needed && r.outgrowsThin(p) {
			if len(p.sent) == 0 { // A later answer would have Raft go back to the log.
				r.Reconnected(p.replicaID)
			}
			continue
		}
		r.Progress(func(replicaID, _ uint64, flowing bool) { probing = probing || replicaID == p.replicaID && !flowing })
		for p.held != nil && (needed || !p.window.Full()) {
			part, rest, units := splitAppend(p.held, p.window.Share())
			if p.held = rest; len(part.Entries) > 0 {
				p.sent = append(p.sent, part.GetIndex()+uint64(len(part.Entries)))
				p.window.Sent(r.Owner.Now(), max(units, 1))
			}
			// Raft sends the rest again once a probe is answered.
			if r.transmit(part); probing {
				p.held = nil
			}
		}
		if p.held == nil && (probing || len(p.sent) == 0 || p.end >= r.log.last()) {
			r.endReplay(p.replicaID)
		}
	}
}

// splitAppend cuts an append after about so many units, and returns how many whole ones the first part has.
func splitAppend(m *pb.Message, most int) (part, rest *pb.Message, units int) {
	count, bytes := 0, 0
	for ; count < len(m.Entries) && bytes < most*replayUnit; count++ {
		bytes += len(m.Entries[count].Data)
	}
	if count == len(m.Entries) {
		return m, nil, bytes / replayUnit
	}
	last := m.Entries[count-1]
	part = &pb.Message{Type: m.Type, To: m.To, Term: m.Term, Commit: m.Commit, Index: m.Index, LogTerm: m.LogTerm, Entries: m.Entries[:count]}
	rest = &pb.Message{Type: m.Type, To: m.To, Term: m.Term, Commit: m.Commit, Index: last.Index, LogTerm: last.Term, Entries: m.Entries[count:]}
	return part, rest, bytes / replayUnit
}

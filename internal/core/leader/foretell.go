package leader

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/broker"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// Among three holders, an entry is saved once the leader and one follower have synced it. So when the leader has, it sends that
// follower the broker's batches, to be obeyed after its own sync. That spares its clients a round trip. See journal/foretelling.md.

// brokerStep is one that is not saved yet.
type brokerStep struct {
	*broker.Proposal
	// index is that of its entry or a later one, or 0 until Raft has it.
	index uint64
	// synced is set once it is on this disk.
	synced bool
	// It was made at a time, when so many bytes of steps were unsaved.
	at    time.Duration
	ahead int
}

func (l *Leader) noteBrokerStep(step *broker.Proposal) {
	l.brokerSteps = append(l.brokerSteps, brokerStep{Proposal: step, at: l.member.Now, ahead: l.brokerCredit.spend(step, l.member.Now)})
	for _, link := range l.servers {
		if !link.Local() && step.DeliversTo(link) {
			l.member.Replica.Favour(link.Peer.ReplicaID)
		}
	}
}

func (l *Leader) foretell() {
	r := l.member.Replica
	for i := range l.brokerSteps {
		switch step := &l.brokerSteps[i]; {
		case l.broken || step.synced:
		case step.index == 0 && l.entry.size+len(l.closed) == 0:
			step.index = r.Appended()
		case step.index != 0 && r.Holds(step.index, l.term):
			step.synced = true
			for _, link := range l.servers {
				if !link.Local() && l.speculative.View.Head == l.saved.View.Head && r.Foretells(link.Peer.ReplicaID, step.index) {
					link.foretelling = step.index
					step.Foretell(link)
					link.foretelling = 0
				}
			}
		}
	}
}

func (l *Leader) brokerStepSaved(record.Result) {
	step := l.brokerSteps[0]
	l.brokerSteps[0], l.brokerSteps = brokerStep{}, l.brokerSteps[1:]
	step.Saved()
	l.creditBroker(&step)
}

// fulfil keeps a follower's clients from waiting for its disk, if the others have saved the log first.
func (link *streamServer) fulfil() {
	saved := link.leader.saved.Index
	if link.fulfilled >= min(link.foretold, saved) {
		return
	}
	if link.fulfilled = min(link.foretold, saved); link.member.Replica.Matched(link.Peer.ReplicaID) < link.fulfilled {
		link.Put(msg.DownFulfilled, link.fulfilled, nil)
	}
}

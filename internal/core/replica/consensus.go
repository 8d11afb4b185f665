package replica

import (
	"fmt"
	"io"
	stdlog "log"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

const (
	// inflightBytes of entries at most are on their way to one follower.
	inflightBytes = 8 << 20
	// heirBytes of applied entries at most stay in a follower's memory.
	heirBytes = 32 << 10
	// probeInterval paces heartbeats, which are sent only while a reachable follower is behind.
	probeInterval = 100 * time.Millisecond
	// commitDelay is how long news of a commit waits for an entry to travel with. Nobody waits
	// for a follower to apply values, and telling it would wake it and the leader once more.
	commitDelay = 2 * time.Second
)

// consensus drives the Raft state machine.
type consensus struct {
	node *raft.RawNode
	// leading is the term in which this replica leads, or 0.
	leading   uint64
	voteGuard Position
	// request is the last for a vote, unless that campaign was given up.
	request *pb.Message
	// backers lists the replicas that have granted their votes since this one last campaigned.
	backers []uint64
	// applies holds committed entries that wait for the state store.
	applies []*pb.Message
	// unsyncedBytes of entries are on their way to the disk, and aheadTo is the last that was applied from among them.
	unsyncedBytes int
	aheadTo       uint64
	// commits holds, for each follower, an append that says only how far the log is committed.
	commits   []*pb.Message
	commitDue time.Duration
	// urgent is set from the commit of a continuity record or a reservation until the followers have been told.
	urgent   bool
	probeDue time.Duration
	thrift   thrift
	replays  []*catchUp
	// shortcuts lists the followers that have been offered a snapshot since they last kept up.
	shortcuts []uint64
	// postponed lists those that are sent no backlog, unless commits wait for them.
	postponed []uint64
	checks    leadChecks
	// syncFirst is what SyncBeforeSending set, and applyLater what PostponeApplying did.
	syncFirst, applyLater bool
}

// Start joins Raft. The replica must be Sound, and its boot synced.
func (r *Replica) Start() {
	defer r.guard()
	var applied uint64
	if r.ledger != nil {
		applied = r.ledger.Index
	} else if r.meta.blindness == blindWithBase {
		applied = r.meta.commit
		r.clearSpare()
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.meta.replicaID, Storage: storage{&r.log, r}, Applied: applied, Logger: quiet,
		HeartbeatTick: 1, ElectionTick: math.MaxInt32 / 2,
		PreVote: true, AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: uint64(r.AppendBytes), MaxInflightMsgs: 1024, MaxInflightBytes: inflightBytes, MaxCommittedSizePerReady: 16 << 20,
	})
	r.node, r.aside = node, aside{}
	r.fail(err)
}

// Started reports whether the replica takes part in Raft.
func (r *Replica) Started() bool { return r.node != nil }

// Leading returns the term in which this replica leads, or 0.
func (r *Replica) Leading() uint64 { return r.leading }

// Vote is the replica for which this one has voted in Term, or 0.
func (r *Replica) Vote() uint64 { return r.meta.vote }

// Campaign asks for votes in the term after this one, or after its own if that is higher. The caller
// has held the pre-vote, so Raft is given the answers to its own.
func (r *Replica) Campaign(after uint64) {
	defer r.guard()
	if r.Last().Before(r.voteGuard) {
		return
	}
	r.RaiseTerm(after)
	r.backers = nil
	r.fail(r.node.Campaign())
	var replicas []uint64
	r.Progress(func(replicaID, _ uint64, _ bool) { replicas = append(replicas, replicaID) })
	term := r.node.BasicStatus().GetTerm() + 1
	for _, voter := range replicas {
		if r.node.BasicStatus().RaftState == raft.StatePreCandidate {
			r.step(&pb.Message{Type: pb.MsgPreVoteResp.Enum(), From: &voter, To: new(r.meta.replicaID), Term: &term})
		}
	}
	r.noteRole()
}

// Last is the position of the last entry on disk.
func (r *Replica) Last() Position {
	term, _ := r.log.Term(r.log.last())
	return Position{r.log.last(), term}
}

// VoteGuard is what SetVoteGuard last set, until Clear.
func (r *Replica) VoteGuard() Position { return r.voteGuard }

// SetVoteGuard makes the replica support no candidate, itself included, whose log ends before voteGuard.
func (r *Replica) SetVoteGuard(voteGuard Position) { r.voteGuard = voteGuard }

// Propose appends a copy of an entry, and reports whether it is now in the log of this leader's term.
// The copy is Raft's, which its documentation does not promise; a test holds it to that.
func (r *Replica) Propose(entry []byte) (ok bool) {
	defer r.guard()
	return r.leading != 0 && r.node.Propose(entry) == nil
}

// Reconnected says that messages to a replica may have been lost.
func (r *Replica) Reconnected(replicaID uint64) {
	defer r.guard()
	r.abortSnapshot(replicaID)
	r.endReplay(replicaID)
	r.resumeSealing(replicaID)
	if r.leading != 0 {
		r.thrift.reset(r.transmit)
		r.node.ReportUnreachable(replicaID)
		r.node.Tick()
	} else if ask := r.request; ask != nil && r.node.BasicStatus().RaftState == raft.StateCandidate && ask.GetTerm() == r.meta.term {
		// Raft asks only once, and the replica may have started since.
		r.transmit(&pb.Message{Type: ask.Type, To: &replicaID, Term: ask.Term, Index: ask.Index, LogTerm: ask.LogTerm})
	}
}

func (r *Replica) step(message *pb.Message) {
	if r.node == nil {
		return
	}
	if from := message.GetFrom(); message.GetType() == pb.MsgAppResp && !message.GetReject() && r.leading == message.GetTerm() && from != r.meta.replicaID {
		r.replayed(message)
		if holders := r.ledger.View.Holders; len(holders.Outgoing) == 0 && holders.Votes(from) {
			_, r.thrift.remote = r.ledger.View.RemoteHolder()
			needed := len(holders.Voters) / 2
			if r.isAhead() {
				needed++
			}
			r.thrift.acknowledged(from, message.GetIndex(), needed, r.Owner.Now())
		}
	}
	if message.GetType() == pb.MsgVoteResp && !message.GetReject() && !slices.Contains(r.backers, message.GetFrom()) {
		r.backers = append(r.backers, message.GetFrom())
	}
	_ = r.node.Step(message) // fails only for a response from a replica that is gone
	// Asking costs allocations, and only a vote or a newer term can change who leads.
	if r.leading == 0 && message.GetType() == pb.MsgVoteResp || r.leading != 0 && message.GetTerm() > r.leading {
		r.noteRole()
	}
}

// noteRole keeps leading exact, since a proposal after an unnoticed change would be dropped.
func (r *Replica) noteRole() {
	status := r.node.BasicStatus()
	leading := uint64(0)
	if status.RaftState == raft.StateLeader {
		leading = status.GetTerm()
	}
	if leading != r.leading {
		r.leading, r.commits = leading, nil
		r.thrift, r.replays, r.shortcuts, r.postponed, r.checks = thrift{}, nil, nil, nil, leadChecks{}
		r.closeOutgoing()
		r.endSealing()
	}
}

// Advance writes, sends and applies what Raft has ready.
func (r *Replica) Advance() {
	defer r.guard()
	for r.applyWaiting(); r.node != nil && r.Err() == nil && r.node.HasReady(); r.applyWaiting() {
		ready := r.node.Ready()
		r.checks.note(ready.ReadStates)
		var unsynced []*pb.Message
		for _, message := range ready.Messages {
			switch to := message.GetTo(); {
			case to == raft.LocalAppendThread:
				r.store(message)
			case to == raft.LocalApplyThread:
				r.applies = append(r.applies, message)
			case r.syncFirst && message.GetType() == pb.MsgApp:
				unsynced = append(unsynced, message)
			default:
				r.send(message)
			}
		}
		if unsynced != nil {
			r.store(&pb.Message{Responses: unsynced})
		}
	}
}

// SyncBeforeSending keeps a leader from sending entries that its own disk lacks, so that no follower's log gets longer than its own.
func (r *Replica) SyncBeforeSending(first bool) { r.syncFirst = first }

func (r *Replica) applyWaiting() {
	if r.Blind() {
		r.skipApplies()
	}
	for len(r.applies) > 0 && r.mayApply() {
		request := r.applies[0]
		r.applies = slices.Delete(r.applies, 0, 1)
		r.applyEntries(request.Entries...)
		r.respond(request.Responses)
	}
	r.applyAhead()
	r.finishChecks()
	r.noteCongestion()
}

func (r *Replica) mayApply() bool {
	return r.Dissent().Index == 0 && !r.Congested() && !r.onlySyncs() && r.Err() == nil
}

func (r *Replica) applyEntries(entries ...*pb.Entry) {
	height, reserved := r.ledger.View.Height, r.ledger.LastReserved()
	for _, entry := range entries {
		if entry.GetIndex() > r.aheadTo {
			r.apply(entry)
		}
	}
	r.urgent = r.urgent || r.ledger.View.Height != height || r.ledger.LastReserved() > reserved || !r.ledger.View.HasFormat3Rules()
}

func (r *Replica) apply(entry *pb.Entry) {
	data, term, before := entry.Data, entry.GetTerm(), r.ledger.View
	if entry.GetType() == pb.EntryConfChangeV2 {
		data = reconfigurationEntry(data)
	}
	r.ledger.ReplicaID = r.meta.replicaID
	r.ledger.Apply(entry.GetIndex(), term, data, func(result record.Result, rejection *record.Rejection) {
		if result.Inspect != nil {
			r.inspect(*result.Inspect)
		}
		r.Owner.Applied(term, result, rejection)
	})
	// The ledger's verdict decides, so Raft never sees a change that it would panic on.
	if r.ledger.View != before {
		if change := confChange(before.Holders, r.ledger.View.Holders); change != nil {
			r.thrift.reset(r.transmit)
			r.node.ApplyConfChange(change)
			r.noteRole()
		}
	}
}

func (r *Replica) send(message *pb.Message) {
	to := message.GetTo()
	switch message.GetType() {
	case pb.MsgSnap:
		if r.endReplay(to); r.blinded(to) {
			r.needBase(to)
		} else {
			r.beginSnapshot(to)
		}
		return
	case pb.MsgPreVote:
		return
	case pb.MsgVote:
		r.request = message
	case pb.MsgApp:
		r.commits = slices.DeleteFunc(r.commits, func(held *pb.Message) bool { return held.GetTo() == to })
		if r.leading == message.GetTerm() && r.holdReplay(message) {
			return
		}
		if len(message.Entries) == 0 && r.leading != 0 {
			r.commits = append(r.commits, message)
			return
		}
		if r.leading == message.GetTerm() && r.withhold(message) {
			return
		}
	}
	r.thrift.release(to, r.transmit)
	r.transmit(message)
}

// withhold offers thrift an append that has entries, and reports whether it was taken. Only what is applied is known not to be urgent.
func (r *Replica) withhold(message *pb.Message) bool {
	t, now := &r.thrift, r.Owner.Now()
	t.shared = r.Owner.Strain().Shared
	t.deferCommit(message, now, r.urgent || message.GetCommit() > r.ledger.Index || r.log.bytesAfter(t.told.index) > deferredBytes)
	return t.withhold(message, now, r.AppendBytes)
}

// Progress returns how much of the log each replica is known to hold. Only a leader knows.
func (r *Replica) Progress(visit func(replicaID, match uint64, flowing bool)) {
	r.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		visit(replicaID, progress.Match, progress.State == tracker.StateReplicate)
	})
}

func (r *Replica) pollConsensus(now time.Duration) (next time.Duration) {
	defer r.guard()
	if r.ledger == nil {
		return never
	}
	r.ledger.TidyIfDue()
	if r.leading == 0 {
		// If this one leads next, it must first send what thrift had withheld from another. A remote holder seldom does.
		applied, needed := r.ledger.Index, r.ledger.Index
		if !r.ledger.Remote() {
			needed = max(applied-min(applied, batchAppends), r.log.within(heirBytes))
		}
		r.log.release(applied, needed)
		return never
	}
	r.sendReplays()
	r.thinNeeded()
	needed, behind, probing := r.ledger.Index, false, false
	r.Progress(func(replicaID, match uint64, flowing bool) {
		if r.noteCaughtUp(replicaID, match); replicaID != r.meta.replicaID && r.Owner.Reaches(replicaID) {
			needed, behind, probing = min(needed, match), behind || match < r.thrift.sentUpTo(replicaID, r.log.last()), probing || !flowing
		}
	})
	r.log.release(r.ledger.Index, needed)
	// Raft can take a commit for told that a follower has dropped. The next entry mends that, but an upgrade
	// appends none until every holder has applied the log.
	upgrading := !r.ledger.View.HasFormat3Rules()
	pressing, interval := probing || len(r.checks.waiting) > 0 || upgrading, probeInterval
	if r.thrift.shared && !pressing { // A slow follower is always behind, and each heartbeat would end its batch.
		interval = timing.CatchUpTime
	}
	return min(r.thrift.poll(now, r.meta.commit, r.transmit), r.pollCommits(now, probing), r.pollProbe(now, interval, behind || pressing))
}

// HurryCommit has the followers told of the present commit in this round.
func (r *Replica) HurryCommit() { r.urgent = true }

// pollCommits tells followers of commits that no entry has carried to them. Under load an entry
// always comes first, which halves the messages.
func (r *Replica) pollCommits(now time.Duration, probing bool) (next time.Duration) {
	if len(r.commits) == 0 {
		r.commitDue, r.urgent = 0, false
		return never
	}
	if r.commitDue == 0 {
		r.commitDue = now + commitDelay
	}
	if now < r.commitDue && !r.urgent && !probing {
		return r.commitDue
	}
	for _, message := range r.commits {
		r.thrift.release(message.GetTo(), r.transmit)
		r.transmit(message)
	}
	r.commits, r.commitDue, r.urgent = r.commits[:0], 0, false
	return never
}

func (r *Replica) pollProbe(now, interval time.Duration, needed bool) (next time.Duration) {
	switch {
	case !needed:
		r.probeDue = 0
		return never
	case r.probeDue == 0 || r.probeDue > now+interval:
		r.probeDue = now + interval
	case now >= r.probeDue:
		r.probeDue = now + interval
		r.node.Tick()
		if len(r.checks.waiting) > 0 { // Raft never finishes a round that is open when the last other voter leaves.
			r.beginRound()
		}
		r.Advance()
	}
	return r.probeDue
}

// storage completes log as a raft.Storage.
type storage struct {
	*log
	replica *Replica
}

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	m := s.replica.meta
	var holders view.Holders
	if s.replica.ledger != nil {
		holders = s.replica.ledger.View.Holders
	}
	hard := &pb.HardState{Term: &m.term, Vote: &m.vote, Commit: &m.commit}
	if s.replica.Blind() {
		return hard, s.replica.blindConf(), nil
	}
	return hard, confState(holders), nil
}

// Snapshot only tells Raft that one exists. The snapshot that is sent describes itself.
func (s storage) Snapshot() (*pb.Snapshot, error) { return snapshotOf(s.replica.ledger), nil }

// quietLogger drops Raft's commentary and marks its panics as its own.
type quietLogger struct{ *raft.DefaultLogger }

type raftPanic string

var quiet = quietLogger{&raft.DefaultLogger{Logger: stdlog.New(io.Discard, "", 0)}}

func (quietLogger) Infof(string, ...any)              {}
func (quietLogger) Panic(args ...any)                 { panic(raftPanic(fmt.Sprint(args...))) }
func (quietLogger) Panicf(format string, args ...any) { panic(raftPanic(fmt.Sprintf(format, args...))) }

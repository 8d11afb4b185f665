package replica

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// spread is a leader with followers with ids 2 and 3.
type spread struct {
	t *testing.T
	thrift
	now            time.Duration
	last           uint64
	sent, messages [4]uint64
}

func (s *spread) transmit(m *pb.Message) {
	if m.GetIndex() != s.sent[m.GetTo()] {
		s.t.Fatalf("replica %d has %d entries, and was sent those after %d", m.GetTo(), s.sent[m.GetTo()], m.GetIndex())
	}
	s.sent[m.GetTo()] += uint64(len(m.Entries))
	s.messages[m.GetTo()]++
}

// wave proposes an entry after a gap. The quick follower, if any, saves what it has been sent.
func (s *spread) wave(gap time.Duration, quick uint64) {
	s.now += gap
	for to := uint64(2); to <= 3; to++ {
		if m := (&pb.Message{To: new(to), Index: new(s.last), Entries: []*pb.Entry{{Data: []byte("x")}}}); !s.withhold(m, s.now, 1<<10) {
			s.release(to, s.transmit)
			s.transmit(m)
		}
	}
	if s.last++; quick != 0 {
		s.acknowledged(quick, s.sent[quick], 1, s.now+time.Millisecond)
		s.poll(s.now, s.sent[quick], s.transmit)
	}
}

func TestOnlyAFollowerThatNoCommitWaitsForGetsBatches(t *testing.T) {
	s := &spread{t: t}
	for range 10 {
		s.wave(timing.BatchTime, 3)
	}
	if s.messages != [4]uint64{2: 10, 3: 10} {
		t.Fatalf("a quiet Body sent %v", s.messages)
	}
	for range 100 {
		if s.wave(2*time.Millisecond, 3); s.sent[3] != s.last || s.last-s.sent[2] > batchAppends {
			t.Fatalf("of %d entries, %v were sent", s.last, s.sent)
		}
	}
	if s.messages[2] > 25 {
		t.Errorf("a busy Body sent %v", s.messages)
	}
	if next := s.poll(s.now, s.last, s.transmit); next > s.now+timing.BatchTime || s.poll(next, s.last, s.transmit) != never || s.sent[2] != s.last {
		t.Errorf("after the last wave, %v of %d entries were sent", s.sent, s.last)
	}
}

func TestAPromptFollowerThatFallsSilentLosesItsPlace(t *testing.T) {
	s := &spread{t: t}
	for range 5 {
		s.wave(2*time.Millisecond, 3)
	}
	committed := s.last
	s.wave(2*time.Millisecond, 0)
	next := s.poll(s.now, committed, s.transmit)
	if s.poll(next, committed, s.transmit); next > s.now+2*time.Millisecond+timing.MinHedge || s.sent[2] != s.last {
		t.Fatalf("after %v, %v of %d entries were sent", next-s.now, s.sent, s.last)
	}
	for range 5 {
		s.wave(2*time.Millisecond, 2)
	}
	if s.sent[2] != s.last || s.sent[3] == s.last {
		t.Errorf("of %d entries, %v were sent", s.last, s.sent)
	}
}

func TestOnASharedHostSlowWavesAreBatchedUntilACommitIsLate(t *testing.T) {
	const gap = 100 * time.Millisecond
	s := &spread{t: t, thrift: thrift{shared: true}}
	for range 101 {
		if s.wave(gap, 3); s.sent[3] != s.last || time.Duration(s.last-s.sent[2])*gap > timing.SharedBatchTime {
			t.Fatalf("of %d entries, %v were sent", s.last, s.sent)
		}
	}
	if s.messages[2] > 35 {
		t.Errorf("101 waves took %v messages", s.messages)
	}
	committed := s.last
	s.wave(gap, 0)
	next := s.poll(s.now, committed, s.transmit)
	if s.poll(next, committed, s.transmit); next > s.now+timing.SharedHedge || s.sent[2] != s.last {
		t.Fatalf("after %v, %v of %d entries were sent", next-s.now, s.sent, s.last)
	}
	for range 5 {
		s.wave(gap, 2)
	}
	if s.sent[2] != s.last || s.sent[3] == s.last {
		t.Errorf("once the other follower is the quicker, %v of %d entries were sent", s.sent, s.last)
	}
}

func TestARemoteHolderGetsBatchesUntilACommitIsLate(t *testing.T) {
	const gap = 200 * time.Millisecond
	s := &spread{t: t, thrift: thrift{remote: 2}}
	for range 101 {
		if s.wave(gap, 3); s.sent[3] != s.last || time.Duration(s.last-s.sent[2])*gap >= timing.CatchUpTime || s.sentUpTo(2, s.last) != s.sent[2] {
			t.Fatalf("of %d entries, %v were sent", s.last, s.sent)
		}
	}
	if s.messages[2] > 26 {
		t.Errorf("a quiet Body sent %v", s.messages)
	}
	committed := s.last
	s.wave(gap, 0)
	next := s.poll(s.now, committed, s.transmit)
	if s.poll(next, committed, s.transmit); next > s.now+timing.RemoteHedge || s.sent[2] != s.last {
		t.Fatalf("after %v, %v of %d entries were sent", next-s.now, s.sent, s.last)
	}
	for range 20 {
		if s.wave(gap, 2); s.sent[2] != s.last {
			t.Fatalf("a remote holder that commits wait for has %d of %d entries", s.sent[2], s.last)
		}
	}
}

func TestCommitsAreToldInBatchesAndNeverEarly(t *testing.T) {
	var leader thrift
	tell := func(commit uint64, now time.Duration, pressing bool) uint64 {
		m := &pb.Message{Index: &commit, Entries: make([]*pb.Entry, 1), Commit: &commit}
		leader.deferCommit(m, now, pressing)
		return m.GetCommit()
	}
	for commit := range uint64(40) {
		if told := tell(commit, time.Duration(commit)*time.Millisecond, false); told != commit/batchAppends*batchAppends {
			t.Fatalf("with %d committed, an append told of %d", commit, told)
		}
	}
	if told := tell(30, 40*time.Millisecond, false); told != 30 {
		t.Errorf("an append that had waited since commit 30 told of %d", told)
	}
	if pressed, late := tell(41, 41*time.Millisecond, true), tell(42, 41*time.Millisecond+timing.BatchTime, false); pressed != 41 || late != 42 {
		t.Errorf("a pressing commit 41 was told as %d, and a late 42 as %d", pressed, late)
	}
}

// Raft takes a commit for told, and says it again only if it moves on.
func TestAnAppendOfCommittedEntriesTellsTheirCommit(t *testing.T) {
	spare := thrift{told: moment{index: 10}}
	m := &pb.Message{Index: new(uint64(10)), Entries: make([]*pb.Entry, 2), Commit: new(uint64(12))}
	if spare.deferCommit(m, 0, false); m.GetCommit() != 12 {
		t.Errorf("a follower that has just caught up is left at commit %d", m.GetCommit())
	}
}

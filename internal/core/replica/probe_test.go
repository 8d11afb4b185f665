package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// scales is an Owner that weighs the last message.
type scales struct {
	Owner
	bytes int
}

func (*scales) Reaches(uint64) bool                       { return true }
func (*scales) Supplies(uint64) bool                      { return true }
func (*scales) Message(int) []byte                        { return nil }
func (s *scales) SendTo(_ uint64, message []byte, _ bool) { s.bytes = len(message) }

func TestARepeatedProbeGoesWithoutItsEntries(t *testing.T) {
	link := &scales{}
	r := &Replica{Config: Config{Owner: link}}
	r.log.reset(Position{})
	node, err := raft.NewRawNode(&raft.Config{ID: 1, Storage: storage{&r.log, r}, Logger: quiet, HeartbeatTick: 1, ElectionTick: 2, MaxInflightMsgs: 1})
	if err != nil {
		t.Fatal(err)
	}
	node.ApplyConfChange(confChange(view.Holders{}, view.Holders{Voters: []uint64{2}}))
	r.node, r.leading = node, 3
	for i, probe := range []struct {
		index, term uint64
		whole       bool
	}{{7, 3, true}, {7, 3, false}, {7, 3, false}, {5, 3, true}, {5, 4, true}} {
		entries := []*pb.Entry{{Data: make([]byte, 1<<20)}}
		r.transmit(&pb.Message{Type: pb.MsgApp.Enum(), To: new(uint64(2)), Term: &probe.term, Index: &probe.index, Entries: entries})
		if link.bytes > 1<<20 != probe.whole {
			t.Errorf("probe %d took %d bytes", i, link.bytes)
		}
	}
}

func TestTheRepeatsOfAProbeThatHasBeenAnsweredGoWithoutTheirEntries(t *testing.T) {
	link, log := &scales{}, raft.NewMemoryStorage()
	node, err := raft.NewRawNode(&raft.Config{ID: 1, Storage: log, Logger: quiet, HeartbeatTick: 1, ElectionTick: 2, MaxInflightMsgs: 8, MaxSizePerMsg: 1})
	if err != nil {
		t.Fatal(err)
	}
	node.ApplyConfChange(confChange(view.Holders{}, view.Holders{Voters: []uint64{1}}))
	node.ApplyConfChange(confChange(view.Holders{Voters: []uint64{1}}, view.Holders{Voters: []uint64{1}, Learners: []uint64{2}}))
	if err := node.Campaign(); err != nil {
		t.Fatal(err)
	}
	for node.HasReady() {
		ready := node.Ready()
		if err := log.Append(ready.Entries); err != nil {
			t.Fatal(err)
		}
		node.Advance(ready)
	}
	r, term := &Replica{Config: Config{Owner: link}}, node.BasicStatus().GetTerm()
	r.node, r.leading = node, term
	probe := func() (bytes int) {
		r.transmit(&pb.Message{Type: pb.MsgApp.Enum(), To: new(uint64(2)), Term: &term, Entries: []*pb.Entry{{Data: make([]byte, 1<<20)}}})
		return link.bytes
	}
	first := probe()
	if err := node.Step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: &term, Index: new(uint64(1))}); err != nil {
		t.Fatal(err)
	}
	if repeat := probe(); first < 1<<20 || repeat > repeatBytes {
		t.Errorf("the probe took %d bytes, and its repeat %d", first, repeat)
	}
}

func TestALeaderKeepsTellingItsCommitUntilTheUpgradeIsDone(t *testing.T) {
	for rules, beats := range map[int]bool{0: true, view.MendedRules: false} {
		link := &scales{}
		r := &Replica{Config: Config{Owner: link}}
		r.log.reset(Position{})
		node, err := raft.NewRawNode(&raft.Config{ID: 1, Storage: storage{&r.log, r}, Logger: quiet, HeartbeatTick: 1, ElectionTick: 2, MaxInflightMsgs: 1, AsyncStorageWrites: true})
		if err != nil {
			t.Fatal(err)
		}
		if r.ledger, err = ledger.New(testkit.Memory{}, 0, record.Found{Founder: view.Member{Name: "a"}}, 1); err != nil {
			t.Fatal(err)
		}
		node.ApplyConfChange(confChange(view.Holders{}, view.Holders{Voters: []uint64{1}}))
		r.node, r.meta.replicaID, r.leading, r.ledger.View.Rules = node, 1, 1, rules
		if due := r.pollConsensus(time.Second); (due == time.Second+probeInterval) != beats {
			t.Errorf("under rules %d, with nobody behind, the next heartbeat is at %v", rules, due)
		}
	}
}

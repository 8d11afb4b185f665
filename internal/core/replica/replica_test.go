package replica

import (
	"bytes"
	"reflect"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func TestAChainCoversOnlyItsOwnPast(t *testing.T) {
	chain := Chain{Before: 5, Boots: []Mark{{Boot: 1, Count: 10}, {Boot: 2, Count: 20}}}
	for witness, covered := range map[Mark]bool{
		{}:                   true,
		{Boot: 1, Count: 10}: true,
		{Boot: 2, Count: 15}: true,
		{Boot: 9, Count: 5}:  true,  // from before the boots that are kept
		{Boot: 1, Count: 11}: false, // the disk was put back within boot 1
		{Boot: 2, Count: 21}: false,
		{Boot: 9, Count: 6}:  false, // another branch
	} {
		if chain.Covers(witness) != covered {
			t.Errorf("Covers(%v) is not %v", witness, covered)
		}
	}
}

func TestAMarkAtSecondHandCountsUntilAChainCoversIt(t *testing.T) {
	const replicaID = 7
	original := Chain{Boots: []Mark{{Boot: 1, Count: 30}}}
	clone := Chain{Boots: []Mark{{Boot: 1, Count: 10}, {Boot: 2, Count: 11}}}
	successor := Chain{Boots: []Mark{{Boot: 1, Count: 30}, {Boot: 2, Count: 31}, {Boot: 3, Count: 32}}}
	var w Witnesses
	w.Accept(replicaID, original.Last())
	w.Learn(Witness{replicaID, clone.Last()})
	for _, chain := range []Chain{original, clone} {
		if _, refuted := w.Against(replicaID, chain); !refuted {
			t.Errorf("nothing in %v is against %v", w.Seen, chain)
		}
	}
	if against, refuted := w.Against(replicaID, successor); refuted {
		t.Errorf("%v is against %v", against, successor)
	}
	if w.Accept(replicaID, successor.Last()); !reflect.DeepEqual(w.Seen, []Witness{{replicaID, successor.Last()}}) {
		t.Errorf("still remembered: %v", w.Seen)
	}
}

func TestALogMustContinueItsCheckpoint(t *testing.T) {
	stored := []disk.Extent{{Index: 4, Term: 1}, {Index: 5, Term: 2}, {Index: 6, Term: 2}}
	for checkpoint, fits := range map[Position]bool{{3, 1}: true, {4, 1}: true, {6, 2}: true, {2, 1}: false, {5, 1}: false, {7, 2}: false} {
		if err := new(log).load(stored, checkpoint); (err == nil) != fits {
			t.Errorf("with a checkpoint at %v: %v", checkpoint, err)
		}
	}
}

func FuzzMessage(f *testing.F) {
	f.Add(appendMessage(nil, &pb.Message{
		Type: pb.MsgApp.Enum(), To: new(uint64(2)), Term: new(uint64(3)), Entries: []*pb.Entry{fromDisk(disk.Entry{Term: 3, Data: []byte("x")})},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		in := wire.NewReader(data)
		message := readMessage(1, &in)
		if in.Err() != nil {
			return
		}
		in = wire.NewReader(appendMessage(nil, message))
		if again := readMessage(1, &in); !proto.Equal(message, again) {
			t.Fatalf("%v came back as %v", message, again)
		}
	})
}

func FuzzMeta(f *testing.F) {
	m := meta{replicaID: 1, term: 2, hasState: true, chain: Chain{Boots: []Mark{{Boot: 3, Count: 4}}}}
	f.Add(m.append(nil, &Witnesses{Seen: []Witness{{ReplicaID: 5, Mark: Mark{Boot: 6, Count: 7}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var seen, seenAgain Witnesses
		m, err := readMeta(bytes.Clone(data), &seen)
		if err != nil {
			return
		}
		if again, err := readMeta(m.append(nil, &seen), &seenAgain); err != nil || !reflect.DeepEqual(m, again) || !reflect.DeepEqual(seen, seenAgain) {
			t.Fatalf("%+v came back as %+v: %v", m, again, err)
		}
	})
}

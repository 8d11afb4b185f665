package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/hearthnet/bodyline/internal/wire"
)

// The kinds of message between replicas.
const (
	kindRaft = iota + 1
	kindPreVote
	kindPage
	kindPageAck
)

// IsPreVote reports whether a message asks to start an election.
func IsPreVote(message []byte) bool { return len(message) > 0 && message[0] == kindPreVote }

func (r *Replica) transmit(message *pb.Message) {
	if !r.Owner.Reaches(message.GetTo()) {
		if r.leading != 0 {
			r.node.ReportUnreachable(message.GetTo())
		}
		return
	}
	kind := byte(kindRaft)
	if message.GetType() == pb.MsgPreVote {
		kind = kindPreVote
	}
	encoded, err := proto.MarshalOptions{}.MarshalAppend(append(r.Owner.Message(1+proto.Size(message)), kind), message)
	r.fail(err)
	r.Owner.SendTo(message.GetTo(), encoded, false)
}

// Receive takes a message from the replica in a seat.
func (r *Replica) Receive(from uint64, data []byte) {
	if r.node == nil || r.Err() != nil {
		return
	}
	defer r.guard()
	switch in := wire.NewReader(data); in.Uint() {
	case kindRaft, kindPreVote:
		message := &pb.Message{}
		if proto.Unmarshal(in.Rest(), message) == nil && message.GetFrom() == from && r.accepts(message) {
			r.step(message)
		}
	case kindPage:
		r.receivePage(from, &in)
	case kindPageAck:
		r.receivePageAck(from, &in)
	}
}

// accepts passes only what replicas send each other, and no candidate from below the floor.
func (r *Replica) accepts(message *pb.Message) bool {
	if message.GetTo() != r.meta.seat || message.GetTerm() == 0 {
		return false
	}
	switch message.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		return !Position{message.GetIndex(), message.GetLogTerm()}.Before(r.floor)
	case pb.MsgApp, pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgVoteResp, pb.MsgPreVoteResp:
		return true
	}
	return false
}

package replica

import (
	"encoding/binary"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// The kinds of message between replicas.
const (
	kindRaft = iota + 1
	kindAskCommitted
	kindPage
	kindPageAck
	kindCommitted
	kindMissedPage
	// These are to and from a blind replica, from version 6 on.
	kindCover
	kindSealed
	kindBasePart
	kindBaseAck
	kindAskPiece
	kindLogPiece
	kindBasePiece
	// These are for segments, from version 6 on.
	kindAskSegments
	kindSegments
	// These are to and from a blind replica, from version 7 on.
	kindRewrapped
	kindEnvelopes
)

// IsBallot reports whether a message asks for a vote, or answers that.
func IsBallot(message []byte) bool {
	in := wire.NewReader(message)
	kind, raft := in.Uint(), pb.MessageType(in.Uint())
	return kind == kindRaft && (raft == pb.MsgVote || raft == pb.MsgVoteResp)
}

// TermOf returns the term of a message of Raft's, and 0 for any other.
func TermOf(message []byte) uint64 {
	in := wire.NewReader(message)
	if kind, _, _, term := in.Uint(), in.Uint(), in.Uint(), in.Uint(); kind == kindRaft {
		return term
	}
	return 0
}

func (r *Replica) transmit(message *pb.Message) {
	if !r.Owner.Reaches(message.GetTo()) {
		if r.leading != 0 {
			r.node.ReportUnreachable(message.GetTo())
		}
		return
	}
	size := 64
	for _, entry := range message.Entries {
		size += 16 + len(entry.Data)
	}
	if size > repeatBytes && r.repeatsProbe(message) {
		message.Entries, size = nil, repeatBytes
	}
	if message.GetType() == pb.MsgApp && r.blinded(message.GetTo()) {
		r.transmitSealed(message, size)
		return
	}
	encoded := appendMessage(append(r.Owner.Message(size), kindRaft), message)
	if r.Blind() && message.GetType() == pb.MsgAppResp {
		encoded = r.appendStock(encoded)
	}
	r.Owner.SendTo(message.GetTo(), encoded, false)
}

// appendMessage encodes the fields that travel. Unlike protobuf, this form lets the receiver's
// entries share the buffer that they came in.
func appendMessage(dst []byte, m *pb.Message) []byte {
	dst = wire.AppendUints(dst, uint64(m.GetType()), m.GetTo(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint())
	dst = wire.AppendUints(wire.AppendBool(dst, m.GetReject()), uint64(len(m.Entries)))
	for _, entry := range m.Entries {
		dst = wire.AppendBytes(wire.AppendUints(dst, entry.GetTerm(), uint64(entry.GetType())), entry.Data)
	}
	if isHeartbeat(m.GetType()) {
		dst = wire.AppendUints(dst, roundOf(m.Context))
	}
	return dst
}

func isHeartbeat(kind pb.MessageType) bool {
	return kind == pb.MsgHeartbeat || kind == pb.MsgHeartbeatResp
}

func readMessage(from uint64, in *wire.Reader) *pb.Message {
	// Raft wants a pointer to every number, so they are allocated together.
	f := &struct {
		kind                                         pb.MessageType
		from, to, term, logTerm, index, commit, hint uint64
		reject                                       bool
	}{pb.MessageType(in.Small()), from, in.Uint(), in.Uint(), in.Uint(), in.Uint(), in.Uint(), in.Uint(), in.Bool()}
	m := &pb.Message{
		Type: &f.kind, From: &f.from, To: &f.to, Term: &f.term, LogTerm: &f.logTerm, Index: &f.index,
		Commit: &f.commit, RejectHint: &f.hint, Reject: &f.reject,
	}
	for i := range in.Count() {
		m.Entries = append(m.Entries, fromDisk(disk.Entry{Index: f.index + 1 + uint64(i), Term: in.Uint(), Type: uint8(in.Uint()), Data: in.Bytes()}))
	}
	if isHeartbeat(f.kind) {
		if round := in.Uint(); round != 0 {
			m.Context = binary.LittleEndian.AppendUint64(nil, round)
		}
	}
	return m
}

// Receive takes a message from the replica with an id.
func (r *Replica) Receive(from uint64, data []byte) {
	if r.node == nil && r.skim.take(from, data) {
		return
	}
	// A blind replica that waits after a reboot lets its log be read, so that a token can vouch.
	if r.node == nil && (r.Blind() && !isAsk(data) || !r.Blind() && !IsForSegments(data)) || r.Err() != nil {
		return
	}
	defer r.guard()
	if r.Blind() {
		r.receiveBlindly(from, data)
		return
	}
	if r.blinded(from) {
		r.receiveFromBlind(from, data)
		return
	}
	switch in := wire.NewReader(data); in.Uint() {
	case kindRaft:
		if message := readMessage(from, &in); in.Err() == nil && r.accepts(message) {
			r.step(message)
		}
	case kindAskCommitted:
		r.tellCommitted(from, in.Uint())
	case kindCommitted:
		r.receiveCommitted(from, &in)
	case kindPage:
		r.receivePage(from, &in)
	case kindMissedPage:
		r.Reconnected(from)
	case kindPageAck:
		r.receivePageAck(from, &in)
	case kindAskSegments:
		r.supplySegments(from, &in)
	case kindSegments:
		r.receiveSegments(from, &in)
	}
}

// accepts passes only what replicas send each other, and no candidate from below the vote guard.
func (r *Replica) accepts(message *pb.Message) bool {
	if message.GetTo() != r.meta.replicaID || message.GetTerm() == 0 {
		return false
	}
	switch message.GetType() {
	case pb.MsgVote:
		return !Position{message.GetIndex(), message.GetLogTerm()}.Before(r.voteGuard)
	case pb.MsgApp:
		return !r.shuns(message)
	case pb.MsgHeartbeatResp:
		return roundOf(message.Context) <= r.checks.asked
	case pb.MsgAppResp:
		// The answer to an earlier term's message has index 0.
		// A leader of the answer's term would go back to the log's start, and so to a snapshot.
		return message.GetIndex() != 0 || message.GetReject() || message.GetTerm() != r.leading
	case pb.MsgHeartbeat, pb.MsgVoteResp:
		return true
	}
	return false
}

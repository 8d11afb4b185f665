package replica

import (
	"encoding/binary"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/blind"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Seals is what a replica at home needs in order to work with a blind one. The zero value knows of none.
type Seals struct {
	// IsBlind reports whether the peer with a replica must be sent only what is sealed.
	IsBlind func(replicaID uint64) bool
	// Pauses reports whether a blind replica is to get neither entries nor a base for now.
	Pauses func(replicaID uint64) bool
	// Spares reports whether the holders at home can save without it.
	Spares func(replicaID uint64) bool
	Opener seal.Opener
	// Random cannot be foreseen.
	Random func() uint64
}

func (s *Seals) blinded(replicaID uint64) bool { return s.IsBlind != nil && s.IsBlind(replicaID) }

func (s *Seals) paused(replicaID uint64) bool { return s.Pauses != nil && s.Pauses(replicaID) }

// sealing is a leader's side of a blind replica. Entries are sealed only as they are sent, so the disks at home know nothing of it.
type sealing struct {
	// key is for readers, as of view and ahead. Its order is its term, and its number in that.
	key      *seal.Key
	envelope seal.Envelope
	order    Position
	readers  seal.Audience
	view     *view.View
	ahead    unapplied
	// audience is the fingerprint of the readers.
	audience uint64
	// No entry past floor has been sent under an earlier key, and none past sent under any.
	floor, sent uint64

	// to is the blind replica. It has been sent the cover for toldKey and toldHeight.
	to         uint64
	toldKey    *seal.Key
	toldHeight uint64
	// rewrapping is set once it has been asked for its envelopes, since toldKey changed.
	rewrapping bool
	stock      stock
	// room is its SealedRoom, or 0.
	room int64
	// overfull is the index of a base after which entries have been dropped for want of that room, or 0.
	overfull uint64
	upload   *upload
	// retryAt is when a base may be offered again that is not needed at once.
	retryAt time.Duration
}

// stock is what the blind replica last said that it has: a base for an audience, and so many bytes of log after it.
type stock struct {
	told                     bool
	base, audience, logBytes uint64
	// inherited is its vault's.
	inherited bool
}

// ForBlind reports whether a message is of a kind that a blind replica may be sent.
func ForBlind(message []byte) bool {
	in := wire.NewReader(message)
	switch in.Uint() {
	case kindRaft:
		kind := pb.MessageType(in.Uint())
		return kind == pb.MsgVote || kind == pb.MsgHeartbeat
	case kindCover, kindSealed, kindBasePart, kindRewrapped, kindAskPiece, kindAskCommitted:
		return true
	}
	return false
}

// fingerprint tells one audience from another, and is never 0.
func fingerprint(a seal.Audience) uint64 {
	var all []byte
	for _, reader := range a.Members {
		all = wire.AppendBytes(all, reader)
	}
	for _, recipient := range slices.Sorted(slices.Values(a.Recipients)) {
		all = wire.AppendBytes(all, recipient)
	}
	sum := ident.Sum(all)
	return binary.LittleEndian.Uint64(sum[:]) | 1
}

// cover makes sure that a blind replica is sent the present key and view ahead of whatever follows. A key lasts one term and one audience.
func (r *Replica) cover(to uint64) {
	s, v := &r.sealing, r.ledger.View
	if s.view != v {
		if readers := s.ahead.audience(v); s.key == nil || !readers.Equal(s.readers) {
			s.key, s.envelope = seal.Draw(v.Body, readers, r.Random)
			s.order, s.readers, s.audience = Position{s.order.Index + 1, r.leading}, readers, fingerprint(readers)
			s.floor = max(r.End().Index, s.sent)
		}
	}
	if s.view = v; s.to != to {
		s.to, s.toldKey, s.stock = to, nil, stock{}
	}
	if s.toldKey == s.key && s.toldHeight == v.Height {
		return
	}
	s.rewrapping = s.rewrapping && s.toldKey == s.key
	s.toldKey, s.toldHeight = s.key, v.Height
	outline := wire.MustJSON(blind.Outline(v, r.Random))
	message := s.order.append(append(r.Owner.Message(64+len(s.envelope)+len(outline)), kindCover))
	message = wire.AppendUints(wire.AppendBytes(message, []byte(s.envelope)), r.ledger.Index)
	r.Owner.SendTo(to, wire.AppendBytes(message, outline), false)
}

// transmitSealed sends an append to a blind replica. Each entry shows only whether it may change the voters, which a keeper of farewells must know.
func (r *Replica) transmitSealed(m *pb.Message, size int) {
	if r.leading != m.GetTerm() || r.awaitsBase(m) || !r.readUnapplied() {
		return
	}
	r.cover(m.GetTo())
	s, entries := &r.sealing, m.Entries
	if r.paused(m.GetTo()) {
		if s.stock.told {
			return
		}
		entries = nil // Its answer says whether its keys must be wrapped again.
	}
	sealed := &pb.Message{Type: m.Type, To: m.To, Term: m.Term, LogTerm: m.LogTerm, Index: m.Index, Commit: m.Commit}
	var plain []byte
	for _, entry := range entries {
		plain = append(append(plain[:0], byte(entry.GetType())), entry.Data...)
		data := wire.AppendBool(make([]byte, 0, 1+seal.Overhead+len(plain)), entry.GetType() == pb.EntryConfChangeV2 && changesVoters(entry))
		data = s.key.Seal(data, seal.Entry(entry.GetIndex(), entry.GetTerm()), plain)
		sealed.Entries = append(sealed.Entries, &pb.Entry{Term: entry.Term, Data: data})
		s.sent = max(s.sent, entry.GetIndex())
	}
	message := wire.AppendUints(r.Owner.Message(size+len(m.Entries)*(2+seal.Overhead)), kindSealed, s.toldHeight)
	r.Owner.SendTo(m.GetTo(), appendMessage(message, sealed), false)
}

// openEntry undoes what transmitSealed did to an entry.
func openEntry(ring *seal.Ring, entry *pb.Entry) error {
	plain, err := ring.Open(seal.Entry(entry.GetIndex(), entry.GetTerm()), entry.Data[min(1, len(entry.Data)):])
	if err != nil {
		return err
	}
	entry.Type, entry.Data = pb.EntryType(plain[0]).Enum(), plain[1:]
	return nil
}

// receiveFromBlind takes only answers, so that no entry gets into a log at home without being opened.
func (r *Replica) receiveFromBlind(from uint64, data []byte) {
	switch in := wire.NewReader(data); in.Uint() {
	case kindRaft:
		m := readMessage(from, &in)
		kind := m.GetType()
		if in.Err() != nil || kind != pb.MsgAppResp && kind != pb.MsgHeartbeatResp && kind != pb.MsgVoteResp || !r.accepts(m) {
			return
		}
		if kind == pb.MsgAppResp {
			r.noteStock(from, &in)
		}
		r.step(m)
	case kindCommitted:
		r.receiveCommitted(from, &in)
	case kindMissedPage:
		r.Reconnected(from)
	case kindBaseAck:
		r.receiveBaseAck(from, &in)
	case kindEnvelopes:
		r.receiveEnvelopes(from, &in)
	case kindLogPiece, kindBasePiece:
		if f := r.fetch; f != nil && f.from == from {
			f.piece = data
		}
	}
}

func (r *Replica) noteStock(from uint64, in *wire.Reader) {
	if told := (stock{true, in.Uint(), in.Uint(), in.Uint(), in.More() && in.Bool()}); in.Err() == nil && from == r.sealing.to {
		r.sealing.stock = told
	}
}

// resumeSealing follows a possible loss of messages to or from a replica.
func (r *Replica) resumeSealing(replicaID uint64) {
	if s := &r.sealing; s.to == replicaID {
		s.toldKey = nil
		s.upload.rewind(r.Owner.Now())
	}
	if f := r.fetch; f != nil && f.from == replicaID {
		f.askAt, f.patience = 0, 0
	}
	r.dropDeferred(replicaID)
}

// pollSealing tells the blind replica of a view that no entry has followed, and sees to its base.
func (r *Replica) pollSealing(now time.Duration) (next time.Duration) {
	defer r.guard()
	s := &r.sealing
	switch {
	case r.Blind():
		r.pollVault()
		return never
	case s.to == 0 || r.Ledger() == nil:
		return never
	case !r.ledger.View.Holders.Has(s.to):
		r.endUpload(false)
		s.to = 0
		return never
	case r.Owner.Reaches(s.to):
		r.resumeEntries()
		r.cover(s.to)
		r.beginRewrap()
	}
	return r.pollUpload(now)
}

// endSealing forgets the key of a term that is over.
func (r *Replica) endSealing() {
	r.sealing.upload.close()
	r.sealing = sealing{}
}

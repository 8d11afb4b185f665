package api

import (
	"encoding/json"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// take checks one of the client's frames, and gathers the work that it asks of the loop.
// It calls done once the frame's values need no more memory.
func (s *session) take(frame protocol.Frame, done func()) error {
	if frame.Kind == protocol.KindSend {
		return s.takeBatch(frame.ID, frame.Payload, done)
	}
	defer done()
	switch id := frame.ID; frame.Kind {
	case protocol.KindCall:
		var call protocol.Call
		if err := json.Unmarshal(frame.Payload, &call); err != nil {
			return err
		}
		s.owe(callWeight)
		s.call(call, func(reply protocol.Reply) {
			s.emit(callWeight, func(out *protocol.Buffer) { out.JSON(protocol.KindReply, id, reply) })
		})
	case protocol.KindFollow:
		var follow body.Follow
		if err := json.Unmarshal(frame.Payload, &follow); err != nil {
			return err
		}
		s.gather(func(m *body.Member) { s.follow(m, id, follow) })
	case protocol.KindCredit:
		r := wire.NewReader(frame.Payload)
		size := r.Small()
		s.gather(func(*body.Member) { s.credit(id, size) })
	case protocol.KindUnfollow:
		s.gather(func(*body.Member) { s.unfollow(id) })
	case protocol.KindGreet:
		s.gather(s.greet)
	default:
		return wire.ErrMalformed
	}
	return nil
}

// call spares acknowledgements, which never stop coming, a goroutine.
func (s *session) call(call protocol.Call, done func(protocol.Reply)) {
	if ack := call.Ack; ack != nil && s.grant.Allow(protocol.Use) == nil {
		if command, err := acknowledgement(s.grant.Body, *ack); err == nil {
			s.gather(func(m *body.Member) {
				m.Submit(command, func(_ ledger.Result, err *body.Error) { done(protocol.Reply{Err: err}) })
			})
			return
		}
	}
	go func() { done(answer(s.ctx, s.grant, call)) }()
}

func (s *session) takeBatch(id uint64, payload []byte, release func()) error {
	batch, typeText, err := protocol.ReadBatch(payload)
	if err != nil {
		release()
		return err
	}
	s.grant.Body.Uses(int64(len(payload)))
	// A large batch has had its turn at the intake. It may take long to save, and the connection must be read meanwhile.
	weight := min(len(payload), protocol.LargeBytes) + batchWeight
	s.owe(weight)
	done := func(receipt body.Receipt) {
		release()
		s.emit(weight, func(out *protocol.Buffer) { out.Receipt(id, receipt) })
	}
	if err := s.check(&batch, typeText); err != nil {
		done(body.Receipt{Err: asFailure(err)})
		return nil
	}
	s.gathered = append(s.gathered, request{batch: batch, done: done})
	return nil
}

// check trusts nothing that the client encoded, and fills in the batch's type.
func (s *session) check(batch *body.Batch, typeText []byte) error {
	typ := s.senders[batch.Sender]
	if len(typeText) == 0 && typ == nil {
		return protocol.Errorf(body.Early, "the batch must name its type")
	}
	if len(typeText) > 0 && (typ == nil || typ.String() != string(typeText)) {
		var err error
		if typ, err = s.meet(batch.Sender, string(typeText)); err != nil {
			return err
		}
	}
	batch.Type = typ.String()
	if batch.Count == 0 || !wire.Holds(batch.Values, batch.Count, shape.MaxValueBytes) {
		return protocol.Errorf(body.Rejected, "a value is malformed, or over the limit of %d MiB", shape.MaxValueBytes>>20)
	}
	if batch.Count > 1 && len(batch.Values) > protocol.MaxBatchBytes {
		return protocol.Errorf(body.Rejected, "a batch of several values has at most %d KiB", protocol.MaxBatchBytes>>10)
	}
	for encoded := range wire.Each(batch.Values) {
		if err := typ.Validate(encoded); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) meet(sender uint64, typeText string) (*value.Type, error) {
	if err := s.grant.Allow(protocol.Use); err != nil {
		return nil, err
	}
	if !ledger.OpenedByClient(sender) {
		return nil, protocol.Errorf(protocol.Forbidden, "no client opened this sender; only its own host sends for a source")
	}
	typ, err := value.ParseType(typeText)
	if err != nil {
		return nil, err
	}
	if len(s.senders) >= maxSenders {
		clear(s.senders)
	}
	s.senders[sender] = typ
	return typ, nil
}

func (s *session) follow(m *body.Member, id uint64, request body.Follow) {
	failed := func(err *body.Error) { s.fail(id, err) }
	s.unfollow(id)
	if err := s.grant.Allow(protocol.Use); request.Reader != 0 && err != nil {
		failed(asFailure(err))
		return
	}
	if len(s.follows) >= maxFollows {
		failed(protocol.Errorf(body.Rejected, "one connection follows at most %d streams", maxFollows))
		return
	}
	f := new(following)
	s.follows[id] = f
	f.Subscription = m.Follow(request, func(chunk ledger.Chunk) { s.deliver(id, m.View().NameOf(chunk.Member), chunk) }, failed)
}

// deliver passes a chunk on. Each stream has a window of its own, so a client that follows many
// and reads slowly is told to come back for some of them.
func (s *session) deliver(id uint64, host string, chunk ledger.Chunk) {
	s.mu.Lock()
	unwritten := s.out.Len()
	s.mu.Unlock()
	if unwritten > maxUnwrittenBytes {
		s.unfollow(id)
		s.fail(id, protocol.Errorf(body.Busy, "this connection has over %d MiB of values unread", maxUnwrittenBytes>>20))
		return
	}
	s.follows[id].uncredited += len(chunk.Values)
	s.emit(0, func(out *protocol.Buffer) {
		out.Chunk(id, host, chunk)
		s.heartbeat.delivered()
	})
}

func (s *session) fail(id uint64, err *body.Error) {
	delete(s.follows, id)
	s.emit(0, func(out *protocol.Buffer) { out.JSON(protocol.KindFailed, id, err) })
}

func (s *session) credit(id uint64, size int) {
	if f := s.follows[id]; f != nil {
		size = min(size, f.uncredited)
		f.uncredited -= size
		f.Done(size)
	}
}

func (s *session) unfollow(id uint64) {
	if f := s.follows[id]; f != nil {
		f.Close()
		delete(s.follows, id)
	}
}

package stream

import (
	"context"
	"encoding/json"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// take checks one of the client's frames, and gathers the work that it asks of the loop.
// It calls done once the frame's values need no more memory.
func (s *session) take(frame protocol.Frame, done func()) error {
	if frame.Kind == protocol.KindSend || frame.Kind == protocol.KindResend {
		if s.abandoned() {
			done()
			return service.Abandonment()
		}
		s.grant.Body.Uses(int64(len(frame.Payload)))
		return s.takeWave(frame, done)
	}
	defer done()
	switch id := frame.ID; frame.Kind {
	case protocol.KindCall:
		var call protocol.Call
		if err := json.Unmarshal(frame.Payload, &call); err != nil {
			return err
		}
		s.owe(callWeight)
		go s.call(access.WithCaller(s.ctx, s.caller), id, call)
	case protocol.KindType:
		return s.learnType(string(frame.Payload))
	case protocol.KindAcks:
		s.owe(callWeight)
		s.acknowledge(id, frame.Payload)
	case protocol.KindFollow:
		var follow protocol.Follow
		if err := json.Unmarshal(frame.Payload, &follow); err != nil {
			return err
		}
		s.gather(func(m *body.Member) { s.follow(m, id, follow.Follow, follow.Stump) })
	case protocol.KindResume:
		return json.Unmarshal(frame.Payload, &s.omitted)
	case protocol.KindCredit:
		r := wire.NewReader(frame.Payload)
		size := r.Small()
		s.gather(func(*body.Member) { s.credit(id, size) })
	case protocol.KindUnfollow:
		s.gather(func(*body.Member) { s.unfollow(id) })
	case protocol.KindGreet:
		if id == protocol.GreetLate {
			s.gather((*body.Member).NudgePeers)
		}
		s.gather(s.greet)
	default:
		return wire.ErrMalformed
	}
	return nil
}

func (s *session) call(ctx context.Context, id uint64, call protocol.Call) {
	if (call.OpenSender != nil || call.OpenReader != nil) && s.abandoned() {
		s.reply(id, protocol.Reply{Err: service.Abandonment()})
		return
	}
	if !mayCall(s.scope(), call) {
		s.reply(id, protocol.Reply{Err: access.ErrConfined})
		return
	}
	var reply protocol.Reply
	if err := s.shielded(func() error { reply = answer(ctx, s.grant, call); return nil }); err != nil {
		reply.Err = access.AsFailure(access.WithDoubt(err, true))
	}
	s.reply(id, reply)
}

func (s *session) reply(id uint64, reply protocol.Reply) {
	s.emit(callWeight, func(out *protocol.Buffer) { out.JSON(protocol.KindReply, id, reply) })
}

func (s *session) acknowledge(id uint64, acks record.Acks) {
	if err := s.grant.Allow(api.Use); err != nil {
		s.reply(id, protocol.Reply{Err: access.AsFailure(err)})
		return
	}
	if len(acks) > protocol.MaxBatchBytes {
		s.reply(id, protocol.Reply{Err: api.Errorf(body.Rejected, "acknowledgements that come together have at most %d KiB", protocol.MaxBatchBytes>>10)})
		return
	}
	if !mayAcknowledge(s.scope(), acks) {
		s.reply(id, protocol.Reply{Err: access.ErrConfined})
		return
	}
	by := s.caller
	s.gather(func(m *body.Member) {
		m.Acknowledge(by, acks, func(refused []int, err *body.Error) {
			if err != nil || len(refused) > 0 {
				s.reply(id, protocol.Reply{Err: err, Refused: refused})
			} else {
				s.emit(callWeight, func(out *protocol.Buffer) { out.Numbers(protocol.KindReply, id) })
			}
		})
	})
}

func (s *session) follow(m *body.Member, id uint64, request body.Follow, stump protocol.Stump) {
	failed := func(err *body.Error) { s.fail(id, err) }
	s.unfollow(id)
	if err := s.grant.Allow(api.Use); request.Reader != 0 && err != nil {
		failed(access.AsFailure(err))
		return
	}
	if !mayFollow(s.grant.ScopeIn(m.View()), request) {
		failed(access.ErrConfined)
		return
	}
	if len(s.follows) >= maxFollows {
		failed(api.Errorf(body.Rejected, "one connection follows at most %d streams", maxFollows))
		return
	}
	f := &following{stump: stump}
	s.follows[id] = f
	f.Subscription = m.Follow(request, func(chunk record.Chunk) {
		// A member that wakes hears of a revocation just ahead of the values, and the session takes longer to end.
		switch view := m.View(); {
		case view != f.admitting && !s.grant.KnownTo(view):
			s.unfollow(id)
		case view != f.admitting && !mayFollow(s.grant.ScopeIn(view), request):
			s.unfollow(id)
			failed(access.ErrConfined)
		default:
			f.admitting = view
			s.deliver(id, f, view.NameOf(chunk.Member), chunk)
		}
	}, failed)
}

// deliver passes a chunk on. Each stream has a window of its own, so a client that follows many
// and reads slowly is told to come back for some of them.
func (s *session) deliver(id uint64, f *following, host string, chunk record.Chunk) {
	room := false
	s.emit(0, func(out *protocol.Buffer) {
		if room = out.Len() <= maxUnwrittenBytes; room {
			out.Resume(f.stump, 0, chunk.First, chunk.Values)
			out.Chunk(id, host, chunk)
			s.heartbeat.delivered()
		}
	})
	if f.uncredited += len(chunk.Values); !room {
		s.unfollow(id)
		s.fail(id, api.Errorf(body.Busy, "this connection has over %d MiB of values unread", maxUnwrittenBytes>>20))
	}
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

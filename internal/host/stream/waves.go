package stream

import (
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// connections numbers the sessions, for body.Wave's From.
var connections atomic.Uint32

// run is consecutive batches of a frame, which go to the Body as they came. The loop owns it once it is gathered.
type run struct {
	session *session
	first   uint64
	// came is when it was gathered, unless it is a repeat.
	came time.Time
	// left batches are unanswered, and weight is what the session owes for them.
	left, weight int
	// release, unless nil, is called after the last answer.
	release func()
}

// takeWave checks each batch. One that is wrong is refused, and the others go on.
func (s *session) takeWave(frame protocol.Frame, release func()) error {
	next, good := &run{session: s, first: frame.ID}, frame.Payload
	for r := wire.NewReader(good); r.More(); {
		from := r.Rest()
		batch, ok := record.ReadSend(r.Bytes())
		if !ok || len(frame.Payload) > protocol.LargeBytes && (r.More() || len(from) < len(frame.Payload)) { // a large batch comes alone
			release()
			return wire.ErrMalformed
		}
		if err := s.check(&batch); err == nil {
			next.left++
		} else {
			id := next.first + uint64(next.left)
			next.gather(good[:len(good)-len(from)], frame.Kind)
			s.emit(0, func(out *protocol.Buffer) { out.Receipt(id, 1, body.Receipt{Err: access.AsFailure(err)}) })
			next, good = &run{session: s, first: id + 1}, r.Rest()
		}
	}
	if next.release = release; next.left == 0 {
		release()
	}
	next.gather(good, frame.Kind)
	return nil
}

func (r *run) gather(sends []byte, kind protocol.Kind) {
	if s := r.session; r.left > 0 {
		// A large batch has had its turn at the intake. It may take long to save, and the connection must be read meanwhile.
		r.weight = min(len(sends), protocol.LargeBytes) + r.left*batchWeight
		if s.owe(r.weight); kind != protocol.KindResend {
			r.came = time.Now()
		}
		s.gathered = append(s.gathered, request{wave: body.Wave{Sends: sends, Retry: kind == protocol.KindResend, From: s.number, By: s.caller}, run: r})
	}
}

func (r *run) answered(at, count int, receipt body.Receipt) {
	share := int(int64(r.weight) * int64(count) / int64(r.left))
	if r.left, r.weight = r.left-count, r.weight-share; r.left == 0 && r.release != nil {
		r.release()
	}
	if r.left == 0 && receipt.Credit.Times > 0 && !r.came.IsZero() { // only a wave that went all the way has that
		r.session.grant.Body.Host().WaveAnswered(time.Since(r.came) - time.Duration(receipt.Credit.Quickest)*time.Millisecond)
	}
	r.session.emit(share, func(out *protocol.Buffer) {
		if receipt.Rest > 0 {
			r.session.heartbeat.beat(out, receipt.Rest)
		}
		out.Receipt(r.first+uint64(at), count, receipt)
	})
}

// check trusts nothing that the client encoded.
func (s *session) check(batch *record.Send) error {
	if err := s.grant.Allow(api.Use); err != nil {
		return err
	}
	typ := s.types[batch.TypeTag]
	switch {
	case !record.OpenedByClient(batch.Sender):
		return api.Errorf(api.Forbidden, "no client opened this sender; only its own host sends for a source")
	case typ == nil:
		return api.Errorf(body.Early, "the batch's type must be named first")
	case batch.Count == 0 || !wire.Holds(batch.Values, batch.Count, shape.MaxValueBytes):
		return api.Errorf(body.Rejected, "a value is malformed, or over the limit of %d MiB", shape.MaxValueBytes>>20)
	case batch.Count > 1 && len(batch.Values) > protocol.MaxBatchBytes:
		return api.Errorf(body.Rejected, "a batch of several values has at most %d KiB", protocol.MaxBatchBytes>>10)
	}
	return typ.ValidateRows(batch.Values)
}

// learnType passes over the types of a client that may not send, whose batches will be refused.
func (s *session) learnType(text string) error {
	if known := s.types[graph.TypeTag(text)]; known != nil && known.String() == text || s.grant.Allow(api.Use) != nil {
		return nil
	}
	typ, err := value.ParseType(text)
	if err != nil {
		return err
	}
	if len(s.types) >= maxTypes {
		clear(s.types)
	}
	s.types[graph.TypeTag(typ.String())] = typ
	return nil
}

package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Fate is how a value ended.
type Fate string

// The fates.
const (
	Saved   Fate = "saved"   // it is on the disks of a majority of holders
	Refused Fate = "refused" // it never entered the Body
	Lost    Fate = "lost"    // the Body moved past it, so it will never be saved
	Unknown Fate = "unknown" // an attempt went unanswered, so it may be saved or not
)

// Outcome reports on one value.
type Outcome struct {
	// N numbers the sender's values from 1.
	N       uint64 `json:"n"`
	Outcome Fate   `json:"outcome"`
	// Epoch is the plan under which the Body answered. It is 0 for what an earlier run had saved.
	Epoch  uint64 `json:"epoch,omitempty"`
	Reason string `json:"reason,omitempty"`
}

// SenderOptions configure a Sender. The zero value is usable.
type SenderOptions struct {
	// Name makes the sender outlive this process. Opened again and given the same values from
	// the first on, it duplicates nothing and settles what was unknown. Other values are turned down.
	// The earlier values are compared in stretches, so give them all before waiting for an outcome.
	Name string
	// Timeout bounds the wait for each value's outcome. The default is DefaultTimeout.
	Timeout time.Duration
	// OnOutcome is called once for each value, in order. It must not block or call the Sender.
	OnOutcome func(Outcome)
	// Window bounds the bytes of values without an outcome. The default is 8 MiB. A Body that is
	// slower than the sender narrows it, to what can be saved in about a second.
	Window int
	// RefuseWhenFull refuses a value that the window, or an overloaded Body, has no room for.
	// By default Send waits for the first, and values wait for the second until their Timeout.
	RefuseWhenFull bool
}

// DefaultTimeout is how long a value waits for its outcome unless told otherwise.
const DefaultTimeout = 30 * time.Second

const (
	defaultWindow = 8 << 20
	// batchWeight stands for a batch's bookkeeping, so that empty ones fill the window too.
	batchWeight = 256
	// maxTextBytes admits the largest value in base64, with room for escapes and names.
	maxTextBytes = 2 * shape.MaxValueBytes
)

var (
	errTooLarge = fmt.Errorf("a value may be at most %d MiB", shape.MaxValueBytes>>20)
	errTooLong  = fmt.Errorf("%w, and %d MiB as JSON", errTooLarge, maxTextBytes>>20)
)

// Sender feeds one input. Its values are saved in order, and none twice.
type Sender struct {
	client  *Client
	input   string
	options SenderOptions

	// sending orders calls of Send, and guards scratch and encodeAs, which is typ as of the last.
	sending  sync.Mutex
	scratch  []byte
	encodeAs *value.Type
	// announcing orders callbacks, and guards decided.
	announcing sync.Mutex
	decided    []*batch

	// Client.mu guards the rest.
	marked bool
	// room is signalled when outcomes have been announced.
	room *sync.Cond
	id   uint64
	typ  *value.Type
	// last is the newest value's number, and announced the newest whose outcome was given.
	last, announced uint64
	weight          int
	// ended is set once nothing more can be sent.
	ended *verdict
	pipeline
	replay
}

// Sender opens a sender on an input. That takes a majority.
func (c *Client) Sender(ctx context.Context, input string, options SenderOptions) (*Sender, error) {
	return c.senderAfter(ctx, input, options, 0)
}

// senderAfter opens a sender whose first value has the number after last.
func (c *Client) senderAfter(ctx context.Context, input string, options SenderOptions, last uint64) (*Sender, error) {
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	options.Window = cmp.Or(options.Window, defaultWindow)
	s := &Sender{client: c, input: input, options: options, room: sync.NewCond(&c.mu), last: last, announced: last}
	reply, err := c.call(ctx, s.opening())
	if err == nil {
		err = s.opened(reply)
	}
	if err != nil {
		return nil, err
	}
	s.encodeAs = s.typ
	s.beginReplay(*reply.Sender)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.streams[s] = struct{}{}
	return s, nil
}

func (s *Sender) opening() protocol.Call {
	return protocol.Call{OpenSender: &ledger.OpenSender{Input: s.input, Name: s.options.Name, Nonce: rand.Uint64()}}
}

func (s *Sender) opened(reply protocol.Reply) error {
	if reply.Sender == nil {
		return wire.ErrMalformed
	}
	typ, err := value.ParseType(reply.Type)
	if err != nil {
		return err
	}
	if s.id = reply.Sender.ID; s.typ == nil || !typ.Equal(s.typ) {
		s.typ = typ
	}
	return nil
}

// Send queues v, as encoding/json would write it, and returns its number.
func (s *Sender) Send(v any) uint64 {
	text, err := json.Marshal(v)
	return s.send(text, err)
}

// SendJSON queues one JSON value, and returns its number. A value of the wrong type is refused,
// and the others go on.
func (s *Sender) SendJSON(text []byte) uint64 { return s.send(text, nil) }

func (s *Sender) send(text []byte, flaw error) uint64 {
	c := s.client
	s.sending.Lock()
	defer s.sending.Unlock()
	typ := s.encodeAs
	encoded, misfit := s.encode(typ, text)

	c.mu.Lock()
	for s.full() && !s.options.RefuseWhenFull {
		s.room.Wait()
	}
	if typ != s.typ { // a deploy has changed it
		typ, s.encodeAs = s.typ, s.typ
		encoded, misfit = s.encode(typ, text)
	}
	flaw = cmp.Or(flaw, misfit)
	s.last++
	n := s.last
	if n <= s.earlier.Cursor {
		s.replayed(encoded, flaw)
	} else if v := s.prejudge(flaw); v == nil {
		s.enqueue(n, typ, encoded)
	} else {
		s.enqueueDecided(n, 1, *v)
	}
	_, tended := c.streams[s]
	c.mu.Unlock()
	if !tended || c.ctx.Err() != nil {
		s.announce()
	}
	return n
}

func (s *Sender) encode(typ *value.Type, text []byte) ([]byte, error) {
	if len(text) > 3*maxTextBytes { // more than the largest text with every byte escaped
		return nil, errTooLarge
	}
	encoded, err := typ.FromJSON(s.scratch[:0], text)
	if len(encoded) <= protocol.MaxBatchBytes {
		s.scratch = encoded
	}
	if len(encoded) > shape.MaxValueBytes {
		return nil, errTooLarge
	}
	return encoded, err
}

func (s *Sender) full() bool { return s.weight >= s.options.Window || s.credit.full() }

// prejudge returns the verdict on a value that cannot be sent.
func (s *Sender) prejudge(flaw error) *verdict {
	switch {
	case flaw != nil:
		return &verdict{fate: Refused, reason: flaw.Error()}
	case s.ended != nil:
		return s.ended
	case s.client.refusal != nil:
		return &verdict{fate: Refused, reason: s.client.refusal.Reason}
	case s.full():
		return &verdict{fate: Refused, reason: "the sender's window is full: values come faster than the Body saves them"}
	}
	return nil
}

// announce gives the outcomes of the decided values that have no undecided one before them.
func (s *Sender) announce() {
	s.announcing.Lock()
	defer s.announcing.Unlock()
	c := s.client
	c.mu.Lock()
	s.decided = s.takeDecided(s.decided[:0])
	c.mu.Unlock()
	if len(s.decided) == 0 {
		return
	}
	weight, last := 0, uint64(0)
	for _, b := range s.decided {
		weight, last = weight+b.weight, b.first+uint64(b.count)-1
		for n := b.first; n <= last && s.options.OnOutcome != nil; n++ {
			s.options.OnOutcome(b.verdict.on(n))
		}
	}
	clear(s.decided)
	c.mu.Lock()
	s.weight, s.announced = s.weight-weight, last
	s.room.Broadcast()
	c.mu.Unlock()
}

// Flush waits until every value sent so far has had its outcome. For a named sender's earlier
// values that cannot be compared without later ones, that is Unknown.
func (s *Sender) Flush(ctx context.Context) error {
	c := s.client
	defer context.AfterFunc(ctx, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		s.room.Broadcast()
	})()
	c.mu.Lock()
	defer c.mu.Unlock()
	s.releaseUnchecked()
	for last := s.last; s.announced < last; s.room.Wait() {
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

// Close waits for the outcomes until ctx ends, gives those that remain, and releases the sender.
func (s *Sender) Close(ctx context.Context) error {
	c := s.client
	c.mu.Lock()
	unchecked := s.endReplay()
	c.mu.Unlock()
	err := cmp.Or(s.Flush(ctx), unchecked)
	c.mu.Lock()
	id, release := s.id, s.ended == nil && s.options.Name == "" && s.id != 0 && c.link.healthy()
	s.end(verdict{fate: Refused, reason: "the sender was closed"})
	delete(c.streams, s)
	c.mu.Unlock()
	s.announce()
	if release {
		// A sender that is not released is evicted in time, so this is not worth a long wait.
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, _ = c.call(ctx, protocol.Call{CloseSender: &id})
	}
	return err
}

func (s *Sender) mark() *bool { return &s.marked }

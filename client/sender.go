package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/client/pipeline"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

type (
	// Fate is how a value ended.
	Fate = pipeline.Fate
	// Outcomes reports on consecutive values that ended alike.
	Outcomes = pipeline.Run
)

// The fates.
const Saved, Refused, Lost, Unknown = pipeline.Saved, pipeline.Refused, pipeline.Lost, pipeline.Unknown

// Outcome reports on one value.
type Outcome struct {
	// N numbers the sender's values from 1.
	N       uint64 `json:"n"`
	Outcome Fate   `json:"outcome"`
	// Epoch is the plan under which the Body answered. It is 0 for what an earlier run had saved.
	Epoch  uint64 `json:"epoch,omitempty"`
	Reason string `json:"reason,omitempty"`
}

// SenderOptions configure a Sender. The zero value is usable. Callbacks must not block or call the Sender.
type SenderOptions struct {
	// Name makes the sender outlive this process. Opened again and given the same values from
	// the first on, it duplicates nothing and settles what was unknown. Other values are turned down.
	// The earlier values are compared in stretches, so give them all before waiting for an outcome.
	Name string
	// Timeout bounds the wait for each value's outcome, and its wait in Send while nothing is saved.
	// The default is DefaultTimeout.
	Timeout time.Duration
	// OnOutcome is called once for each value, in order, and OnOutcomes once for many.
	OnOutcome  func(Outcome)
	OnOutcomes func(Outcomes)
	// OnHeldBack hears of refusals whose turn has not come, because an earlier value has been without
	// an outcome for half a second. They are given again in their turn.
	OnHeldBack func(Outcomes)
	// Window bounds the bytes of values without an outcome. The default is 8 MiB. A Body that is
	// slower than the sender narrows it, to what can be saved in about a second.
	Window int
	// RefuseWhenFull refuses a value that the window, or an overloaded Body, has no room for.
	// On crowded hosts that includes one which has waited for half a second while newer ones came.
	// By default Send waits for the first, and values wait for the second until their Timeout.
	RefuseWhenFull bool
}

// DefaultTimeout is how long a value waits for its outcome unless told otherwise.
const DefaultTimeout = 30 * time.Second

const (
	// DefaultWindow is the Window of a sender that sets none.
	DefaultWindow = 8 << 20
	// maxTextBytes admits the largest value in base64, with room for escapes and names.
	maxTextBytes = 2 * shape.MaxValueBytes
	// Up to groupSize values are encoded before the client's lock is taken for them.
	groupSize = 64
)

var (
	errTooLarge = fmt.Errorf("a value may be at most %d MiB", shape.MaxValueBytes>>20)
	errTooLong  = fmt.Errorf("%w, and %d MiB as JSON", errTooLarge, maxTextBytes>>20)
)

// Sender feeds one input. Its values are saved in order, and none twice.
type Sender struct {
	client *Client

	// sending orders calls of Send, and guards encodeAs, which is the pipeline's type as of the last.
	sending  sync.Mutex
	encodeAs *value.Type
	// announcing orders callbacks, and guards runs, which start out in run.
	announcing sync.Mutex
	runs       []Outcomes
	run        [1]Outcomes
	options    SenderOptions

	// Client.mu guards the rest. marked and queued are set while it is in Client.due and Client.queued,
	// and named once this link's host has been told its type.
	marked, queued, named, closed, tended bool
	// behind is set if its last turn left something to send.
	behind bool
	// announced is the newest value whose outcome was given. room is signalled when that moves.
	announced uint64
	room      sync.Cond
	pipeline  pipeline.Pipeline
	input     string
	// replays is the number of values that earlier runs have sent.
	replays uint64
}

// Sender opens a sender on an input. That takes a majority.
func (c *Client) Sender(ctx context.Context, input string, options SenderOptions) (*Sender, error) {
	return c.senderAfter(ctx, input, options, 0)
}

// senderAfter opens a sender whose first value has the number after last.
func (c *Client) senderAfter(ctx context.Context, input string, options SenderOptions, last uint64) (*Sender, error) {
	s := &Sender{client: c, input: input, options: options, room: sync.Cond{L: &c.mu}, announced: last}
	reply, err := c.call(ctx, s.opening())
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.encodeAs, err = c.senderType(reply); err != nil {
		return nil, err
	}
	s.replays, s.runs = reply.Sender.Cursor, s.run[:0]
	s.pipeline.Start(pipeline.Options{
		Input: input, Name: options.Name, Timeout: cmp.Or(options.Timeout, DefaultTimeout), Window: cmp.Or(options.Window, DefaultWindow),
		BatchBytes: protocol.MaxBatchBytes, RefuseWhenFull: options.RefuseWhenFull,
		Now: nonblock.Uptime, // A value times out while the machine sleeps, too.
	}, *reply.Sender, s.encodeAs, last)
	c.streams[s] = struct{}{}
	return s, nil
}

func (s *Sender) opening() protocol.Call {
	return protocol.Call{OpenSender: &record.OpenSender{Input: s.input, Name: s.options.Name, Nonce: rand.Uint64()}}
}

func (c *Client) senderType(reply protocol.Reply) (*value.Type, error) {
	if reply.Sender == nil {
		return nil, wire.ErrMalformed
	}
	return c.parseType(reply.Type)
}

// Send queues v, as encoding/json would write it, and returns its number.
func (s *Sender) Send(v any) uint64 {
	encode := func(typ *value.Type, dst []byte, _ int) ([]byte, error) { return typ.FromGo(dst, reflect.ValueOf(v)) }
	return s.send(1, true, encode, func(int) ([]byte, error) { return json.Marshal(v) })
}

// SendJSON queues one JSON value, and returns its number. A value of the wrong type is refused,
// and the others go on.
func (s *Sender) SendJSON(text []byte) uint64 {
	encode := func(typ *value.Type, dst []byte, _ int) ([]byte, error) { return fromJSON(typ, dst, text) }
	return s.send(1, true, encode, func(int) ([]byte, error) { return text, nil })
}

// Queue is Send for many values, and returns the number of the first. They leave with the client's
// next Dispatch, or after a tenth of a second without one.
func Queue[T any](s *Sender, values []T) uint64 {
	var bound value.Bound[T]
	var boundTo *value.Type
	encode := func(typ *value.Type, dst []byte, i int) ([]byte, error) {
		if typ != boundTo {
			bound, boundTo = value.Bind[T](typ), typ
		}
		return bound.From(dst, &values[i])
	}
	return s.send(len(values), false, encode, func(i int) ([]byte, error) { return json.Marshal(values[i]) })
}

func fromJSON(typ *value.Type, dst, text []byte) ([]byte, error) {
	if len(text) > 3*maxTextBytes { // more than the largest text with every byte escaped
		return dst, errTooLarge
	}
	if hasHalfPair(text) {
		return dst, pipeline.ErrHalfPair
	}
	return typ.FromJSON(dst, text)
}

// encoder appends value i.
type encoder func(typ *value.Type, dst []byte, i int) ([]byte, error)

// speller gives value i as JSON.
type speller func(i int) ([]byte, error)

// send takes count values, and returns the number of the first. Unless soon, it leaves them for Dispatch.
func (s *Sender) send(count int, soon bool, encode encoder, spell speller) (first uint64) {
	c := s.client
	s.sending.Lock()
	defer s.sending.Unlock()
	scratch := wire.Borrow()
	var ends [groupSize + 1]int32
	for taken := 0; taken < count || first == 0; {
		// Only the last value of a group can have a flaw.
		n, flaw := 0, error(nil)
		for scratch = scratch[:0]; n < min(groupSize, count-taken) && flaw == nil && len(scratch) < pipeline.ReusedBytes; n++ {
			if scratch, flaw = encode(s.encodeAs, scratch, taken+n); len(scratch)-int(ends[n]) > shape.MaxValueBytes {
				scratch, flaw = scratch[:ends[n]], errTooLarge
			}
			ends[n+1] = int32(len(scratch))
		}
		if c.mu.Lock(); !soon && taken == 0 {
			s.expectOthers()
		}
		first = cmp.Or(first, s.pipeline.Last()+1)
		if taken += s.add(scratch, ends[:n+1], flaw, func(i int) ([]byte, error) { return spell(taken + i) }); taken == count {
			s.pipeline.Served()
		}
		s.stir(soon && !s.held())
		unattended := s.closed || c.refusal == ErrClosed
		c.mu.Unlock()
		if unattended {
			s.announce()
		}
	}
	wire.GiveBack(scratch)
	return first
}

// expectOthers has a wave's first Queue bring its other senders into the processor's cache. It needs Client.mu.
func (s *Sender) expectOthers() {
	c := s.client
	if c.dispatched {
		c.dispatched = false
		c.queueing.Begin()
	}
	if c.queueing.Learning() {
		prefetch.Note(&c.queueing, s)
		s.pipeline.NoteMemory(&c.queueing)
	}
}

// add takes the values that lie between ends, and returns how many. It stops short if a deploy has
// changed their type. It needs Client.mu, and may wait for room.
func (s *Sender) add(encoded []byte, ends []int32, lastFlaw error, spell speller) int {
	p := &s.pipeline
	for i := 0; i < len(ends)-1; i++ {
		for p.Waits(s.client.refusal) {
			s.stir(true)
			s.room.Wait()
		}
		if p.Type() != s.encodeAs {
			s.encodeAs = p.Type()
			return i
		}
		var flaw error
		if i == len(ends)-2 {
			flaw = lastFlaw
		}
		one := encoded[ends[i]:ends[i+1]]
		if p.MayBeSigned(one) {
			if text, err := spell(i); err == nil {
				p.Signed(s.encodeAs.SignedFromJSON(text))
			}
		}
		if p.Add(one, flaw, s.client.refusal); i == 0 && lastFlaw == nil && s.client.refusal == nil && p.Type() == s.encodeAs {
			i += p.AddMore(encoded, ends[1:])
		}
	}
	return len(ends) - 1
}

// announce gives the outcomes of the decided values that have no undecided one before them.
func (s *Sender) announce() {
	s.announcing.Lock()
	defer s.announcing.Unlock()
	c := s.client
	var heldBack []Outcomes
	c.mu.Lock()
	if s.runs = s.pipeline.Take(s.runs[:0]); s.tended && s.options.OnHeldBack != nil {
		heldBack, s.tended = s.pipeline.HeldBack(nil), false
	}
	c.mu.Unlock()
	for _, run := range s.runs {
		if s.options.OnOutcomes != nil {
			s.options.OnOutcomes(run)
		}
		for n := run.First; n <= run.Last && s.options.OnOutcome != nil; n++ {
			s.options.OnOutcome(Outcome{n, run.Outcome, run.Epoch, run.Reason})
		}
	}
	for _, run := range heldBack {
		s.options.OnHeldBack(run)
	}
	if len(s.runs) > 0 {
		c.mu.Lock()
		s.announced = s.runs[len(s.runs)-1].Last
		s.room.Broadcast()
		c.mu.Unlock()
	}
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
	s.pipeline.ReleaseUnchecked()
	s.stir(true)
	for last := s.pipeline.Last(); s.announced < last; s.room.Wait() {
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
	unchecked := s.pipeline.EndReplay()
	c.mu.Unlock()
	err := cmp.Or(s.Flush(ctx), unchecked)
	c.mu.Lock()
	id := s.pipeline.ID()
	release := s.options.Name == "" && id != 0 && c.link.healthy()
	s.pipeline.End("the sender was closed")
	s.closed = true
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

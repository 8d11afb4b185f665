package client

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Delivery is one saved value.
type Delivery struct {
	Seq uint64 `json:"seq"`
	// Epoch and Host say under which plan, and where, the value was produced.
	Epoch uint64 `json:"epoch"`
	Host  string `json:"host"`
	Body  string `json:"body"`
	// Connection is an output's name, or "from->to" for a tap.
	Connection string `json:"connection"`
	// Stream, for a watcher or a tap, names the stream in which Seq counts.
	Stream string `json:"stream,omitempty"`
	// Missed counts the values just before this one that were no longer kept.
	Missed uint64          `json:"missed,omitempty"`
	Value  json.RawMessage `json:"value"`
}

// ReceiverOptions configure a Receiver. The zero value is usable.
type ReceiverOptions struct {
	// After resumes exactly after this sequence number. For an output's reader, it also
	// acknowledges everything up to it.
	After *uint64
	// Stream, for a watcher or a tap, is that of the Delivery that After is from. Opening fails if
	// another has its name now. It is needed with any After but 0.
	Stream string
	// Watch shows an output's values without becoming its reader, or acknowledging any.
	Watch bool
	// Handle, if set, takes the place of Next. It is called in order, and may call Send. The client's
	// other receivers wait for it, so it should not block for long. A value is acknowledged when Handle returns.
	Handle func(Delivery)
	// HandleAll is Handle for all the values that came together. Set only one of the two.
	HandleAll func(Deliveries)
}

// creditBytes of consumed values are worth a frame.
const creditBytes = 32 << 10

// Receiver follows an output or a connection, and gives each value once and in order.
type Receiver struct {
	client *Client
	typ    *value.Type
	// At most one of the two is set.
	handleAll func(Deliveries)
	handle    func(Delivery)

	// taking orders the consumers, and guards the fields up to the next gap.
	taking sync.Mutex
	// expected is the next sequence number. Place reads it without the lock, which a callback's caller holds.
	expected atomic.Uint64
	// last is the chunk that the consumer has. Its credit goes back when it comes for the next.
	last struct {
		id   uint64
		size int
	}
	ready []Delivery
	taken int

	// Client.mu guards those up to the next gap. id is 0 while there is no subscription.
	marked, paused, acking, owed bool
	id                           uint64
	// queue starts out in near.
	queue                 []arrival
	near                  [1]arrival
	host                  string
	credit, takenSinceAck int
	acked, ackSaved       uint64
	err                   error
	// follow.Next is the first value that has not arrived.
	follow service.Follow
	// arriving is a large chunk that has begun to come, or nil.
	arriving *protocol.Large

	connection, body, stream string
	arrived                  signal
	over                     chan struct{}
}

// arrival is a chunk that the subscription id delivered.
type arrival struct {
	record.Chunk
	host string
	id   uint64
	size int
}

// Receiver becomes the one reader of an output, which takes a majority. The output "errors" holds
// the values that made a component fail.
func (c *Client) Receiver(ctx context.Context, output string, options ReceiverOptions) (*Receiver, error) {
	call := protocol.Call{OpenReader: &record.OpenReader{Output: output, Reader: rand.Uint64() | 1, After: options.After}}
	if options.Watch {
		call = protocol.Call{Watch: &output}
	} else if options.Stream != "" {
		return nil, api.Errorf(service.Rejected, "only a watcher or a tap names its stream")
	}
	return c.receiver(ctx, call, output, options)
}

// Acknowledge lets go of an output's values up to seq on behalf of its present reader, which goes on.
func (c *Client) Acknowledge(ctx context.Context, output string, seq uint64) error {
	_, err := c.call(ctx, protocol.Call{Ack: &protocol.Ack{Output: output, Seq: seq}})
	return err
}

// Tap watches the connection between two components. It acknowledges nothing and holds nothing
// back. Each value saved after Tap returns is either delivered, or counted in a Delivery's Missed.
func (c *Client) Tap(ctx context.Context, from, to string, options ReceiverOptions) (*Receiver, error) {
	return c.receiver(ctx, protocol.Call{Tap: &protocol.Tap{From: from, To: to}}, from+"->"+to, options)
}

func (c *Client) receiver(ctx context.Context, call protocol.Call, connection string, options ReceiverOptions) (*Receiver, error) {
	reply, err := c.call(ctx, call)
	if err != nil {
		return nil, err
	}
	if reply.Follow == nil {
		return nil, wire.ErrMalformed
	}
	r := &Receiver{
		client: c, connection: connection, follow: *reply.Follow,
		arrived: newSignal(), over: make(chan struct{}), handleAll: options.HandleAll, handle: options.Handle,
	}
	r.queue = r.near[:0]
	if options.After != nil {
		r.follow.Next = *options.After + 1
	}
	r.expected.Store(r.follow.Next)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return nil, ErrClosed
	}
	if r.follow.Type != "" {
		if r.typ, err = c.parseType(r.follow.Type); err != nil {
			return nil, err
		}
	}
	if r.body = c.body; r.follow.Reader == 0 {
		r.stream = fmt.Sprintf("%.8s-%d", r.body, r.follow.Stream)
		if err := r.checkPlace(options); err != nil {
			return nil, err
		}
	}
	c.streams[r] = struct{}{}
	c.schedule(r)
	return r, nil
}

// checkPlace keeps a watcher from passing over values by a number that it has from another stream.
func (r *Receiver) checkPlace(options ReceiverOptions) error {
	switch {
	case options.Stream != "" && options.Stream != r.stream:
		return api.Errorf(service.Closed, "%s is another stream than %q since a deploy or a recovery; start again without a number", r.connection, options.Stream)
	case options.Stream == "" && options.After != nil && *options.After != 0:
		return api.Errorf(service.Rejected, "number %d of %s could be from another stream, before a recovery or a rename; give the stream that came with it (the present one is %s)",
			*options.After, r.connection, r.stream)
	}
	return nil
}

// Next waits for the next value. It carries on through other members and waits out the loss of
// a majority; it fails once another reader takes over, or a deploy removes what it follows.
// With Handle set, Next only waits for that end.
func (r *Receiver) Next(ctx context.Context) (Delivery, error) {
	arrived := r.arrived
	if r.callsBack() {
		arrived = nil
	}
	for {
		select {
		case <-r.over:
			return Delivery{}, r.err
		default:
		}
		if !r.callsBack() {
			if delivery, ok := r.take(); ok {
				return delivery, nil
			}
		}
		select {
		case <-arrived:
		case <-r.over:
		case <-ctx.Done():
			return Delivery{}, ctx.Err()
		}
	}
}

// Place returns the Stream and After with which a watcher or a tap would resume. It holds before the first value, and whenever none is Buffered.
// Within Handle, it lies just before the value in hand.
func (r *Receiver) Place() (stream string, after uint64) {
	return r.stream, r.expected.Load() - 1
}

// Buffered reports whether more values came with the last, so that Next would not wait.
func (r *Receiver) Buffered() bool {
	if r.callsBack() {
		return false
	}
	r.taking.Lock()
	defer r.taking.Unlock()
	return r.taken < len(r.ready)
}

// backlogged reports whether another chunk has arrived.
func (r *Receiver) backlogged() bool {
	r.client.mu.Lock()
	defer r.client.mu.Unlock()
	return len(r.queue) > 0
}

func (r *Receiver) take() (Delivery, bool) {
	r.taking.Lock()
	defer r.taking.Unlock()
	if r.taken == len(r.ready) && !r.refill() {
		return Delivery{}, false
	}
	r.taken++
	return r.ready[r.taken-1], true
}

// refill turns the next chunk into deliveries. It needs r.taking.
func (r *Receiver) refill() bool {
	clear(r.ready)
	r.ready, r.taken = r.ready[:0], 0
	if chunk, ok := r.dequeue(true); ok {
		r.unpack(chunk, func(d Delivery) { r.ready = append(r.ready, d) })
	}
	return len(r.ready) > 0
}

// unpack passes the values of a chunk to give.
func (r *Receiver) unpack(chunk arrival, give func(Delivery)) {
	texts := make([]byte, 0, len(chunk.Values)+min(len(chunk.Values), 256*chunk.Count)+48*chunk.Count) // long values are mostly text
	seq, toJSON := chunk.First, unpackFailure
	if r.typ != nil {
		toJSON = r.typ.ToJSON
	}
	for encoded := range wire.Each(chunk.Values) {
		select {
		case <-r.over: // Close waits for one call of Handle, not for a chunk of them
			return
		default:
		}
		if len(encoded) == 0 { // widening has left it too large to carry, so it is missed
			seq++
			continue
		}
		start := len(texts)
		var err error
		if texts, err = toJSON(texts, encoded); err != nil {
			r.client.mu.Lock()
			defer r.client.mu.Unlock()
			r.end(fmt.Errorf("value %d of %s: %w", seq, r.connection, err))
			return
		}
		text := texts[start:len(texts):len(texts)]
		delivery := Delivery{Seq: seq, Epoch: chunk.Epoch, Host: chunk.host, Body: r.body, Connection: r.connection, Stream: r.stream, Value: text}
		delivery.Missed = seq - r.expected.Load()
		give(delivery)
		seq++
		r.expected.Store(seq)
	}
}

// dequeue takes the next chunk, if another is wanted. What a callback has had before it is thereby acknowledged.
func (r *Receiver) dequeue(wanted bool) (arrival, bool) {
	c := r.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.last.size > 0 && r.callsBack() {
		r.acknowledge(r.expected.Load() - 1)
	}
	if r.last.size > 0 && r.last.id == r.id {
		if r.credit += r.last.size; r.credit >= creditBytes {
			c.enlist(r)
			c.link.nudge()
		}
		c.rouse()
	}
	r.last.size = 0
	if len(r.queue) == 0 {
		return arrival{}, false
	} else if !wanted {
		r.owe()
		return arrival{}, false
	}
	chunk := r.queue[0]
	r.queue[0] = arrival{}
	if len(r.queue) == 1 {
		r.queue = r.near[:0]
	} else {
		r.queue = r.queue[1:]
	}
	r.takenSinceAck += chunk.size
	if r.last.id, r.last.size = chunk.id, chunk.size; r.id == 0 {
		c.schedule(r)
	}
	return chunk, true
}

// callBack runs the receivers' callbacks. They have a goroutine of their own because one that sends
// may wait for receipts and timeouts, which the link's reader and the housekeeper bring.
func (c *Client) callBack() {
	var owed []*Receiver
	c.delivered.serve(c.ctx, func() {
		c.mu.Lock()
		owed, c.owed = c.owed, owed[:0]
		c.mu.Unlock()
		for _, r := range owed {
			r.announce()
		}
		clear(owed)
	})
}

// announce calls back with the chunks that wait, up to about creditBytes. The rest take their turn after other receivers'.
func (r *Receiver) announce() {
	if !r.callsBack() {
		return
	}
	r.taking.Lock()
	defer r.taking.Unlock()
	for left, room := r.beginTurn(), creditBytes; ; left-- {
		chunk, ok := r.dequeue(left > 0 && room > 0)
		if !ok {
			return
		}
		if room -= chunk.size; r.handleAll == nil {
			r.unpack(chunk, r.handleOne)
			continue
		}
		r.handleAll(Deliveries{chunk.First, chunk.Last(), chunk.Epoch, chunk.host, chunk.First - r.expected.Load(), chunk.Values, r.typ})
		r.expected.Store(chunk.Last() + 1)
	}
}

// handleOne acknowledges each value by itself, since a backlog's chunk can take minutes to handle.
func (r *Receiver) handleOne(d Delivery) {
	r.handle(d)
	r.Ack(d.Seq)
}

// beginTurn counts the chunks that have arrived. Only one that arrives after it earns another turn.
func (r *Receiver) beginTurn() int {
	r.client.mu.Lock()
	defer r.client.mu.Unlock()
	r.owed = false
	return len(r.queue)
}

func (r *Receiver) callsBack() bool { return r.handleAll != nil || r.handle != nil }

// Ack says that everything up to seq has been dealt with. It is saved a little later.
func (r *Receiver) Ack(seq uint64) {
	r.client.mu.Lock()
	defer r.client.mu.Unlock()
	r.acknowledge(seq)
}

// Close stops receiving, and waits until the last Ack is saved, for DefaultTimeout at most if there is no
// majority. Do not call it from Handle.
func (r *Receiver) Close(ctx context.Context) error {
	c := r.client
	c.mu.Lock()
	r.end(ErrClosed)
	c.mu.Unlock()
	r.announce() // Waits for a Handle that is running, and so for its acknowledgement.
	return r.SaveAck(ctx)
}

// SaveAck waits until the last Ack is saved, for DefaultTimeout at most if there is no majority.
func (r *Receiver) SaveAck(ctx context.Context) error {
	c := r.client
	c.mu.Lock()
	ack, owed := protocol.Ack{Output: r.follow.Component, Reader: r.follow.Reader, Seq: r.acked}, r.acked > r.ackSaved
	c.mu.Unlock()
	if !owed {
		return nil
	}
	if err := c.insist(ctx, protocol.Call{Ack: &ack}); err != nil {
		return fmt.Errorf("acknowledging %s up to %d: %w", r.connection, ack.Seq, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	r.ackSaved = max(r.ackSaved, ack.Seq)
	return nil
}

// The methods below need Client.mu.

func (r *Receiver) acknowledge(seq uint64) {
	if r.follow.Reader != 0 {
		r.acked = max(r.acked, min(seq, r.follow.Next-1))
		r.client.rouse()
	}
}

func (r *Receiver) transmit(l *link) {
	switch {
	case r.err != nil:
	case r.id == 0 && !r.paused && len(r.queue) == 0:
		// Waiting for the queue to drain keeps a slow consumer to one window, however often we move.
		r.id = l.nextID()
		l.follows[r.id] = r
		l.out.JSON(protocol.KindFollow, r.id, r.following())
	case r.id != 0 && r.credit > 0:
		l.out.Numbers(protocol.KindCredit, r.id, uint64(r.credit))
		r.credit = 0
	}
}

func (r *Receiver) arrive(host []byte, chunk record.Chunk) {
	size := len(chunk.Values)
	r.arriving = nil
	if chunk = chunk.From(r.follow.Next); chunk.Count == 0 {
		r.credit += size
		return
	}
	if r.host != string(host) {
		r.host = string(host)
	}
	r.follow.Next = chunk.Last() + 1
	r.queue = append(r.queue, arrival{Chunk: chunk, host: r.host, id: r.id, size: size})
	if !r.callsBack() {
		r.arrived.raise()
	} else {
		r.owe()
	}
}

// owe has the callback called, after those that are owed already.
func (r *Receiver) owe() {
	if c := r.client; !r.owed {
		r.owed, c.owed = true, append(c.owed, r)
		c.delivered.pass()
	}
}

// interrupt takes the failure of the subscription.
func (r *Receiver) interrupt(err *api.Error) {
	r.detach()
	switch err.Code {
	case service.Unavailable:
		r.client.schedule(r)
	case service.Busy:
		r.paused = true
	default:
		r.end(err)
	}
}

func (r *Receiver) detach() { r.id, r.credit = 0, 0 }

func (r *Receiver) end(err error) {
	if r.err != nil {
		return
	}
	if l := r.client.link; r.id != 0 {
		delete(l.follows, r.id)
		l.out.Numbers(protocol.KindUnfollow, r.id)
		l.wake.raise()
	}
	r.detach()
	r.err, r.queue, r.arriving = err, nil, nil
	delete(r.client.streams, r)
	close(r.over)
}

func (r *Receiver) tend(now time.Time) bool {
	c := r.client
	if c.refusal != nil && c.refusal.Code != service.Unavailable {
		r.end(c.refusal)
		return false
	}
	r.paused = false
	if r.id == 0 {
		c.schedule(r)
	} else if r.credit >= creditBytes/4 {
		c.enlist(r)
	}
	if r.acked > r.ackSaved && !r.acking {
		c.acks.offer(r, now)
	}
	return r.id == 0 || r.acked > r.ackSaved
}

func (r *Receiver) mark() *bool { return &r.marked }

// Reader is the id under which this receiver reads its output, or 0 if it only watches.
func (r *Receiver) Reader() uint64 {
	r.client.mu.Lock()
	defer r.client.mu.Unlock()
	return r.follow.Reader
}

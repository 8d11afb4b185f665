package listener

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/loop"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// hub joins connections to one brokerlink.Link. It ends with its member, or when the broker has forgotten it, and they end with it.
type hub struct {
	run    *host.MemberRun
	loop   *loop.Loop
	parent context.Context
	ctx    context.Context
	end    context.CancelFunc
	credit *semaphore.Weighted
	// linked is when the broker came in reach, or nil while it is not.
	linked atomic.Pointer[time.Time]
	// returned is when it last did so after more than an election takes, or nil.
	returned atomic.Pointer[time.Time]
	// Once known is closed, firstKnew is the last entry that the member had on disk at startedAt.
	known     chan struct{}
	firstKnew brokerlink.Place
	startedAt time.Duration
	// These are used only on the member's loop. unlinked is when the broker went out of reach.
	link     *brokerlink.Link
	unlinked time.Time

	mu       sync.Mutex
	channels map[uint64]*channel
	lastConn uint64
	waves
	allowance allowance
}

func newHub(parent context.Context, run *host.MemberRun, on *loop.Loop) *hub {
	h := &hub{run: run, loop: on, parent: parent, credit: semaphore.NewWeighted(hubCredit), channels: map[uint64]*channel{}, known: make(chan struct{})}
	h.ctx, h.end = context.WithCancel(parent)
	h.waves = waves{timer: on.NewJob(h.release, nil)}
	run.Do(func(m *body.Member) {
		h.link = m.LinkToBroker(h)
		h.firstKnew, h.startedAt = m.FirstKnew()
		if run.First { // Its log is then as the last process left it, and so older than the sockets.
			h.startedAt = 0
		}
		close(h.known)
	})
	go func() {
		defer h.end()
		select {
		case <-run.Done():
		case <-h.ctx.Done():
		}
	}()
	return h
}

// leave comes before this host ends the hub of its own accord, so that the link settles no delivery to a socket that has closed.
func (h *hub) leave() { h.run.Do(func(*body.Member) { h.link.Leave() }) }

// channel is one connection's share of a hub.
type channel struct {
	hub    *hub
	number uint64
	// unsaved is the credit that it has taken. The hub's lock guards it, and relieved, which is closed when it falls.
	unsaved  int64
	relieved chan struct{}
	// turn is held while credit is asked for, so that a flood from the reader does not starve the writer.
	turn sync.Mutex
	// writer is woken when there may be something to send. Until that is set, under the hub's lock, stirred is told instead.
	writer  *loop.Job
	stirred chan struct{}
	// part is called when the broker ends the connection, since its writer may be blocked.
	part func()
	// yield is called in its place if the client has a later connection.
	yield func()
	// gone reports whether the client has hung up.
	gone func() bool
	// orders are guarded by the hub's lock. The broker's window bounds the deliveries among them.
	orders []brokerlink.Order
	acks   acks
	// behind is set while its writer waits for the socket.
	behind atomic.Bool
	// closed is set, under that lock too, once its Close is on its way.
	closed bool
	// pinged is when the client connected, or a ping last went on to the broker. Only the reader uses it.
	pinged time.Time
	// rest, while the broker holds the client's messages back, is closed when it no longer does.
	rest atomic.Pointer[chan struct{}]
}

func (h *hub) open(part, yield func(), gone func() bool) *channel {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lastConn++
	ch := &channel{hub: h, number: h.lastConn, part: part, yield: yield, gone: gone, pinged: time.Now(), stirred: make(chan struct{}, 1)}
	h.channels[ch.number] = ch
	return ch
}

func (ch *channel) close() {
	ch.hub.mu.Lock()
	defer ch.hub.mu.Unlock()
	delete(ch.hub.channels, ch.number)
}

// tell passes on an event that stands for an order. The broker's window bounds those, so it takes no credit.
func (ch *channel) tell(e brokerlink.Event) {
	h := ch.hub
	h.mu.Lock()
	defer h.mu.Unlock()
	h.append(e)
	h.post()
}

// cost is an event's share of some credit. It leaves out a message's age, which may grow once the credit is taken.
func cost(e brokerlink.Event, most int64) int64 {
	e, _ = e.Unaged()
	return min(int64(brokerlink.Weight(len(e.Body))), most)
}

// send passes an event to the broker, once there is credit for it. It fails only if the hub has ended.
func (ch *channel) send(kind brokerlink.EventKind, packet uint16, content []byte) error {
	h, e := ch.hub, brokerlink.Event{Kind: kind, Conn: ch.number, Packet: packet, Body: content}
	since := nonblock.Uptime()
	// Sockets close as soon as the listener does, which may be before h.ctx has ended. The broker must not take that for their clients' doing.
	if err := cmp.Or(h.parent.Err(), ch.awaitCredit(cost(e, eventCredit))); err != nil {
		return err
	}
	if err := h.credit.Acquire(h.ctx, cost(e, hubCredit)); err != nil {
		return err
	}
	ch.queue(e.Older(nonblock.Uptime()-since, h.HasGone))
	return nil
}

// tryCredit takes an event's credit, if that needs no wait.
func (ch *channel) tryCredit(e brokerlink.Event) bool {
	if !ch.turn.TryLock() {
		return false
	}
	defer ch.turn.Unlock()
	if !ch.hub.credit.TryAcquire(cost(e, hubCredit)) {
		return false
	}
	has := ch.takeCredit(cost(e, eventCredit)) == nil
	if !has {
		ch.hub.credit.Release(cost(e, hubCredit))
	}
	return has
}

// trySend reports whether it could do send's work without waiting.
func (ch *channel) trySend(kind brokerlink.EventKind, packet uint16, content []byte) bool {
	h, e := ch.hub, brokerlink.Event{Kind: kind, Conn: ch.number, Packet: packet, Body: content}
	switch {
	case kind == brokerlink.Ping && ch.answersPing(): // Keep-alives must not cost a commit each.
		h.Obey(brokerlink.Order{Kind: brokerlink.PingResp, Conn: ch.number})
	case e.IsMessage() && ch.rest.Load() != nil, h.parent.Err() != nil, h.ctx.Err() != nil, !ch.tryCredit(e):
		return false
	default:
		ch.queue(e)
	}
	return true
}

// senderFor returns a send that waits apart from the loop, when it must. A rest ages what has reached this machine,
// but is no stall, or a long flood would grow stale.
func (ch *channel) senderFor(task *loop.Task, c *conn) sender {
	return func(kind brokerlink.EventKind, packet uint16, content []byte) error {
		if ch.trySend(kind, packet, content) {
			return nil
		}
		var err error
		task.Aside(func() {
			e := brokerlink.Event{Kind: kind, Body: content}
			if began := nonblock.Uptime(); e.IsMessage() && ch.rest.Load() != nil {
				c.watching(ch.awaitResume, c.lookAtSocket)
				c.arrivals.afterWaiting(nonblock.Uptime())
				e = e.Older(c.arrivals.countedAt-began, stillThere)
			}
			c.watching(func() { err = ch.send(e.Kind, packet, e.Body) }, c.lookInStall)
		})
		return err
	}
}

func (ch *channel) awaitResume() {
	if rest := ch.rest.Load(); rest != nil {
		select {
		case <-*rest:
		case <-time.After(brokerlink.LongestRest):
			ch.rest.CompareAndSwap(rest, nil)
		}
	}
}

func (ch *channel) resume() {
	if rest := ch.rest.Swap(nil); rest != nil {
		close(*rest)
	}
}

// answersPing reports whether the broker need not hear of a ping. It is in reach, has saved and answered all of the connection's events,
// and knows that the client has outlived the last failover. See journal/bugs/broker-pings-keep-no-will.md.
func (ch *channel) answersPing() bool {
	if linked := ch.hub.linked.Load(); linked == nil || ch.pinged.Sub(*linked) <= brokerlink.ShakyTime || !ch.allSaved() {
		ch.pinged = time.Now()
		return false
	}
	return true
}

// takeOrders appends those that wait.
func (ch *channel) takeOrders(to []brokerlink.Order) []brokerlink.Order {
	ch.hub.mu.Lock()
	defer ch.hub.mu.Unlock()
	if len(to) == 0 {
		to, ch.orders = ch.orders, to
	} else {
		to, ch.orders = append(to, ch.orders...), nil
	}
	return to
}

// passTo has a job woken for the orders, from now on.
func (ch *channel) passTo(writer *loop.Job) {
	ch.hub.mu.Lock()
	defer ch.hub.mu.Unlock()
	ch.writer = writer
	ch.stir()
}

func (ch *channel) stir() {
	if ch.writer != nil {
		ch.writer.Wake()
		return
	}
	select {
	case ch.stirred <- struct{}{}:
	default:
	}
}

// Obey implements brokerlink.Listener.
func (h *hub) Obey(order brokerlink.Order) {
	h.mu.Lock()
	defer h.mu.Unlock()
	ch := h.channels[order.Conn]
	switch {
	case ch == nil:
		return
	case order.Kind == brokerlink.Rest:
		ch.rest.CompareAndSwap(nil, new(make(chan struct{})))
		return
	case order.Kind == brokerlink.Resume:
		ch.resume()
		return
	case order.Kind == brokerlink.Disconnect && order.Code() == brokerlink.TakenOver:
		ch.resume()
		ch.yield()
		return
	case order.Kind == brokerlink.Disconnect:
		ch.resume()
		ch.part()
	case expires(order):
		order.Due += nonblock.Uptime()
	}
	if ch.behind.Load() {
		order = order.Detached()
	}
	if ch.orders = append(ch.orders, order); len(ch.orders) == 1 {
		ch.stir()
	}
}

// Saved implements brokerlink.Listener.
func (h *hub) Saved(e brokerlink.Event) {
	h.credit.Release(cost(e, hubCredit))
	h.mu.Lock()
	defer h.mu.Unlock()
	h.saved(e)
	taken := cost(e, eventCredit)
	h.allowance.answer(taken, time.Now)
	if ch := h.channels[e.Conn]; ch != nil {
		ch.returnCredit(taken)
	}
}

// Linked implements brokerlink.Listener.
func (h *hub) Linked(linked bool) {
	switch now := time.Now(); {
	case linked:
		if h.linked.Swap(&now) == nil && !h.unlinked.IsZero() && now.Sub(h.unlinked) > brokerlink.ShakyTime {
			h.returned.Store(&now)
		}
	case h.linked.Swap(nil) != nil:
		h.unlinked = now
	}
}

// wasAttended reports whether the client has been heard since the host's last long absence, if there was one.
func (ch *channel) wasAttended() bool {
	returned := ch.hub.returned.Load()
	return ch.hub.linked.Load() != nil && (returned == nil || ch.pinged.Sub(*returned) > brokerlink.ShakyTime)
}

// HasGone implements brokerlink.Listener.
func (h *hub) HasGone(conn uint64) bool {
	h.mu.Lock()
	ch := h.channels[conn]
	closed := ch == nil || ch.closed
	h.mu.Unlock()
	return closed || ch.gone()
}

// Forgotten implements brokerlink.Listener.
func (h *hub) Forgotten() { h.end() }

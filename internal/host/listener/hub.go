package listener

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host"
)

// The events that are not yet saved may weigh so much, for one connection and for all. Past that, sockets are not read.
// A flood from one client therefore puts little in the way of another's message.
const connCredit, hubCredit = 64 << 10, 2 * maxPacketBytes

// hub joins connections to one brokerlink.Link. It ends with its member, or when the broker has forgotten it, and they end with it.
type hub struct {
	run    *host.MemberRun
	ctx    context.Context
	end    context.CancelFunc
	credit *semaphore.Weighted
	linked atomic.Bool
	// link is used only on the member's loop.
	link *brokerlink.Link

	mu       sync.Mutex
	channels map[uint64]*channel
	lastConn uint64
	// events wait for the loop, in a borrowed buffer.
	events []byte
}

func newHub(parent context.Context, run *host.MemberRun) *hub {
	h := &hub{run: run, credit: semaphore.NewWeighted(hubCredit), channels: map[uint64]*channel{}}
	h.ctx, h.end = context.WithCancel(parent)
	run.Do(func(m *body.Member) { h.link = m.LinkToBroker(h) })
	go func() {
		defer h.end()
		select {
		case <-run.Done():
		case <-h.ctx.Done():
		}
	}()
	return h
}

// channel is one connection's share of a hub.
type channel struct {
	hub    *hub
	number uint64
	credit *semaphore.Weighted
	// stirred tells the connection's writer that there may be something to send.
	stirred chan struct{}
	// part is called when the broker ends the connection, since its writer may be blocked.
	part func()
	// orders are guarded by the hub's lock. The broker's window bounds the deliveries among them.
	orders []brokerlink.Order
}

func (h *hub) open(part func()) *channel {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lastConn++
	ch := &channel{hub: h, number: h.lastConn, part: part, credit: semaphore.NewWeighted(connCredit), stirred: make(chan struct{}, 1)}
	h.channels[ch.number] = ch
	return ch
}

func (ch *channel) close() {
	ch.hub.mu.Lock()
	defer ch.hub.mu.Unlock()
	delete(ch.hub.channels, ch.number)
}

// cost is an event's share of some credit. One that is larger than the whole takes the whole.
func cost(e brokerlink.Event, whole int64) int64 {
	return min(int64(brokerlink.Weight(len(e.Body))), whole)
}

// send passes an event to the broker, once there is credit for it. It fails only if the hub has ended.
func (ch *channel) send(kind brokerlink.EventKind, packet uint16, content []byte) error {
	h, e := ch.hub, brokerlink.Event{Kind: kind, Conn: ch.number, Packet: packet, Body: content}
	if kind == brokerlink.Ping && ch.isSettled() { // Keep-alives must not cost a commit each.
		h.Obey(brokerlink.Order{Kind: brokerlink.PingResp, Conn: ch.number})
		return nil
	}
	if err := ch.credit.Acquire(h.ctx, cost(e, connCredit)); err != nil {
		return err
	}
	if err := h.credit.Acquire(h.ctx, cost(e, hubCredit)); err != nil {
		return err
	}
	h.mu.Lock()
	first := h.events == nil
	if first {
		h.events = wire.Borrow()
	}
	h.events = e.Append(h.events)
	h.mu.Unlock()
	if first {
		h.run.Do(h.flush)
	}
	return nil
}

// isSettled reports whether the broker is in reach, and has saved and answered all of the connection's events.
func (ch *channel) isSettled() bool {
	if !ch.hub.linked.Load() || !ch.credit.TryAcquire(connCredit) {
		return false
	}
	ch.credit.Release(connCredit)
	return true
}

func (h *hub) flush(*body.Member) {
	h.mu.Lock()
	events := h.events
	h.events = nil
	h.mu.Unlock()
	h.link.Send(events)
	wire.GiveBack(events)
}

// takeOrders returns those that wait, and reuses the list that it returned before.
func (ch *channel) takeOrders(spent []brokerlink.Order) []brokerlink.Order {
	clear(spent)
	ch.hub.mu.Lock()
	defer ch.hub.mu.Unlock()
	orders := ch.orders
	if ch.orders = spent[:0]; cap(spent) > 64 { // a burst should leave nothing behind
		ch.orders = nil
	}
	return orders
}

func (ch *channel) stir() {
	select {
	case ch.stirred <- struct{}{}:
	default:
	}
}

// Obey implements brokerlink.Listener.
func (h *hub) Obey(order brokerlink.Order) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if ch := h.channels[order.Conn]; ch != nil {
		if ch.orders = append(ch.orders, order); len(ch.orders) == 1 {
			ch.stir()
		}
		if order.Kind == brokerlink.Disconnect {
			ch.part()
		}
	}
}

// Saved implements brokerlink.Listener.
func (h *hub) Saved(e brokerlink.Event) {
	h.credit.Release(cost(e, hubCredit))
	h.mu.Lock()
	defer h.mu.Unlock()
	if ch := h.channels[e.Conn]; ch != nil {
		ch.credit.Release(cost(e, connCredit))
	}
}

// Linked implements brokerlink.Listener.
func (h *hub) Linked(linked bool) { h.linked.Store(linked) }

// Forgotten implements brokerlink.Listener.
func (h *hub) Forgotten() { h.end() }

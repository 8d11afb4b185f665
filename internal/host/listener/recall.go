package listener

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// The kernel resends what was written until the client's link returns, and only a reset takes it back. So a delivery that
// expires is written only to a socket that owes nothing, and nothing follows it until the client's machine has it.
// A reset then discards that one write. See journal/bugs/decided-delivery-outlives-expiry.md.

const (
	// watchedBytes is the most that shares a write with such a delivery. A link takes about that much without waiting for an answer.
	watchedBytes = 16 << 10
	// The kernel tells nobody of an acknowledgement, so it is asked again after a quarter of the wait so far, within these bounds.
	soonestAsk, latestAsk = 100 * time.Microsecond, 100 * time.Millisecond
	// returnedBytes bounds the messages at QoS 0 that go back to the broker.
	returnedBytes = 1 << 20
)

// recall watches the last write, if that has a delivery that expires.
type recall struct {
	mu sync.Mutex
	// watched has the orders of that write, until the client's machine is known to have it. writing is set until the kernel has.
	watched []brokerlink.Order
	writing bool
	// timer ends the watch at due.
	timer        *time.Timer
	due, wroteAt time.Duration
	// overdue is set once that has reset the connection, and ended once it is no longer read.
	overdue, ended bool
	// onAddress is set while the connection must not outlast the Body's address. resets says whether a close would now reset it.
	onAddress, resets bool
	// holdsFleeting is set while a delivery at QoS 0 waits unwritten.
	holdsFleeting atomic.Bool
}

func expires(o brokerlink.Order) bool { return o.Due != 0 }

// writable drops the orders that have expired, and counts the first ones that may be written now.
func (o *outlet) writable() int {
	o.dropExpired()
	first := slices.IndexFunc(o.orders, expires)
	switch {
	case o.parting.Load() && !o.isOverdue():
		if first >= 0 { // Nobody would watch it. The broker still has what is above QoS 0, and sends that in order.
			rest := slices.DeleteFunc(o.orders[first:], func(order brokerlink.Order) bool { return expires(order) || order.QoS > 0 })
			o.orders = o.orders[:first+len(rest)]
		}
		return len(o.orders)
	case !o.isClear(false):
		return 0
	case first < 0:
		return len(o.orders)
	case !o.isClear(true):
		return first
	}
	count := sharesAWrite(o.orders)
	if count <= first || !o.watch(o.orders[:count]) {
		return first
	}
	return count
}

// sharesAWrite counts the first orders that fit in a watched write. It leaves out the last deliveries if they do not expire, since a reset would put them in doubt.
func sharesAWrite(orders []brokerlink.Order) (count int) {
	bytes := 0
	for i, order := range orders {
		if bytes += brokerlink.Weight(len(order.Message)); i > 0 && bytes > watchedBytes {
			break
		}
		if expires(order) || count == i && count > 0 && order.Kind != brokerlink.Deliver {
			count = i + 1
		}
	}
	return count
}

// isHeld reports whether no order may be written yet, and has then seen to a later look.
func (o *outlet) isHeld() bool {
	if o.dropExpired(); len(o.orders) > 0 && (o.isClear(expires(o.orders[0])) || o.parting.Load() && !o.isOverdue()) {
		return false
	}
	o.askAgain(false)
	return true
}

func (o *outlet) dropExpired() {
	if !slices.ContainsFunc(o.orders, expires) {
		return
	}
	now := nonblock.Uptime()
	o.orders = slices.DeleteFunc(o.orders, func(order brokerlink.Order) bool {
		late := expires(order) && order.Due <= now
		if late {
			o.tell(order.Lapsed(brokerlink.Unwritten))
		}
		return late
	})
}

// askAgain follows a write, and has the job return for the orders that it has left.
func (o *outlet) askAgain(progress bool) {
	o.recall.holdsFleeting.Store(slices.ContainsFunc(o.orders, func(order brokerlink.Order) bool { return order.IsFleeting() }))
	if len(o.orders) == 0 {
		o.heldSince = 0
		return
	}
	now := nonblock.Uptime()
	if progress || o.heldSince == 0 {
		o.heldSince = now
	}
	o.job.WakeAfter(min(max((now-o.heldSince)/4, soonestAsk), latestAsk))
}

// isClear reports whether the client's machine has the watched write, if there is one. With all, it must have every other too.
func (c *conn) isClear(all bool) bool {
	r := &c.recall
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.watched) == 0 && !all {
		return true
	}
	return c.hasArrivedLocked() && (!all || !r.ended)
}

func (c *conn) isOverdue() bool {
	c.recall.mu.Lock()
	defer c.recall.mu.Unlock()
	return c.recall.overdue
}

func (c *conn) hasArrivedLocked() bool {
	r := &c.recall
	if r.overdue || r.writing || nonblock.CorkOf(c.socket).Unacknowledged() > 0 {
		return false
	}
	r.watched = nil
	return true
}

// watch comes just before a write.
func (c *conn) watch(orders []brokerlink.Order) (may bool) {
	r, now := &c.recall, nonblock.Uptime()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended {
		return false
	}
	r.watched, r.writing, r.due = slices.Clone(orders), true, timing.Never
	for _, o := range orders {
		if expires(o) {
			r.due = min(r.due, o.Due)
		}
	}
	r.wroteAt = now
	if c.lingerLocked(); r.timer == nil {
		r.timer = time.AfterFunc(timing.Never, c.review)
	}
	r.timer.Reset(min(r.due-now, brokerlink.LateAge))
	return true
}

// wrote follows any write, once the kernel has all of it.
func (c *conn) wrote() {
	c.recall.mu.Lock()
	defer c.recall.mu.Unlock()
	c.recall.writing = false
}

// review resets the connection if the watched write is overdue. One that was made in time has until the kernel could
// resend it, since a working link takes a while to acknowledge.
func (c *conn) review() {
	r := &c.recall
	r.mu.Lock()
	defer r.mu.Unlock()
	resent := r.wroteAt + timing.ResendMargin + nonblock.CorkOf(c.socket).RoundTrip()
	switch left := max(r.due, resent) - nonblock.Uptime(); {
	case r.overdue, r.ended:
	case len(r.watched) == 0 || c.hasArrivedLocked():
		c.lingerLocked()
	case left > 0:
		r.timer.Reset(min(left, brokerlink.LateAge))
	default:
		r.overdue = true
		go c.socket.Close() // That may wait for the reader.
	}
}

// endWatch follows the connection's last read. It returns the write that a close would discard, if any.
func (c *conn) endWatch() (discarded []brokerlink.Order, overdue bool) {
	r := &c.recall
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended = true; r.timer != nil {
		r.timer.Stop()
		c.hasArrivedLocked()
		c.lingerLocked()
	}
	return r.watched, r.overdue
}

func (c *conn) setOnAddress(on bool) {
	c.recall.mu.Lock()
	defer c.recall.mu.Unlock()
	c.recall.onAddress = on
	c.lingerLocked()
}

// lingerLocked acts ahead of any close, since the process may be killed.
func (c *conn) lingerLocked() {
	r := &c.recall
	if resets := r.onAddress || len(r.watched) > 0; resets != r.resets {
		seconds := -1
		if r.resets = resets; resets {
			seconds = 0
		}
		_ = nonblock.CorkOf(c.socket).SetLinger(seconds) // It may be closed already.
	}
}

// withdraw tells the broker what the end of the connection takes back.
func (o *outlet) withdraw(farewell *brokerlink.Farewell) {
	discarded, overdue := o.endWatch()
	if len(discarded) > 0 {
		o.socket.Close()
	}
	stalled := !overdue && o.recall.holdsFleeting.Load()
	for _, order := range discarded {
		if expires(order) && order.Due <= nonblock.Uptime() {
			o.tell(order.Lapsed(brokerlink.Recalled))
		} else {
			stalled = stalled || order.IsFleeting()
		}
	}
	if farewell.Recalled = overdue && !farewell.Orderly; farewell.Recalled {
		stalled = !o.returnUnwritten(farewell) || stalled
	}
	farewell.Stalled = farewell.Stalled || stalled && !farewell.Orderly
}

// returnUnwritten reports whether there was room for all.
func (o *outlet) returnUnwritten(farewell *brokerlink.Farewell) (all bool) {
	o.busy.Lock() // The socket is closed, so no write waits.
	defer o.busy.Unlock()
	all = true
	for _, order := range o.ch.takeOrders(o.orders) {
		switch {
		case order.Kind != brokerlink.Deliver, order.Again:
		case order.QoS > 0:
			farewell.Unwritten = (&brokerlink.Order{Kind: order.Kind, Packet: order.Packet, QoS: order.QoS}).Append(farewell.Unwritten)
		case expires(order):
			o.tell(order.Lapsed(brokerlink.BehindRecalled))
		case len(farewell.Unwritten)+len(order.Message) > returnedBytes:
			all = false
		default:
			order.Large = 0
			farewell.Unwritten = order.Append(farewell.Unwritten)
		}
	}
	o.orders, o.over = nil, true
	return all
}

package listener

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/host/knock"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// The kernel resends what was written until the client's link returns, and only a reset takes it back. So a write with a
// delivery that expires is watched until the client's machine has it. See journal/bugs/decided-delivery-outlives-expiry.md.

const (
	// The kernel tells nobody of an acknowledgement, so it is asked again after a quarter of the wait so far, within these bounds.
	soonestAsk, latestAsk = 100 * time.Microsecond, 100 * time.Millisecond
	// returnedBytes bounds the messages at QoS 0 that go back to the broker.
	returnedBytes = 1 << 20
	// longestKnocking is for a client without a keep-alive.
	longestKnocking = time.Hour
	// unfinished is the end of a write until the kernel has all of it.
	unfinished = math.MaxInt64
)

// watchedWrite has the deliveries of one write that expire, the first of them at due.
type watchedWrite struct {
	orders       []brokerlink.Order
	due, wroteAt time.Duration
	// end counts the connection's bytes up to its last.
	end int64
}

// recall watches the writes that have a delivery that expires.
type recall struct {
	mu sync.Mutex
	// watched has each until the client's machine is known to have it.
	watched []watchedWrite
	// acknowledged counts the bytes that it is known to have.
	acknowledged int64
	// fleetingEnd is that of the last write with a delivery at QoS 0 that does not expire.
	fleetingEnd int64
	// timer reviews them at reviewAt, unless that is 0.
	timer    *time.Timer
	reviewAt time.Duration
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
	if o.parting.Load() && !o.isOverdue() {
		if first >= 0 { // Nobody would watch it. The broker still has what is above QoS 0, and sends that in order.
			rest := slices.DeleteFunc(o.orders[first:], func(order brokerlink.Order) bool { return expires(order) || order.QoS > 0 })
			o.orders, o.life = o.orders[:first+len(rest)], signOfLife{}
		}
		return len(o.orders)
	}
	if first < 0 && !o.isWatching() {
		return len(o.orders)
	}
	if o.isOverdue() {
		return 0
	}
	link := o.lookAtLink()
	o.life.look(link.acknowledged, len(o.orders))
	return link.takes(o.orders, o.life.proven, nonblock.Uptime())
}

// isHeld reports whether no order may be written yet, and has then seen to a later look.
func (o *outlet) isHeld() bool {
	if o.writable() > 0 {
		return false
	}
	o.askAgain(false)
	return true
}

func (o *outlet) dropExpired() {
	if !slices.ContainsFunc(o.orders, expires) {
		return
	}
	now, kept := nonblock.Uptime(), 0
	o.orders = slices.DeleteFunc(o.orders, func(order brokerlink.Order) bool {
		late := expires(order) && order.Due <= now
		if late {
			o.tell(order.Lapsed(brokerlink.Unwritten))
			o.life.remove(kept, 1)
		} else {
			kept++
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

func (c *conn) isWatching() bool {
	c.recall.mu.Lock()
	defer c.recall.mu.Unlock()
	return len(c.recall.watched) > 0
}

func (c *conn) lookAtLink() linkState {
	r, cork := &c.recall, nonblock.CorkOf(c.socket)
	r.mu.Lock()
	defer r.mu.Unlock()
	c.forgetArrivedLocked()
	link := linkState{acknowledged: r.acknowledged, idle: r.acknowledged == cork.Written(), watching: len(r.watched) > 0, ended: r.ended}
	if !link.idle {
		link.hasRoom, link.roundTrip = cork.HasSentAll(), cork.RoundTrip()
	}
	return link
}

func (c *conn) isOverdue() bool {
	c.recall.mu.Lock()
	defer c.recall.mu.Unlock()
	return c.recall.overdue
}

func (c *conn) forgetArrivedLocked() {
	if r := &c.recall; !r.overdue {
		r.acknowledged = max(r.acknowledged, nonblock.CorkOf(c.socket).Acknowledged())
		r.watched = slices.DeleteFunc(r.watched, func(w watchedWrite) bool { return w.end <= r.acknowledged })
	}
}

// watch comes just before any write.
func (c *conn) watch(orders []brokerlink.Order) (may bool) {
	w, fleeting := watchedWrite{due: timing.Never, end: unfinished}, false
	for _, o := range orders {
		if expires(o) {
			w.orders, w.due = append(w.orders, o), min(w.due, o.Due)
		} else {
			fleeting = fleeting || o.IsFleeting()
		}
	}
	r := &c.recall
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.overdue || r.ended && len(w.orders) > 0 {
		return false
	}
	if fleeting {
		r.fleetingEnd = unfinished
	}
	if len(w.orders) > 0 {
		w.wroteAt = nonblock.Uptime()
		r.watched = append(r.watched, w)
		c.lingerLocked()
		c.reviewByLocked(w.due)
	}
	return true
}

// wrote follows any write, once the kernel has all of it.
func (c *conn) wrote(end int64) {
	r := &c.recall
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.fleetingEnd == unfinished {
		r.fleetingEnd = end
	}
	for i := len(r.watched) - 1; i >= 0 && r.watched[i].end == unfinished; i-- {
		r.watched[i].end = end
	}
}

func (c *conn) reviewByLocked(due time.Duration) {
	r, now := &c.recall, nonblock.Uptime()
	if r.timer == nil {
		r.timer = time.AfterFunc(timing.Never, c.review)
	}
	if due = min(due, now+brokerlink.LateAge); r.reviewAt == 0 || due < r.reviewAt {
		r.reviewAt = due
		r.timer.Reset(due - now)
	}
}

// review resets the connection if a watched write is overdue. One that was made in time has until the kernel could
// resend it, since a working link takes a while to acknowledge.
func (c *conn) review() {
	r := &c.recall
	r.mu.Lock()
	defer r.mu.Unlock()
	now, due, resend := nonblock.Uptime(), timing.Never, timing.ResendMargin+nonblock.CorkOf(c.socket).RoundTrip()
	c.forgetArrivedLocked()
	for _, w := range r.watched {
		due = min(due, max(w.due, w.wroteAt+resend))
	}
	switch r.reviewAt = 0; {
	case r.overdue, r.ended:
	case len(r.watched) == 0:
		c.lingerLocked()
	case due > now:
		c.reviewByLocked(due)
	default:
		r.overdue = true
		go c.socket.Close() // That may wait for the reader.
	}
}

// endWatch follows the connection's last read. It returns the watched deliveries that a close would discard, and
// whether a reset has discarded another at QoS 0.
func (c *conn) endWatch() (discarded []brokerlink.Order, overdue, stalled bool) {
	r := &c.recall
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended = true; r.timer != nil {
		r.timer.Stop()
		c.forgetArrivedLocked()
		c.lingerLocked()
	}
	for _, w := range r.watched {
		discarded = append(discarded, w.orders...)
	}
	return discarded, r.overdue, r.overdue && r.fleetingEnd > r.acknowledged
}

// repeatReset follows the end of a connection. If that was reset for a recall, its link was down, and will have lost the reset too.
func (c *conn) repeatReset(knocker *knock.Door) {
	if c.isOverdue() { // After its keep-alive, a client has found out by itself.
		knocker.Knock(endOf(c.socket.LocalAddr()), endOf(c.socket.RemoteAddr()), cmp.Or(c.silence, longestKnocking))
	}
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
	discarded, overdue, stalled := o.endWatch()
	if len(discarded) > 0 {
		o.socket.Close()
	}
	stalled = stalled || !overdue && o.recall.holdsFleeting.Load()
	for _, order := range discarded {
		if order.Due <= nonblock.Uptime() {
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
	o.orders, o.life, o.over = nil, signOfLife{}, true
	return all
}

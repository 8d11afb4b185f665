package listener

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/mochi-mqtt/server/v2/packets"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/host/loop"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// promptBytes is the most that is written from the loop at once, which copies it.
const promptBytes = 64 << 10

// outlet writes a connection's orders as a job of the loop. Only for as long as it has to wait does it take a goroutine.
type outlet struct {
	writer
	ch   *channel
	cork *nonblock.Cork
	job  *loop.Job
	// failed is called once nothing more can be written.
	failed func()
	// tell is the channel's.
	tell func(brokerlink.Event)

	// busy guards the writer and the rest. The job hands it to the goroutine.
	busy   sync.Mutex
	orders []brokerlink.Order
	// owed has the writer's own events that found no credit.
	owed []brokerlink.Event
	over bool
	// heldSince is from when orders have waited for an acknowledgement, or 0.
	heldSince time.Duration
	life      signOfLife
}

// newOutlet starts with the orders given.
func newOutlet(c *conn, ch *channel, first []brokerlink.Order, failed func()) *outlet {
	o := &outlet{ch: ch, cork: nonblock.CorkOf(c.socket), orders: first, failed: failed, tell: ch.tell}
	o.writer = writer{conn: c, send: o.sendSoon}
	o.job = ch.hub.loop.NewLateJob(o.step)
	if first[0].Code() == brokerlink.Success && c.hushIfHasty() {
		context.AfterFunc(c.hush.over, func() { ch.passTo(o.job) })
	} else {
		ch.passTo(o.job)
	}
	return o
}

func (o *outlet) sendSoon(kind brokerlink.EventKind, packet uint16, content []byte) error {
	if !o.ch.trySend(kind, packet, content) {
		o.owed = append(o.owed, brokerlink.Event{Kind: kind, Packet: packet, Body: content})
	}
	return nil
}

func (o *outlet) step() {
	if !o.busy.TryLock() {
		return
	}
	if o.orders = o.ch.takeOrders(o.orders); o.over && !o.isOverdue() {
		o.orders, o.life = o.orders[:0], signOfLife{}
	}
	if o.over || len(o.orders) == 0 || o.isHeld() {
		o.busy.Unlock()
		return
	}
	var err error
	if o.isPrompt() {
		done, failure := o.cork.Gather(func() error {
			err = o.writeOrders()
			return nil // What comes before the end must still go out.
		})
		if err = errors.Join(err, failure); done && err == nil && len(o.owed) == 0 {
			o.wrote(o.cork.Written())
			o.busy.Unlock()
			return
		}
	}
	o.ch.behind.Store(true)
	go func() {
		defer o.job.Wake()
		defer o.busy.Unlock()
		defer o.ch.behind.Store(false)
		o.writeRest(err)
	}()
}

func (o *outlet) isPrompt() bool {
	bytes := 0
	for i := range o.orders {
		bytes += brokerlink.Weight(len(o.orders[i].Message))
	}
	return bytes <= promptBytes && !o.framed
}

func (o *outlet) writeOrders() error {
	count := o.writable()
	if !o.watch(o.orders[:count]) {
		count = 0
	}
	o.life.remove(0, count)
	err := o.obeyAll(o.orders[:count])
	if o.orders = slices.Delete(o.orders, 0, count); len(o.orders) == 0 && cap(o.orders) > 64 { // a burst should leave nothing behind
		o.orders = nil
	}
	o.askAgain(count > 0)
	return err
}

// writeRest does whatever the loop could not, after the error that it met there.
func (o *outlet) writeRest(err error) {
	if _, failure := o.cork.Write(nil); err == nil && failure == nil {
		o.wrote(o.cork.Written())
		err = o.writeOrders()
		o.wrote(o.cork.Written())
	} else {
		err = errors.Join(err, failure)
	}
	for _, e := range o.owed {
		err = errors.Join(err, o.ch.send(e.Kind, e.Packet, e.Body))
	}
	if o.owed, o.over = nil, err != nil; o.over {
		o.failed()
	}
	// After a failed write, the client's last packets may still be there to read.
	if errors.Is(err, errEnded) {
		o.hangUp()
	}
}

// finish writes the orders that have come, and ends the connection. If the cause is a packets.Code, it tells the client.
func (o *outlet) finish(cause error) {
	o.busy.Lock()
	defer o.busy.Unlock()
	if o.over {
		return
	}
	o.orders = o.ch.takeOrders(o.orders)
	if code, ok := errors.AsType[packets.Code](cause); ok {
		o.orders = append(o.orders, brokerlink.Order{Kind: brokerlink.Disconnect, Codes: []byte{code.Code}})
	}
	o.writeRest(errors.Join(o.writeOrders(), errEnded))
}

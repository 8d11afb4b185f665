package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/hearthnet/bodyline/internal/host/nonblock"
	"github.com/hearthnet/bodyline/internal/lab"
)

// A client tries the next node retryWait after an error, or after silence.
const retryWait, silence = 100 * time.Millisecond, 2 * time.Second

// tick is the least time between two wake-ups of the schedule.
const tick = 100 * time.Microsecond

var errRefused = errors.New("refused")

// home is the devices, and the subscriber that checks what comes of their messages.
type home struct {
	ways
	random  *rand.Rand
	size    int
	devices []*device

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	// endReader ends the subscriber's present connection.
	endReader func()
	// answered counts the messages whose answers have come, and settled those that are acknowledged.
	offered, answered, settled atomic.Int64
	verdict
}

// device keeps one message in flight.
type device struct {
	home   *home
	number int
	// stirred says that there is a message to send, or that it should go back to its own node.
	stirred chan struct{}

	mutex sync.Mutex
	// node is where it is connected, and homed is unset while it should go back to its own.
	node  int
	homed bool
	sent  int
	ledger
}

func newHome(ctx context.Context, w ways, seed uint64, devices, size int) *home {
	h := &home{ways: w, random: rand.New(rand.NewPCG(seed, 1)), size: size, endReader: func() {}}
	h.ctx, h.stop = context.WithCancel(ctx)
	for number := range devices {
		h.devices = append(h.devices, &device{home: h, number: number, stirred: make(chan struct{}, 1)})
	}
	for _, d := range h.devices {
		h.running.Go(d.run)
	}
	return h
}

func (h *home) close() {
	h.stop()
	h.endReader()
	h.running.Wait()
}

func (d *device) stir() {
	select {
	case d.stirred <- struct{}{}:
	default:
	}
}

func (d *device) locked(do func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	do()
}

func (d *device) run() {
	h, name := d.home, fmt.Sprintf("device%d", d.number)
	for node := d.number; h.ctx.Err() == nil; {
		if c, err := h.connect(node, name, silence); err == nil && d.serve(c, node) == nil {
			node = d.number
		} else {
			_ = lab.Sleep(h.ctx, retryWait)
			node++
		}
	}
}

// serve sends on one connection until that fails, or the device is called back to its own node.
func (d *device) serve(c publisher, node int) error {
	defer c.Close()
	h, topic := d.home, fmt.Sprintf("in/%d", d.number)
	d.locked(func() { d.node, d.homed = node%nodes, true })
	for payload := []byte(nil); ; {
		var homed bool
		d.locked(func() {
			if payload, homed = payload[:0], d.homed; d.sent < len(d.messages) {
				payload = d.appendMessage(payload, d.number, d.sent, h.size)
			}
		})
		if len(payload) > 0 {
			if err := c.publish(topic, payload); err != nil {
				d.locked(func() { d.messages[d.sent].failures++ })
				return err
			}
			d.locked(func() { d.sent++ })
			h.settled.Add(1)
			continue
		} else if !homed {
			return nil
		}
		select {
		case <-d.stirred:
		case <-h.ctx.Done():
			return nil
		}
	}
}

// gather moves the subscriber to a node, and each device to its own. Then each sends a message, which is not timed.
func (h *home) gather(node int) (err error) {
	h.endReader()
	if !lab.Await(h.ctx, peerPatience, func() bool { err = h.read(node); return err == nil }) {
		return fmt.Errorf("subscribing: %w", err)
	}
	// Only that message shows a device that its idle connection has died, and it then goes to the next node.
	for astray := true; astray && err == nil; {
		err = h.callBack()
		astray = slices.ContainsFunc(h.devices, func(d *device) (away bool) {
			d.locked(func() { away = d.node != d.number%nodes })
			return away
		})
	}
	return err
}

func (h *home) callBack() error {
	for _, d := range h.devices {
		d.locked(func() { d.homed = d.homed && d.node == d.number%nodes })
		d.stir()
	}
	for _, d := range h.devices {
		if !lab.Await(h.ctx, peerPatience, func() (homed bool) { d.locked(func() { homed = d.homed }); return homed }) {
			return fmt.Errorf("device %d cannot connect", d.number)
		}
		h.schedule(d, lab.Now(), nil)
	}
	return h.drain()
}

// read connects the subscriber, which from then on connects again whenever it must.
func (h *home) read(node int) error {
	filter := "in/#"
	if h.folds {
		filter = "out/#"
	}
	subscribe := func() (*mqttConn, error) {
		c, err := dialMQTT(h.mqtt[node%len(h.mqtt)], hello("checker", false), 10*time.Second)
		if err != nil {
			return nil, err
		}
		if err := c.subscribe(filter, h.take); err != nil {
			return nil, errors.Join(err, c.Close())
		}
		return c, nil
	}
	c, err := subscribe()
	if err != nil {
		return err
	}
	ctx, end := context.WithCancel(h.ctx)
	var reading sync.WaitGroup
	h.endReader = func() { end(); reading.Wait() }
	reading.Go(func() {
		for {
			if open := c; open != nil {
				stop := context.AfterFunc(ctx, func() { open.Close() })
				open.patience = 0
				_, _ = await[*packets.DisconnectPacket](open, h.take)
				_, _ = stop(), open.Close()
			}
			if lab.Sleep(ctx, retryWait) != nil {
				return
			}
			c, _ = subscribe()
		}
	})
	return nil
}

func (h *home) schedule(d *device, at time.Duration, w *window) {
	if h.offered.Add(1); w != nil {
		w.offered++
	}
	d.locked(func() { d.messages = append(d.messages, message{at: at, value: int32(at % 1000), window: w}) })
	d.stir()
}

// offer has devices chosen at random publish at random times until ctx ends. windowOf says where each message is timed, if at all.
func (h *home) offer(ctx context.Context, rate float64, windowOf func(*device) *window) {
	var alarm nonblock.Alarm
	defer alarm.Close()
	for at := lab.Now(); ctx.Err() == nil; {
		at += time.Duration(h.random.ExpFloat64() / rate * float64(time.Second))
		if wait := at - lab.Now(); wait > 0 {
			alarm.Sleep(max(wait, tick))
		}
		d := h.devices[h.random.IntN(len(h.devices))]
		h.schedule(d, at, windowOf(d))
	}
}

// drain waits until every message is acknowledged and answered.
func (h *home) drain() error {
	if !lab.Await(h.ctx, peerPatience, func() bool { return min(h.answered.Load(), h.settled.Load()) >= h.offered.Load() }) {
		return fmt.Errorf("of %d messages, %d were acknowledged and %d answered", h.offered.Load(), h.settled.Load(), h.answered.Load())
	}
	return nil
}

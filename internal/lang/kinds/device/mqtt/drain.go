package mqtt

import (
	"time"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
)

// This file finds the end of a broker's queue, which MQTT does not mark.

const (
	// A broker other than Mosquitto may answer a request while it is still sending its queue. That is taken
	// to be over after a pause of streamPause, or after longestStream, since steady traffic has no pauses.
	streamPause, longestStream = 100 * time.Millisecond, 2 * time.Second
	// After each trialGap in which messages keep coming, acknowledgements are withheld for about two trialWaits.
	trialGap, trialWait = 250 * time.Millisecond, 25 * time.Millisecond
)

// drain returns once all that the broker now has for the session has been offered.
// It calls then at that place among the messages.
func (c *connection) drain(then func()) error {
	if !c.numbered {
		c.awaitPause()
	}
	for tried := time.Now(); ; {
		emptied, err := c.isIdle(then)
		if err == nil && !emptied && time.Since(tried) > trialGap {
			emptied, err = c.hasRoom(then)
			tried = time.Now()
		}
		if err != nil || emptied {
			return err
		}
		if c.isStalled() {
			return mqttclient.ErrDropped
		}
		if err := c.save(device.Notice(caughtUp)); err != nil {
			return err
		}
	}
}

// isIdle reports whether the broker has every acknowledgement, and still sends nothing.
func (c *connection) isIdle(then func()) (bool, error) {
	c.mu.Lock()
	acked, idle := c.acked, false
	c.mu.Unlock()
	err := c.client.PingThen(c.ctx, func() {
		c.mu.Lock()
		idle = c.arrivals == acked && !c.isStalled()
		c.mu.Unlock()
		if idle {
			then()
		}
	})
	return err == nil && idle, err
}

// hasRoom tells steady traffic from a queue. A broker queues only while its window is full,
// so it has no queue if it sends a message without having had another acknowledgement.
func (c *connection) hasRoom(then func()) (bool, error) {
	c.withhold(true)
	defer c.withhold(false)
	c.pause(trialWait)
	done := make(chan struct{})
	err := c.client.PingThen(c.ctx, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.atArrival = func() {
			then()
			close(done)
		}
	})
	if err == nil { // Traffic that keeps isIdle from passing has a message within one save.
		c.pause(trialWait)
		err = c.save(device.Notice(caughtUp))
	}
	c.mu.Lock()
	arrived := err == nil && c.atArrival == nil
	c.atArrival = nil
	c.mu.Unlock()
	if arrived {
		<-done
	}
	return arrived, err
}

func (c *connection) withhold(on bool) {
	c.acking.Lock()
	defer c.acking.Unlock()
	for _, send := range c.withheld {
		send()
	}
	c.withholding, c.withheld = on, nil
}

func (c *connection) awaitPause() {
	for began, before := time.Now(), -1; time.Since(began) < longestStream && c.ctx.Err() == nil; {
		c.mu.Lock()
		arrivals := c.arrivals
		c.mu.Unlock()
		if arrivals == before {
			return
		}
		before = arrivals
		c.pause(streamPause)
	}
}

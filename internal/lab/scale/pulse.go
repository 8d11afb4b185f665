package scale

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/hearthnet/bodyline"
)

const (
	pulseEvery = 5 * time.Millisecond
	// patience is how long any one value may take before the scenario fails.
	patience = 30 * time.Second
)

// The pulse's nth value is n, and must come out as 2n.
const pulseProgram = `
input "pulse" {
  type  = int
  needs = ["sensor"]
}
fold "pulses" {
  from  = pulse
  needs = ["storage"]
  start = 0
  next  = state + 1
  emit  = state + value
}
output "pulsed" {
  from  = pulses
  needs = ["display"]
}
`

// pulse sends small values at a steady pace, and notes how late each arrives.
type pulse struct {
	began time.Time
	stop  func() error

	mutex     sync.Mutex
	latencies []time.Duration
	lastEpoch uint64
	err       error
}

func startPulse(ctx context.Context, client *bodyline.Client) (*pulse, error) {
	p := &pulse{}
	receiver, err := client.Receiver(ctx, "pulsed", bodyline.ReceiverOptions{Handle: p.arrive})
	if err != nil {
		return nil, err
	}
	sender, err := client.Sender(ctx, "pulse", bodyline.SenderOptions{OnOutcome: func(o bodyline.Outcome) {
		if o.Outcome != bodyline.Saved {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.fail(fmt.Errorf("pulse %d was %s: %s", o.N, o.Outcome, o.Reason))
		}
	}})
	if err != nil {
		return nil, err
	}
	beating, halt := context.WithCancel(ctx)
	var beat sync.WaitGroup
	p.began = time.Now()
	beat.Go(func() {
		for n := 1; beating.Err() == nil; n++ {
			time.Sleep(time.Until(p.due(n)))
			sender.Send(n)
		}
	})
	p.stop = func() error {
		halt()
		beat.Wait()
		return errors.Join(sender.Close(ctx), receiver.Close(ctx))
	}
	return p, nil
}

func (p *pulse) due(n int) time.Time { return p.began.Add(time.Duration(n) * pulseEvery) }

func (p *pulse) fail(err error) {
	if p.err == nil {
		p.err = err
	}
}

func (p *pulse) arrive(d bodyline.Delivery) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	n := len(p.latencies) + 1
	if string(d.Value) != strconv.Itoa(2*n) {
		p.fail(fmt.Errorf("pulse %d came out as %s", n, d.Value))
	}
	p.latencies, p.lastEpoch = append(p.latencies, time.Since(p.due(n))), d.Epoch
}

func (p *pulse) epoch() uint64 {
	_, _, _ = p.since(time.Now()) // the phase reports any error
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.lastEpoch
}

// since waits for the values that were due from a moment until just after now, and returns
// their median and worst latency.
func (p *pulse) since(from time.Time) (typical, worst time.Duration, err error) {
	first, end := int(from.Sub(p.began)/pulseEvery), int(time.Since(p.began)/pulseEvery)+1
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for deadline := time.Now().Add(patience); len(p.latencies) < end && p.err == nil; {
		p.mutex.Unlock()
		time.Sleep(pulseEvery)
		if p.mutex.Lock(); time.Now().After(deadline) {
			p.fail(fmt.Errorf("the pulse has stopped for %v", patience))
		}
	}
	if p.err != nil {
		return 0, 0, p.err
	}
	sorted := slices.Sorted(slices.Values(p.latencies[first:end]))
	return sorted[len(sorted)/2], sorted[len(sorted)-1], nil
}

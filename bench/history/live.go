package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
)

// A round sends roundValues, at random times with a mean gap of liveGap. Charts are drawn with pauses of chartGap.
const roundValues, liveGap, chartGap = 4000, time.Millisecond, 500 * time.Millisecond

type reading struct {
	Sensor  string  `json:"sensor"`
	Celsius float64 `json:"celsius"`
}

// way is one way to send live values, and what it has cost so far.
type way struct {
	name, input string
	charts      []bodyline.Query
	drawn       int
	latencies   []time.Duration
	cpu         time.Duration
}

// compareLive takes the ways in turns, so that a noisy machine treats them alike.
func (t trial) compareLive(ctx context.Context, rounds int) error {
	receiver, err := t.client.Receiver(ctx, "live", bodyline.ReceiverOptions{})
	if err != nil || rounds == 0 {
		return err
	}
	viewing, stop := context.WithCancel(ctx)
	defer stop()
	draw, err := t.startViewer(viewing)
	if err != nil {
		return err
	}
	ways := []*way{
		{name: "not kept", input: "plain"}, {name: "kept", input: "kept"},
		{name: "kept, with charts of one sensor", input: "kept", charts: charts[:5]}, {name: "kept, with charts of all", input: "kept", charts: charts[5:]},
	}
	for range rounds {
		for _, w := range ways {
			w.cpu -= t.cpu()
			if err := t.round(ctx, receiver, w, draw); err != nil {
				return err
			}
			w.cpu += t.cpu()
		}
	}
	for _, w := range ways {
		slices.Sort(w.latencies)
		n := len(w.latencies)
		fmt.Printf("%-32s p50 %v, p99 %v, CPU of all hosts %v a value\n", w.name, w.latencies[n/2], w.latencies[n*99/100], (w.cpu / time.Duration(n)).Round(time.Microsecond))
	}
	return receiver.Close(ctx)
}

func (t trial) cpu() (total time.Duration) {
	for _, h := range t.Hosts() {
		total += lab.UsageOf(h.Pid()).CPU
	}
	return total
}

// round counts each latency from when its value was to be sent.
func (t trial) round(ctx context.Context, receiver *bodyline.Receiver, w *way, draw func(bodyline.Query) error) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	sender, err := t.client.Sender(ctx, w.input, bodyline.SenderOptions{})
	if err != nil {
		return err
	}
	due, last := make([]time.Time, roundValues), time.Now()
	for i := range due {
		last = last.Add(time.Duration(rand.ExpFloat64() * float64(liveGap)))
		due[i] = last
	}
	var group errgroup.Group
	group.Go(func() error {
		for _, at := range due {
			time.Sleep(time.Until(at))
			sender.Send(reading{sensorName(rand.IntN(sensors)), float64(1500+rand.IntN(800)) / 100})
		}
		return sender.Close(ctx)
	})
	group.Go(func() (err error) {
		for ; err == nil && len(w.charts) > 0 && time.Until(last) > chartGap; w.drawn++ {
			time.Sleep(chartGap)
			err = draw(w.charts[w.drawn%len(w.charts)])
		}
		return err
	})
	for _, at := range due {
		delivery, err := receiver.Next(ctx)
		if err != nil {
			return err
		}
		w.latencies = append(w.latencies, time.Since(at).Round(10*time.Microsecond))
		receiver.Ack(delivery.Seq)
	}
	return group.Wait()
}

package lab

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/history"
)

// Peak is the highest rate that the system sustained, and what it did when offered twice that.
type Peak struct {
	Rate  float64 `json:"rate"`
	Steps []Step  `json:"steps"`
	Twice *Step   `json:"twice,omitempty"`
}

// Step is a short run at one rate. Rates are for each Body.
type Step struct {
	Rate float64 `json:"rate"`
	// Sustained means that the load kept its schedule and everything was delivered, with a median
	// of at most 200 ms and a p99 of at most 1 s.
	Sustained bool `json:"sustained"`
	Latency
	// These count what happened while the step was measured, whenever it was scheduled.
	// SentRate falls short of Rate if the client, and not the system, is the limit.
	SentRate      float64 `json:"sent_per_s"`
	SavedRate     float64 `json:"saved_per_s"`
	RefusedRate   float64 `json:"refused_per_s"`
	DeliveredRate float64 `json:"delivered_per_s"`
	Replans       uint64  `json:"needless_replans"`
	Cost          Cost    `json:"cost"`
}

// Highest doubles a rate until it is not held, and then narrows the gap to a tenth.
func Highest(rate float64, holds func(rate float64) (bool, error)) (highest float64, err error) {
	for failed := math.Inf(1); failed > 1.1*highest && rate >= 1; rate = min(2*rate, (highest+failed)/2) {
		held, err := holds(rate)
		if err != nil {
			return highest, err
		}
		if held {
			highest = rate
		} else {
			failed = rate
		}
	}
	return highest, nil
}

func (r *benchRun) peak(ctx context.Context) (err error) {
	if r.PeakStep == 0 {
		return nil
	}
	peak := &Peak{}
	r.report.Peak = peak
	peak.Rate, err = Highest(r.Rate, func(rate float64) (bool, error) {
		step, err := r.step(ctx, rate, r.PeakStep/3)
		if err == nil {
			peak.Steps = append(peak.Steps, step)
		}
		return step.Sustained, err
	})
	if err != nil || peak.Rate == 0 {
		return err
	}
	// Overload is measured once the queues have had time to fill.
	twice, err := r.step(ctx, 2*peak.Rate, 3*r.PeakStep)
	peak.Twice = &twice
	return err
}

func (r *benchRun) step(ctx context.Context, rate float64, warmup time.Duration) (Step, error) {
	replans, err := r.system.Replans(ctx)
	if err != nil {
		return Step{}, err
	}
	r.load.SetRate(rate)
	if err := Sleep(ctx, warmup); err != nil {
		return Step{}, err
	}
	before, stop := r.load.sum((*history.Checker).Summary), Meter(r.system.Servers())
	window, err := r.load.Measure(ctx, r.PeakStep)
	after, cost := r.load.sum((*history.Checker).Summary), stop()
	// The load goes on for as long as a delivery may take, so that the last ones get no easy ride.
	Await(ctx, time.Second, func() bool { return window.missing() == 0 })
	if err := errors.Join(err, r.drain(ctx)); err != nil {
		return Step{}, err
	}
	each := func(count int64) float64 { return float64(count) / cost.Seconds / float64(r.Bodies) }
	s := Step{
		Rate: rate, Latency: window.Latency(), Cost: cost,
		SentRate: each(after.Sent - before.Sent), SavedRate: each(after.Saved - before.Saved),
		RefusedRate: each(after.Refused - before.Refused), DeliveredRate: each(after.Delivered - before.Delivered),
	}
	scheduled := rate * float64(r.Bodies) * (window.end - window.start).Seconds()
	s.Sustained = float64(s.Inputs) >= 0.98*scheduled-1 && s.Missing == 0 && s.P50 <= 200 && s.P99 <= 1000
	r.Log.Printf("%.0f inputs/s: sent %.0f/s, p50 %v, p99 %v, %d missing, sustained: %v", rate, s.SentRate, s.P50, s.P99, s.Missing, s.Sustained)
	s.Replans, err = r.system.Replans(ctx)
	s.Replans -= replans
	return s, err
}

package house

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/expfmt"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
)

// Bench says what to measure. A part whose field is zero is skipped.
type Bench struct {
	// Rate is the mean number of events a second.
	Rate             float64
	Warmup, Duration time.Duration
	// Stall is how long each host's disk stalls, one after another.
	Stall   time.Duration
	Deploys int
	// PeakStep is how long each rate is measured in the search for the highest.
	PeakStep time.Duration
	// Refill is the MiB of state with which a holder is replaced.
	Refill int
	// DuringSteady, if set, takes the place of the steady run's wait.
	DuringSteady func(context.Context, time.Duration) error
	Log          *log.Logger
}

const (
	// patience is how long the Body may give nothing while it owes something.
	patience = 30 * time.Second
	// heldP99 is the latency within which a rate counts as held.
	heldP99 lab.Millis = 250
)

var errWrong = errors.New("the house did not get the answers of its model")

type run struct {
	Bench
	house   *House
	cluster *hosts.Cluster
	body    *hosts.Body
	report  *Report
}

// Run founds a Body of three holders in an empty cluster, and times the house on it. A wrong answer ends the run.
func (b Bench) Run(ctx context.Context, h *House, cluster *hosts.Cluster) (*Report, error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	r := &run{Bench: b, house: h, cluster: cluster, report: &Report{Seed: h.Seed, Components: h.Components, Devices: len(h.devices)}}
	var err error
	for _, part := range []func(context.Context) error{r.found, r.steady, r.stalls, r.deploys, r.peak, r.refill} {
		if err = part(ctx); err != nil {
			break
		}
	}
	h.answers.locked(func() {
		for _, host := range cluster.Hosts() {
			for _, crash := range host.Crashes() {
				h.answers.fail("%s", crash)
			}
		}
		r.report.Checked, r.report.Wrong = h.answers.checked, h.answers.wrong
	})
	if err == nil && len(r.report.Wrong) > 0 {
		err = errWrong
	}
	return r.report, err
}

func (r *run) found(ctx context.Context) (err error) {
	r.cluster.MQTT = true
	for range 3 {
		if _, err := r.cluster.NewHost("", "storage"); err != nil {
			return err
		}
	}
	all := r.cluster.Hosts()
	if r.body, err = r.cluster.Found(ctx, all, nil); err != nil {
		return err
	}
	if err := errors.Join(all[0].Command(ctx, "set", "mqtt-anonymous", "true"), r.body.Deploy(ctx, r.house.Source)); err != nil {
		return err
	}
	if _, err := r.body.Settle(ctx); err != nil {
		return err
	}
	// The third host has no clients, so that it can be replaced.
	return r.house.wire(ctx, [2]string{all[0].MQTT, all[1].MQTT})
}

// load runs the house at a rate, measures it for as long as during takes, and waits for all that is then owed.
func (r *run) load(ctx context.Context, name string, rate float64, warmup time.Duration, during func() error) (Stretch, error) {
	var counted atomic.Pointer[tally]
	counted.Store(new(tally))
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		r.house.generate(rate, &counted)
	}()
	measured, err := new(tally), lab.Sleep(ctx, warmup)
	stop := lab.Meter(r.cluster.Servers())
	if counted.Store(measured); err == nil {
		err = during()
	}
	counted.Store(nil)
	cost := stop()
	<-ended
	if err == nil {
		err = r.drain(ctx)
	}
	s := measured.stretch(name, rate, cost)
	r.Log.Printf("%s at %.0f a second: p50 %v, p99 %v, worst %v", name, rate, s.P50, s.P99, s.Max)
	return s, err
}

func (r *run) drain(ctx context.Context) (err error) {
	a := &r.house.answers
	for owed, before := int64(-1), int64(0); owed != 0 && err == nil; {
		before = owed
		moved := lab.Await(ctx, patience, func() bool {
			a.locked(func() {
				if owed = a.owed; len(a.wrong) > 0 {
					err = errWrong
				}
			})
			return owed != before || err != nil
		})
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if !moved {
			a.locked(a.giveUp)
		}
	}
	return err
}

func (r *run) steady(ctx context.Context) error {
	if r.Duration == 0 {
		return nil
	}
	wait := lab.Sleep
	if r.DuringSteady != nil {
		wait = r.DuringSteady
	}
	s, err := r.load(ctx, "steady", r.Rate, r.Warmup, func() error {
		before, err := r.syncs(ctx)
		start := lab.Now()
		waited := wait(ctx, r.Duration)
		after, failed := r.syncs(ctx)
		for name, count := range after {
			r.report.Syncs = max(r.report.Syncs, (count-before[name])/(lab.Now()-start).Hours()*24)
		}
		return errors.Join(err, waited, failed)
	})
	r.report.Steady = &s
	return err
}

// syncs asks each host how often it has synced.
func (r *run) syncs(ctx context.Context) (map[string]float64, error) {
	counts := map[string]float64{}
	for _, m := range r.body.Members() {
		var text bytes.Buffer
		if err := m.Client.Metrics(ctx, &text); err != nil {
			return nil, err
		}
		series, err := new(expfmt.TextParser).TextToMetricFamilies(&text)
		if err != nil {
			return nil, err
		}
		for _, metric := range series["bodyline_store_syncs_total"].GetMetric() {
			counts[m.Name] = metric.GetCounter().GetValue()
		}
	}
	return counts, nil
}

// disturb measures the house from the start of an event until a second after its end.
func (r *run) disturb(ctx context.Context, name string, into *[]Stretch, event func() error) error {
	var took time.Duration
	s, err := r.load(ctx, name, r.Rate, r.Warmup, func() error {
		start, err := lab.Now(), event()
		took = lab.Now() - start
		return errors.Join(err, lab.Sleep(ctx, time.Second))
	})
	s.Took = lab.InMillis(took)
	*into = append(*into, s)
	return err
}

func (r *run) stalls(ctx context.Context) error {
	if r.Stall == 0 {
		return nil
	}
	for _, m := range r.body.Members() {
		status, err := r.body.Settle(ctx)
		if err != nil {
			return err
		}
		name := "a follower's stall"
		if m.Name == status.Leader {
			name = "the leader's stall"
		}
		if err := r.disturb(ctx, name, &r.report.Stalls, func() error {
			return errors.Join(m.Change(func(c *hosts.Conditions) { c.DiskStalled = true }), lab.Sleep(ctx, r.Stall), m.Heal())
		}); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) deploys(ctx context.Context) error {
	for i := range r.Deploys {
		input := r.house.block("input", fmt.Sprint("button", i), "type = bool")
		r.house.block("output", input+"_out", "from = %s", input)
		if err := r.disturb(ctx, "a deploy", &r.report.Deploys, func() error { return r.body.Deploy(ctx, r.house.Source) }); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) peak(ctx context.Context) (err error) {
	if r.PeakStep == 0 {
		return nil
	}
	r.report.Peak, err = lab.Highest(r.Rate, func(rate float64) (bool, error) {
		s, err := r.load(ctx, "a step", rate, r.PeakStep/3, func() error { return lab.Sleep(ctx, r.PeakStep) })
		if r.report.Steps = append(r.report.Steps, s); err == nil && s.Max == 0 {
			err = errors.New("a step had no answer without a timer, so the highest rate cannot be told")
		}
		return s.P99 <= heldP99 && s.GeneratorP99 <= heldP99, err
	})
	return err
}

func (r *run) refill(ctx context.Context) error {
	if r.Refill == 0 {
		return nil
	}
	old := r.body.Members()[2]
	if err := r.fill(ctx); err != nil {
		return err
	}
	old.Kill()
	r.body.Forget(old)
	if err := r.body.Client().Remove(ctx, old.Name, true); err != nil {
		return err
	}
	fresh, err := r.cluster.NewHost("", "storage")
	if err != nil {
		return err
	}
	return r.disturb(ctx, fmt.Sprintf("a refill of %d MiB", r.Refill), &r.report.Refills, func() error {
		if err := r.body.Admit(ctx, fresh); err != nil {
			return err
		}
		_, err := r.body.SettleWithin(ctx, time.Minute+time.Duration(r.Refill)*time.Second)
		return err
	})
}

// fill stores random values of 4 KiB under scattered keys.
func (r *run) fill(ctx context.Context) error {
	r.house.block("input", "photos", "type = { name = string, data = bytes }")
	r.house.block("fold", "album", `from = photos; key = value.name; start = bytes(""); next = value.data; when = false`)
	if err := r.body.Deploy(ctx, r.house.Source); err != nil {
		return err
	}
	var saved atomic.Int64
	sender, err := r.body.Client().Sender(ctx, "photos", bodyline.SenderOptions{OnOutcome: func(o bodyline.Outcome) {
		saved.Add(int64(bit(o.Outcome == "saved")))
	}})
	if err != nil {
		return err
	}
	data := make([]byte, 4<<10)
	count := r.Refill << 20 / len(data)
	for range count {
		_, _ = rand.Read(data) // It never fails.
		sender.Send(map[string]any{"name": rand.Text(), "data": data})
	}
	if err := sender.Close(ctx); err != nil {
		return err
	}
	if !lab.Await(ctx, patience, func() bool { return saved.Load() == int64(count) }) {
		return fmt.Errorf("only %d of %d values for the refill were saved", saved.Load(), count)
	}
	return nil
}

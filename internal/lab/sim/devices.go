package sim

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/host/edge"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// devicesSource is added to a generated program, to cover sources, effects and timers.
const devicesSource = `
meter "meter" {
  needs = ["sensor"]
}

output "metered" {
  from = meter
}

actuator "valve" {
  from  = meter
  needs = ["display"]
}

actuator "lamp" {
  from       = meter
  repeatable = true
}

alarm "alarm" {
  from = meter
}

output "rung" {
  from = alarm
}
`

// reading is what the meter emits: its tenure and its number within that, in one integer.
type reading int64

func (r reading) tenure() uint64 { return uint64(r >> 32) }
func (r reading) number() uint64 { return uint64(r & math.MaxUint32) }

// devicesRecord is what the devices have done, beyond what the checker keeps.
type devicesRecord struct {
	counts  map[uint64]int64
	metered []reading
	rung    map[reading]bool
}

func (w *world) deviceKinds() []component.Kind {
	integer := value.Scalars["int"]
	return []component.Kind{
		{Name: "meter", Standard: true, Build: func(b component.Builder) component.Processor {
			b.Source(meter{}, integer)
			b.Port("", integer)
			return component.Forward{}
		}},
		{Name: "actuator", Standard: true, Build: func(b component.Builder) component.Processor {
			a := actuator{w, component.Optional(b, "repeatable", false)}
			b.Effect(a, component.EffectSpec{Actions: b.From(), Repeatable: a.repeatable})
			return component.Relay{}
		}},
		{Name: "alarm", Standard: true, Unbounded: w.workload.Seed%2 == 0, Build: func(b component.Builder) component.Processor {
			b.Port("", b.From())
			b.State(integer)
			return alarm{w}
		}},
	}
}

// meter marks the source, whose readings come from devices.Read.
type meter struct{}

func (meter) Run(context.Context, component.Site, func(component.Value, func(bool))) error {
	return errors.New("a simulated meter has no goroutine")
}

// Read implements edge.Devices.
func (d devices) Read(instance *component.Instance, site component.Site, feed edge.Feed) func() {
	tenure, stopped := d.member.View().Tenures[site.Component()].ID, false
	var read func()
	read = func() {
		if stopped {
			return
		}
		if d.After(d.about(d.pace), read); d.draining {
			return
		}
		d.devices.counts[tenure]++
		r := reading(int64(tenure)<<32 | d.devices.counts[tenure])
		d.checker.ReadingTaken(site.Component(), tenure, r.number())
		feed.Offer(edge.Reading{Value: instance.Inbox.Append(nil, value.Int(int64(r)))})
	}
	d.After(d.about(ms), read)
	return func() {
		stopped = true
		d.Post(func() { feed.End(nil) })
	}
}

type actuator struct {
	*world
	repeatable bool
}

func (a actuator) Act(_ context.Context, site component.Site, action component.Action) ([]component.Value, error) {
	if a.oneIn(40) {
		return nil, component.NotDone(errors.New("the device is busy"))
	}
	a.trace(site.Host(), "acts:", site.Component(), action.Seq)
	a.checker.EffectDone(site.Component(), action.Seq, a.repeatable)
	if a.oneIn(40) {
		return nil, errors.New("the device did not answer")
	}
	return nil, nil
}

func (w *world) watchDevices() {
	d := &w.devices
	w.startReader("metered", func(seq uint64, _ record.Chunk, v component.Value) {
		r := reading(v.Int())
		if d.metered = append(d.metered, r); seq != uint64(len(d.metered)) {
			w.checker.Report(history.Sequence, "metered delivered number %d after %d", seq, len(d.metered)-1)
		}
		w.checker.ReadingArrived("meter", r.tenure(), r.number())
		w.checker.EffectHanded("valve", seq)
		w.checker.EffectHanded("lamp", seq)
	})
	w.startReader("rung", func(_ uint64, _ record.Chunk, v component.Value) {
		r := reading(v.Int())
		if d.rung[r] {
			w.checker.Report(history.Repeated, "the timer for reading %d of tenure %d fired twice", r.number(), r.tenure())
		}
		d.rung[r] = true
	})
}

// savesOwed is the time that distance and slow hosts add to the valve's backlog. Unless it claims ahead, each action
// waits for a save: a round trip to the leader, and one from there to a majority.
func (w *world) savesOwed(answer body.Answer) time.Duration {
	if (actuator{world: w}).ClaimsAhead() {
		return 0
	}
	return min(time.Duration(answer.Traffic["valve"].Unacknowledged)*(2*w.farthest+w.slowAction), longestActing)
}

// devicesIdle reports whether every reading has had all its consequences.
func (w *world) devicesIdle(answer body.Answer) bool {
	count := uint64(len(w.devices.metered))
	idle := func(name string) bool {
		traffic := answer.Traffic[name]
		return traffic.In == count && traffic.Waiting == 0 && (traffic.Unacknowledged == 0 || name == "metered")
	}
	return !w.withDevices || uint64(len(w.devices.rung)) == count && idle("metered") && idle("valve") && idle("lamp")
}

// reportLosses gives the checker the Body's account of its sources and effects.
func (w *world) reportLosses(answer body.Answer) {
	for _, loss := range answer.Losses {
		if !loss.Exact {
			loss.Last = math.MaxUint64
		}
		w.checker.ReadingsLost(loss.Component, loss.Tenure, loss.First, loss.Last)
	}
	for _, doubt := range answer.Doubts {
		w.checker.EffectInDoubt(doubt.Component, doubt.Seq, doubt.NotDone)
	}
}

// ClaimsAhead has a third of the runs claim many actions at once, so that both ways of claiming meet every fault.
func (a actuator) ClaimsAhead() bool { return a.workload.Seed%3 == 0 }

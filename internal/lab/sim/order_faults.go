package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/order"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// misbehave plays rounds of overlapping faults, most of them while values are in flight.
func (o *ordering) misbehave() {
	absence := func(w *world, _ *machine) heal { return o.withdrawEverywhere(pick(&w.timeline, order.Capabilities...)) }
	repertoire := shuffled(&o.timeline, []maker{
		absence, absence, absence,
		(*world).kill,
		(*world).handOver,
		(*world).flap,
		(*world).slowDisk,
		func(w *world, _ *machine) heal { return w.kill(w.leader()) },
		func(w *world, m *machine) heal { return w.pause(m, false) },
		func(w *world, m *machine) heal { return w.split(m) },
		func(w *world, m *machine) heal { return w.oneWayCut(m, w.oneIn(2)) },
		func(w *world, _ *machine) heal { return w.badWiFi() },
		func(w *world, _ *machine) heal { return w.powerCut(w.members()...) },
		func(*world, *machine) heal { return o.stepClocks() },
		func(*world, *machine) heal { return o.fill() },
		func(*world, *machine) heal { return o.moveNeeds() },
	})[:2+o.random.IntN(6)]
	if o.fillsOften {
		repertoire = append(repertoire, slices.Repeat([]maker{func(*world, *machine) heal { return o.fill() }}, len(repertoire))...)
	}
	o.every(200*ms, o.tendLimit)
	o.wait(o.between(0, 2*time.Second))
	for range 2 + o.random.IntN(3) {
		var heals []heal
		for range 1 + o.random.IntN(2) {
			for range o.random.IntN(3) {
				o.sendSome()
				o.wait(o.between(0, 4*o.latency+4*ms))
			}
			heals = append(heals, pick(&o.timeline, repertoire...)(o.world, o.victim()))
			o.linger()
		}
		o.wait(o.between(0, pick(&o.timeline, time.Second, 4*time.Second, 8*time.Second)))
		for _, h := range shuffled(&o.timeline, heals) {
			h()
			o.linger()
		}
		o.wait(o.between(0, 2*time.Second))
	}
}

// withdrawEverywhere leaves the blocks that need a capability without a host.
func (o *ordering) withdrawEverywhere(capability string) heal {
	var heals []heal
	for _, m := range o.members() {
		if slices.Contains(m.offers, capability) {
			heals = append(heals, o.withdrawOnly(m, capability))
		}
	}
	return all(heals...)
}

// stepClocks moves all calendars by as much, so that the Body's time follows.
func (o *ordering) stepClocks() heal {
	by := pick(&o.timeline, time.Duration(1), -1) * pick(&o.timeline, 20*time.Second, 10*time.Minute)
	for _, m := range o.members() {
		m.clock.set(o.now, m.clock.wall(o.now).Add(by), false)
	}
	return o.bring("clock jump", func() {})
}

// fill lowers the Body's limit, and has its readers stop.
func (o *ordering) fill() heal {
	for _, f := range o.readers {
		f.stalled++
	}
	o.limit = pick[int64](&o.timeline, 64, 256, 1024)
	return o.bring("full Body", func() {
		for _, f := range o.readers {
			f.stalled--
			f.read()
		}
		o.limit = 0
	})
}

// tendLimit is called throughout the run, since an old attempt may arrive late.
func (o *ordering) tendLimit() {
	if p := o.usefulHost(); p != nil && o.newest.Settings.LimitBytes != o.limit {
		command := record.Command{Settings: &view.Settings{LimitBytes: o.limit}}
		p.do(func() { p.member.Submit(command, func(record.Result, *body.Error) {}) })
	}
}

// moveNeeds deploys the program with other needs.
func (o *ordering) moveNeeds() heal {
	if o.deploying {
		return func() {}
	}
	o.program.Move()
	next := o.compile()
	var err error
	next.Edit, err = program.Deployed{Components: o.deployed.Components, Instances: o.load(o.deployed)}.Edit(next, o.kinds, false)
	o.must(err)
	next.Edit.From = ident.Sum(graph.EncodeProgram(o.deployed))
	o.deployed, o.deploying = next, true
	o.chores++
	o.command(record.Command{Deploy: &record.Deploy{Program: next}}, func(record.Result) { o.chores, o.deploying = o.chores-1, false })
	return o.bring("deploy", func() {})
}

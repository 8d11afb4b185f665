package sim

import (
	"context"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/host/edge"
)

// estate is what outlasts a member that restarts by itself, but not one that is killed.
type estate struct {
	bequest edge.Bequest
	rounds  []*round
}

// round is work of an effect whose callback has not run. Its work is nil once that has.
type round struct {
	work func(context.Context)
	then func()
}

// lasting is edge.Config.Lasting.
type lasting struct{ devices }

// Go implements edge.Devices.
func (l lasting) Go(work func(context.Context), then func()) func() {
	r := &round{work, then}
	l.estate.rounds = append(l.estate.rounds, r)
	return l.run(r)
}

func (l lasting) run(r *round) func() {
	return l.devices.Go(func(ctx context.Context) {
		if r.work != nil {
			r.work(ctx)
			r.work = nil
		}
	}, func() {
		l.estate.rounds = slices.DeleteFunc(l.estate.rounds, func(other *round) bool { return other == r })
		r.then()
	})
}

// bequeath returns what a process that restarts leaves to the next.
func (p *process) bequeath() estate {
	if p.edges != nil {
		p.estate.bequest = p.edges.Bequeath(func(d time.Duration, f func()) { p.after(max(d, 0), f) })
	}
	return p.estate
}

func (p *process) inherit() {
	p.edges.Inherit(p.estate.bequest)
	for _, r := range p.estate.rounds {
		lasting{devices{p}}.run(r)
	}
}

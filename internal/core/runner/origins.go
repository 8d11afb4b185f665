package runner

import (
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/stall"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// originBytes is about what an origin takes in a step, besides its path.
const originBytes = 32

// origins reads those of an inlet's values, as its unit sees them, as far as a limit.
type origins struct {
	runs record.Runs
	// next is the number of the value that peek tells of, and last that of the last there is.
	next, last uint64
	branches   graph.Branches
	// forks is nil if the inlet may be used meanwhile.
	forks *record.Forks
	limit record.Origin
	// backlog, unless it is zero, is the next value of the unit's other inlets. The limit may be earlier, and tell no time.
	backlog record.Origin
	// presents, unless it is zero, is the time of present values that must come between. A passing value is within any limit.
	presents int64
	// clock is the unit's, as of the values that were skipped.
	clock     int64
	bodyClock *view.Clock
	// gaps is nil if the inlet has none. unties and reties are the inlet's.
	gaps           *gaps
	unties, reties bool
}

func (in *inlet) origins(limit record.Origin) origins {
	o := origins{runs: in.window.runs.From(in.cursor + 1), next: in.cursor + 1, last: in.window.last(), branches: in.branches, forks: &in.forks, limit: limit, clock: in.unit.clock}
	o.bodyClock, o.unties, o.reties = &in.unit.runner.Clock, in.unties, in.reties
	if waiting := in.unit.waiting; len(waiting) > 1 && waiting[0] == in {
		o.backlog = waiting[1].head
	}
	if in.hasGaps() {
		o.gaps = new(in.gaps())
	}
	if in.leadsToPresents() {
		o.presents = in.unit.deployed
	}
	return o
}

// peek returns the origin of the next value, and how many from that on have its times and are within the limit.
func (o *origins) peek() (origin record.Origin, count uint64) {
	if o.next > o.last {
		return origin, 0
	}
	for len(o.runs) > 1 && o.runs[1].First <= o.next {
		o.runs = o.runs[1:]
	}
	branch, count := o.branches.At(o.next)
	origin, count = o.runs[0].After(o.next-o.runs[0].First), min(count, o.last+1-o.next)
	o.forks.Follow(&origin, branch)
	now := stall.NowBefore(&origin, &o.limit, o.bodyClock)
	if now > origin.Time && o.backlog.Time != 0 { // It must see no later time than the unit's choice went by, or a timer would keep it for ever.
		now = min(now, stall.NowBefore(&origin, &o.backlog, o.bodyClock))
	}
	if origin.Now = max(now, o.clock); len(o.runs) > 1 {
		count = min(count, o.runs[1].First-o.next)
	}
	if origin.IsPassing() && o.presents != 0 && origin.Time >= o.presents || o.gaps != nil && !o.gaps.allows(o.next, &origin) {
		return origin, 0
	}
	if count = origin.Within(count, &o.limit); o.unties {
		origin.Untie()
	} else if o.reties {
		origin.Retie()
	}
	return origin, count
}

// skip passes some of the values that peek told of.
func (o *origins) skip(count uint64, origin *record.Origin) {
	o.next, o.clock = o.next+count, origin.Now
}

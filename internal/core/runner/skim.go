package runner

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/invariant"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/stall"
)

// A parked value must not hold up the untied values behind it on its connection. So its inlet gets a skimmer: a second inlet,
// with a feed of its own, that takes only those. The first inlet later passes over them. Each value is so taken by
// exactly one of the two, by its saved origin. See journal/bugs/other-sources-wait-at-a-meeting.md.

// skimming is an inlet's part in that.
type skimming struct {
	// skimmed is the value up to which the untied ones have been taken, and stepped is that as of the last step.
	skimmed, stepped uint64
	// A parked inlet may have a skimmer, whose main it is.
	skimmer, main *inlet
	// unties is set if what its values lead to is untied, and reties if that never is.
	unties, reties bool
}

// findTies works out where values are untied, and where that ends since they share a state, or have several readers that must agree.
func (r *Runner) findTies() {
	for c, u := range r.units {
		if u == nil || r.graph.Language < stall.OthersSince {
			continue
		}
		bypass := r.graph.Bypass(c)
		for i := range u.inlets {
			u.inlets[i].unties, u.inlets[i].reties = i < len(bypass.Unties) && bypass.Unties[i], bypass.Mixed && !bypass.Carries
		}
	}
}

func (u *unit) inheritGaps(skimmed map[int]uint64) {
	for i := range u.inlets {
		in := &u.inlets[i]
		in.skimmed, in.stepped = skimmed[in.edge], skimmed[in.edge]
		u.skims = u.skims || in.hasGaps()
	}
}

// hasGaps reports whether some of the values that follow are not for this inlet.
func (in *inlet) hasGaps() bool { return in.main != nil || in.cursor < in.skimmed }

// gaps says which values those are. An errand has its own copy.
type gaps struct {
	skims      bool
	skimmed    uint64
	lastDeploy int64
}

func (in *inlet) gaps() gaps { return gaps{in.main != nil, in.skimmed, in.unit.lastDeploy} }

// leaves reports whether a value is for the other of the two.
func (g gaps) leaves(seq uint64, origin *record.Origin) bool {
	if g.skims {
		return !origin.IsUntied() && !g.predates(origin)
	}
	return seq <= g.skimmed && origin.IsUntied()
}

// allows reports whether a value is for this one.
func (g gaps) allows(seq uint64, origin *record.Origin) bool {
	return !g.leaves(seq, origin) && (!g.skims || !g.predates(origin))
}

// predates reports whether a value may have come by an earlier program, whose marks say nothing about this one. No skimmer passes it.
func (g gaps) predates(origin *record.Origin) bool {
	return origin.Time <= g.lastDeploy || origin.Seq == record.BeginSeq
}

// mayTake is for the first value of an inlet that has gaps.
func (in *inlet) mayTake() bool {
	return in.gaps().allows(in.cursor+1, &in.head) && (in.main == nil || in.main.isParked() && in.main.cursor <= in.cursor)
}

// skim starts and ends the unit's skimmers, and has each inlet pass over what is not its own. No errand may be using them.
func (u *unit) skim() {
	g := u.runner.graph
	// Timers wait for the parked value, which could then cancel those of a later one. See journal/bugs/skimmed-value-is-cancelled.md.
	may := u.wary && g.Language >= stall.OthersSince && g.Bypass(u.index).Mixed && !g.Bypass(u.index).Timed
	u.skims = may
	for i := range u.inlets {
		in := &u.inlets[i]
		if in.passOver(); in.skimmer != nil && in.cursor > in.skimmer.cursor {
			in.endSkimmer()
		}
		if in.skimmer == nil && may && !u.yielding && in.isParked() && in.mayBringUntied() && !in.gaps().predates(&in.head) {
			in.startSkimmer()
		}
		if in.skimmer != nil {
			in.skimmer.passOver()
		}
		u.skims = u.skims || in.hasGaps() || in.skimmer != nil
	}
}

func (in *inlet) mayBringUntied() bool {
	g := in.unit.runner.graph
	writer := g.Bypass(g.Streams[g.Edges[in.edge].Stream].Owner)
	return writer.Mixed && writer.Carries
}

// passOver takes, without a call, the next values that the inlet leaves.
func (in *inlet) passOver() {
	first, end := in.cursor, in.end()
	if in.main == nil {
		end = min(end, in.skimmed)
	}
	for in.cursor < end {
		runs := in.window.runs.From(in.cursor + 1)
		if !in.gaps().leaves(in.cursor+1, &runs[0].Origin) {
			break
		}
		if in.cursor = end; len(runs) > 1 {
			in.cursor = min(end, runs[1].First-1)
		}
	}
	if in.cursor == first {
		return
	}
	if in.unit.disturb(); in.main == nil {
		in.advanced(int(in.cursor - first))
	} else { // It leaves no gap, so the log need not know.
		in.unit.runner.stir(in.window)
		in.queue()
	}
}

// noteSkim is addTake for a skimmer.
func (in *inlet) noteSkim(count int) {
	invariant.Check(in.cursor-uint64(count) >= max(in.main.cursor, in.main.skimmed), "a skimmer takes no value that was taken before")
	in.main.skimmed, in.unit.hasSkimmed = in.cursor, true
	in.unit.runner.calls += count
	in.unit.touch()
}

// addSkims follows a unit's part.
func (r *Runner) addSkims(u *unit) {
	u.hasSkimmed = false
	for i := range u.inlets {
		if in := &u.inlets[i]; in.stepped < in.skimmed {
			r.step.Skims, in.stepped = append(r.step.Skims, record.Skim{Edge: in.edge, Through: in.skimmed}), in.skimmed
		}
	}
}

// startSkimmer leaves it to settleWindows to open the feed, which so follows the round's step.
func (in *inlet) startSkimmer() {
	s := &inlet{unit: in.unit, edge: in.edge, input: in.input, cursor: max(in.cursor, in.skimmed), branches: in.branches}
	s.main, s.unties, s.reties, in.skimmer = in, in.unties, in.reties, s
	s.stray(cmp.Or(in.window.shared, in.window))
	in.unit.runner.stir(s.window)
}

func (in *inlet) endSkimmer() {
	u, r, s, w := in.unit, in.unit.runner, in.skimmer, in.skimmer.window
	in.skimmer, u.waiting = nil, slices.DeleteFunc(u.waiting, func(other *inlet) bool { return other == s })
	r.stirred = slices.DeleteFunc(r.stirred, func(other *window) bool { return other == w })
	r.endStray(w)
}

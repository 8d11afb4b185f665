package order

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/runner"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// These are the two ways in which a source gets by another's value that would have to wait on their connection.

// next takes the value of a call off its inlet, or returns nil.
func (j *Judge) next(told runner.Testimony, in *inlet) *value {
	at := 0
	if told.Skimmed == 0 {
		in.taken = in.passOver(in.taken+uint64(len(in.skimmed))) + 1
	} else {
		before, found := slices.BinarySearch(in.skimmed, told.Skimmed)
		if at = int(told.Skimmed-in.taken) - 1 - before; found || at < 0 {
			return nil
		}
		in.skimmed = slices.Insert(in.skimmed, before, told.Skimmed)
	}
	if at >= len(in.waiting) {
		return nil
	}
	v := in.waiting[at]
	if at > 0 {
		j.checkSkim(told, v, in.waiting[:at])
		copy(in.waiting[1:], in.waiting[:at])
	}
	in.waiting = in.waiting[1:]
	return v
}

// passOver counts as taken the skimmed values that are next, up to a number, and returns the count.
func (in *inlet) passOver(through uint64) uint64 {
	for len(in.skimmed) > 0 && in.skimmed[0] == in.taken+1 && in.taken < through {
		in.taken, in.skimmed = in.taken+1, in.skimmed[1:]
	}
	return in.taken
}

// checkSkim lets a value pass others on its connection only while something in front is stopped, and only if they
// have no source and no state in common, and no other reader sees their order. Nothing may compare them, there or further on.
func (j *Judge) checkSkim(told runner.Testimony, v *value, passed []*value) {
	c, p := told.Component, j.parts[told.Component]
	p.free = true
	j.Tally["values that passed others on their connection"]++
	isUpstream := func(stopped int) bool { return p.upstream[stopped] }
	if !slices.ContainsFunc(j.newCall(told, told.Input, v.Origin, v.first).stopped, isUpstream) {
		j.failf(c, "takes a value from behind others, though nothing is stopped")
	}
	if p.judged || j.graph.Components[c].IfStuck == shape.Wait {
		j.failf(c, "takes a value from behind others, though all its sources must wait")
	}
	for _, other := range passed {
		if other.skipped = true; j.carrier(other.from) == j.carrier(v.from) {
			j.failf(c, "takes a value from behind another of its source")
		}
		for _, made := range j.carriers(j.ancestry(v.from)) {
			isThere := func(another *call) bool { return another.component == made.component }
			described := &j.graph.Components[made.component]
			if (described.State != "" || !described.Plain || j.countReaders(made.component) > 1) && slices.ContainsFunc(j.carriers(j.ancestry(other.from)), isThere) {
				j.failf(c, "takes a value from behind another, though both have passed %s", j.name(made.component))
			}
		}
	}
}

func (j *Judge) countReaders(c int) (count int) {
	for _, reader := range j.graph.Components {
		for _, link := range reader.From {
			if link.Component == c {
				count++
			}
		}
	}
	return count
}

// wentOnForOthers reports whether a value has not waited for a stuck one, since a source that was not stopped shares its connection.
// The stuck one must be from a source of a join in front that was told to let others pass.
func (j *Judge) wentOnForOthers(first, later *call) bool {
	p := j.parts[first.component]
	if first.rings || first.cause == nil || later.rings || p.judged || j.graph.Components[first.component].IfStuck == shape.Wait {
		return false
	}
	stuck := j.beginning(j.ancestry(later)).component
	stopped := slices.DeleteFunc(slices.Clone(first.stopped), func(s int) bool { return !p.upstream[s] })
	runs := func(source int) bool {
		return source != stuck && !slices.ContainsFunc(stopped, func(s int) bool { return j.parts[s].sources[source] && j.carriesTo(s, first.component) })
	}
	gaveUp := func(join int) bool {
		return j.graph.Components[join].IfStuck == shape.Pass && j.parts[join].sources[stuck]
	}
	return len(stopped) > 0 && slices.ContainsFunc(slices.Collect(maps.Keys(j.parts[first.cause.component].sources)), runs) &&
		slices.ContainsFunc(slices.Collect(maps.Keys(p.upstream)), gaveUp)
}

// noteReentry follows a value that was stuck in its input, while a join which keeps its sources' paths in order let a later one pass.
// It takes a later turn on all its paths, unless one leads to a comparison, to timers or to a join that says "wait".
func (j *Judge) noteReentry(made *call) {
	c := made.component
	if described := &j.graph.Components[c]; described.Edge != shape.Input || len(described.From) > 0 || j.parts[c].judged || !slices.Contains(j.everAway, c) {
		return
	}
	for behind, p := range j.parts {
		if described := &j.graph.Components[behind]; p.upstream[c] && (p.timed && !described.Untimed || described.IfStuck == shape.Wait) {
			return
		}
	}
	passed := func(other *call) bool {
		return slices.Contains(other.away, c) && new(other.at(j.clock)).Compare(&made.Origin) > 0
	}
	for join, p := range j.parts {
		if p.upstream[c] && j.graph.Bypass(join).Strict && j.graph.Components[join].IfStuck == "" && slices.ContainsFunc(p.calls, passed) {
			made.overtaken, j.parts[c].free = true, true
			j.Tally["values that took a later turn in their input"]++
			return
		}
	}
}

// carrier is the component at which a call's value began, or at which a setting led to it.
func (j *Judge) carrier(c *call) int {
	carriers := j.carriers(j.ancestry(c))
	return carriers[len(carriers)-1].component
}

// carriesTo reports whether one component's values reach another, other than as a setting.
func (j *Judge) carriesTo(from, to int) bool {
	described := &j.graph.Components[to]
	for input, link := range described.From {
		if at := link.Component; at < to && !described.IsSetting(input) && (at == from || j.parts[at].upstream[from] && j.carriesTo(from, at)) {
			return true
		}
	}
	return false
}

package shape

import (
	"cmp"
	"slices"
)

// A Funnel joins several connections, or one and its clients, whose values are compared there or further on.
// A value that overtook another there would stay ahead of it, and the two would be judged out of turn.
// A join whose author has told it to wait is one too.
type Funnel uint8

// The sorts of Funnel.
const (
	NoFunnel Funnel = iota
	PlainFunnel
	// In a WatchedFunnel, each way has the timers of a watchdog or a clock.
	WatchedFunnel
)

// Funnels returns those of a program's components.
func Funnels(components []Component) []Funnel {
	funnels := Ways(components)
	for c := range components {
		if spec := &components[c]; !spec.FollowsOnly() && !spec.Joins() {
			funnels[c] = NoFunnel
		}
	}
	return funnels
}

// Joins reports whether the component reads several connections, or one and its clients.
func (c *Component) Joins() bool { return len(c.From)+min(len(c.Inbox), 1) > 1 }

// Ways is Funnels, but also has the sort of each component that joins nothing and leads to a comparison. Its timers wait as a Funnel's do.
func Ways(components []Component) []Funnel {
	funnels := make([]Funnel, len(components))
	for c, judged := range slices.Backward(Judged(components)) {
		spec, way := &components[c], max(funnels[c], PlainFunnel)
		if spec.Compares() || spec.Steered {
			way = PlainFunnel
		}
		switch {
		case !judged:
			way = NoFunnel
		case spec.Kind == "watchdog":
			way = WatchedFunnel
		}
		for _, link := range spec.From {
			if from := link.Component; from < c && way != NoFunnel { // of several ways, the one that needs most order counts
				funnels[from] = min(cmp.Or(funnels[from], way), way)
			}
		}
		if funnels[c] = way; spec.FollowsOnly() {
			funnels[c] = WatchedFunnel
		} else if spec.IfStuck == Wait {
			funnels[c] = PlainFunnel
		}
	}
	return funnels
}

// Guarded marks the components whose timers a value can move or cancel, and those in front of one, up to a join that says "pass".
// While the Body pauses a component, they wait for its values as a Funnel does. See journal/bugs/timer-with-a-second-source-passes.md.
func Guarded(components []Component) []bool {
	guarded := make([]bool, len(components))
	for c := range slices.Backward(guarded) {
		spec := &components[c]
		cancels := mayHaveTimers(spec) && !spec.Untimed && !spec.Delays && len(spec.Ports) > 0 && len(spec.From) > 0 && !spec.FollowsOnly()
		guarded[c] = (cancels || guarded[c] && spec.Edge != Effect) && spec.IfStuck != Pass
		for _, link := range spec.From {
			guarded[link.Component] = guarded[link.Component] || guarded[c] && link.Component < c
		}
	}
	return guarded
}

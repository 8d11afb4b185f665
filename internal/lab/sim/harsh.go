package sim

import (
	"slices"
	"time"
)

// harshness makes the whole of a run's world worse in one way. Runs of chaos and churn draw each
// with these odds, and the story of the same name is chaos in such a world.
type harshness struct {
	name  string
	oneIn int
	apply func(*world)
}

var harshnesses = []harshness{
	{"harsh-distance", 8, func(w *world) { w.farthest = pick(&w.timeline, 20*ms, 50*ms) }},
	{"harsh-far", 16, func(w *world) { w.farthest = pick(&w.timeline, 200*ms, longestRoundTrip) }},
	{"harsh-bandwidth", 8, func(w *world) { w.slowestUplink = pick(&w.timeline, 2*mbit, 20*mbit) }},
	{"harsh-phone", 4, func(w *world) { w.phone = true }},
	{"harsh-relays", 2, func(w *world) { w.relayed = true }},
	{"harsh-pieces", 16, func(w *world) { w.heavy, w.latency = true, 5*ms }},
}

// rigours holds what the harshnesses have set.
type rigours struct {
	// farthest is the longest round trip between two hosts, and slowestUplink is in bytes a second. Zero is no limit.
	farthest      time.Duration
	slowestUplink int
	// linkRate, unless 0, is what each link carries, in bytes a second.
	linkRate int
	// phone has the first machine that offers no storage only dial out.
	phone bool
	// relayed counts two hosts as in reach of each other if a third is linked to both.
	relayed bool
	// heavy has one value in eight large, and pieces so small that the others are too.
	heavy bool
	// remarks are added to each revision of the program, to make it large.
	remarks string
}

func harshStories() (list []story) {
	for _, h := range harshnesses {
		list = append(list, story{h.name, 0, 0, (*world).chaos})
	}
	return slices.Concat(list, bulkStories, reachStories)
}

func (w *world) drawHarshness() {
	ordinary := w.result.Story == "chaos" || w.result.Story == "churn"
	w.phone = w.result.Story == "work-returns"
	for _, h := range harshnesses {
		// Drawing first keeps a seed's meaning the same when a line of pending goes.
		if drawn := w.oneIn(h.oneIn); h.name == w.result.Story || drawn && ordinary && pending[h.name] == "" {
			w.trace("the run", "has", h.name)
			w.result.Faults[h.name]++
			h.apply(w)
		}
	}
}

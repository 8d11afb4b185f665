package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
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
	{"harsh-far", 16, func(w *world) { w.farthest = pick(&w.timeline, 200*ms, longestRoundTrip); w.widenWindows() }},
	{"harsh-bandwidth", 8, func(w *world) { w.slowestUplink, w.light = pick(&w.timeline, 2*mbit, 20*mbit), true }},
	{"harsh-narrow", 16, func(w *world) {
		w.slowestUplink, w.light = pick(&w.timeline, 2*mbit, 20*mbit), w.farthest >= farRoundTrip // while far-large-values is pending
	}},
	{"harsh-cpu", 6, func(w *world) { w.slowness = pick(&w.timeline, 1, 3, 10) }},
	{"harsh-neighbours", 12, func(w *world) { w.crowd, w.slowness, w.shared = pick(&w.timeline, 1, 1, 2), max(w.slowness, 1), true }},
	{"harsh-stalls", 4, func(w *world) { w.moreFaults = append(w.moreFaults, (*world).stallLog, (*world).stallState) }},
	{"harsh-room", 6, func(w *world) { w.moreFaults = append(w.moreFaults, (*world).crampDisk) }},
	{"harsh-phone", 4, func(w *world) { w.phone = true }},
	{"harsh-relays", 2, func(w *world) { w.relayed = true }},
	{"harsh-pieces", 16, func(w *world) { w.heavy, w.latency = true, 5*ms }},
}

// settings holds what some scripts need of their world before the Body is founded.
var settings = map[string]func(*world){
	"work-returns":            func(w *world) { w.phone = true },
	"successor-behind":        func(w *world) { w.heavy = true },
	"return-to-a-narrow-link": func(w *world) { w.tuning, w.largeState = body.Tuning{}, true },
	"narrow-large-state":      func(w *world) { w.slowestUplink, w.largeState, w.refusesClones = 2*mbit, true, true },
	"catch-up-under-load":     func(w *world) { w.slowestUplink, w.largeState = 2*mbit, true },
	"near-flapping":           func(w *world) { w.light = true },
	"unheard-leader":          func(w *world) { w.patient, w.light = true, true },
	"hand-over-fails":         func(w *world) { w.light = true },
	"small-packets-alone":     func(w *world) { w.patient = true },
	"many-timers":             func(w *world) { w.tuning.CheckpointBytes = 8 << 10 }, // only a checkpoint puts them on disk
	"flapping-alone":          func(w *world) { w.patient = true },
	"stalled-blobs":           func(w *world) { w.heavy, w.relayed = true, true },
	"stranded-blobs":          func(w *world) { w.heavy, w.latency = true, 5*ms },
	"far-hosts-100":           func(w *world) { w.widenWindows(); w.light = false },
	"far-hosts-300":           (*world).widenWindows,
	"far-flapping":            (*world).widenWindows,
	"far-senders":             (*world).widenWindows,
	"far-restart":             (*world).widenWindows,
	"far-link":                func(w *world) { w.widenWindows(); w.patient = false }, // it needs witnesses
	"far-hub":                 (*world).widenWindows,
	"far-plans":               func(w *world) { w.widenWindows(); w.light = false },
	"far-hosts":               (*world).widenWindows,
	darkStory:                 func(w *world) { w.onDisplays, w.shared = true, w.oneIn(2) },
	neededStory:               (*world).prepareNeededReturns,
	neededOfFiveStory:         (*world).prepareNeededReturns,
	mixtureStory:              (*world).prepareMixture,
	"overload-2":              (*world).crowdSlowHosts,
	"overload-10":             (*world).crowdSlowHosts,
	"strained-hosts":          (*world).crowdSlowHosts,
	"many-senders":            func(w *world) { w.tuning, w.light = body.Tuning{}, true },
	"flooded-neighbour":       (*world).slowDown,
	"disks-fill-read":         (*world).scaleDisks,
	"disks-fill-deploy":       (*world).scaleDisks,
}

// slowDown leaves the processors as the only thing that limits a Body.
func (w *world) slowDown() { w.slowness, w.tuning, w.light = slowHosts, body.Tuning{}, true }

// widenWindows gives the product's own size to all that is sent once in a round trip. At a distance,
// a window of a few hundred bytes carries less than the load, so outputs fall ever further behind with no fault.
// It also leaves out large values, which TestFarStoriesWithLargeValues puts back.
func (w *world) widenWindows() {
	w.light, w.tuning = true, body.Tuning{CheckpointBytes: w.tuning.CheckpointBytes, KeptLogBytes: w.tuning.KeptLogBytes}
}

func (w *world) crowdSlowHosts() {
	w.slowDown()
	w.crowd = 3
}

// scaleDisks has the sizes that bear on a disk to the scale of headroom.
func (w *world) scaleDisks() {
	w.light, w.tuning = true, body.Tuning{CheckpointBytes: 8 << 10, KeptLogBytes: 32 << 10, UnsavedBytes: 16 << 10}
}

// rigours holds what the harshnesses have set.
type rigours struct {
	// farthest is the longest round trip between two hosts, and slowestUplink is in bytes a second. Zero is no limit.
	farthest      time.Duration
	slowestUplink int
	// clientTrip is the round trip between a sender and its host.
	clientTrip time.Duration
	// linkRate, unless 0, is what each link carries, in bytes a second.
	linkRate int
	// slowness multiplies the cost of a turn, and crowd counts the other Bodies on the hosts.
	slowness, crowd int
	// slowAction is what such hosts may add to each action of an effect, which waits for a save.
	slowAction time.Duration
	// shared has the hosts say that they have many busy Bodies.
	shared bool
	// moreFaults are in the repertoire of chaos.
	moreFaults []maker
	// phone has the first machine that offers no storage only dial out.
	phone bool
	// relayed counts two hosts as in reach of each other if a third is linked to both.
	relayed bool
	// heavy has one value in eight large, and pieces so small that the others are too. light has none large.
	heavy, light bool
	// onDisplays has every output need a display, and nothing else need one.
	onDisplays bool
	// largeState has the program whose values and keys have 4 KiB each.
	largeState bool
	// remarks are added to each revision of the program, to make it large.
	remarks string
	// boundedComponents, unless 0, is the size of program for which the bounds on work are checked.
	boundedComponents int
	// discarded names the outputs that the owner has removed with their values.
	discarded []string
	// keepsPins has clients stay with their machines while nothing is sent, since faults are still in force.
	keepsPins bool
	// order, unless nil, has the program and the clients, in place of a workload.
	order *ordering
}

func harshStories() (list []story) {
	for _, h := range harshnesses {
		list = append(list, story{h.name, 0, 0, (*world).chaos})
	}
	return slices.Concat(list, bulkStories, reachStories, loadStories, slowStories, backlogStories)
}

func (w *world) drawHarshness() {
	ordinary := w.result.Story == "chaos" || w.result.Story == "churn" || strings.HasPrefix(w.result.Story, "blind-ch")
	if set := settings[w.result.Story]; set != nil {
		set(w)
	} else if slices.ContainsFunc(slowStories, func(s story) bool { return s.name == w.result.Story }) {
		w.widenWindows()
	}
	for _, h := range harshnesses {
		// Drawing first keeps a seed's meaning the same when a line of pending goes.
		if drawn := w.oneIn(h.oneIn); h.name == w.result.Story || drawn && ordinary && pending[h.name] == "" {
			w.trace("the run", "has", h.name)
			w.result.Faults[h.name]++
			h.apply(w)
		}
	}
	if w.adjust != nil {
		w.adjust(w)
	}
}

package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/workload"
)

const (
	// rowBytes is about the size of a value without its pad, and of the name of a large one.
	rowBytes = 42
	// talkBytes is what a member says to the others about one blob, however small: about a dozen names.
	talkBytes = 12 * rowBytes
	// A window is free again once its values have been fed, their state or blobs fetched, their
	// step saved and their credit returned.
	windowTrips = 4
	// A step with blobs takes as many again: they are reserved, asked for, synced and reported.
	blobTrips = 2 * windowTrips
)

// drainTime is what the drawn windows and links need for the older values that promise 3 puts ahead of a
// new one, on a route with so many hosts. With the product's sizes and links without limit it is next to none.
func (w *world) drainTime(route *workload.Route, hosts, older int) time.Duration {
	tuning := w.tuning.WithDefaults()
	window := min(tuning.WindowBytes, tuning.UnsavedBytes)
	fed, carried := 0, 0
	for n := range int64(older) {
		size := rowBytes + len(w.workload.Value(route.Input(), 0, n).Pad)
		if carried += size; size > tuning.LargeBytes() {
			size, carried = rowBytes, carried+talkBytes
		}
		fed += min(size, window)
	}
	var sync time.Duration
	for _, m := range w.holders() {
		sync = max(sync, m.drive.typical)
	}
	trip := max(2*w.latency, w.farthest) + 2*w.batching + sync
	took := time.Duration(fed) * windowTrips * trip / time.Duration(window)
	if w.allBlobs() { // each host has one such step under way at a time, so the value waits for one and goes in the next
		took = time.Duration(fed+2*hosts*window) * blobTrips * trip / time.Duration(window)
	}
	if slices.ContainsFunc(route.Stages, w.hadNoHost) {
		// Nothing slows a flood whose values wait on disk. They then need the processor, which the other Bodies share.
		took += time.Duration(older*len(w.workload.Components)*len(w.machines[0].household())*w.slowness) * callCost
	}
	if w.slowestUplink > 0 {
		// What each host emits, and the state that it writes, leave the leader for each member that keeps, runs or reads it.
		copies := 2 * hosts * len(w.members())
		took += time.Duration(copies*carried) * time.Second / time.Duration(w.slowestUplink)
	}
	return took
}

// refusalRecord has the components without a host: in the newest plan that has been shown, and when the Body was last disturbed.
type refusalRecord struct {
	refusedEpoch              uint64
	refusedNow, refusedBefore map[string]string
}

func (w *world) hadNoHost(stage *workload.Stage) bool {
	return w.refusedBefore[w.workload.Components[stage.Component].Name] != ""
}

// allBlobs reports whether pieces are so small that a few ordinary values make a blob.
func (w *world) allBlobs() bool { return w.tuning.PieceBytes > 0 && w.tuning.LargeBytes() < talkBytes }

// mostOutstanding deliveries are enough to keep a narrow link full for several seconds.
const mostOutstanding = 64

// outruns reports whether a sender must slow to a value a second. Values of 4 KiB, or each a blob, are
// more than a narrow link can carry, and a client that kept offering them would queue its own without end.
func (s *sender) outruns() bool { return s.now-s.producedAt < time.Second && s.linksAreFull() }

func (w *world) linksAreFull() bool {
	return w.slowestUplink > 0 && (w.largeState || w.allBlobs()) && w.checker.Outstanding() > mostOutstanding
}

// requireRelief fails if senders stay slowed, without a break, in a Body that is left alone and must work.
func (w *world) requireRelief() {
	if w.recovery == nil || !w.linksAreFull() {
		w.relievedAt = w.now
	}
	if w.now > max(w.relievedAt, w.reviewedAt)+longestSlowing {
		w.fail("stuck: senders have been slowed to a value a second for %v, and the backlog is still there", longestSlowing)
	}
}

package runner

import (
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/tracer"
)

// window holds the values of a stream that some local readers have yet to consume.
//
// Each stream has one shared window, filled by its component if that is local and otherwise by
// a feed from the leader. A reader that falls too far behind the others moves to a window of its
// own, fed from the backlog, and returns once it has caught up. So it holds up nobody.
type window struct {
	stream int
	// shared is set in such a reader's own window.
	shared *window
	// strays counts the local readers of a shared window's stream that have their own.
	strays int
	// local windows are filled here. The last fresh values belong to the step being drafted.
	fresh          int
	local, watched bool
	// remote is set if someone outside this Runner reads the stream.
	remote  bool
	stirred bool
	readers []*inlet
	values

	writer *unit // if it is local
	feed   uint64
	// promised is the last value that is known to exist, if the stream is not local.
	promised uint64
	// freed counts the bytes that have left the window since the feed last got credit.
	freed int
}

// inlet is one edge into a local component.
type inlet struct {
	unit   *unit
	edge   int
	input  int
	window *window
	cursor uint64
	meter  tracer.Meter
	// ahead, unless zero, is the last value that goes before its unit's present values.
	ahead uint64
	// branches has its place among the stream's readers.
	branches graph.Branches
	forks    record.Forks
	// While it is queued, head is the origin of its next value.
	queued bool
	head   record.Origin
	// until, unless nil, is the last origin that may be taken while some component does not run. presentsUntil is that for present values alone.
	until, presentsUntil *record.Origin
	skimming
}

func (in *inlet) available() uint64 { return in.window.last() - in.cursor }

// connect gives a unit's outlets their types, and its inlets their shared windows.
func (r *Runner) connect(u *unit) {
	for i, w := range u.outlets {
		w.valueType = u.instance.Outbox
		if i < len(u.instance.Ports) {
			w.valueType = u.instance.Ports[i]
		}
		w.remote = r.graph.IsOutbox(w.stream) || slices.ContainsFunc(r.graph.Streams[w.stream].Readers, func(edge int) bool {
			reader := r.units[r.graph.Edges[edge].Reader]
			return reader == nil || reader.instance.Err != nil
		})
	}
	for i := range u.inlets {
		in := &u.inlets[i]
		valueType, stream := u.instance.Inbox, r.graph.Edges[in.edge].Stream
		in.input = component.Inbox
		if i < len(u.instance.From) {
			in.input, valueType = i, u.instance.From[i]
		}
		w := r.shared[stream]
		if w == nil {
			w = &window{stream: stream}
			r.shared[stream] = w
		}
		if !w.local {
			w.startAfter(max(w.base, in.cursor))
		}
		w.valueType, w.readers, in.window = valueType, append(w.readers, in), w
	}
	if !u.begun || u.yielding {
		r.wake(u)
	}
}

// separate gives each reader that has not reached seq a window of its own.
func (r *Runner) separate(w *window, seq uint64) {
	w.readers = slices.DeleteFunc(w.readers, func(in *inlet) bool {
		if in.cursor >= seq {
			return false
		}
		in.stray(w)
		r.openFeed(in.window)
		return true
	})
}

// stray gives an inlet a window of its own, beside a shared one.
func (in *inlet) stray(shared *window) {
	in.window = &window{stream: shared.stream, readers: []*inlet{in}, shared: shared}
	in.window.valueType = shared.valueType
	in.window.startAfter(in.cursor)
	shared.writer.disturb()
	shared.strays++
}

func (r *Runner) endStray(own *window) {
	if own.feed != 0 {
		r.Link.Close(own.feed)
		delete(r.ownFeeds, own.feed)
	}
	own.shared.writer.disturb()
	own.shared.strays--
}

// announce wakes the readers of a window that has new values.
func (r *Runner) announce(w *window) {
	for _, in := range w.readers {
		if in.available() == 0 {
			continue
		}
		if !in.queued {
			in.queue()
		}
		r.wake(in.unit)
	}
	r.stir(w)
}

func (r *Runner) stir(w *window) {
	if !w.stirred {
		w.stirred = true
		r.stirred = append(r.stirred, w)
	}
}

// settleWindows drops consumed values, and moves readers that fell behind or caught up.
func (r *Runner) settleWindows() {
	for i := 0; i < len(r.stirred); i++ {
		w := r.stirred[i]
		if w.shared != nil && r.rejoin(w, w.shared) {
			continue
		}
		if w.shared != nil && w.feed == 0 { // a new skimmer's
			r.openFeed(w)
		}
		r.trim(w)
		w.keep()
		if w.feed != 0 && w.freed >= r.credit/4 {
			r.Link.Credit(w.feed, w.freed)
			w.freed = 0
		}
		w.stirred = false
	}
	clear(r.stirred)
	r.stirred = r.stirred[:0]
}

func (r *Runner) rejoin(own, shared *window) bool {
	in := own.readers[0]
	if in.cursor < shared.base || in.cursor > shared.last() || in.main != nil { // A skimmer takes only what is in the log.
		return false
	}
	r.endStray(own)
	in.window, shared.readers = shared, append(shared.readers, in)
	r.announce(shared)
	return true
}

func (r *Runner) trim(w *window) {
	slowest, fastest := w.last(), w.base
	for _, in := range w.readers {
		slowest, fastest = min(slowest, in.cursor), max(fastest, in.cursor)
	}
	full := w.bytes > r.credit/2
	if w.strays > 0 && w.local && !full {
		return // keep a tail for the strays to land on
	}
	w.freed += w.dropThrough(slowest)
	if w.bytes > r.credit/2 && (w.local || fastest == w.last()) {
		r.separate(w, w.last())
		w.freed += w.dropThrough(w.last())
	}
}

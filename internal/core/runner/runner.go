// Package runner runs one member's components for one epoch, and turns their work into steps.
//
// A Runner does not wait for its steps to be saved. It needs no undo either: if a step is lost,
// so is the epoch, and the next Runner starts from what the log holds.
//
// The caller feeds it values whose memory never changes, says which steps are saved, and throws it away when
// the epoch ends.
package runner

import (
	"math"
	"math/bits"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/keepsake"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/tracer"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// Link is a Runner's way to the leader and to saved state.
type Link interface {
	// Open asks for a stream's values from next on, credit bytes ahead, through Runner.Feed.
	Open(feed uint64, stream int, next uint64, credit int)
	Credit(feed uint64, bytes int)
	Close(feed uint64)
	// Step submits a step, which is valid only during the call, and returns its encoded size.
	Step(step *record.Step) int
	// Ship keeps and submits the record of a large step, after all so far but perhaps after later ones too.
	// It is not counted by Runner.Saved, but answered by Runner.Landed and then Runner.Shipped.
	Ship(record []byte)
	// Read returns a key from this member's own replica, if that has reached the log index floor.
	Read(c int, key string, floor uint64) (stored []byte, ok bool)
	// Fetch asks the leader for keys, which come back through Runner.Fetched.
	Fetch(c int, keys []string)
	// Ask has the leader give a question to briefing.Source.Answer. The answer comes back through Runner.Answered.
	Ask(question []byte)
	// Now reads a steady clock. It may be called from Apart's work.
	Now() time.Duration
	// Apart runs work, which may never end, away from the loop, and then runs then on it.
	Apart(work, then func())
}

// Config is what a Runner needs.
type Config struct {
	Link      Link
	Graph     *graph.Graph
	Instances []component.Instance
	// Earlier has the start's briefing.EarlierPrograms.
	Earlier map[int]handover.Built
	// Estate is that of the Runner before, if there was one.
	Estate Estate
	Plan   *view.Plan
	Clock  view.Clock
	Host   view.Host
	// Version is the Body's, or an earlier one.
	Version version.Number
	// Margin is how far the times given to Round may be ahead of the leader's, and of those of earlier epochs.
	Margin time.Duration
	// Slack is how long before it was sent a value's time may be. See record.TimerSlack.
	Slack time.Duration

	// CacheBytes may be changed between rounds.
	CacheBytes, WindowBytes, UnsavedBytes int
	// What a call makes is shipped if it is more than LargeBytes.
	LargeBytes int
	// Keepsakes, Tracer and Witness may be nil.
	Keepsakes keepsake.Box
	Tracer    *tracer.Tracer
	Witness   Witness
	// SpreadValues, unless it is zero, stands for spreadValues.
	SpreadValues int
	// Retries has a panic in a standard kind end the Runner, and not fail the value. See Defect.
	Retries bool
}

const (
	// roundBytes of fed values are shared between the components that are ready in one round.
	roundBytes = 256 << 10
	// A round ends once it has stepBytes to write, which with callBytes keeps a step within one
	// message, or once it has produced memoryBytes in all.
	stepBytes   = 2 << 20
	memoryBytes = 32 << 20
	// It also ends after roundTime, so that many slow components cannot keep their host from the rest
	// of its duties. The clock is read once for every quickSteps of work.
	roundTime = 20 * time.Millisecond
)

// Runner runs the components that one plan places on one member.
type Runner struct {
	Config
	graph *graph.Graph

	units  []*unit // by component; nil where placed elsewhere
	ready  []uint64
	resume int // where the last round ran out of room
	rounds uint64
	paused []int // as of the last Hold

	shared map[int]*window // by stream
	feeds

	layouts vm.Layouts
	alarms  alarms
	cache   cache
	// readFloor is the log index from which a replica has every key that is not cached.
	readFloor uint64

	// callRoom bounds the memory of a call, and the components in cramped need more.
	callRoom, asideRoom int64
	cramped             []int
	defect              error

	round
	ordering
	priming
	paging
	seekers
	timerRoom
	overseer
	testator
	*draft
	shipper
	// firstVersion is that of the first step, and of the first shipment.
	firstVersion      uint64
	steps, savedSteps uint64
	savedIndex        uint64
	unsaved           []int // the size of each step in flight
	unsavedBytes      int
	// StepCredit bounds those bytes. It starts as UnsavedBytes, and may be changed between rounds.
	StepCredit int
	// Intake is the bytes of fed values that the components share in a round, and Taken what the last one took.
	Intake, Taken int
}

// New starts a Runner from what briefing.AppendStart wrote.
func New(config Config, start []byte) (*Runner, error) {
	n := len(config.Graph.Nodes)
	r := &Runner{
		Config: config, graph: config.Graph, units: make([]*unit, n), ready: make([]uint64, (n+63)/64),
		shared: map[int]*window{}, feeds: feeds{ownFeeds: map[uint64]*feed{}}, StepCredit: config.UnsavedBytes, Intake: roundBytes,
	}
	r.call.runner, r.call.evaluator.Arena, r.call.evaluator.Allowance = r, &r.arena, quickSteps
	r.surprise, r.timersMay = record.LastOrigin, math.MaxInt64
	return r, r.readStart(start)
}

// Round runs what is ready at the Body's time now, in Unix nanoseconds, and submits it as one step.
// It returns how many values its components took.
func (r *Runner) Round(now int64) (calls int) {
	if r.Taken = 0; !r.Ready(now) {
		return 0
	}
	r.rounds, r.now = r.rounds+1, max(r.now, now)
	r.draft = spareDrafts.Get().(*draft)
	r.ringAlarms()
	rested := r.spreadChains()
	share := max(r.Intake/max(1, r.countReady()), 1)
	r.runReady(r.resume, len(r.units), share)
	if r.hasRoom() {
		r.runReady(0, r.resume, share)
	}
	// Traffic is uneven, and what one busy component left over would cost a step and a commit of its own.
	if spare := (r.Intake - r.Taken) / max(1, r.countReady()); r.stinted && spare > 0 && r.hasRoom() {
		r.runReady(0, len(r.units), spare)
	}
	for _, u := range rested {
		if len(u.waiting) > 0 {
			r.wake(u)
		}
	}
	if len(r.touched)+len(r.step.Takes) > 0 {
		r.unblock()
	}
	r.submit()
	r.settleWindows()
	calls = r.calls
	r.tidy()
	r.evict()
	r.dispatch()
	r.resumeDeferred()
	r.inquire()
	r.tendTimers()
	r.askForPage()
	return calls
}

// runReady gives a turn to each ready component in a range. The order is that of the graph, so
// a value usually passes through all its local components in one round and is never written.
func (r *Runner) runReady(from, to, share int) {
	for c := r.nextReady(from); c < to; c = r.nextReady(c + 1) {
		if !r.hasRoom() {
			r.resume = c
			return
		}
		r.lull(r.units[c])
		r.units[c].turn(share)
		r.units[c].countTimers()
		r.keepTime()
	}
	if from == 0 {
		r.resume = 0
	}
}

func (r *Runner) wake(u *unit) {
	if u.mayRun() {
		r.ready[u.index/64] |= 1 << (u.index % 64)
	}
}

func (r *Runner) lull(u *unit) { r.ready[u.index/64] &^= 1 << (u.index % 64) }

func (r *Runner) nextReady(from int) int {
	for word := from / 64; word < len(r.ready); word, from = word+1, 0 {
		if set := r.ready[word] >> (from % 64) << (from % 64); set != 0 {
			return word*64 + bits.TrailingZeros64(set)
		}
	}
	return len(r.units)
}

func (r *Runner) countReady() (count int) {
	for _, word := range r.ready {
		count += bits.OnesCount64(word)
	}
	return count
}

// Ready reports whether a Round at the Body's time now would do anything.
func (r *Runner) Ready(now int64) bool {
	due, set := r.NextTimer()
	return r.defect == nil && r.unsavedBytes < r.StepCredit && (set && due <= now || r.nextReady(0) < len(r.units) || r.mayDispatch())
}

// NextTimer returns the Body's time at which there is next something to do.
func (r *Runner) NextTimer() (due int64, set bool) {
	switch {
	case r.unsavedBytes >= r.StepCredit || len(r.alarms) == 0 && !r.wantsPage:
		return 0, false
	case r.wantsPage && (len(r.alarms) == 0 || r.pagedAt < r.alarms[0].wakeAt):
		return r.pagedAt + 1, true
	}
	return r.alarms[0].wakeAt, true
}

// Saved says that this Runner's first steps are saved, by the given log index.
func (r *Runner) Saved(steps, index uint64) {
	for ; r.savedSteps < steps && len(r.unsaved) > 0; r.savedSteps++ {
		r.unsavedBytes -= r.unsaved[0]
		r.unsaved = r.unsaved[1:]
	}
	r.savedIndex = index
	r.tendTimers()
}

// Watch says whether all of a stream's values must be written, for a tap.
func (r *Runner) Watch(stream int, on bool) {
	if w := r.shared[stream]; w != nil {
		w.writer.disturb()
		w.watched = on
	}
}

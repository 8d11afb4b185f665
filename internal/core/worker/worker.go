// Package worker joins a member's runner to its leader stream.
//
// A runner lasts until a plan moves something, or its leader stream ends. The next one starts again from the log.
//
// The caller ends the leader stream if a round fails.
package worker

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/bodytime"
	"github.com/hearthnet/bodyline/internal/core/briefing"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/keepsake"
	"github.com/hearthnet/bodyline/internal/core/leaderstream"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/runner"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/tracer"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Worker runs the components that are placed on this member.
type Worker struct {
	member *local.Facts
	clock  *bodytime.Clock
	// build is called off the loop.
	build func(encoded []byte) (local.Program, error)
	// leaderStream is the one that started the work.
	leaderStream *leaderstream.Stream
	// ahead is the last plan that came before it was saved.
	ahead *view.Plan
	// back is the last Return that the leader has told of, which was in the epoch backIn.
	back   briefing.Return
	backIn uint64
	// intake outlasts each runner, since the next works at much the same pace.
	intake     credit.Intake
	estate     runner.Estate
	lastCredit steps
	cramp      cramp
	timers     timerRoom
	keeping    keeping
	tracer     tracer.Tracer
	// retried is the last program whose runner had a defect. A second may well come on every host, and must not stop the Body.
	retried ident.Hash
	work
}

// New returns a Worker that runs nothing.
func New(m *local.Facts, clock *bodytime.Clock, build func(encoded []byte) (local.Program, error)) *Worker {
	return &Worker{member: m, clock: clock, build: build, keeping: keeping{keepsakes: keepsake.Box{}}}
}

// Stop ends this member's part in the epoch.
func (w *Worker) Stop() {
	w.begin(work{})
	w.ahead = nil
}

// begin replaces the work.
func (w *Worker) begin(next work) {
	if w.close(); w.runner != nil {
		w.estate, w.lastCredit = w.runner.Leave(), steps{window: w.steps.window, room: w.steps.room}
		if w.saved {
			w.estate = w.estate.Through(w.latest.Epoch)
		}
	}
	w.work = next
}

// work is this member's part in one epoch. It lasts no longer than the leader stream that started it.
type work struct {
	// plan has the epoch in which the runner starts, and latest is the last that has left it at work.
	plan, latest *view.Plan
	// saved is set once a view has had latest.
	saved bool
	// start waits for the program and the time, and watches and holds with it.
	start   []byte
	earlier map[int]handover.Built
	first   []firstValues
	watches []watch
	holds   []hold
	runner  *runner.Runner
	steps   steps
	bulk
}

type watch struct {
	stream int
	on     bool
}

// Running is the plan whose components run here, or nil. It may not be saved yet.
func (w *Worker) Running() *view.Plan {
	if w.runner == nil {
		return nil
	}
	return w.latest
}

// FollowPlan stops work that a newer view has ended.
func (w *Worker) FollowPlan(view *view.View) {
	switch plan := w.plan; {
	case plan == nil:
	case view.Plan.RunnersEpoch() > plan.Epoch || view.Program != plan.Program:
		w.begin(work{})
	case view.Plan.RunnersEpoch() == plan.Epoch && view.Plan.Term == plan.Term:
		w.latest, w.saved = &view.Plan, true
	}
	if !w.estate.Serves(view.Plan.Epoch) || !view.Plan.Employs(w.member.Self) {
		w.estate = runner.Estate{}
	}
}

// Start takes the leader's word on where this member's components stand.
func (w *Worker) Start(from *leaderstream.Stream, epoch uint64, start []byte) {
	view := w.member.View()
	plan := &view.Plan
	if w.ahead != nil && w.ahead.Epoch >= plan.Epoch {
		plan = w.ahead
	}
	if w.ahead = nil; plan.RunnersEpoch() == epoch && plan.Program == view.Program {
		first := *plan // News of a plan that continues it can overtake a start.
		first.Epoch = epoch
		w.begin(work{plan: &first, latest: plan, saved: plan.Epoch == view.Plan.Epoch && plan.Term == view.Plan.Term, start: start, steps: w.firstCredit(from)})
		w.leaderStream = from
		w.completeStart()
		w.member.WakeAt(w.member.Now)
	}
}

// hold is the leader's list of the components that are paused, and the last Return before it.
type hold struct {
	paused []int
	back   briefing.Return
}

// returned is the last Return of this epoch.
func (w *Worker) returned() briefing.Return {
	if w.backIn != w.plan.Epoch {
		return briefing.Return{}
	}
	return w.back
}

// Take handles an item about one epoch.
func (w *Worker) Take(kind, epoch uint64, in *wire.Reader) bool {
	if kind == msg.DownPlan {
		plan, ok := msg.Decode[view.Plan](in.Rest())
		w.ahead = &plan
		return ok
	}
	if kind == msg.DownReturn {
		w.back, w.backIn = briefing.ReadReturn(in), epoch
		return true
	}
	if w.plan == nil || w.plan.Epoch != epoch {
		return true
	}
	if kind == msg.DownFirst {
		w.takeFirst(in)
		return true
	}
	if kind == msg.DownWatch {
		w.watches = append(w.watches, watch{in.Small(), in.Bool()})
		return true
	}
	if kind == msg.DownCapped { // Only a leader of an earlier release sends it.
		in.Bool()
		return true
	}
	if kind == msg.DownHold {
		next := hold{back: w.returned()}
		for in.More() {
			next.paused = append(next.paused, in.Small())
		}
		if n := len(w.holds); n == 0 || !slices.Equal(w.holds[n-1].paused, next.paused) {
			w.holds = append(w.holds, next)
		}
		w.member.WakeAt(w.member.Now)
		return true
	}
	if w.runner == nil {
		return false
	}
	switch kind {
	case msg.DownFeed:
		w.feed(in.Uint(), w.leaderStream.ReadChunk(in))
	case msg.DownStepsSaved:
		w.stepsSaved(in.Uint(), in.Uint(), in.Small())
	case msg.DownLanded:
		return w.landed()
	case msg.DownShipped:
		w.runner.Shipped(in.Uint())
	case msg.DownFetched:
		w.takeFetched(in)
	case msg.DownInquired:
		return w.runner.Answered(in.Rest())
	}
	return true
}

// Round gives the runner its turn, starting it first if it can be. An error must end the leader stream.
func (w *Worker) Round() (err error) {
	if w.broken != nil {
		return w.broken
	}
	defer w.reviewKeepsakes()
	if saved := w.member.Saved(); saved != nil {
		w.tracer.Overhear(saved.Time, w.entered)
	}
	if w.plan != nil && w.runner == nil {
		err = w.startRunner()
	}
	if w.runner == nil {
		return err
	}
	for _, watch := range w.watches {
		w.runner.Watch(watch.stream, watch.on)
	}
	for _, hold := range w.holds {
		w.runner.Returned = hold.back
		w.runner.Hold(hold.paused)
	}
	w.runner.Returned, w.watches, w.holds = w.returned(), nil, nil
	w.runner.StepCredit, w.runner.CacheBytes = w.stepCredit(), w.member.Condition.Memory.Of(w.member.Tuning.CacheBytes)
	w.runner.SetShare(w.member.Condition.Memory)
	w.runner.SetCallRoom(w.member.Condition.CallBytes)
	w.drawForTimers()
	w.runner.Oversee(w.member.Now)
	w.run()
	w.awaitSteps()
	if err = w.runner.Defect(); err != nil {
		w.retried = w.plan.Program
	}
	return err
}

// entered counts the values that the saved program's inboxes have had.
func (w *Worker) entered() (count uint64) {
	saved := w.member.Saved()
	for stream := range saved.Flows {
		if saved.Graph.IsInbox(stream) {
			count += saved.Flows[stream].Head
		}
	}
	return count
}

// A crowded host is kept waiting in the middle of many a round, which must not pass for dear values: each cut costs a step.
// Its turns are also far apart, so an intake of under crowdedIntake would take seconds to grow again.
const crowdedSlices, crowdedIntake = 4, 32 << 10

// run has the runner take on what fits the member's slice of the loop.
func (w *Worker) run() {
	env, now := w.member.Env, w.clock.Latest()
	if !w.runner.Ready(now) {
		return
	}
	before, slice := env.Turn()
	w.runner.Intake = w.intake.Size()
	if w.leaderStream.Path().Crowded {
		slice, w.runner.Intake = slice*crowdedSlices, max(w.runner.Intake, crowdedIntake)
	}
	env.Called(w.runner.Round(now))
	after, _ := env.Turn()
	w.intake.Worked(w.runner.Taken, after-before, slice)
}

func (w *Worker) startRunner() error {
	program, tuning := w.member.Program(), w.member.Tuning
	if w.start == nil || program == nil || program.Hash != w.plan.Program || !program.Fits(w.plan) || !w.clock.Checked() {
		return nil
	}
	w.tracer.Begin(program.Graph, program.Instances, tuning.ChunkBytes)
	started, err := runner.New(runner.Config{
		Link: runnerLink{w}, Witness: witnessOf(w.member.Env), Estate: w.estate, Keepsakes: w.keeping.keepsakes, Tracer: &w.tracer, Retries: w.retried != program.Hash, Version: w.member.View().Version,
		Graph: program.Graph, Instances: program.Instances, Earlier: w.earlier, Plan: w.plan, Clock: w.member.View().Clock, Margin: w.clock.Margin(), Slack: record.TimerSlack(w.member.View()), Host: w.member.Self,
		CacheBytes: tuning.CacheBytes, WindowBytes: w.member.Condition.Memory.Of(tuning.WindowBytes), UnsavedBytes: tuning.UnsavedBytes, LargeBytes: tuning.LargeBytes(),
	}, w.start)
	if w.estate = (runner.Estate{}); err != nil {
		return err
	}
	w.runner, w.start, w.earlier = started, nil, nil
	return w.feedFirst()
}

// Wake asks for a round when the runner next has something to do.
func (w *Worker) Wake() {
	r := w.runner
	if r == nil {
		return
	}
	if at, any := r.NextCheck(); any {
		w.member.WakeAt(at)
	}
	now := w.clock.Latest()
	if due, set := r.NextTimer(); r.Ready(now) {
		w.member.WakeAt(w.member.Now)
	} else if set {
		w.member.WakeAt(w.member.Now + time.Duration(min(due, now+int64(timing.IdlePoll))-now))
	}
}

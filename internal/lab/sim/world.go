package sim

import (
	"fmt"
	"hash/crc64"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// Config selects a run.
type Config struct {
	Seed uint64
	// Story is one of Stories, or empty for the seed to choose.
	Story string
	// MQTT adds a home's clients and a program to the Body's broker.
	MQTT bool
	// Trace, unless nil, gets a line for each event of note.
	Trace io.Writer
	// adjust, unless nil, changes the world that was drawn, before the Body is founded.
	adjust func(*world)
}

// Result is the outcome of a run.
type Result struct {
	Story string
	// Failure is the first broken promise or expectation, and is empty if there was none.
	// A run goes on after a miss that costs only time, which is its Failure only if it has no other.
	Failure string
	// Miss measures those, and is zero if anything else failed.
	Miss
	history.Summary
	// Faults counts those that were brought on, by name.
	Faults map[string]int
	// Order counts what a run of OrderStory has shown.
	Order map[string]int
	// Forwarded counts the backlogs that plans have handed to their outputs by number.
	Forwarded int
	// Guesses counts the leaders that took the time from calendars, and GuessesDespiteKeeper those
	// that did so while a running member had kept it.
	Guesses, GuessesDespiteKeeper int
	Elapsed                       time.Duration
	// Recoveries holds those of every Body in the run.
	Recoveries []Outage
	// Digest sums up every message and when it arrived. Equal runs have equal digests.
	Digest uint64
}

// world is one run.
type world struct {
	// secrets is nil unless the world expects a remote holder.
	secrets *secrets
	// keyless members record no key for seals, though real hosts always do.
	keyless bool
	// refusesClones makes a host keep its session with an original, as the real transport does.
	refusesClones bool

	timeline
	habits
	rigours
	street
	adjust   func(*world)
	result   Result
	tracer   io.Writer
	checker  *history.Checker
	workload *workload.Program
	// built holds the components of each program, by source. They keep no state, so hosts share them.
	built    map[string][]component.Instance
	kinds    *component.Registry
	first    *shape.Program
	revision int
	// usesBroker adds the program of package mqttmodel to each later revision, of which withBroker is the first.
	usesBroker bool
	withBroker *shape.Program

	machines []*machine
	names    map[view.MemberID]string
	newest   *view.View
	logged   map[logPosition]uint64 // checksums of entries
	senders  []*sender
	readers  []*follower
	devices  devicesRecord
	// dawdle, which is set during work apart, has that take some time.
	dawdle func(time.Duration)
	// askedAt is when the loop asked for that work, and so is what its calls take for now.
	askedAt time.Duration
	timekeeping
	refusalRecord
	recovery *history.Recovery
	// disturbed is when the promises were last reviewed.
	disturbed time.Duration
	lateness

	// rebooting is set if a machine was still rebooted at the last survey.
	rebooting bool
	// harmed is set from when a disk loses data until the Body has made up for it.
	harmed bool
	// recoveringOn and anyOutcasts are as the last review, at reviewedAt, found them.
	reviewedAt   time.Duration
	recoveringOn []string
	anyOutcasts  bool
	// foundedOld gives new machines the older release, and mixed has each start of a host draw its release.
	foundedOld, readableRemote, mixed bool
	// lax has the Body use the lax roll call.
	lax bool
	// outsidePromises is set by the stories that fork a Body, and which then do their own checking.
	outsidePromises bool
	// inviter issues every invite.
	inviter view.Issuer
	// scarce is set if a member declines to hold, so that too few may be left for three holders.
	scarce bool
	// chores counts the joins, retirements and deploys that are under way.
	chores int
	// refusals counts the sends that the Body was too busy for, and shed those due to a host's strain.
	refusals, shed int
	// refusal is the reason for the last of them.
	refusal string
	// withoutRovers leaves out some of the MQTT clients, for a story that needs a known load.
	withoutRovers bool
	// busy is the last machine to have logged an event or taken part of a copy, and stirs counts those.
	busy     *machine
	stirs    int
	draining bool
	excused  excuse
	// blobSecrets has each that the Body has had for a blind holder, the newest last.
	blobSecrets []seal.Secret
}

// habits are drawn once for each run, so that runs differ in kind and not only in detail.
type habits struct {
	// latency is a link's, batching how long a loop gathers work, and pace the gap between sends.
	latency, batching, pace time.Duration
	// One attempt in doubleSends goes through a second host as well.
	doubleSends int
	// batchBytes, unless 0, bounds a batch of more than one value, as a real client does.
	batchBytes  int
	withDevices bool
	// patient gives every session the longest tolerance, so that a shared doubt saves no time.
	patient bool
	tuning  body.Tuning
}

// stranger is the key of a host that never joins.
var stranger = ident.Sum([]byte("stranger"))

// failure unwinds a run.
type failure string

func newWorld(t timeline, config Config) *world {
	return &world{
		timeline: t,
		tracer:   config.Trace,
		adjust:   config.adjust,
		result:   Result{Story: config.Story, Faults: map[string]int{}},
		built:    map[string][]component.Instance{},
		names:    map[view.MemberID]string{},
		logged:   map[logPosition]uint64{},
		devices:  devicesRecord{counts: map[uint64]int64{}, rung: map[reading]bool{}},
	}
}

// Run plays one story.
func Run(config Config) Result {
	if config.Story == OrderStory || config.Story == SharedStory || config.Story == PausedStory || config.Story == EditStory {
		return runOrder(config)
	}
	if config.Story == RestoreStory {
		return runRestores(config, (*restorer).randomFaults)
	}
	return runStory(config, (*world).chooseStory)
}

func runStory(config Config, choose func(*world) story) (result Result) {
	w := newWorld(timeline{&agenda{random: rand.New(rand.NewPCG(config.Seed, 0x73696d))}}, config)
	defer func() {
		if cause := recover(); cause != nil {
			if _, expected := cause.(failure); !expected {
				w.fail("panic: %v\n%s", cause, debug.Stack())
			}
		}
		for _, b := range w.bodies() {
			b.timeRecovery()
		}
		w.reportLateness()
		if result = w.result; w.checker != nil {
			result.Summary = w.checker.Summary()
		}
		result.Elapsed = w.now
	}()
	s := choose(w)
	if play := s.play; config.MQTT {
		s.play = func(w *world) { w.withMQTT(play) }
	}
	w.lax = config.Seed%2 == 1 && slices.Contains(Stories(), s.name)
	w.foundedOld = w.foundedOld || beginsOld(s.name, config.Seed)
	w.tell(s)
	w.requireBlind()
	return result
}

// fail ends the run after the current event. It does not panic, because the core may recover.
func (w *world) fail(format string, args ...any) {
	if w.result.Failure == "" {
		w.result.Failure = fmt.Sprintf(format, args...)
		if w.trace("FAILURE", w.result.Failure); w.main != nil {
			w.main.fail("in another Body: %s", w.result.Failure)
		}
	}
}

func (w *world) must(err error) {
	if err != nil {
		w.fail("%v", err)
		w.check()
	}
}

func (w *world) check() {
	if w.checker != nil && !w.outsidePromises {
		for _, violation := range w.checker.Summary().First {
			if violation.Rule == history.SlowRecovery {
				w.noteMiss(violation.String(), Miss{Late: history.RecoveryLimit})
			} else {
				w.fail("%v", violation)
			}
		}
	}
	if w.result.Failure != "" {
		w.traceStatus()
		panic(failure(w.result.Failure))
	}
}

func (w *world) trace(who string, what ...any) {
	if w.tracer != nil {
		if w.main != nil {
			who = "+" + who
		}
		_, _ = fmt.Fprintf(w.tracer, "%11.6f %-8s %s", w.now.Seconds(), who, fmt.Sprintln(what...))
	}
}

var digestTable = crc64.MakeTable(crc64.ISO)

func (w *world) digest(message []byte) {
	if w.secrets != nil { // The bytes of an envelope differ from run to run.
		message = wire.AppendUints(nil, uint64(len(message)))
	}
	w.result.Digest = crc64.Update(w.result.Digest^uint64(w.now), digestTable, message)
}

// wait lets d pass.
func (w *world) wait(d time.Duration) {
	over := false
	w.after(d, func() { over = true })
	w.run(func() bool { return over })
}

// run plays events until done, which it asks after each. It sees a late recovery out, since the next fault could end a deadlock.
func (w *world) run(done func() bool) {
	const mostEvents = 5_000_000 // a hundred times a usual run
	for !done() || slices.ContainsFunc(w.bodies(), (*world).overdue) {
		if w.step(); w.scheduled > mostEvents {
			w.fail("the hosts are spinning")
		}
		if w.result.Failure != "" {
			w.check()
		}
	}
	w.check()
}

// await waits for something that must happen within limit.
func (w *world) await(what string, limit time.Duration, done func() bool) {
	deadline := w.now + limit
	for !done() {
		if w.now > deadline {
			w.fail("stuck: waited %v for %s", limit, what)
		}
		w.wait(50 * ms)
	}
}

// watchFor waits for a brief moment, and reports whether it came within limit.
func (w *world) watchFor(limit time.Duration, moment func() bool) bool {
	deadline := w.now + limit
	w.run(func() bool { return w.now > deadline || moment() })
	return moment()
}

func (w *world) traceStatus() {
	for _, m := range w.machines {
		if m.process != nil && !m.process.dead {
			s := m.process.member.Status()
			w.trace(m.name, fmt.Sprintf("is member %d at height %d, leader %d, up %v; %q %q", s.Self.Member, s.View.Height, s.Leader, s.Up, s.Reason, s.Disk))
		}
	}
	if w.newest == nil {
		return
	}
	w.trace("the Body", fmt.Sprintf("%+v %+v", w.newest.Plan, w.newest.Tenures))
}

func (w *world) machine(name string) *machine {
	return w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.name == name })]
}

// members returns the machines that belong to the Body and are to stay.
func (w *world) members() []*machine {
	return filter(w.machines, func(m *machine) bool { return !m.gone && !m.retiring && m.view != nil })
}

func (w *world) holders() []*machine {
	return filter(w.members(), func(m *machine) bool {
		member := w.newest.MemberByKey(m.key)
		return member != nil && w.newest.Holders.Votes(member.ReplicaID)
	})
}

// leader returns the machine that made the newest plan.
func (w *world) leader() *machine { return w.machine(w.names[w.newest.Plan.Leader]) }

func without(machines []*machine, left ...*machine) []*machine {
	return filter(machines, func(m *machine) bool { return !slices.Contains(left, m) })
}

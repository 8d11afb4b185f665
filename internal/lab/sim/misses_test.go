package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const knownMiss = "a known miss of promise 4: "

// Any change to the core gives the seeds new meanings, so no test here names one. A miss is bounded by its share of a
// sample of seeds, and is shown by playing seeds until one has it. The numbers are chosen so that, at the rates in
// journal/bugs/late-recoveries.md, chance alone fails such a test in about one build of a thousand, or fewer.

// bound limits the misses of a story. The run must still keep every other promise to its end.
type bound struct {
	// worst limits each kind in any one run, and allows none where it is zero.
	worst Miss
	// These limit how many seeds of a sample have each kind.
	late, unsettled, unsaved int
	// Lateness has a long tail, so worst must be wide. Unless usual is zero, only the outliers of a sample may take longer than that.
	usual time.Duration
	// meanUnsaved limits the percentage of a whole sample's load that is not saved.
	meanUnsaved int
	// excused is set if a miss is so common that the story's seeds in TestStories may show it.
	excused bool
}

const outliers = 2

// covers reports whether a run has missed within the bound, and has failed in no other way.
func (b bound) covers(result Result) bool {
	return result.Miss != Miss{} && b.worst.worst(result.Miss) == b.worst
}

// requireRare plays a sample of seeds, so that an excuse cannot cover a miss that has become common.
func (b bound) requireRare(t *testing.T, config Config, sample uint64) {
	b.requireOf(t, func(seed uint64) Result { config.Seed = seed; return Run(config) }, sample)
}

func (b bound) requireOf(t *testing.T, play func(seed uint64) Result, sample uint64) {
	if err := b.judge(play, sample); err != nil {
		t.Error(err)
	}
}

func (b bound) judge(play func(seed uint64) Result, sample uint64) (err error) {
	var late, unusual, unsettled, unsaved, allUnsaved int
	for seed := range sample {
		result := play(seed)
		if allUnsaved += result.Unsaved; b.usual > 0 && result.Late > b.usual {
			unusual++
		}
		if result.Failure != "" && !b.covers(result) {
			err = errors.Join(err, fmt.Errorf("seed %d of %s: %s", seed, result.Story, result.Failure))
		}
		late, unsettled, unsaved = late+int(min(result.Late, 1)), unsettled+int(min(result.Unsettled, 1)), unsaved+min(result.Unsaved, 1)
	}
	if late > b.late || unsettled > b.unsettled || unsaved > b.unsaved || unusual > outliers || allUnsaved > b.meanUnsaved*int(sample) {
		err = errors.Join(err, fmt.Errorf("of %d seeds, %d recover late, %d unusually so, %d settle only without load and %d save too little, by %d%% of all the load; the bound is %+v",
			sample, late, unusual, unsettled, unsaved, allUnsaved/int(sample), b))
	}
	return err
}

// misses has the stories that miss in a few seeds, with their bounds for a sample of 60.
var misses = map[string]bound{
	"far-flapping":       {worst: Miss{Late: 10 * time.Second}, late: 5},
	"near-flapping":      {worst: Miss{Late: 8 * time.Second}, late: 2},
	"harsh-far":          {worst: Miss{Late: 8 * time.Second}, late: 2},
	"far-plans":          {worst: Miss{Late: 20 * time.Second}, late: 6, excused: true},
	"far-large-values":   {worst: Miss{Late: 2 * time.Minute}, late: 5, excused: true},
	"narrow-large-state": {worst: Miss{Late: time.Minute, Unsettled: 2 * time.Minute}, late: 14, unsettled: 2, excused: true},
}

func TestKnownMissesStayRare(t *testing.T) {
	testkit.Long(t)
	unlessShort(t)
	t.Parallel()
	for story, bound := range misses {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			bound.requireRare(t, Config{Story: story}, 60)
		})
	}
}

// trigger is a way to bring a known miss about.
type trigger struct {
	play func(seed uint64) Result
	// seeds is how many may be played before one must have shown it.
	seeds uint64
	worst Miss
}

func named(story string, adjust func(*world)) func(uint64) Result {
	return func(seed uint64) Result { return Run(Config{Seed: seed, Story: story, adjust: adjust}) }
}

// scripted plays a story that no seed draws, on hosts that all offer storage.
func scripted(hosts int, adjust, play func(*world)) func(uint64) Result {
	return func(seed uint64) Result {
		return runStory(Config{Seed: seed, adjust: adjust}, func(*world) story { return story{"scripted", hosts, hosts, play} })
	}
}

// showMisses has a marked test for each trigger. It fails if the miss is gone, or its first showing is beyond its bound.
// It sees no later seed, so each trigger also needs a bounded sample.
func showMisses(t *testing.T, triggers map[string]trigger) {
	unlessShort(t)
	t.Parallel()
	for name, trigger := range triggers {
		t.Run(name, func(t *testing.T) {
			if t.Parallel(); known.Bug(t, knownMiss) {
				return
			}
			for seed := range trigger.seeds {
				if result := trigger.play(seed); (bound{worst: trigger.worst}).covers(result) {
					t.Fatalf("%sseed %d: %s", knownMiss, seed, result.Failure)
				} else if result.Failure != "" {
					t.Fatalf("seed %d: %s", seed, result.Failure)
				}
			}
		})
	}
}

// survey is a sample of a scripted story's seeds, and its bound.
type survey struct {
	play  func(seed uint64) Result
	seeds uint64
	bound bound
}

func boundMisses(t *testing.T, surveys map[string]survey) {
	unlessShort(t)
	t.Parallel()
	for name, s := range surveys {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.bound.requireOf(t, s.play, s.seeds)
		})
	}
}

// secondTry is the time for a recovery that has to start over once.
const secondTry = 2 * history.RecoveryLimit

func amongBlobs(w *world) { w.heavy, w.latency, w.slowness = true, 5*ms, 150 }

func withLargeValues(w *world) { w.light = false }

// farAndLarge is the worst that large values may do to a recovery at a distance.
var farAndLarge = Miss{Late: longestWay}

func TestKnownMisses(t *testing.T) {
	testkit.Long(t)
	showMisses(t, map[string]trigger{
		"flapping links":               {named("far-flapping", nil), 1000, misses["far-flapping"].worst},
		"narrow links":                 {named("narrow-large-state", nil), 300, misses["narrow-large-state"].worst},
		"large values at a distance":   {named("far-hosts", withLargeValues), 200, farAndLarge},
		"large values from a distance": {named("far-senders", withLargeValues), 30, Miss{Unsaved: 90}},
		"several faults at a distance": {scripted(5, (*world).widenWindows, (*world).farLossBesideFlapping), 300, Miss{Late: 15 * time.Second}},
		"cold starts at a distance":    {scripted(3, (*world).widenWindows, (*world).farRestarts), 600, Miss{Late: 10 * time.Second}},
		"a stalled disk among blobs":   {scripted(3, amongBlobs, (*world).stallInAFlood), 200, Miss{Late: 15 * time.Second}},
	})
}

func TestScriptedMissesStayBounded(t *testing.T) {
	testkit.Long(t)
	boundMisses(t, map[string]survey{
		"several faults at a distance": {scripted(5, (*world).widenWindows, (*world).farLossBesideFlapping), 30, bound{worst: Miss{Late: 15 * time.Second}, usual: secondTry, late: 12}},
		"cold starts at a distance":    {scripted(3, (*world).widenWindows, (*world).farRestarts), 12, bound{worst: Miss{Late: secondTry}, late: 3}},
		"a stalled disk among blobs":   {scripted(3, amongBlobs, (*world).stallInAFlood), 20, bound{worst: Miss{Late: longestWay}, usual: secondTry, late: 7}},
	})
}

func TestASampleIsJudgedAsAWhole(t *testing.T) {
	b := bound{worst: Miss{Late: time.Minute, Unsaved: 90}, usual: secondTry, late: 3, unsaved: 4, meanUnsaved: 50}
	late, later, slowed := Miss{Late: secondTry}, Miss{Late: time.Minute}, Miss{Unsaved: 90}
	for sample, want := range map[[4]Miss]bool{
		{late, later, later}:      true,
		{later, later, later}:     false,
		{late, late, late, late}:  false,
		{late, {Late: time.Hour}}: false,
		{slowed, slowed}:          true,
		{slowed, slowed, slowed}:  false,
	} {
		err := b.judge(func(seed uint64) (result Result) {
			if result.Miss = sample[seed]; result.Miss != (Miss{}) {
				result.Failure = "something"
			}
			return result
		}, uint64(len(sample)))
		if (err == nil) != want {
			t.Errorf("%+v: got %v", sample, err)
		}
	}
}

// farLossBesideFlapping loses a distant leader while the links of a possible successor flap.
func (w *world) farLossBesideFlapping() {
	w.awaitFiveHolders()
	w.spreadOut(longestRoundTrip)
	w.wait(3 * time.Second)
	successor := w.follower()
	w.outlast(all(w.powerCut(w.leader()), w.flap(successor)))
}

func (w *world) farRestarts() {
	for range 20 {
		w.farRestart()
	}
}

// stallInAFlood brings two plans, each of which throws away the blobs under way.
func (w *world) stallInAFlood() {
	w.badWiFi()
	w.flood()
	w.outlast(w.stallDisk(w.leader()))
}

// Each story holds up every link for longer than the limit, which no promise excuses.
func TestALateRecoveryHidesNothing(t *testing.T) {
	t.Parallel()
	freeze := func(w *world, d time.Duration) {
		mend := w.impairBothWays(w.machines, w.machines, flickering)
		w.review()
		w.after(d, mend)
		w.wait(7 * time.Second)
	}
	for want, play := range map[string]func(*world){
		"slow-recovery:": func(w *world) { freeze(w, 9*time.Second) },
		"stuck:":         func(w *world) { freeze(w, time.Hour); w.kill(w.leader())() },
		"a later fault":  func(w *world) { freeze(w, 9*time.Second); w.fail("a later fault") },
	} {
		result := runStory(Config{Seed: 1}, func(*world) story { return story{"frozen", 3, 3, play} })
		if !strings.HasPrefix(result.Failure, want) || (result.Late > 8*time.Second) != (want == "slow-recovery:") {
			t.Errorf("got %q, late by %v; want %q", result.Failure, result.Late, want)
		}
	}
}

// The far stories and those of slow hosts leave out large values, so that no lateness need be excused in them. Here they have them.
// The runs that are late hide nothing, since all must pass in every other way first.
func TestFarStoriesWithLargeValues(t *testing.T) {
	testkit.Long(t)
	unlessShort(t)
	t.Parallel()
	for story, bound := range map[string]bound{
		"far-hosts-300":  {worst: farAndLarge, usual: secondTry, late: 3},
		"far-hosts":      {worst: farAndLarge, usual: secondTry, late: 6},
		"far-hub":        {worst: farAndLarge, usual: secondTry, late: 3},
		"far-link":       {worst: farAndLarge, usual: secondTry, late: 2},
		"far-restart":    {worst: farAndLarge, usual: secondTry, late: 6},
		"far-flapping":   {worst: farAndLarge, usual: secondTry, late: 6},
		"harsh-far":      {worst: farAndLarge, usual: secondTry, late: 4},
		"far-senders":    {worst: Miss{Late: farAndLarge.Late, Unsaved: 90}, usual: secondTry, late: 2, unsaved: 11, meanUnsaved: 55},
		"all-hosts-slow": {},
		"flapping-disk":  {},
	} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			bound.requireRare(t, Config{Story: story, adjust: withLargeValues}, 12)
		})
	}
}

func TestABoundOnOneKindOfMissCoversNoOther(t *testing.T) {
	b := bound{worst: Miss{Late: time.Minute}}
	for miss, want := range map[Miss]bool{
		{Late: time.Minute}:                         true,
		{Late: time.Minute + 1}:                     false,
		{Late: time.Second, Unsettled: time.Second}: false,
		{Unsaved: 11}:                               false,
		{}:                                          false,
	} {
		if got := b.covers(Result{Failure: "something", Miss: miss}); got != want {
			t.Errorf("%+v: got %v", miss, got)
		}
	}
}

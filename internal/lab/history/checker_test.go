package history_test

import (
	"crypto/sha256"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// story plays a Body by hand. It is correct unless a test makes it misbehave.
type story struct {
	*history.Checker
	program *workload.Program
	senders []*history.Sender
	oracles map[int]*workload.Oracle
	seqs    map[int]uint64
	now     time.Duration
}

func newStory(t testing.TB, shape workload.Shape, seed uint64, size int) *story {
	program, err := workload.Generate(shape, seed, size)
	if err != nil {
		t.Fatal(err)
	}
	s := &story{Checker: history.New(program), program: program, oracles: map[int]*workload.Oracle{}, seqs: map[int]uint64{}}
	s.Offers("all", "storage", "display", "sensor")
	s.Offers("twin", "storage", "display", "sensor")
	s.Offers("disk", "storage")
	for _, input := range program.Inputs {
		s.senders = append(s.senders, s.Sender(program.Components[input].Name, "disk"))
	}
	for _, output := range program.Outputs {
		s.oracles[output] = program.Oracle(output)
	}
	return s
}

func (s *story) send(sender int, outcome history.Outcome) workload.Value {
	v := s.senders[sender].Next(s.now)
	s.senders[sender].Told(v.N, v.N, outcome)
	return v
}

// compute returns what v becomes at an output.
func (s *story) compute(output int, input workload.Value) (all []history.Delivery) {
	for _, route := range s.oracles[output].Routes {
		if v := input; int64(route.Input()) == v.Route && route.Passes(v.N) {
			for _, stage := range route.Stages {
				stage.Apply(&v)
			}
			s.seqs[output]++
			all = append(all, history.Delivery{Seq: s.seqs[output], Epoch: 2, Host: "all", Value: v})
		}
	}
	return all
}

func (s *story) deliver(output int, values ...workload.Value) {
	for _, v := range values {
		for _, d := range s.compute(output, v) {
			s.Delivered(s.program.Components[output].Name, d, s.now)
		}
	}
}

func (s *story) flow(values ...workload.Value) {
	for _, output := range s.program.Outputs {
		s.deliver(output, values...)
	}
}

// spoil delivers a saved value to the only output, after change has had its way with it.
func (s *story) spoil(change func(*history.Delivery)) {
	output := s.program.Outputs[0]
	d := s.compute(output, s.send(0, history.Saved))[0]
	change(&d)
	s.Delivered(s.program.Components[output].Name, d, s.now)
}

func (s *story) plan(host string) history.Claim {
	claim := history.Claim{Host: host, Body: "b", Epoch: 2, Live: []string{host}, Placement: map[string]string{}, Refused: map[string]string{}}
	for _, c := range s.program.Components {
		claim.Placement[c.Name] = host
	}
	return claim
}

// refusing is a plan for a host with only storage, which refuses the rest for the given reason.
func (s *story) refusing(reason func(need string) string) history.Claim {
	claim := s.plan("disk")
	for _, c := range s.program.Components {
		if len(c.Needs) > 0 && c.Needs[0] != "storage" {
			delete(claim.Placement, c.Name)
			claim.Refused[c.Name] = reason(c.Needs[0])
		}
	}
	return claim
}

func link(height uint64, prev string) history.Link {
	record := fmt.Sprintf(`{"prev":%q}`, prev)
	return history.Link{Height: height, Hash: fmt.Sprintf("%x", sha256.Sum256([]byte(record))), Record: record}
}

func (s *story) chain(change func([]history.Link)) {
	first := link(1, "")
	links := []history.Link{first, link(2, first.Hash)}
	change(links)
	s.Chain("all", first.Hash, links)
}

func truthful(need string) string { return "no live member offers " + need }

const (
	saved, refused, lost, unknown = history.Saved, history.Refused, history.Lost, history.Unknown

	none history.Rule = ""
)

var stories = []struct {
	name string
	want history.Rule
	tell func(*story)
}{
	{"unknown values may go either way", none, func(s *story) {
		in, _, last := s.send(0, unknown), s.send(0, unknown), s.send(0, saved)
		s.flow(in, last)
		s.senders[0].Told(1, 1, saved)
		s.senders[0].Told(2, 2, lost)
	}},
	{"a saved value is skipped", history.Missing, func(s *story) { s.send(0, saved); s.flow(s.send(0, saved)) }},
	{"the last saved value never comes", history.Missing, func(s *story) { s.send(0, saved) }},
	{"a skipped value is later called saved", history.Missing, func(s *story) {
		s.send(0, unknown)
		for range 1000 {
			s.flow(s.send(0, saved))
		}
		s.senders[0].Told(1, 1, saved)
	}},
	{"a value comes twice", history.Repeated, func(s *story) { v := s.send(0, saved); s.flow(v, v) }},
	{"values change places", history.Repeated, func(s *story) { a, b := s.send(0, saved), s.send(0, saved); s.flow(b, a) }},
	{"a refused value arrives", history.Phantom, func(s *story) { s.flow(s.send(0, refused)) }},
	{"a delivered value is called lost", history.Phantom, func(s *story) {
		s.flow(s.senders[0].Next(0))
		s.senders[0].Told(1, 1, lost)
	}},
	{"a value is invented", history.Phantom, func(s *story) { s.spoil(func(d *history.Delivery) { d.Value.N = 9 }) }},
	{"an outcome changes", history.Inconsistent, func(s *story) { s.send(0, saved); s.senders[0].Told(1, 1, lost) }},
	{"a hash is wrong", history.WrongResult, func(s *story) { s.spoil(func(d *history.Delivery) { d.Value.Hash++ }) }},
	{"a fold counts a value twice", history.WrongResult, func(s *story) {
		v := s.send(0, saved)
		s.compute(s.program.Outputs[0], v)
		clear(s.seqs)
		s.flow(v)
	}},
	{"a sequence number is skipped", history.Sequence, func(s *story) { s.spoil(func(d *history.Delivery) { d.Seq++ }) }},
	{"a tap agrees", none, func(s *story) {
		tap := s.Tap(s.program.Components[0].Name)
		v := s.send(0, saved)
		tap.Saw(history.Delivery{Seq: 1, Value: v})
		s.flow(v)
	}},
	{"a tap sees another value", history.Disagreement, func(s *story) {
		tap := s.Tap(s.program.Components[0].Name)
		a, b := s.send(0, saved), s.send(0, saved)
		tap.Saw(history.Delivery{Seq: 1, Value: b})
		s.flow(a, b)
	}},
	{"a tap sees an unknown value that the output skips", history.Inconsistent, func(s *story) {
		s.Tap(s.program.Components[0].Name).Saw(history.Delivery{Seq: 1, Value: s.send(0, unknown)})
		s.flow(s.send(0, saved))
	}},
	{"a delivery's epoch goes back", history.EpochBack, func(s *story) {
		s.flow(s.send(0, saved))
		s.spoil(func(d *history.Delivery) { d.Epoch-- })
	}},
	{"a host's epoch goes back", history.EpochBack, func(s *story) {
		s.Claimed(history.Claim{Host: "all", Epoch: 5}, 0)
		s.Claimed(history.Claim{Host: "all", Epoch: 4}, 0)
	}},
	{"a restarted host knows less", none, func(s *story) {
		s.Claimed(history.Claim{Host: "all", Epoch: 5}, 0)
		s.Claimed(history.Claim{Host: "all", Epoch: 4, Boot: 1}, 0)
	}},
	{"the holders change within an epoch", history.WrongHolders, func(s *story) {
		s.Claimed(history.Claim{Host: "all", Epoch: 5, Holders: []string{"all"}}, 0)
		s.Claimed(history.Claim{Host: "all", Epoch: 5, Holders: []string{"twin"}}, 0)
	}},
	{"a holder is left out", history.WrongHolders, func(s *story) { s.Claimed(history.Claim{Holders: []string{"all", "twin"}}, 0) }},
	{"two plans share an epoch", history.Fork, func(s *story) { s.Claimed(s.plan("all"), 0); s.Claimed(s.plan("twin"), 0) }},
	{"two records share a height", history.Fork, func(s *story) { s.Record("all", 7, "x"); s.Record("twin", 7, "y") }},
	{"a chain is whole", none, func(s *story) { s.chain(func([]history.Link) {}) }},
	{"a record is altered", history.Fork, func(s *story) { s.chain(func(links []history.Link) { links[1].Record += " " }) }},
	{"a record follows another", history.Fork, func(s *story) { s.chain(func(links []history.Link) { links[1] = link(2, "00") }) }},
	{"the identity changes", history.Fork, func(s *story) { s.Claimed(s.plan("all"), 0); s.Claimed(history.Claim{Body: "c"}, 0) }},
	{"the planned host delivers", none, func(s *story) { s.flow(s.send(0, saved)); s.Claimed(s.plan("all"), 0) }},
	{"another host delivers", history.WrongHost, func(s *story) { s.Claimed(s.plan("twin"), 0); s.flow(s.send(0, saved)) }},
	{"another host delivered", history.WrongHost, func(s *story) { s.flow(s.send(0, saved)); s.Claimed(s.plan("twin"), 0) }},
	{"needs are ignored", history.Needs, func(s *story) { s.Claimed(s.plan("disk"), 0) }},
	{"a refusal is true", none, func(s *story) { s.Claimed(s.refusing(truthful), 0) }},
	{"a refusal overlooks a member", history.FalseRefusal, func(s *story) {
		claim := s.refusing(truthful)
		claim.Live = append(claim.Live, "all")
		s.Claimed(claim, 0)
	}},
	{"a refusal blames a member that nothing disturbed", history.FalseRefusal, func(s *story) {
		claim := s.refusing(func(string) string { return "it needs it, and the leader has no answer from twin, all" })
		claim.Undisturbed = []string{"all"}
		s.Claimed(claim, 0)
	}},
	{"a refusal names the wrong need", history.FalseRefusal, func(s *story) {
		s.Claimed(s.refusing(func(string) string { return truthful("gpu") }), 0)
	}},
	{"a value in flight is saved during a cut", none, func(s *story) {
		v := s.senders[0].Next(0)
		s.Cut(0, "disk")
		s.senders[0].Told(1, 1, saved)
		s.Heal()
		s.flow(v, s.send(0, saved))
	}},
	{"a minority saves", history.Minority, func(s *story) { s.Cut(0, "disk"); s.flow(s.send(0, saved)) }},
	{"a minority claims a majority", history.Minority, func(s *story) {
		s.Cut(0)
		s.Claimed(history.Claim{Host: "all", Majority: true}, 6*time.Second)
	}},
	{"a host that has just woken claims a majority", none, func(s *story) {
		s.Cut(0)
		s.Woke(6*time.Second, "all")
		s.Claimed(history.Claim{Host: "all", Majority: true}, 6*time.Second)
	}},
	{"a minority claims a majority as another wakes", history.Minority, func(s *story) {
		s.Cut(0)
		s.Woke(6*time.Second, "disk")
		s.Claimed(history.Claim{Host: "all", Majority: true}, 6*time.Second)
	}},
	{"a minority saves as it wakes", history.Minority, func(s *story) {
		s.Cut(0, "disk")
		v := s.senders[0].Next(0)
		s.Woke(6*time.Second, "disk")
		s.senders[0].Told(1, 1, saved)
		s.flow(v)
	}},
	{"only old values flow after a loss", history.SlowRecovery, func(s *story) {
		old := s.send(0, saved)
		s.Disturbed(0, []string{"all"})
		s.flow(old)
		s.now = 4 * time.Second
		s.send(0, refused)
		s.Tick(5*time.Second + 1)
	}},
	{"an output that no live host can run need not flow", none, func(s *story) {
		s.Disturbed(0, []string{"disk"})
		s.now = 4 * time.Second
		s.send(0, refused)
		s.Tick(time.Minute)
	}},
	{"an effect repeats", history.EffectTwice, func(s *story) { s.EffectDone("e", 1, false); s.EffectDone("e", 1, false) }},
	{"effects are repeatable or in doubt", none, func(s *story) {
		s.EffectDone("e", 1, true)
		s.EffectDone("e", 3, true)
		s.EffectDone("e", 1, true)
		s.EffectInDoubt("e", 2, true)
	}},
	{"an effect vanishes", history.EffectLost, func(s *story) { s.EffectDone("e", 1, false); s.EffectHanded("e", 2) }},
	{"an effect is denied", history.Phantom, func(s *story) { s.EffectDone("e", 1, false); s.EffectInDoubt("e", 1, true) }},
	{"readings are reported lost", none, func(s *story) {
		s.ReadingTaken("s", 1, 9)
		s.ReadingArrived("s", 1, 1)
		s.ReadingsLost("s", 1, 2, math.MaxUint64)
	}},
	{"a reading vanishes", history.ReadingLost, func(s *story) { s.ReadingTaken("s", 1, 2); s.ReadingArrived("s", 1, 1) }},
	{"a lost reading arrives", history.Phantom, func(s *story) { s.ReadingsLost("s", 1, 1, 1); s.ReadingArrived("s", 1, 1) }},
}

func expect(t *testing.T, s *story, want history.Rule) {
	t.Helper()
	found := s.Finish().First
	if want == none && len(found) > 0 {
		t.Errorf("a correct history was rejected: %v", found)
	}
	if want != none && !slices.ContainsFunc(found, func(v history.Violation) bool { return v.Rule == want }) {
		t.Errorf("want a violation of %q, got %v", want, found)
	}
}

func TestStories(t *testing.T) {
	for _, story := range stories {
		t.Run(story.name, func(t *testing.T) {
			s := newStory(t, workload.Reference, 1, 8)
			story.tell(s)
			expect(t, s, story.want)
		})
	}
}

func TestReadersOfAMergeMustAgree(t *testing.T) {
	// At the greater distance, only the digests can tell.
	for _, distance := range []int{0, 20_000} {
		s := newStory(t, workload.Merges, 1, 1)
		values := []workload.Value{s.send(0, saved), s.send(1, saved)}
		for range distance {
			values = append(values, s.send(0, saved))
		}
		for _, output := range s.program.Outputs {
			s.deliver(output, values...)
			values[0], values[1] = values[1], values[0]
		}
		expect(t, s, history.Disagreement)
	}
}

func TestCorrectRunsOfEveryShapePass(t *testing.T) {
	for _, shape := range workload.Shapes {
		for seed := range uint64(5) {
			s := newStory(t, shape, seed, 0)
			for i := range 300 {
				if sender := i % len(s.senders); i%7 == 0 {
					s.send(sender, refused)
				} else {
					s.flow(s.send(sender, saved))
				}
			}
			if expect(t, s, none); s.Outstanding() != 0 || s.Summary().Delivered == 0 {
				t.Errorf("%s, seed %d: %d outstanding after %+v", shape, seed, s.Outstanding(), s.Summary())
			}
		}
	}
}

func TestRecoveryEndsWithTheLastOutput(t *testing.T) {
	s := newStory(t, workload.Reference, 1, 16)
	recovery := s.Disturbed(time.Second, []string{"all"})
	for sender := range 2 {
		if _, done := recovery.Took(); done {
			t.Fatalf("recovered with only %d outputs flowing", sender)
		}
		s.now += 1500 * time.Millisecond
		s.flow(s.send(sender, saved))
	}
	if took, done := recovery.Took(); !done || took != 2*time.Second {
		t.Errorf("took %v (done: %v), want 2s", took, done)
	}
}

func TestAnOutputResumesWithAnOldValue(t *testing.T) {
	s := newStory(t, workload.Reference, 1, 16)
	first, second := s.send(0, saved), s.send(1, saved)
	recovery := s.Measure(s.now, []string{"all"})
	s.flow(first)
	if _, all := recovery.Resumed(); all {
		t.Fatal("all have resumed, with one output silent")
	}
	s.now += 2 * time.Second
	s.flow(second)
	s.now += time.Second
	s.flow(s.send(0, saved))
	_, recovered := recovery.Took()
	if took, all := recovery.Resumed(); !all || took != 2*time.Second || recovered {
		t.Errorf("resumed in %v (all: %v, recovered: %v), want 2s", took, all, recovered)
	}
}

func TestOnlyTheOlderValuesThatAnOutputOwesEarnItTime(t *testing.T) {
	for _, test := range []struct {
		older         int
		stalled, late bool
	}{{0, false, true}, {2, false, true}, {3, false, false}, {3, true, true}} {
		s := newStory(t, workload.LargeState, 1, 4)
		s.flow(s.send(0, saved))
		s.send(0, history.Refused)
		var values []workload.Value
		for range test.older {
			values = append(values, s.send(0, saved))
		}
		recovery := s.Disturbed(0, []string{"all"})
		s.now = history.RecoveryLimit - time.Second
		for sender := range s.senders {
			values = append(values, s.send(sender, saved))
		}
		s.flow(values[:min(test.older, 1)]...)
		s.flow(values[test.older+1:]...)
		recovery.Travel(func(_ *workload.Route, older int) time.Duration { return time.Duration(older) * time.Second })
		if s.now = history.RecoveryLimit + time.Second; test.older > 1 && !test.stalled {
			s.flow(values[1])
		}
		s.Tick(history.RecoveryLimit + 1500*time.Millisecond)
		if late := s.Summary().Violations > 0; late != test.late {
			t.Errorf("with %+v, late is %v", test, late)
		}
	}
}

func TestMemoryDoesNotGrowWithTheRun(t *testing.T) {
	s := newStory(t, workload.Reference, 1, 8)
	heapAfter := func(count int) int64 {
		for range count {
			s.flow(s.send(0, saved))
		}
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	if before, after := heapAfter(20_000), heapAfter(200_000); after-before > 100_000 {
		t.Errorf("the heap grew by %d bytes", after-before)
	}
	expect(t, s, none)
}

// BenchmarkReference includes the story's own calculation, which is as much work as the checker's.
func BenchmarkReference(b *testing.B) {
	s := newStory(b, workload.Reference, 1, 0)
	for i := 0; b.Loop(); i++ {
		path := i % len(s.senders)
		s.deliver(s.program.Outputs[path], s.send(path, saved))
	}
}

func TestAFloodOfOneKindOfViolationHidesNoOther(t *testing.T) {
	s := newStory(t, workload.Reference, 1, 8)
	for n := range 25 {
		s.Report(history.Stuck, "value %d waits", n)
	}
	s.Report(history.Stuck, "it is not whole")
	var all history.Summary
	for range 50 {
		all.Add(s.Summary())
	}
	all.Add(history.Violated(history.Fork, "two plans"))
	for _, detail := range []string{"it is not whole", "two plans"} {
		if !slices.ContainsFunc(all.First, func(v history.Violation) bool { return v.Detail == detail }) {
			t.Errorf("%q is not listed", detail)
		}
	}
	if all.Violations != 1301 || all.ByRule[history.Stuck] != 1300 || all.ByRule[history.Fork] != 1 {
		t.Errorf("%d violations: %v", all.Violations, all.ByRule)
	}
}

func TestASummaryThatWasSavedWithoutRulesKeepsItsViolations(t *testing.T) {
	all := history.Violated(history.Fork, "two plans")
	if all.Add(history.Summary{Violations: 3}); all.Violations != 4 {
		t.Errorf("%d violations, want 4", all.Violations)
	}
}

// BenchmarkBacklog times the check of values that come in long runs, as a backlog does.
func BenchmarkBacklog(b *testing.B) {
	const run = 1000
	s := newStory(b, workload.Reference, 1, 0)
	var values []workload.Value
	var sent []time.Duration
	for n := 0; n < b.N; n += run {
		b.StopTimer()
		path := n / run % len(s.senders)
		output := s.program.Outputs[path]
		values = values[:0]
		for range run {
			values = append(values, s.compute(output, s.send(path, saved))[0].Value)
		}
		s.Measure(0, []string{"all"})
		b.StartTimer()
		sent = s.Reader(s.program.Components[output].Name).Delivered(history.Deliveries{First: s.seqs[output] - run + 1, Values: values}, 0, sent[:0])
	}
	if found := s.Summary().First; len(found) > 0 {
		b.Fatal(found)
	}
}

func TestValuesThatComeTogetherAreEachChecked(t *testing.T) {
	for rule, spoil := range map[history.Rule]func(values []workload.Value, at int) []workload.Value{
		history.WrongResult: func(v []workload.Value, at int) []workload.Value { v[at].Hash++; return v },
		history.Phantom:     func(v []workload.Value, at int) []workload.Value { v[at].Sender++; return v },
		history.Repeated:    func(v []workload.Value, at int) []workload.Value { return slices.Insert(v, at, v[at]) },
		history.Missing:     func(v []workload.Value, at int) []workload.Value { return slices.Delete(v, at, at+1) },
	} {
		for at := range 70 {
			s := newStory(t, workload.Reference, 1, 8)
			output, values := s.program.Outputs[0], []workload.Value(nil)
			for range 71 {
				values = append(values, s.compute(output, s.send(0, saved))[0].Value)
			}
			s.Reader(s.program.Components[output].Name).Delivered(history.Deliveries{First: 1, Values: spoil(values, at)}, 0, nil)
			if found := s.Summary(); found.ByRule[rule] != 1 {
				t.Errorf("with value %d %s, it found %v", at, rule, found.ByRule)
			}
		}
	}
}

package runner

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
	"github.com/hearthnet/bodyline/internal/lang/trial"
)

// These read ints from ONE, or from TWO too, and emit ints as NAME. Most give other answers if any two values change places.
var (
	untimedBlocks = []string{
		`map "NAME" {; from = ONE; to = (value * 31 + SALT) % 1009; }`,
		`map "NAME" {; from = ONE; to = (value + unix(now)) % 1009; }`,
		`filter "NAME" {; from = ONE; when = div(60, value % 7) != 20; }`,
		`merge "NAME" { from = [ONE, TWO] }`,
		`fold "NAME" {; from = [ONE, TWO]; key = value % 3; start = SALT; next = (state * 17 + value) % 1009; }`,
		`route "NAME_" {; from = ONE; ports = { even = value % 2 == 0 }; }; merge "NAME" { from = [NAME_.other, NAME_.even] }`,
		`gate "NAME" {; from = ONE; by = TWO; when = latest % 3 > 0; emit = (value + latest) % 1009; }`,
		`combine "NAME_" { from = { a = ONE, b = TWO } }; map "NAME" {; from = NAME_; to = (value.a * 3 + value.b) % 1009; }`,
		`script "NAME" {; from = ONE; start = 0; next = (state + value) % 1009; send = slice([state, value], 0, value % 3); }`,
		`during "NAME_" {; from = ONE; start = "12:00:20"; end = "12:00:50"; }; merge "NAME" { from = [NAME_.outside, TWO] }`,
	}
	timedBlocks = []string{
		`held "NAME_" {; from = ONE; when = value % 4 > 0; for = WAIT; }; merge "NAME" { from = [NAME_, NAME_.ended] }`,
		`debounce "NAME" {; from = [ONE, TWO]; key = value % 2; for = WAIT; }`,
		`delay "NAME" {; from = ONE; for = WAIT; }`,
		`rate_limit "NAME" {; from = ONE; every = WAIT; excess = "latest"; }`,
		`window "NAME_" {; from = ONE; count = 4; for = WAIT; }; map "NAME" {; from = NAME_; to = sum(value) % 1009; }`,
		`watchdog "NAME_" {; from = ONE; for = WAIT; }; map "NAME" {; from = NAME_; to = value ? 1 : 2; }`,
		`script "NAME" {; from = ONE; start = { n = 0, at = null }; next = { n = (state.n + value) % 1009, at = now + WAIT * (value % 3 - 1) };
		 deadline = state.at; timeout = { n = SALT, at = null }; send = [div(previous.n, (previous.n + 1) % 5)]; }`,
	}
	// varyingBlocks read a variable NAME_v, which TWO sets, or wait as long as one says.
	varyingBlocks = []string{
		number + `map "NAME" {; from = ONE; to = (value * 31 + NAME_v) % 1009; }`,
		number + `fold "NAME" {; from = [ONE, TWO]; key = value % 3; start = NAME_v; next = (state * 17 + value + NAME_v) % 1009; }`,
		number + `gate "NAME" {; from = TWO; by = ONE; when = (latest + NAME_v) % 3 > 0; }`,
		span + `held "NAME" {; from = ONE; key = value % 3; when = value % 4 > 0; for = NAME_v; }`,
		span + `debounce "NAME" {; from = ONE; key = value % 2; for = NAME_v; }`,
		span + `delay "NAME" {; from = ONE; for = NAME_v; }`,
		span + `rate_limit "NAME" {; from = ONE; every = NAME_v; }`,
		span + `watchdog "NAME_" {; from = ONE; for = NAME_v; }; map "NAME" {; from = NAME_; to = value ? 1 : 2; }`,
		span + `sequence "NAME" {; from = ONE; key = value % 2; when = value % 5 > 0; steps = [{ emit = value }, { wait = NAME_v, emit = SALT }, { wait = WAIT, emit = 1 }]; }`,
		`sequence "NAME" {; from = ONE; cancel = TWO; restart = false; steps = [for n in range(3) : { wait = WAIT, emit = (value + n) % 1009 }]; }`,
		`map "NAME" {; from = ONE; to = random(0, 1008); }`,
	}
)

const (
	number = `variable "NAME_v" {; from = TWO; start = SALT; };`
	span   = `map "NAME_m" {; from = TWO; to = WAIT * (1 + value % 3); }; variable "NAME_v" {; from = NAME_m; start = "1s"; };`
)

func randomOrderedProgram(random *rand.Rand, blocks []string) string {
	source, names := `zone = "UTC"; input "in" { type = int }; map "c" {; from = in; to = value + 1; };`, []string{"in", "c"}
	for i := range 1 + random.IntN(7) {
		name, from := fmt.Sprint("c", i), random.Perm(len(names))
		source += strings.NewReplacer("NAME", name, "ONE", names[from[0]], "TWO", names[from[1]], "SALT", fmt.Sprint(random.IntN(99)),
			"WAIT", fmt.Sprintf(`duration("%dms")`, 500*(1+random.IntN(8)))).Replace(blocks[random.IntN(len(blocks))])
		source, names = source+fmt.Sprintf(`; output "out%d" { from = %s };`, i, name), append(names, name)
	}
	return strings.ReplaceAll(source, ";", "\n")
}

// rest runs everything that can be done at the present time, in a random order.
func (w *world) rest() {
	for busy, turns := true, 0; busy; turns++ {
		if busy = w.saved.Index < w.last(); turns > 100_000 {
			w.Fatal("the runners never rest")
		}
		w.save(w.last())
		for _, s := range w.sites {
			s.pump()
			s.hurry()
			busy = busy || s.Ready(w.now) || len(s.up)+len(s.down)+len(s.aside) > 0
			pass(&s.down, w.random.IntN(len(s.down)+1))
			s.Round(w.now)
			pass(&s.up, w.random.IntN(len(s.up)+1))
		}
	}
}

// advance takes one host a little further.
func (w *world) advance(s *site) {
	s.pump()
	pass(&s.down, len(s.down))
	s.Round(w.now)
	pass(&s.up, len(s.up))
	w.save(w.last())
}

// live has the runners keep up with the time until a moment.
func (w *world) live(until int64) {
	for w.rest(); w.now < until; w.rest() {
		w.now = until
		for _, s := range w.sites {
			if due, set := s.NextTimer(); set {
				w.now = min(w.now, due)
			}
		}
	}
}

// agreeWithTrial has `bodyline test` take some steps, and expect all that the world has given.
func (w *world) agreeWithTrial(compiled *shape.Program, steps string) {
	for position, c := range w.saved.Graph.Components {
		switch {
		case c.History:
			steps += w.queriesOf(position)
		case strings.HasSuffix(c.Name, "_forgets"):
			w.checkForgotten(position)
		case c.Edge == shape.Output:
			steps += fmt.Sprintf("expect %q { values = [%s] }\n", c.Name, strings.Join(strings.Fields(w.printed(c.Name)), ","))
		}
	}
	steps += fmt.Sprintf("expect \"errors\" { values = [%s] }\n", strings.Repeat(`"division by zero",`, len(w.failures())))
	results, err := trial.Run(compiled, kinds.Builtin(), "it.test.hcl", []byte("case \"it\" {\n"+steps+"}"))
	if w.must(err); !results[0].Passed {
		w.Fatalf("%s\n%s\n%s", results[0].Failure, compiled.Source, steps)
	}
}

var trialStart = time.Date(2026, time.January, 5, 12, 0, 0, 0, time.UTC).UnixNano()

func TestRunsGiveWhatTheTestCommandDoes(t *testing.T) {
	testkit.Long(t)
	for _, way := range []struct {
		name string
		// The runners see to one value in so many as it comes. One component in apart runs so, and one value in replans brings a plan.
		every, apart, replans, hosts int
		// With edits, a plan comes with a deploy that adds or removes readers. The clocks of distant hosts are uncertain.
		edits, distant bool
		// The time steps at one value in steps, and the steps sum to zero. If they linger, values come between them, and no block reads the date.
		steps  int
		linger bool
		// A plan has no host for one component in away, and one in paused is paused. The input always has a host.
		away, paused int
		// With variables, it draws varyingBlocks too.
		variables bool
		// more has further blocks, which it draws often.
		more []string
		// restless has the seeds that showed journal/bugs/meeting-waits-for-a-parked-timer.md.
		restless []uint64
	}{
		{name: "singly", every: 1},
		{name: "in batches", every: 6},
		{name: "apart", every: 6, apart: 2},
		{name: "across an outage", every: 1000, replans: 15},
		{name: "on several hosts", every: 6, apart: 4, replans: 20, hosts: 3},
		{name: "on distant hosts", apart: 4, replans: 8, hosts: 3, distant: true},
		{name: "while hosts are away", every: 3, apart: 4, replans: 8, hosts: 3, away: 4},
		{name: "while components are paused", every: 3, apart: 4, replans: 20, hosts: 3, paused: 4},
		{name: "through edits", every: 6, replans: 6, hosts: 3, edits: true},
		{name: "through steps that cancel at once", every: 6, hosts: 3, steps: 5},
		{name: "through steps that cancel later", every: 6, hosts: 3, steps: 5, linger: true},
		{name: "with variables", every: 6, apart: 4, replans: 20, hosts: 3, variables: true},
		{name: "with variables, through edits", every: 6, replans: 6, hosts: 3, edits: true, variables: true},
		{name: "with variables, while hosts are away", every: 3, apart: 4, replans: 8, hosts: 3, away: 4, variables: true, restless: []uint64{2112}},
		{name: "with what is kept and forgotten", every: 6, apart: 4, replans: 8, hosts: 3, away: 4, more: keepingBlocks},
		{name: "with what is kept and forgotten, through edits", every: 6, replans: 6, hosts: 3, edits: true, more: keepingBlocks},
		{name: "with clocks that follow variables", every: 1, apart: 4, replans: 8, hosts: 3, edits: true, more: followingClocks},
		{name: "with workers", every: 6, replans: 8, hosts: 3, away: 4, more: []string{workerBlock}},
	} {
		seeds := *modelSeeds / 2
		if testkit.Short() {
			seeds /= 5
		}
		drawn := slices.Clone(way.restless)
		for seed := range seeds {
			if !slices.Contains(way.restless, seed) {
				drawn = append(drawn, seed)
			}
		}
		for _, seed := range drawn {
			t.Run(fmt.Sprint(way.name, " ", seed), func(t *testing.T) {
				t.Parallel()
				random, blocks, hosts := rand.New(rand.NewPCG(seed, 0)), slices.Concat(timedBlocks, untimedBlocks), cmp.Or(way.hosts, 1)
				pick := func(choices ...int) int { return choices[random.IntN(len(choices))] }
				oneIn := func(n int) bool { return n > 0 && random.IntN(n) == 0 }
				w := newWorld(t, seed, Config{
					CacheBytes: pick(1, 1<<20), WindowBytes: pick(32, 1<<20), UnsavedBytes: pick(1, 1<<20), LargeBytes: pick(12, 1<<20, 1<<20), SpreadValues: pick(0, 1),
				})
				if way.linger {
					blocks = slices.DeleteFunc(blocks, func(b string) bool { return strings.Contains(b, "now") || strings.Contains(b, "during") })
				}
				if way.variables {
					blocks = slices.Concat(blocks, varyingBlocks, varyingBlocks)
				}
				blocks = append(blocks, slices.Repeat(way.more, 4)...)
				var off time.Duration
				stepTo := func(next time.Duration) {
					w.restart()
					w.correct(hosts, next-off)
					off = next
				}
				source := randomOrderedProgram(random, blocks)
				deploy := func(readers int) *shape.Program {
					var unrelated strings.Builder
					for i := range readers {
						fmt.Fprintf(&unrelated, "merge \"unrelated%d\" { from = [in, c] }\n", i)
					}
					compiled, err := program.Compile("it.hcl", []byte(unrelated.String()+source), kinds.Builtin(), nil)
					w.must(err)
					instances := program.Load(compiled, kinds.Builtin())
					for c := range instances {
						instances[c].Apart = oneIn(way.apart)
					}
					w.keepWorkers(instances)
					w.deploy(compiled, instances, hosts, "unrelated0", "unrelated1")
					return compiled
				}
				w.now = trialStart
				compiled := deploy(0)
				w.rest()
				w.away = way.away
				var steps strings.Builder
				for range 60 {
					wait, n := time.Duration(pick(0, 0, 0, 250, 1000, 3100))*time.Millisecond, random.IntN(1000)
					fmt.Fprintf(&steps, "wait { for = %q }\nsend \"in\" { value = %d }\n", wait, n)
					if way.every == 1 {
						w.live(w.now + int64(wait))
					} else {
						w.now += int64(wait)
					}
					w.send(component.IntType.Append(nil, component.Int(int64(n))))
					if w.save(w.last()); oneIn(5) {
						w.advanceCheckpoint()
					}
					for s := 0; (way.edits || way.distant || way.steps+way.away+way.paused > 0) && s < 8; s++ { // so that a plan finds values half way
						w.advance(w.sites[random.IntN(len(w.sites))])
					}
					if oneIn(way.replans) {
						if w.restart(); way.distant {
							w.config.Slack, w.config.Margin = 50*time.Millisecond, time.Duration(pick(0, 30, 200))*time.Millisecond
						}
						if w.replan(hosts); way.edits {
							deploy(random.IntN(3))
						}
					}
					if way.paused > 0 && oneIn(8) {
						var some []int
						for c := range compiled.Components {
							if oneIn(way.paused) {
								some = append(some, c)
							}
						}
						w.pause(some...)
					}
					if oneIn(way.steps) {
						if stepTo(time.Duration(pick(-1, 1)*pick(3, 100, 3600, 30*86400)) * time.Second); !way.linger {
							stepTo(0)
						}
					}
					if oneIn(way.every) && !way.distant { // there the time must pass for a timer that others wait for
						w.rest()
					}
				}
				if way.distant { // with no later value, a timer that the margin makes late would see the present
					w.config.Slack, w.config.Margin = 0, 0
					w.replan(hosts)
				}
				if w.away = 0; way.away > 0 {
					w.replan(hosts)
				} else if way.paused > 0 {
					w.pause()
				}
				if off != 0 {
					stepTo(0)
				}
				w.live(w.now + int64(time.Minute))
				w.agreeWithTrial(compiled, steps.String()+"wait { for = \"1m\" }\n")
			})
		}
	}
}

func TestValuesKeepTheirOrderAfterManyForks(t *testing.T) {
	source, from := `input "in" { type = int };`, "in"
	for i := range 40 { // each emits a zero first, which the next one drops
		source += fmt.Sprintf(`script "s%d" {; from = %s; start = 0; next = 0; send = value == 0 ? [] : [0, value];};`, i, from)
		from = fmt.Sprint("s", i)
	}
	o := newOwner(t, source+`route "r" {; from = `+from+`; ports = { zero = value == 0 };}; output "out" { from = [r.other, r.zero] }`)
	o.tell("in", "1")
	o.shows("out", "0 1")
}

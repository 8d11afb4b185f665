package body

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

type block struct{ kind, setting string }

// drawMeetings returns a program whose paths part and meet at random. Each component needs "x", "y" or "z", and
// is followed by a fold whose state depends on the order of all that it emitted. Some are drawn from timed.
func drawMeetings(r *rand.Rand, timed []block) string {
	source, names := `input "in" { type = { n = int, load = string } }`+"\n", []string{"in"}
	for c := range 3 + r.IntN(6) {
		name, picked := fmt.Sprint("c", c), r.Perm(len(names))
		a, b, choices := names[picked[0]], "", 2
		if c > 0 {
			b, choices = names[picked[1]], 6
		}
		kind, settings := "merge", "from = ["+a+", "+b+"]"
		switch r.IntN(choices) {
		case 0:
			kind, settings = "map", "from = "+a+"\nto = { n = value.n * 3 % 1009, load = value.load }"
		case 1:
			kind, settings = "filter", "from = "+a+"\nwhen = value.n % 3 != 0"
		case 2, 3:
			kind, settings = "gate", "from = "+a+"\nby = "+b+"\nwhen = latest.n % 4 != 0\nemit = { n = (value.n * 5 + latest.n) % 1009, load = value.load }"
		}
		if len(timed) > 0 && r.IntN(3) == 0 {
			drawn := timed[r.IntN(len(timed))]
			kind, settings = drawn.kind, "from = "+a+"\n"+drawn.setting
		}
		source += fmt.Sprintf("%s %q {\n%s\nneeds = [\"%c\"]\n}\n", kind, name, settings, "xyz"[r.IntN(3)])
		source += fmt.Sprintf("fold \"sum_%s\" {\nfrom = %[1]s\nstart = 0\nnext = (state * 31 + value.n + 1) %% 1000003\n}\n", name)
		if r.IntN(4) == 0 {
			source += fmt.Sprintf("output \"last_%s\" {\nfrom = %[1]s\nkeep = %d\n}\n", name, 1+r.IntN(3))
		}
		names = append(names, name)
	}
	return source
}

func (s *solo) limit(bytes int64) {
	s.submit(record.Command{Settings: &view.Settings{LimitBytes: bytes}})
}

// sendLoads sends the numbered values from first up to end, of 2,000 bytes each.
func (s *solo) sendLoads(first, end int64) {
	var values [][]byte
	for n := first; n < end; n++ {
		values = append(values, wire.AppendInt(text(2000), n))
	}
	s.sendTo(s.member.local.Saved().Graph.Components[0].Inbox, values...)
	s.run(time.Second)
}

// outcome has the state and the traffic of each component.
func (s *solo) outcome() map[string]string {
	saved, all := s.member.local.Saved(), map[string]string{}
	for name, traffic := range saved.Traffic() {
		c, _ := saved.Graph.Index(name)
		if all[name] = fmt.Sprintf("in %d, out %d, waiting %d", traffic.In, traffic.Out, traffic.Waiting); strings.HasPrefix(name, "sum_") {
			all[name] += fmt.Sprint(saved.AllState(c))
		}
	}
	return all
}

// drainEach fills a Body for each seed, while components lose their hosts at different points of the stream, and then gives
// all a host. It passes that Body to check, with one that had room and hosts throughout.
func drainEach(t *testing.T, seeds uint64, timed []block, check func(t *testing.T, full, roomy *solo)) {
	if testkit.Short() {
		seeds /= 10
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			drainOne(t, seed, timed, check)
		})
	}
}

func drainOne(t *testing.T, seed uint64, timed []block, check func(t *testing.T, full, roomy *solo)) {
	const batches, batch = 5, 150
	r := rand.New(rand.NewPCG(seed, 0))
	source := drawMeetings(r, timed)
	roomy, full := newSolo(t, source), newSolo(t, source)
	roomy.limit(1 << 30)
	full.limit(1 << 30)
	offers := []string{"x", "y", "z"}
	for n := range int64(batches) {
		if gone := r.IntN(3); gone < len(offers) {
			offers = slices.Delete(offers, gone, gone+1)
		}
		full.offer(slices.Clone(offers)...)
		full.sendLoads(n*batch, (n+1)*batch)
		roomy.offer("x", "y", "z")
		roomy.sendLoads(n*batch, (n+1)*batch)
	}
	full.limit(max(full.stored()/2, smallLimit/2))
	full.offer("x", "y", "z")
	full.run(time.Minute)
	roomy.run(time.Minute)
	if check(t, full, roomy); t.Failed() {
		t.Logf("%s\nhas the troubles %+v", source, full.member.Status().Troubles)
	}
}

func sameOutcome(t *testing.T, full, roomy *solo) {
	if got, want := full.outcome(), roomy.outcome(); !maps.Equal(got, want) {
		t.Errorf("the full Body gave\n%v, not\n%v", got, want)
	}
}

func TestAnOverfullBodyDrainsInOrder(t *testing.T) {
	testkit.Long(t)
	drainEach(t, 40, nil, sameOutcome)
}

func TestTimersKeepTheirPlaceWhileAnOverfullBodyDrains(t *testing.T) {
	drainEach(t, 20, []block{{"debounce", `for = "500ms"`}}, sameOutcome)
}

var delays = []block{{"delay", `for = "1500ms"`}, {"delay", `spacing = "1ms"`}}

// A delay that swells may let timers pass paused values, so the outcome can differ.
func isDrained(t *testing.T, full, _ *solo) {
	for name, traffic := range full.member.local.Saved().Traffic() {
		if traffic.Waiting > 0 || traffic.Timers > 0 {
			t.Errorf("%s is left with %+v", name, traffic)
		}
	}
}

func TestAnOverfullBodyDrainsThroughDelays(t *testing.T) { drainEach(t, 20, delays, isDrained) }

// See journal/bugs/timer-ahead-at-a-gate.md.
func TestAnOverfullBodyDrainsThroughAChainOfDelaysThatAGateCompares(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	drainOne(t, 187, delays, isDrained)
}

// The gate waits for "bulk", which would turn the backlog into twenty times as much.
func TestAnAwaitedComponentStaysPausedForWhatNobodyTakes(t *testing.T) {
	testkit.Long(t)
	for name, sink := range map[string]string{
		"an unread output":        `output "sink" { from = bulk }`,
		"a reader without a host": `display "sink" { from = bulk }`,
	} {
		t.Run(name, func(t *testing.T) {
			s := newSolo(t, `input "in" { type = { n = int, load = string } }
				map "bulk" {
				  from  = in
				  to    = "`+strings.Repeat("x", 40_000)+`"
				  needs = ["x"]
				}
				gate "shut" {
				  from = in
				  by   = bulk
				  when = latest == ""
				}
				`+sink)
			s.sendLoads(0, 500)
			s.offer("x")
			if s.run(time.Minute); s.stored() < smallLimit || s.stored() > smallLimit*3/2 {
				t.Errorf("the Body holds %d bytes, with a limit of %d", s.stored(), smallLimit)
			}
		})
	}
}

// The timers wait for the backlog, which would be twenty times as large in the debounce.
func TestTimersInFrontOfAGateWaitForABacklogThatHasNoRoom(t *testing.T) {
	s := newSolo(t, strings.ReplaceAll(`input "in" { type = { n = int, load = string } }; input "open" { type = bool }
		map "bulk" {; from = in; to = { n = value.n, load = "`+strings.Repeat("x", 40_000)+`" }; needs = ["x"];}
		debounce "calm" {; from = bulk; key = value.n % 100; for = "2s";}; gate "g" {; from = calm; by = open; start = false;}`, ";", "\n"))
	s.sendLoads(0, 500)
	s.offer("x")
	if s.run(10 * time.Second); s.stored() > smallLimit*8/5 {
		t.Errorf("the Body holds %d bytes, with a limit of %d", s.stored(), smallLimit)
	}
	s.limit(1 << 30)
	s.run(10 * time.Second)
	if calm := s.member.local.Saved().Traffic()["calm"]; calm.In != 500 || calm.Out != 100 {
		t.Errorf("the debounce made %d values of %d, not 100 of 500", calm.Out, calm.In)
	}
}

// The backlog in front of "bulk" keeps the Body overfull, so a few of its values pause it until they are read.
func TestAPauseEndsSoonAfterItsBacklogIsWorkedOff(t *testing.T) {
	testkit.Long(t)
	s := newSolo(t, `input "in" { type = { n = int, load = string } }
		map "bulk" {
		  from  = in
		  to    = "`+strings.Repeat("x", 40_000)+`"
		  needs = ["x"]
		}
		output "out" { from = bulk }`)
	s.limit(1 << 30)
	s.sendLoads(0, 1000)
	s.limit(smallLimit)
	s.offer("x")
	saved := s.member.local.Saved()
	outbox := &saved.Flows[saved.Graph.Outbox("out")]
	for range 200 {
		s.member.Submit(record.Command{OpenReader: &record.OpenReader{Output: "out", Reader: 1, After: new(outbox.Head)}}, func(record.Result, *Error) {})
		s.run(20 * time.Millisecond)
	}
	if outbox.Head < 400 {
		t.Errorf("after 200 reads, only %d values have passed", outbox.Head)
	}
}

// See journal/bugs/timer-passes-its-cancel.md.
func TestADebounceWaitsForValuesThatAnUnreadOutputHoldsUp(t *testing.T) {
	s := newSolo(t, strings.ReplaceAll(`input "in" { type = { n = int, load = string } }
		map "bulk" {; from = in; to = { n = value.n, load = "`+strings.Repeat("x", 40_000)+`" }; needs = ["x"];}; output "unread" { from = bulk }
		map "small" {; from = bulk; to = value.n;}; debounce "calm" {; from = small; for = "2s";}; output "out" { from = calm }`, ";", "\n"))
	s.sendLoads(0, 100)
	s.offer("x")
	s.run(10 * time.Second)
	if troubles := fmt.Sprint(s.member.Status().Troubles); !strings.Contains(troubles, "calm") {
		t.Errorf("nothing says that the debounce waits: %s", troubles)
	}
	s.limit(1 << 30)
	s.run(10 * time.Second)
	if calm := s.member.local.Saved().Traffic()["calm"]; calm.In != 100 || calm.Out != 1 {
		t.Errorf("the debounce made %d values of %d, not 1 of 100", calm.Out, calm.In)
	}
}

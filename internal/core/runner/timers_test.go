package runner

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

type almanac struct{ component.Forward }

func (almanac) Begin(component.Context) error { return nil }
func (almanac) KeepsDates()                   {}

func TestACorrectedTimeMovesDurationsButNotDates(t *testing.T) {
	r := &Runner{Config: Config{Plan: new(view.Plan), Clock: view.Clock{Corrections: []view.Correction{{Before: 5, By: 100}}}}}
	for _, c := range []struct {
		processor component.Processor
		epoch     uint64
		due, want int64
		begun     bool
	}{
		{component.Forward{}, 4, 1000, 1100, true},
		{component.Forward{}, 5, 1000, 1000, true},
		{component.Forward{}, 4, math.MaxInt64, math.MaxInt64, true},
		{almanac{}, 4, 1000, 1000, false},
		{almanac{}, 5, 1000, 1000, true},
	} {
		u := &unit{turnState: turnState{runner: r, begun: true}, instance: &component.Instance{Processor: c.processor}}
		if got := u.corrected(c.due, c.epoch); got != c.want || u.begun != c.begun {
			t.Errorf("%T from epoch %d: due at %d, begun %v; want %d, %v", c.processor, c.epoch, got, u.begun, c.want, c.begun)
		}
	}
}

// The second epoch's clock may be a second ahead of the first's.
func TestAWaitThatMovesToAnotherClockIsNotCutShort(t *testing.T) {
	source := `input "in" { type = int }; delay "it" {; from = in; for = "10s"; }; output "out" { from = it }`
	compiled, err := program.Compile("it.hcl", []byte(strings.ReplaceAll(source, ";", "\n")), kinds.Builtin(), nil)
	w := newWorld(t, 1, Config{CacheBytes: 1 << 20, WindowBytes: 1 << 20, UnsavedBytes: 1 << 20, LargeBytes: 1 << 20})
	w.must(err)
	w.deploy(compiled, program.Load(compiled, kinds.Builtin()), 1)
	send := func(at time.Duration) {
		w.now = int64(at)
		w.send(component.IntType.Append(nil, component.Int(1)))
		w.runUntil(w.now)
	}
	send(time.Second)
	send(3 * time.Second)
	w.config.Margin = time.Second
	w.correct(1, 0)
	send(6 * time.Second) // its time is the leader's, so it needs the margin too
	for before, at := range []time.Duration{12 * time.Second, 14 * time.Second, 17 * time.Second} {
		for i, now := range []int64{int64(at - time.Millisecond), int64(at + time.Millisecond)} {
			w.now = now
			if w.runUntil(now); len(w.outbox("out")) != before+i {
				t.Fatalf("%d values are out at %v", len(w.outbox("out")), time.Duration(now))
			}
		}
	}
}

// Each kind gets 1, 2, 3 and 4, a minute apart, and the time is corrected between 2 and 3.
func TestKindsDoNotNoticeACorrectedTime(t *testing.T) {
	for _, c := range []struct{ kind, block, want string }{
		{"window", `for = "90s"; sliding = true`, "[1] / [1,2] / [2,3] / [3,4] /"},
		{"window", `for = "150s"`, "/ / / [1,2,3] /"},
		{"delay", `for = "90s"`, "/ / 1 / 2 /"},
		{"rate_limit", `every = "150s"`, "1 / / / 4 /"},
		{"held", `when = value > 0; for = "150s"`, "/ / / 3 /"},
		{"script", `start = now + "150s"; state = optional(time); next = state; deadline = state; timeout = null;
			send = value == null ? [0] : []`, "/ / / 0 /"},
	} {
		for _, by := range []time.Duration{0, 24 * time.Hour, -24 * time.Hour} {
			source := fmt.Sprintf(`input "in" { type = int }; %s "it" {; from = in; %s; }; output "out" { from = it }`, c.kind, c.block)
			compiled, err := program.Compile("it.hcl", []byte(strings.ReplaceAll(source, ";", "\n")), kinds.Builtin(), nil)
			w := newWorld(t, 1, Config{CacheBytes: 1 << 20, WindowBytes: 1 << 20, UnsavedBytes: 1 << 20, LargeBytes: 1 << 20})
			w.must(err)
			w.now = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()
			w.deploy(compiled, program.Load(compiled, kinds.Builtin()), 1)
			out, _ := w.saved.Graph.Index("out")
			of := w.config.Instances[out].Outbox
			var got []string
			for n := range 4 {
				if w.now += int64(time.Minute); n == 2 {
					w.correct(1, by)
				}
				w.send(component.IntType.Append(nil, component.Int(int64(n+1))))
				w.runUntil(w.now)
				for _, data := range w.outbox("out")[len(got)-n:] {
					v, err := of.Decode(data)
					w.must(err)
					got = append(got, string(of.AppendJSON(nil, v)))
				}
				got = append(got, "/")
			}
			if got := strings.Join(got, " "); got != c.want {
				t.Errorf("%s with %s, corrected by %v: got %s, want %s", c.kind, c.block, by, got, c.want)
			}
		}
	}
}

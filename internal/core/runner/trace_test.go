package runner

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/trace"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

func tracedWorld(t testing.TB, seed uint64, source string, largeBytes int) *world {
	w := newWorld(t, seed, Config{CacheBytes: 1 << 20, WindowBytes: 1 << 20, UnsavedBytes: 1 << 20, LargeBytes: largeBytes})
	compiled, err := program.Compile("traced.hcl", []byte(source), kinds.Builtin(), nil)
	w.must(err)
	w.traced, w.now = true, int64(time.Hour)
	w.deploy(compiled, program.Load(compiled, kinds.Builtin()), 3)
	return w
}

func (w *world) sendNumber(n int) { w.send(value.IntType.Append(nil, value.Int(int64(n)))) }

func (w *world) letPass(d time.Duration) {
	w.runUntil(w.now)
	w.now += int64(d)
	w.runUntil(w.now)
}

func (w *world) tracesOf(name string) *trace.Found {
	return w.saved.Traces(trace.Search{Component: name, Limit: trace.MostKept})
}

// In this program, each output's value names the input that caused it, and a gate's also the one that it went by.
const selfNaming = `
input "in" { type = int }
map "named" {
  from = in
  to   = { cause = value, by = 0 }
}
route "sorted" {
  from  = named
  ports = { control = value.cause % 5 == 0 }
}
delay "a" {
  from = named
  for  = "3s"
}
debounce "b" {
  from = named
  for  = "2s"
  key  = value.cause % 6 < 3 ? "low" : "high"
}
sequence "c" {
  from  = named
  key   = value.cause % 4
  steps = [{ emit = value }, { wait = "1s", emit = value }, { wait = "1s", emit = value }]
}
rate_limit "d" {
  from   = named
  every  = "2s"
  excess = "latest"
}
gate "e" {
  from = sorted.other
  by   = sorted.control
  when = value.cause % 2 == 0
  emit = { cause = value.cause, by = latest.cause }
}
script "f" {
  from  = a
  start = 0
  next  = state + 1
  send  = [value, value]
}
output "out_a" { from = a }
output "out_b" { from = b }
output "out_c" { from = c }
output "out_d" { from = d }
output "out_e" { from = e }
output "out_f" { from = f }
`

// checkChain fails unless every hop is of the given input, and reports whether none is missing.
func checkChain(t *testing.T, chain trace.Chain, cause int) (whole bool) {
	t.Helper()
	hops := slices.Collect(chain.Hops)
	for _, hop := range hops {
		took := struct{ Cause int }{cause}
		if hop.Name == "named" {
			_ = json.Unmarshal(hop.Took, &took.Cause)
		} else if hop.Facts.Has(trace.Linked) && json.Unmarshal(hop.Took, &took) != nil {
			t.Fatalf("%s took %q", hop.Name, hop.Took)
		}
		if took.Cause != cause {
			t.Fatalf("the chain of %d at %s has %s taking %s", cause, chain.Last().Name, hop.Name, hop.Took)
		}
	}
	if len(hops) > 0 && !hops[0].Facts.Has(trace.Orphan) && (hops[0].Name != "in" || hops[1].Name != "named") {
		t.Fatalf("a chain begins at %s, and does not say that more is missing", hops[0].Name)
	}
	return len(hops) > 0 && hops[0].Name == "in"
}

func TestAChainIsTheTrueOneOrSaysThatItIsNotKept(t *testing.T) {
	testkit.Long(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, floods := tracedWorld(t, seed, selfNaming, []int{1 << 20, 1 << 20, 40}[seed%3]), seed%2 == 1
			whole, broken, sent := 0, 0, 0
			for range 50 {
				count := 1 + w.random.IntN(2)
				if floods && w.random.IntN(10) == 0 {
					count = 130
				}
				for range count {
					sent++
					w.sendNumber(sent)
				}
				w.letPass(time.Duration(500+w.random.IntN(1500)) * time.Millisecond)
				switch w.random.IntN(8) {
				case 0:
					w.restart()
					fallthrough
				case 1:
					w.replan(1 + w.random.IntN(3))
				case 2, 3, 4:
					w.advanceCheckpoint()
				}
			}
			w.apply(w.replica, w.last())
			for _, name := range []string{"out_a", "out_b", "out_c", "out_d", "out_e", "out_f"} {
				found, values := w.tracesOf(name), w.outbox(name)
				if !reflect.DeepEqual(found, w.replica.Traces(trace.Search{Component: name, Limit: trace.MostKept})) {
					t.Fatalf("the replicas differ about %s", name)
				}
				if !floods && (len(found.Arrived) == 0 || found.Arrived[0].First != uint64(len(values))) {
					t.Fatalf("the last value of %s has no chain", name)
				}
				c, _ := w.saved.Graph.Index(name)
				for _, arrival := range found.Arrived {
					var truth struct{ Cause, By int }
					text, err := w.config.Instances[c].Outbox.ToJSON(nil, values[arrival.First-1])
					w.must(err)
					w.must(json.Unmarshal(text, &truth))
					isWhole, sides := checkChain(t, arrival.Chain, truth.Cause), 0
					for hop := range arrival.Chain.Hops {
						for _, side := range hop.Sides {
							isWhole, sides = checkChain(t, side.Chain, truth.By) && isWhole, sides+1
						}
					}
					if isWhole && (sides == 1) == (truth.By != 0) {
						whole++
					} else {
						broken++
					}
				}
			}
			if whole < 20 || !floods && broken > 0 {
				t.Errorf("%d chains are whole, and %d are not", whole, broken)
			}
		})
	}
}

func TestTheNightsOneChangeOutlastsAChattySensor(t *testing.T) {
	t.Parallel()
	w := tracedWorld(t, 1, `
input "in" { type = int }
held "long" {
  from = in
  when = value >= 100 && value < 900
  for  = "10m"
}
map "lit" {
  from = in
  to   = value == 50
}
output "alarm" { from = long }
output "lamp" { from = lit }
`, 1<<20)
	w.place(1, 2, 3, 1, 2)
	storedAfter := func(from, to int) (bytes int) {
		for n := from; n < to; n++ {
			w.sendNumber(n)
			w.letPass(time.Second)
		}
		return w.storedTraces()
	}
	if early, late := storedAfter(0, 1200), storedAfter(1200, 2400); late > early+early/10 || early == 0 {
		t.Errorf("traces took %d bytes, and later %d", early, late)
	}
	w.restart()
	alarm := slices.Collect(w.tracesOf("alarm").Arrived[0].Chain.Hops)
	if len(alarm) != 4 || string(alarm[1].Took) != "100" || alarm[1].Due-alarm[1].Time != int64(10*time.Minute) || !alarm[2].Facts.Has(trace.Resumed) {
		t.Errorf("the alarm's chain is %+v", alarm)
	}
	if !slices.ContainsFunc(w.saved.Traces(trace.Search{Component: "lamp", Limit: 3}).Arrived, func(a trace.Arrival) bool {
		hops := slices.Collect(a.Chain.Hops)
		return string(hops[1].Took) == "50" && string(hops[2].Took) == "true"
	}) {
		t.Error("the lamp's one true is not among its last three traces")
	}
}

func TestTracesTakeAQuarterOfTheRoomAtMost(t *testing.T) {
	t.Parallel()
	const room = 16 << 20
	source, last := `input "in" { type = int }`, "in"
	for i := range 10 {
		source, last = source+fmt.Sprintf("\nmap \"m%d\" {\n from = %s\n to = \"%0100d${value}\"\n}", i, last, i), fmt.Sprint("m", i)
	}
	for i := range 20 {
		source += fmt.Sprintf("\noutput \"o%d\" { from = m9 }", i)
	}
	w := tracedWorld(t, 1, source, 1<<20)
	for _, s := range w.sites {
		s.Tracer.SetRoom(room)
	}
	for n := range 200 {
		w.sendNumber(n)
		w.letPass(time.Second)
	}
	if bytes := w.storedTraces(); bytes > room/4 {
		t.Errorf("traces take %d bytes", bytes)
	}
	arrived := w.tracesOf("o0").Arrived
	for i := range max(len(arrived), 8) {
		if i == len(arrived) || arrived[i].First != uint64(200-i) || arrived[i].Chain.Last().Host != "a" {
			t.Fatalf("value %d has no trace from its host", 200-i)
		}
	}
}

// storedTraces makes a checkpoint, and returns how many of its bytes they take.
func (w *world) storedTraces() (bytes int) {
	for range 3 {
		w.advanceCheckpoint()
	}
	for _, key := range w.disk.between([]byte{0, 'w'}, []byte{0, 'x'}) {
		bytes += len(key) + len(w.disk.pairs[key])
	}
	return bytes
}

// The calls that a remote holder leaves out must end the chains of earlier waits, as untraced ones do.
func TestAWaitThatBeganAgainUnseenHasNoCause(t *testing.T) {
	t.Parallel()
	w := tracedWorld(t, 1, selfNaming, 1<<20)
	b, _ := w.saved.Graph.Index("b")
	notes := func(facts trace.Facts, begins ...uint64) []byte {
		return (&trace.Note{Component: b, Deed: trace.Deed{Facts: facts}, Resumes: 7, Begins: begins}).Append(trace.Begin(nil, 1<<20), &trace.Deed{})
	}
	for wantedHops, unseen := range map[int][]uint64{2: nil, 1: {7}} {
		m, store := &w.saved.Metadata, traceKeys{}
		trace.Keep(m, store, 1, notes(trace.Began, 7))
		trace.Forgo(m, store, notes(trace.Linked, unseen...))
		trace.Keep(m, store, 1, notes(trace.Rang|trace.Resumed|trace.Failed))
		if hops := slices.Collect(trace.Search{Component: "b", Limit: 1}.Run(m, store).Stopped[0].Hops); len(hops) != wantedHops {
			t.Errorf("with %v unseen, the chain is %+v", unseen, hops)
		}
	}
}

func FuzzNotes(f *testing.F) {
	w := tracedWorld(f, 1, selfNaming, 1<<20)
	note := trace.Note{Component: 3, Deed: trace.Deed{Facts: trace.Linked | trace.Resumed, Took: []byte("1")}, Seq: 1, Emitted: []trace.Run{{First: 1, Count: 2}}, Begins: []uint64{1}}
	f.Add(note.Append(trace.Begin(nil, 1<<20), &trace.Deed{}))
	f.Fuzz(func(t *testing.T, notes []byte) {
		store := traceKeys{}
		trace.Keep(&w.saved.Metadata, store, 1, notes)
		for _, c := range w.saved.Graph.Components {
			for _, arrival := range (trace.Search{Component: c.Name, Limit: 2}).Run(&w.saved.Metadata, store).Arrived {
				if arrival.Chain.Last().Name != c.Name {
					t.Fatalf("a chain of %s ends at %q", c.Name, arrival.Chain.Last().Name)
				}
			}
		}
	})
}

type traceKeys map[string][]byte

func (k traceKeys) Get(id uint64, key []byte) []byte {
	return slices.Clone(k[fmt.Sprintf("%d %s", id, key)])
}
func (k traceKeys) Put(id uint64, key, value []byte) {
	k[fmt.Sprintf("%d %s", id, key)] = slices.Clone(value)
}

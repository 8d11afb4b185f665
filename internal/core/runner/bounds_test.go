package runner

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/briefing"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/keytable"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// farHost runs a whole program on a member without a replica. Each reading of its clock takes tick.
type farHost struct {
	*Runner
	t         *testing.T
	now, tick time.Duration
	fed       uint64
	failures  string
	// stored is what the steps say that they have added, and largest the bytes of the largest.
	stored  int64
	largest int
	fetcher int
	asked   [][]byte
	// errands holds the work apart that has yet to be done.
	errands []func()
}

func (*farHost) Open(uint64, int, uint64, int)           {}
func (*farHost) Credit(uint64, int)                      {}
func (*farHost) Ship([]byte)                             {}
func (*farHost) Close(uint64)                            {}
func (*farHost) Read(int, string, uint64) ([]byte, bool) { return nil, false }

func (h *farHost) Apart(work, then func()) {
	h.errands = append(h.errands, func() { work(); then() })
}

func (h *farHost) Ask(question []byte) {
	h.errands = append(h.errands, func() { nothingElse(h.Runner, question) })
}

// nothingElse answers for a leader that has nothing more, and never will.
func nothingElse(r *Runner, question []byte) {
	idle := &ledger.Speculative{Metadata: judge.Metadata{
		View: &view.View{Plan: *r.Plan}, Graph: r.graph, Accounts: make([]judge.ComponentProgress, len(r.units)),
		Flows: make([]judge.StreamProgress, len(r.graph.Streams)), Cursors: make([]uint64, len(r.graph.Edges)),
	}}
	answer, _ := briefing.Source{Speculative: idle, Host: r.Host, Now: math.MaxInt64}.Answer(question)
	r.Answered(answer)
}

func (h *farHost) Now() time.Duration {
	h.now += h.tick
	return h.now
}

func (h *farHost) Step(step *record.Step) int {
	h.failures += string(step.Failures)
	h.largest = max(h.largest, len(step.Append(nil)))
	for _, part := range step.Parts {
		h.stored += part.Bytes
	}
	return 1
}

func (h *farHost) Fetch(c int, keys []string) {
	h.fetcher = c
	for _, key := range keys {
		h.asked = append(h.asked, []byte(key))
	}
}

// startFar starts a program whose only input is "in", of type int.
func startFar(t *testing.T, source string, cacheBytes int) *farHost {
	registry := kinds.Builtin()
	compiled, err := program.Compile("test.hcl", []byte("input \"in\" { type = int }\n"+source), registry, nil)
	if err != nil {
		t.Fatal(err)
	}
	graph, err := graph.Decode(graph.EncodeProgram(compiled))
	if err != nil {
		t.Fatal(err)
	}
	host := view.Host{Member: 1, Boot: 1}
	plan := view.Plan{Epoch: 1, Hosts: []view.Host{host}, Placement: slices.Repeat([]byte{1}, len(graph.Nodes))}
	saved := &ledger.Ledger{Metadata: judge.Metadata{
		View: &view.View{Plan: plan}, Graph: graph, Accounts: slices.Repeat([]judge.ComponentProgress{{Bytes: 1}}, len(graph.Nodes)),
		Flows: make([]judge.StreamProgress, len(graph.Streams)), Cursors: make([]uint64, len(graph.Edges)),
	}}
	h := &farHost{t: t}
	h.Runner, err = New(Config{
		Link: h, Graph: graph, Instances: program.Load(compiled, registry), Plan: &plan, Host: host,
		CacheBytes: cacheBytes, WindowBytes: 1 << 30, UnsavedBytes: 1 << 20, LargeBytes: 1 << 30,
	}, briefing.AppendStart(nil, saved, &saved.View.Plan, host, false, 0, briefing.Span{}))
	if err != nil {
		t.Fatal(err)
	}
	return h
}

// mapper returns the component after the input, to be given other behaviour.
func (h *farHost) mapper() *component.Instance {
	for _, u := range h.units {
		u.chain = nil
	}
	return &h.Instances[1]
}

// feed sends the next count numbers.
func (h *farHost) feed(count int) {
	chunk := record.Chunk{First: h.fed + 1, Count: count}
	for range count {
		h.fed++
		value, err := h.Instances[0].Inbox.FromJSON(nil, fmt.Append(nil, h.fed))
		if err != nil {
			h.t.Fatal(err)
		}
		chunk.Values = wire.AppendBytes(chunk.Values, value)
	}
	if err := h.Feed(1, chunk); err != nil {
		h.t.Fatal(err)
	}
}

// finish runs rounds until there is no work, and calls each after every one. No key exists.
func (h *farHost) finish(each func()) {
	for h.Ready(0) {
		h.Round(0)
		each()
		h.Saved(h.steps, h.steps)
		pass(&h.errands, len(h.errands))
		if asked := h.asked; asked != nil {
			h.asked = nil
			h.Fetched(h.fetcher, asked, make([][]byte, len(asked)))
		}
	}
}

func TestCacheStaysBoundedWhileEveryRoundEndsInAFetch(t *testing.T) {
	const keys, cacheBytes = 20_000, 256 << 10
	h := startFar(t, "fold \"seen\" {\n from = in\n key = value\n start = 0\n next = state + 1\n}", cacheBytes)
	h.feed(keys)
	h.finish(func() {
		if h.cache.bytes > 2*cacheBytes {
			t.Fatalf("the cache holds %d bytes, with a limit of %d", h.cache.bytes, cacheBytes)
		}
	})
	if done := h.units[1].inlets[0].cursor; done != keys {
		t.Errorf("%d of %d values were processed", done, keys)
	}
}

func TestManySlowComponentsTakeTurnsAcrossRounds(t *testing.T) {
	var source strings.Builder
	for i := range 200 {
		fmt.Fprintf(&source, "map \"slow%d\" {\n from = in\n to = sum(range(20000 + value))\n}\n", i)
	}
	h := startFar(t, source.String(), 1<<20)
	h.tick = 5 * time.Millisecond
	h.feed(3)
	var last time.Duration
	h.finish(func() {
		if took := h.now - last; took > 100*time.Millisecond {
			t.Fatalf("a round took %v", took)
		}
		last = h.now
	})
	for _, u := range h.units {
		if u.inlets[0].cursor != 3 {
			t.Fatalf("component %d processed %d of 3 values", u.index, u.inlets[0].cursor)
		}
	}
}

// alarm sets a timer named after each value.
type alarm struct{ *component.Type }

func (a alarm) Process(ctx component.Context, _ int, v component.Value) error {
	ctx.SetTimer(string(a.AppendJSON(nil, v)), time.Unix(1, 0))
	return nil
}

func TestATimerPastTheLimitFailsItsValue(t *testing.T) {
	testkit.Long(t)
	h := startFar(t, "map \"alarm\" {\n from = in\n to = value\n}", 1<<20)
	h.mapper().Processor = alarm{h.Instances[0].Inbox}
	u := h.units[1]
	u.timer("2")
	for i := 1; i < maxTimers; i++ {
		u.timers[fmt.Sprint(-i)] = nil
	}
	h.feed(2)
	h.finish(func() {})
	if strings.Count(h.failures, "limit of 1000000 timers") != 1 || len(u.pending) != 1 || u.pending[0].name != "2" {
		t.Errorf("%d timers are set, and the failures are %q", len(u.pending), h.failures)
	}
}

// longAlarm is an alarm with the longest names, whose timers do nothing.
type longAlarm struct{}

func (longAlarm) Wake(component.Context, string, time.Time) error { return nil }

func (longAlarm) Process(ctx component.Context, _ int, v component.Value) error {
	ctx.SetTimer(fmt.Sprintf("%0*d", maxKeyBytes, v.Int()), time.Unix(1, 0))
	return nil
}

func TestTimerNamesCountAsBytes(t *testing.T) {
	const fit = maxTimerBytes / maxKeyBytes
	h := startFar(t, "map \"alarm\" {\n from = in\n to = value\n}", 1<<20)
	h.mapper().Processor = longAlarm{}
	h.feed(fit + 1)
	h.finish(func() {})
	if strings.Count(h.failures, "timers are at the limit of 64 MiB") != 1 || len(h.units[1].pending) != fit || h.stored < maxTimerBytes {
		t.Fatalf("%d timers count as %d bytes, and the failures are %q", len(h.units[1].pending), h.stored, h.failures)
	}
	for len(h.units[1].pending) > 0 {
		h.Round(int64(time.Second))
		pass(&h.errands, len(h.errands))
	}
	if h.stored != 0 || h.units[1].timerBytes != 0 || h.largest > stepBytes*9/8 {
		t.Errorf("once all have fired they count as %d and %d bytes, and a step had %d", h.stored, h.units[1].timerBytes, h.largest)
	}
}

func TestAValueWithTooManyItemsGoesToTheErrors(t *testing.T) {
	h := startFar(t, "map \"rows\" {\n from = in\n to = [for row in [[for i in range(2000) : true]] : [for j in range(value * 300) : row]]\n}", 1<<20)
	h.feed(2)
	h.finish(func() {})
	if strings.Count(h.failures, "at most 1000000 items") != 1 || !strings.Contains(h.failures, `"value":2`) {
		t.Errorf("the failures are %q", h.failures)
	}
}

func TestAHeldComponentTakesNoValuesUntilItIsLetGo(t *testing.T) {
	h := startFar(t, "map \"it\" {\n from = in\n to = value\n}", 1<<20)
	h.Hold([]int{1})
	h.feed(3)
	h.finish(func() {})
	held := h.units[1].inlets[0].cursor
	h.Hold(nil)
	if h.finish(func() {}); held != 0 || h.units[1].inlets[0].cursor != 3 {
		t.Errorf("of 3 values it took %d while held, and %d in all", held, h.units[1].inlets[0].cursor)
	}
}

func TestAHeldComponentDoesNotKeepOthersWaitingForRoom(t *testing.T) {
	long := `{
		from = in
		to   = "` + strings.Repeat("x", 100) + `"
	}
	`
	h := startFar(t, `map "first" `+long+`map "second" `+long, 1<<20)
	h.LargeBytes, h.shippedBytes = 50, 2*h.UnsavedBytes
	h.shipments = []shipment{{bytes: h.shippedBytes}}
	h.feed(1)
	if h.finish(func() {}); len(h.deferred) != 2 {
		t.Fatalf("%d components wait for room", len(h.deferred))
	}
	held, other := h.deferred[0], h.deferred[1]
	h.Hold([]int{held.index})
	h.Landed()
	if h.finish(func() {}); other.inlets[0].cursor != 1 {
		t.Error("there is room, and the other still waits")
	}
}

// A long window closes by reading every one of its keys.
func TestACallThatLacksManyKeysAsksForThemInBoundedTrips(t *testing.T) {
	const keys, values = 20_000, 8
	h := startFar(t, "map \"wide\" {\n from = in\n to = value\n}", 1<<30)
	calls, padding := 0, strings.Repeat("x", 200)
	h.Instances[1].State, h.units[1].state = component.IntType, newState(component.IntType)
	h.mapper().Processor = component.ProcessFunc(func(ctx component.Context, _ int, _ component.Value) error {
		calls++
		for i := range keys {
			ctx.Load(fmt.Sprint(padding, i))
		}
		return nil
	})
	h.feed(values)
	h.finish(func() {
		if bytes := len(h.asked) * len(padding); bytes > keytable.FetchBytes {
			t.Fatalf("one trip asks for %d bytes of keys", bytes)
		}
	})
	if done := h.units[1].inlets[0].cursor; done != values || calls > 3*values {
		t.Errorf("%d values took %d calls", done, calls)
	}
}

// taken is how many values a component has consumed from its first inlet.
func (h *farHost) taken(c int) uint64 {
	h.units[c].disturb()
	return h.units[c].inlets[0].cursor
}

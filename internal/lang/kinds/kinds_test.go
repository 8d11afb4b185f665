package kinds

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/program"
	"github.com/hearthnet/bodyline/internal/lang/trial"
)

var changingStep = regexp.MustCompile(`(?m)^  (send|wait) .*}$`)

// Each case runs as written, and again with every component rebuilt from saved state after each step.
func TestCases(t *testing.T) {
	for _, name := range []string{"latest", "waits", "clock", "text", "variables", "sequence", "house", "announce", "news", "forget"} {
		path := "testdata/" + name + ".hcl"
		p, err := program.CompileFile(path, Builtin())
		if err != nil {
			t.Fatal(err)
		}
		cases, _ := os.ReadFile(trial.CasesPath(path))
		moved := changingStep.ReplaceAll(cases, []byte("$0\n  down { for = \"0s\" }"))
		for variant, src := range map[string][]byte{"steady": cases, "moved": moved} {
			results, err := trial.Run(p, Builtin(), trial.CasesPath(path), src)
			if err != nil {
				t.Fatal(err)
			}
			for _, result := range results {
				if !result.Passed {
					t.Errorf("%s, %s: %s", result.Case, variant, result.Failure)
				}
			}
		}
	}
}

func calendarIn(t *testing.T, zone string, latitude, longitude float64) calendar {
	location, err := time.LoadLocation(zone)
	if err != nil {
		t.Fatal(err)
	}
	return calendar{zone: location, latitude: latitude, longitude: longitude}
}

func TestAClockTimeComesOnceOnEveryDayInEveryZone(t *testing.T) {
	for _, zone := range []string{"Europe/Berlin", "America/New_York", "America/Santiago", "Australia/Lord_Howe", "Pacific/Kiritimati"} {
		for _, offset := range []time.Duration{0, 90 * time.Minute, 135 * time.Minute, day - time.Minute} {
			s := &schedule{calendar: calendarIn(t, zone, 0, 0), moments: []moment{{offset: offset}}}
			first := time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)
			instants := s.between(s.clock(first, 0).Add(-1), first.Add(364*day))
			if len(instants) != 365 {
				t.Fatalf("%v in %s came %d times", offset, zone, len(instants))
			}
			for i, at := range instants {
				shown, _ := time.Parse(time.DateTime, at.In(s.zone).Format(time.DateTime))
				if late := shown.Sub(first.Add(time.Duration(i)*day + offset)); late < 0 || late > time.Hour {
					t.Errorf("%v in %s came at %v", offset, zone, shown)
				}
			}
		}
	}
}

func TestSun(t *testing.T) {
	for _, c := range []struct {
		zone                string
		latitude, longitude float64
		date, event, want   string
	}{
		{"Europe/Berlin", 52.52, 13.40, "2026-06-21", "sunrise", "04:43"},
		{"Europe/Berlin", 52.52, 13.40, "2026-06-21", "sunset - 30m", "21:03"},
		{"America/Los_Angeles", 34.05, -118.24, "2026-12-21", "sunset", "16:48"},
		{"Australia/Sydney", -33.87, 151.21, "2026-12-21", "sunrise", "05:41"},
		{"Europe/Oslo", 69.65, 18.96, "2026-12-21", "sunrise", ""},
	} {
		m, err := parseMoment(c.event)
		if err != nil {
			t.Fatal(err)
		}
		calendar := calendarIn(t, c.zone, c.latitude, c.longitude)
		date, _ := time.Parse(time.DateOnly, c.date)
		want, _ := time.ParseInLocation("2006-01-02 15:04", c.date+" "+c.want, calendar.zone)
		if got, occurs := calendar.on(date, m); (occurs == happens) != (c.want != "") || occurs == happens && got.Sub(want).Abs() > 2*time.Minute {
			t.Errorf("%+v: got %v", c, got.In(calendar.zone))
		}
	}
}

// memory is a Context with no host behind it, on which timers never fire by themselves.
type memory struct {
	component.Context
	reports int
	now     time.Time
	state   map[string]component.Value
	timers  map[string]time.Time
	// skew is the sum of the corrections so far. It stands in for the epoch in stamps.
	skew    int64
	emitted int
	last    component.Value

	evaluator component.Evaluator
}

func (m *memory) Now() time.Time { return m.now }
func (m *memory) Evaluator() *component.Evaluator {
	m.evaluator.Now = m.now.UnixNano()
	return &m.evaluator
}
func (m *memory) Stamp(at time.Time) component.Stamp {
	return component.Stamp{Nanos: at.UnixNano(), Epoch: m.skew}
}
func (m *memory) When(stamp component.Stamp) time.Time {
	return time.Unix(0, stamp.Nanos+m.skew-stamp.Epoch)
}
func (m *memory) Emit(_ int, v component.Value)           { m.emitted, m.last = m.emitted+1, v }
func (m *memory) Store(key string, v component.Value)     { m.state[key] = v }
func (m *memory) Delete(key string)                       { delete(m.state, key) }
func (m *memory) SetTimer(name string, at time.Time)      { m.timers[name] = at }
func (m *memory) CancelTimer(name string)                 { delete(m.timers, name) }
func (m *memory) Load(key string) (component.Value, bool) { v, ok := m.state[key]; return v, ok }
func (m *memory) Timer(name string) (time.Time, bool)     { at, ok := m.timers[name]; return at, ok }

func alone(t testing.TB, kind, attributes string) (component.Processor, *memory) {
	src := fmt.Sprintf("input \"in\" { type = { room = string, tenths = int } }\n%s \"it\" {\nfrom = in\n%s\n}", kind, attributes)
	p, err := program.Compile("alone.hcl", []byte(src), Builtin(), nil)
	if err != nil {
		t.Fatal(err)
	}
	return program.Load(p, Builtin())[1].Processor, &memory{now: time.Unix(1e9, 0), state: map[string]component.Value{}, timers: map[string]time.Time{}}
}

func (m *memory) Report(string) { m.reports++ }

var reading = component.Record(component.String("hall"), component.Int(215))

func TestAWindowStaysWithinTheLimitOfItems(t *testing.T) {
	flags := component.List(slices.Repeat([]component.Value{component.Bool(true)}, 300_000)...)
	for _, sliding := range []string{"true", "false"} {
		window, ctx := alone(t, "window", "count = 5\nsliding = "+sliding)
		for range 5 {
			_ = window.Process(ctx, 0, flags)
		}
		if ctx.last.Len() != 3 || (ctx.reports > 0) != (sliding == "true") {
			t.Errorf("sliding %s: the window has %d values, of which 3 fit, and made %d reports", sliding, ctx.last.Len(), ctx.reports)
		}
	}
}

func TestWaitingKindsLeaveNoStateBehind(t *testing.T) {
	for _, c := range [][2]string{
		{"debounce", `for = "1m"`}, {"delay", `for = "1m"`}, {"rate_limit", "every = \"1m\"\nexcess = \"latest\""},
		{"window", `for = "1m"`}, {"window", "for = \"1m\"\nsliding = true"},
	} {
		processor, ctx := alone(t, c[0], c[1])
		for range 3 {
			_ = processor.Process(ctx, 0, reading)
		}
		for len(ctx.timers) > 0 {
			ctx.now = ctx.timers[""]
			clear(ctx.timers)
			_ = processor.(component.Waker).Wake(ctx, "", ctx.now)
		}
		if len(ctx.state) > 0 || ctx.emitted == 0 {
			t.Errorf("%s emitted %d values and kept %d keys", c, ctx.emitted, len(ctx.state))
		}
	}
}

func TestADelayKeepsItsWaitsWhenTheTimeIsCorrected(t *testing.T) {
	for _, step := range []time.Duration{-1000 * day, time.Hour} {
		processor, ctx := alone(t, "delay", `for = "10m"`)
		ctx.now = time.Date(2031, time.March, 3, 12, 0, 0, 0, time.UTC)
		began := ctx.now.Add(step)
		for n := range 3 {
			if n == 2 {
				ctx.now, ctx.timers[""], ctx.skew = ctx.now.Add(step), ctx.timers[""].Add(step), int64(step)
			}
			_ = processor.Process(ctx, 0, reading)
			ctx.now = ctx.now.Add(time.Minute)
		}
		var left []time.Duration
		for len(ctx.timers) > 0 {
			ctx.now = ctx.timers[""]
			clear(ctx.timers)
			if _ = processor.(component.Waker).Wake(ctx, "", ctx.now); ctx.emitted > len(left) {
				left = append(left, ctx.now.Sub(began))
			}
		}
		if want := []time.Duration{10 * time.Minute, 11 * time.Minute, 12 * time.Minute}; !slices.Equal(left, want) {
			t.Errorf("after a step of %v the values left at %v", step, left)
		}
	}
}

func TestASlidingWindowIsTheSameAcrossItsPages(t *testing.T) {
	for _, count := range []int{1, pageItems - 1, pageItems, pageItems + 1, 200} {
		window, ctx := alone(t, "window", fmt.Sprintf("count = %d\nfor = \"300s\"\nsliding = true", count))
		random := rand.New(rand.NewPCG(1, 2))
		var want []component.Value
		var stamps []time.Time
		for n := range int64(3000) {
			if ctx.now = ctx.now.Add(time.Second); random.IntN(150) == 0 {
				ctx.now = ctx.now.Add(time.Duration(random.IntN(330)) * time.Second)
			}
			v := component.Record(component.String("hall"), component.Int(n))
			want, stamps = append(want, v), append(stamps, ctx.now)
			for len(want) > count || ctx.now.Sub(stamps[0]) >= 300*time.Second {
				want, stamps = want[1:], stamps[1:]
			}
			if err := window.Process(ctx, 0, v); err != nil || !ctx.last.Equal(component.List(want...)) {
				t.Fatalf("a window of %d is wrong at value %d: %v", count, n, err)
			}
		}
		ctx.now = ctx.timers[""]
		if err := window.(component.Waker).Wake(ctx, "", ctx.now); err != nil || len(ctx.state) > 0 {
			t.Errorf("a window of %d kept %d keys: %v", count, len(ctx.state), err)
		}
	}
}

func BenchmarkKinds(b *testing.B) {
	for _, c := range [][3]string{
		{"filter", "filter", `when = value.tenths > -500 && value.room != "attic"`},
		{"map", "map", `to = { room = value.room, tenths = value.tenths * 2 + 1 }`},
		{"template", "map", `to = "${value.room} is ${value.tenths < 180 ? "cold" : "fine"}"`},
		{"fold", "fold", "key = value.room\nstart = { count = 0, sum = 0 }\nnext = { count = state.count + 1, sum = state.sum + value.tenths }\nemit = { room = value.room, mean = state.sum / state.count }"},
		{"debounce", "debounce", `for = "1m"`},
		{"window10", "window", `count = 10`},
		{"window10000", "window", `count = 10000`},
		{"sliding10", "window", "count = 10\nsliding = true"},
		{"sliding1000", "window", "count = 1000\nsliding = true"},
	} {
		b.Run(c[0], func(b *testing.B) {
			processor, ctx := alone(b, c[1], c[2])
			b.ReportAllocs()
			for b.Loop() {
				if err := processor.Process(ctx, 0, reading); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

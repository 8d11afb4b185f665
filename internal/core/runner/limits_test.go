package runner

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

func (w *world) sendValues(values ...component.Value) {
	for _, v := range values {
		w.send(w.config.Instances[0].Inbox.Append(nil, v))
	}
	w.rest()
}

func (w *world) expectNoFailure() {
	for _, failure := range w.failures() {
		w.Helper()
		w.Fatalf("%s: %s", failure.Component, failure.Cause)
	}
}

func lines(source string) string { return strings.ReplaceAll(source, ";", "\n") }

func TestTheLargestValuesPassTheKindsThatKeepThem(t *testing.T) {
	if testkit.Short() {
		t.Skip("it copies much")
	}
	for of, v := range map[string]component.Value{
		"string":    component.String(strings.Repeat("x", shape.MaxValueBytes-4)),
		"list(int)": component.List(slices.Repeat([]component.Value{component.Int(1)}, value.MaxItems)...),
	} {
		for _, block := range []string{`changed "it" { from = in }`, `delay "it" {; from = in; for = "1s"; }`, `rate_limit "it" {; from = in; every = "1s"; excess = "latest"; }`,
			`route "by" {; from = in; all = true; ports = { a = true, b = true }; }; merge "it" { from = by.b }`} {
			w := startWorld(t, `input "in" { type = `+of+` };`+block+`; map "size" {; from = it; to = length(value) > 0; }; output "out" { from = size }`)
			w.sendValues(v)
			w.live(w.now + 2e9)
			w.expectNoFailure()
			w.expect("out", "true")
		}
	}
}

const countingWindow = `input "in" { type = %s }; window "it" {; from = in; %s; }; map "size" {; from = it; to = length(value); }; output "out" { from = size }`

func TestAFullWindowUnderALongKeyCloses(t *testing.T) {
	w := startWorld(t, fmt.Sprintf(countingWindow, "int", `count = 30000; key = "`+strings.Repeat("k", 1000)+`"`))
	w.sendAt(0, upTo(30_003)...)
	w.rest()
	w.expectNoFailure()
	w.expect("out", "30000")
}

func TestAValueThatNoListCanHoldDoesNotWedgeAWindow(t *testing.T) {
	w := startWorld(t, fmt.Sprintf(countingWindow, "list(int)", "count = 2"))
	w.sendValues(component.List(slices.Repeat([]component.Value{component.Int(1)}, value.MaxItems)...), component.List(), component.List())
	if w.expect("out", "2"); len(w.failures()) != 1 {
		t.Errorf("%d values failed", len(w.failures()))
	}
}

func records(count, fields int) component.Value {
	record := make([]component.Value, fields)
	record[0] = component.Int(1)
	return component.List(slices.Repeat([]component.Value{component.Record(record...)}, count)...)
}

func TestAWindowThatADeployHasWidenedStaysWithinTheLimit(t *testing.T) {
	narrow, wide := "list({ a = int })", "list({ a = int, "+repeated("b%d = optional(int),", 30)+" })"
	for attributes, want := range map[string]struct {
		sizes   string
		reports int
	}{"count = 5": {"2 5", 0}, "count = 5; sliding = true": {"1 2 3 4 5", 2}} {
		w := startWorld(t, fmt.Sprintf(countingWindow, narrow, attributes))
		w.sendValues(slices.Repeat([]component.Value{records(11_000, 1)}, 4)...)
		w.edit(lines(fmt.Sprintf(countingWindow, wide, attributes)))
		w.sendValues(component.List(), component.List(), component.List())
		w.expect("out", want.sizes)
		w.expectShortLists(want.reports)
	}
}

func (w *world) expectShortLists(count int) {
	w.Helper()
	failures := w.outbox(shape.Errors)
	if len(failures) != count || slices.ContainsFunc(failures, func(f []byte) bool { return !bytes.Contains(f, []byte("a window holds at most")) }) {
		w.Errorf("want %d reports of a short list, and errors has %.200s", count, failures)
	}
}

func TestASlidingWindowEmitsNoShortList(t *testing.T) {
	large, small := component.String(strings.Repeat("x", 1500<<10)), component.String("")
	for _, c := range []struct {
		attributes, want string
		reports          int
	}{
		{`count = 4; sliding = true`, "1 2 4", 2},
		{`for = "1m"; sliding = true`, "1 2 2", 2},
	} {
		w := startWorld(t, fmt.Sprintf(countingWindow, "string", c.attributes))
		for _, v := range []component.Value{large, large, large, small, small} {
			if v.Text() == "" {
				w.live(w.now + int64(40*time.Second))
			}
			w.send(component.StringType.Append(nil, v))
		}
		w.live(w.now + int64(time.Hour))
		w.expect("out", c.want)
		w.expectShortLists(c.reports)
	}
}

func TestAWaitingValueThatWidensPastTheLimitIsStillRead(t *testing.T) {
	source := `input "in" { type = list({ a = int%s }) }; output "out" { from = in }`
	w := startWorld(t, fmt.Sprintf(source, ""))
	w.sendValues(records(400_000, 1), records(1, 1))
	w.edit(lines(fmt.Sprintf(source, ", b = optional(int), c = optional(int), d = optional(int)")))
	if one := `{"a":1,"b":null,"c":null,"d":null}`; w.printed("out") != "["+strings.Repeat(one+",", 399_999)+one+"] ["+one+"]" {
		t.Errorf("the output has %.100s", w.printed("out"))
	}
}

func TestADeployThatMightWidenAValuePastAMessageIsRefused(t *testing.T) {
	source := `input "in" { type = list({ a = int, %s }) }; output "out" { from = in }`
	w := startWorld(t, fmt.Sprintf(source, ""))
	check := func(fields int) error {
		next, err := program.Compile("it.hcl", []byte(lines(fmt.Sprintf(source, repeated("b%d = optional(int),", fields)))), kinds.Builtin(), nil)
		w.must(err)
		return preview.CheckWidening(w.speculative, &record.Deploy{Program: next})
	}
	w.sendValues(records(10, 1))
	w.must(check(80))
	w.sendValues(records(450_000, 1))
	if w.must(check(20)); check(80) == nil {
		t.Error("80 more fields were let through")
	}
}

func TestAWaitingValueThatWidensPastAMessageIsKept(t *testing.T) {
	t.Parallel()
	source := `input "in" { type = list({ a = int, %s }) }; output "out" { from = in }`
	w := startWorld(t, fmt.Sprintf(source, ""))
	next, err := program.Compile("it.hcl", []byte(lines(fmt.Sprintf(source, repeated("b%d = optional(int),", 80)))), kinds.Builtin(), nil)
	w.must(err)
	deploy := &record.Deploy{Program: next}
	w.send(w.config.Instances[0].Inbox.Append(nil, records(10, 1)))
	w.must(preview.CheckWidening(w.speculative, deploy))
	// The deploy comes before the value is saved.
	if w.send(w.config.Instances[0].Inbox.Append(nil, records(450_000, 1))); preview.CheckWidening(w.speculative, deploy) == nil {
		w.command(record.Command{Deploy: deploy})
		w.config.Instances = program.Load(next, kinds.Builtin())
		w.replan(1)
	}
	w.rest()
	if out := w.outbox("out"); len(out) != 2 || len(out[1]) == 0 {
		t.Errorf("the output has %d values, and lacks the large one", len(out))
	}
}

func TestNewComponentsShareTheWorkOfTheirPresentValues(t *testing.T) {
	const keys = 2000
	source := `input "in" { type = int }; threshold "m0" {; from = in; key = value; on = true; off = false; emit = value; };`
	w := startWorld(t, source)
	w.sendAt(0, upTo(keys)...)
	w.rest()
	for i := range 60 {
		source += fmt.Sprintf(`map "m%d" {; from = m%d; to = value + 1; };`, i+1, i)
	}
	if bytes := testkit.Allocated(func() { w.edit(lines(source + `output "out" { from = m60 }`)) }); bytes > 400<<20 || len(w.outbox("out")) != keys {
		t.Errorf("%d values took %d MiB", len(w.outbox("out")), bytes>>20)
	}
}

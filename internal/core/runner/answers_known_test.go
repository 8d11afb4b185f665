package runner

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// See journal/bugs/keyed-presents-busy.md.
func TestANewSumCountsAKeyOnceAfterAConfirmedDeployBehindALongQueue(t *testing.T) {
	t.Parallel()
	const rooms = `input "in" { type = { room = string, n = int } };
		fold "latest" {; from = in; key = value.room; start = 0; next = value.n; emit = { room = value.room, n = state };}; map "far" {; from = latest; to = value;};`
	const summed = rooms + `filter "some" {; from = far; when = value.n > 0;}; fold "sum" {; from = some; start = 0; next = state + value.n;}; output "out" { from = sum }`
	o := newOwner(t, rooms)
	o.sleep("far")
	o.tell("in", `{"room":"attic","n":1}`)
	o.tell("in", slices.Repeat([]string{fmt.Sprintf(`{"room":%q,"n":0}`, strings.Repeat("h", 1000))}, 4400)...)
	o.tell("in", `{"room":"cellar","n":10}`)
	o.put(summed)
	o.sleep("")
	if sums := o.printed("out"); !strings.HasSuffix(" "+sums, " 11") {
		t.Errorf("the sum went through %s, and should end at 11", sums)
	}
}

// See journal/bugs/short-window-unreported.md.
func TestAWindowThatAnEarlierReleaseFilledEmitsNoShortList(t *testing.T) {
	t.Parallel()
	overfillFormerWindow(t, 1500, 1500, 1500)
}

func TestAWindowThatAnEarlierReleaseFilledUnevenlyEmitsNoShortList(t *testing.T) {
	t.Parallel()
	overfillFormerWindow(t, 3000, 700, 700)
}

// reportsAtUpgrade checks what the raise to version 4 would put in errors: one report with this text, or none for no text.
func (o *owner) reportsAtUpgrade(want string) {
	o.Helper()
	version := o.saved.View.Version
	o.saved.View.Version = 0
	reports := o.saved.Legacy().Reports
	if o.saved.View.Version = version; len(reports) != min(len(want), 1) || len(reports) == 1 && !strings.Contains(reports[0].Cause, want) {
		o.Fatalf("the reports are %+v", reports)
	}
}

func overfillFormerWindow(t *testing.T, sizesInKiB ...int) {
	overfillThenUpgrade(t, "", false, sizesInKiB...)
	overfillThenUpgrade(t, "", true, sizesInKiB...)
}

func overfillThenUpgrade(t *testing.T, span string, deploys bool, sizesInKiB ...int) {
	window := func(count int) string {
		return fmt.Sprintf(countingWindow, "string", fmt.Sprint(span, "sliding = true; count = ", count))
	}
	o := newOwner(t, `input "in" { type = string }`)
	o.putFormer(window(4), false)
	present := o.config.Instances
	// That release kept the two values that fit and noted nothing, as a window of two does.
	o.config.Instances = program.Load(o.checked(window(2), false), o.kinds)
	o.sleep("")
	for _, size := range sizesInKiB {
		o.reportsAtUpgrade("")
		o.tell("in", `"`+strings.Repeat("x", size<<10)+`"`)
	}
	o.reportsAtUpgrade("can lack values")
	if o.config.Instances = present; deploys {
		o.put(window(4))
	}
	o.sleep("")
	o.tell("in", `""`)
	o.shows("out", "1 2 2")
}

// See journal/bugs/unstamped-payload.md.
func TestAPayloadIsNotReadByABlockThatAnEarlierReleaseEdited(t *testing.T) {
	t.Parallel()
	for _, deploys := range []bool{false, true} {
		editBeforeUpgrade(t, `broker = "mqtt://hub.example"; topic = %q`, deploys)
	}
}

func editBeforeUpgrade(t *testing.T, address string, deploys bool) {
	source := `input "in" { type = int }; mqtt_in "it" {; ` + address + `; payload = float; emit = value / %d;}; output "out" { from = it }`
	o := newOwner(t, `input "in" { type = int }`)
	o.putFormer(fmt.Sprintf(source, "degrees", 1), true)
	o.sleep("it")
	o.hear("it", `{"payload":"21.5","topic":"degrees"}`)
	o.putFormer(fmt.Sprintf(source, "milli", 1000), true)
	o.reportsAtUpgrade("its last edit")
	if deploys {
		o.put(fmt.Sprintf(source, "milli", 1000))
	}
	o.sleep("")
	o.shows("out", "")
}

// See journal/bugs/large-value-fails-in-state.md.
func TestTheLargestValueIsRoutedToSixPorts(t *testing.T) {
	if testkit.Short() {
		t.Skip("it copies much")
	}
	if t.Parallel(); known.Bug(t, "more than 96 MiB") {
		return
	}
	w := startWorld(t, `input "in" { type = string }; route "by" {; from = in; all = true; ports = { a = true, b = true, c = true, d = true, e = true, f = true }; };
		map "size" {; from = [by.a, by.b, by.c, by.d, by.e, by.f]; to = length(value) > 0; }; output "out" { from = size }`)
	w.sendValues(component.String(strings.Repeat("x", shape.MaxValueBytes-4)))
	w.live(w.now + 2e9)
	if failures := w.outbox(shape.Errors); len(failures) > 0 {
		t.Fatalf("errors has %.200q", failures)
	}
	w.expect("out", "true true true true true true")
}

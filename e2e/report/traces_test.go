package report

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const night = "../testdata/night.hcl"

// outline writes each step as its component and what it took and gave, with its sides in brackets.
func outline(steps []api.TraceStep) string {
	var words []string
	for _, s := range steps {
		word := fmt.Sprintf("%s:%s>%s", s.Component, s.Took, s.Gave)
		if s.CauseNotKept {
			word = "? " + word
		}
		for _, side := range s.Sides {
			word += "[" + outline(side.Steps) + "]"
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}

// awaitTrace waits for a value to arrive at a component, or to stop on the way.
func awaitTrace(t *testing.T, dir, name, value string) (found api.Trace) {
	t.Helper()
	Eventually(t, "a trace of "+value+" for "+name, func() bool {
		traces := Fetch[api.Values](t, "why", name, "--limit", "20", "--dir", dir).Traces
		for _, found = range slices.Concat(traces.Values, traces.Stops) {
			if string(found.Value) == value {
				return true
			}
		}
		return false
	})
	return found
}

func checkTrace(t *testing.T, dir, name, value, want string) api.Trace {
	t.Helper()
	found := awaitTrace(t, dir, name, value)
	if got := outline(found.Steps); got != want {
		t.Errorf("the trace of %s for %s is\n%s, not\n%s", value, name, got, want)
	}
	return found
}

// walkPast has one motion stop at the gate, one at the filter, and one reach the lamp.
func walkPast(t *testing.T, dir string) {
	t.Helper()
	ComesToStand(t, dir, "armed", "true")
	Expect(t, 0, "saved", "11", "send", "motion", "--dir", dir)
	awaitTrace(t, dir, "level", "11")
	Expect(t, 0, "saved", "5", "send", "lux", "--dir", dir)
	for _, slot := range []string{"at_night", "allowed", "strong.variables", "later.variables"} {
		Eventually(t, "a value at "+slot, func() bool { return Fetch[api.Values](t, "show", slot, "--dir", dir).Components[0].State != nil })
	}
	Expect(t, 0, "saved", "3\n12", "send", "motion", "--dir", dir)
	awaitTrace(t, dir, "level", "0")
}

func TestTracesOutlastLostHostsAndADeploy(t *testing.T) {
	t.Parallel()
	k := Up(t, t.TempDir(), night)
	Await(t, k.Dir("host1"), "a plan", Settled)
	dir := k.Dir("host1")
	walkPast(t, dir)
	const way = "motion:>12 strong:12>12[least:>10] at_night:12>12[lux:>5 dark:5>true] allowed:12>12[armed:>true]"
	off := checkTrace(t, dir, "level", "0", way+" light:12> light:>0 level:0>")
	checkTrace(t, dir, "level", "3", "motion:>3 strong:3>[least:>10]")
	waiting := checkTrace(t, dir, "echo", "12", way+` later:12>[run_on:>"1h0m0s"]`)
	if off.Steps[0].Host == off.Steps[2].Host {
		t.Errorf("the chain did not cross hosts: %+v", off)
	}

	// The host of the wait is lost, and a deploy changes the program around it.
	lost := waiting.Steps[len(waiting.Steps)-1].Host
	if k.Signal(syscall.SIGKILL, lost); lost == "host1" {
		dir = k.Dir("host2")
	}
	Redeploy(t, dir, strings.Replace(Read(t, night), `variable "armed"`, "input \"added\" { type = int }\noutput \"flood\" { from = added }\n"+`variable "armed"`, 1))
	checkTrace(t, dir, "level", "0", outline(off.Steps))
	Expect(t, 0, "saved", Numbers(1, 5000), "send", "added", "--dir", dir)
	Expect(t, 0, "saved", "13", "send", "motion", "--dir", dir)
	checkTrace(t, dir, "level", "13", strings.ReplaceAll(way, "12", "13")+" light:13>13 level:13>")
	Eventually(t, "word of the flood", func() bool {
		return strings.Contains(Succeed(t, "why", "flood", "--dir", dir), "No trace is kept of the last")
	})

	// The traces have the numbers and values that a reader gets.
	delivered := Decode[bodyline.Delivery](t, Succeed(t, "recv", "level", "--count", "4", "--json", "--dir", dir))
	traces := Fetch[api.Values](t, "why", "level", "--dir", dir).Traces.Values
	for i, d := range delivered {
		if got := traces[3-i]; got.Seq != d.Seq || string(got.Value) != string(d.Value) {
			t.Errorf("value %d is %s, and its trace is %+v", d.Seq, d.Value, got)
		}
	}
	text := Succeed(t, "why", "level", "--before", off.Time.Add(time.Millisecond).Format(time.RFC3339Nano), "--dir", dir)
	for _, want := range []string{"0, because light ended its wait after motion received 12", "passed 12, while it was open", "began to wait for 200ms", "strong took 3 and stopped it"} {
		if !strings.Contains(text, want) || strings.Contains(text, "received 13") {
			t.Fatalf("why lacks %q, or has a later value:\n%s", want, text)
		}
	}
}

func TestThePageSaysWhyToThoseWhoMayKnow(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	dir, _ := Alone(t)
	Redeploy(t, dir, strings.NewReplacer(`needs = ["sensor"]`, "", `needs = ["display"]`, "").Replace(Read(t, night))+`
variable "note" { start = "<u>`+strings.Repeat("é", 300)+`" }
tile "note" { why = true }
`)
	walkPast(t, dir)
	b.TouchPhone()
	b.Open(HomeLink(t, dir, "--for", "phone"))
	b.Sees(InTile("lamp", ".ask"), "Why?")
	b.Await("document.querySelectorAll('.ask').length == 2")
	b.Photograph("why-tiles")
	b.Touch(InTile("lamp", ".ask"))
	b.InSight(".why summary", "Off, because light ended its wait after motion received 12")
	b.Photograph("why-list")
	b.Touch(".why summary")
	b.Sees(".why details[open]", "dark took 5 and gave On")
	b.Await("(e => e.scrollWidth <= e.clientWidth)(document.querySelector('.why'))")
	b.Photograph("why-lamp")
	b.Touch(".why .arrived summary")
	b.Touch(".why .halted summary")
	b.Sees(".why .halted details[open]", "motion received 3")
	b.Photograph("why-stopped")
	b.Eval("(e => { e.value = '2020-01-01T03:00'; e.onchange(); })(document.querySelector('.why input'))")
	b.Sees(".why", "Nothing is kept")
	b.Touch(".why .heading button")
	b.Touch(InTile("note", ".ask"))
	b.Sees(".why summary", `"<u>éé`)
	b.Sees(".why summary", "é…, because Note was deployed")
	ComesToStand(t, dir, "lamp", "false")

	b.Open(HomeLink(t, dir, "--role", "watch"))
	b.Sees(InTile("level", ".ask"), "Why?")
	b.Touch("#to-hosts")
	b.Sees("#graph", "level")
	b.Eval("[...document.querySelectorAll('#graph button')].find(e => e.textContent.includes('level')).id = 'asked'")
	b.Touch("#asked")
	b.Photograph("why-detail")
	b.Touch("#detail button")
	b.InSight(".why summary", "0, because light ended its wait after motion received 12")
	b.Scheme("dark")
	b.Photograph("why-operator")
}

func TestTracesNeedATokenThatMaySeeTheWholeProgram(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	relay := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer relay.Close()
	Redeploy(t, dir, `
variable "lamp" { start = false }
output "level" { from = lamp }
http "relay" {
  from = lamp
  url  = "`+relay.URL+`/private-path"
}
tile "lamp" {}
`)
	watcher := Issue(t, dir, "watch")
	awaitTrace(t, dir, "relay", "false")
	if answer := watcher.Expect("GET /v1/why/relay", "", 200, "was deployed"); strings.Contains(answer[strings.Index(answer, `"traces"`):], "private") {
		t.Errorf("a trace shows an action: %s", answer)
	}
	watcher.Expect("GET /v1/why/level?limit=0", "", 400, "limit is from 1")
	watcher.Expect("GET /v1/why/level?before=noon", "", 400, "before is a time")
	watcher.Expect("GET /v1/why/level?before=9999-01-01T00:00:00Z", "", 200, "was deployed")
	phone, confined := SignedIn(t, watcher, HomeLink(t, dir, "--for", "phone")), watcher
	phone.Expect("GET /v1/page/tiles/lamp/why", "", 403, "why = true")
	phone.Expect("GET /v1/why/lamp", "", 403, "")
	confined.Token = Fetch[bodyline.Token](t, "token", "issue", "app", "--role", "watch", "--output", "level", "--dir", dir).Token
	confined.Expect("GET /v1/why/level", "", 403, "")
	confined.Expect("GET /v1/page/tiles/lamp/why", "", 403, "")
}

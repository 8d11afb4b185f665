package page

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// pageOf opens the page of a lone host that runs a program.
func pageOf(t *testing.T, program string) (b *Tab, dir string, host *Process) {
	t.Helper()
	b = NewBrowser(t)
	dir, host = Alone(t)
	Redeploy(t, dir, program)
	b.Open(Link(t, dir))
	b.Await("document.querySelector('.thing')")
	return b, dir, host
}

func TestWhyNamesTheComponentThatStoppedAValue(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const program = `
input "motion" { type = int }
input "daylight" { type = bool }
input "enabled" { type = bool }
input "lux" { type = int }
gate "dark" {
  from = motion
  by   = daylight
  when = !latest
}
gate "allowed" {
  from  = dark
  by    = enabled
  start = true
}
gate "dim" {
  from = allowed
  by   = lux
  when = latest < 50 && value != 3
}
rate_limit "calm" {
  from  = dim
  every = "1h"
}
output "lamp" { from = calm }`
	b, dir, _ := pageOf(t, program)
	send := func(input, values string) { Expect(t, 0, "saved", values, "send", input, "--dir", dir) }
	blames := func(want string) { t.Helper(); Explains(t, dir, "lamp", want) }
	send("daylight", "true")
	send("lux", "10")
	send("motion", "1")
	blames("dark: it is shut, because its `by` last gave true")
	b.Click(".chip[title=dark]")
	b.Sees("#detail", "it is shut")

	send("daylight", "false")
	blames("dark: it did not pass 1 value, because it was shut to them when they came")
	send("motion", "2\n3\n4\n5")
	const all = "dark: it did not pass 1 value, because it was shut to them when they came\n" +
		"dim: it did not pass 1 value, because it was shut to them when they came\n" +
		"calm: it did not pass 2 values, because they were over its `count`"
	blames(all)

	// A newcomer is not blamed for the values that came before it.
	Redeploy(t, dir, strings.Replace(program, "{ from = calm }", "{ from = late }\nfilter \"late\" {\nfrom = calm\nwhen = value > 0\n}", 1))
	blames(all)
}

func TestThePageMarksWhatMayBeOld(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const program = `
input "level" { type = int }
display "gauge" { from = level }`
	b, dir, host := pageOf(t, program)
	b.Send("level", "value", "1")
	b.Await("document.querySelector('.tile .value')?.textContent == 1 && !document.querySelector('.old')")
	Succeed(t, "offer", "--drop", "display", "--dir", dir)
	b.Sees("#verdict", "not running")
	b.Send("level", "value", "2")
	b.Sees(".tile", "May be out of date")
	Succeed(t, "offer", "--add", "display", "--dir", dir)
	b.Await("document.querySelector('.tile .value')?.textContent == 2 && !document.querySelector('.old')")

	// A tab that comes back after a minute says so before it has asked.
	if got := b.Eval(`((real) => {
		Date.now = () => real() + 60000;
		document.dispatchEvent(new Event("visibilitychange"));
		Date.now = real;
		return document.querySelector(".stale #verdict h2")?.textContent;
	})(Date.now)`); got != "Waiting for one" {
		t.Errorf("the tab that came back says %q", got)
	}
	b.Await("!document.querySelector('.stale')")
	Must(t, host.Cmd.Process.Signal(syscall.SIGSTOP))
	b.Sees(".stale #verdict", "Waiting for one")
	Must(t, host.Cmd.Process.Signal(syscall.SIGCONT))
}

func TestACardSendsOnceAndTiesEachOutcomeToItsValue(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b, _, host := pageOf(t, "input \"level\" { type = int }\ninput \"other\" { type = int }")
	const field, set = "[data-name=level] input", "[data-name=level] button"
	b.HoldSends()
	b.Enter(field, "7")
	b.Click(set)
	// The clock of the events is moved on, so that no bounce hides a repeat.
	b.Eval("window.late = 0, Object.defineProperty(Event.prototype, 'timeStamp', { get: () => (late += 1e6) }), 0")
	b.Click(set)
	b.Send("level", "value", "8")
	b.Eval("(e => (e.value = 'other', e.dispatchEvent(new Event('change'))))(document.getElementById('input')), release()")
	b.Sees("[data-name=level] output", "Saved 7 to level")
	b.Sees("#outcome", "Saved 8 to level")

	b.Eval(fmt.Sprintf("document.querySelector(%q).dispatchEvent(new MouseEvent('click', { detail: 2, cancelable: true, bubbles: true }))", set))
	b.Click(field)
	_, err := chromedp.Call(b.Ctx, input.DispatchKeyEvent, input.DispatchKeyEventParams{Type: "keyDown", Key: "Enter", Text: "\r", AutoRepeat: new(true)})
	Must(t, err)
	b.Await("!document.querySelector('output').innerText.includes('Saved')") // "Saved" does not stay.
	if sent := b.Eval("sent"); sent != "7,8" {
		t.Errorf("the page sent %s", sent)
	}

	Must(t, host.Cmd.Process.Kill())
	host.Wait()
	b.Click(set)
	b.Sees("[data-name=level] output", "may not have been saved: the host did not answer")
}

func TestADeployTakesNothingFromAFieldAndRedirectsNoValue(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const inputs = "input \"first\" { type = bool }\ninput \"warmth\" { type = float }\n"
	b, dir, _ := pageOf(t, inputs+`
input "armed" { type = bool }
debounce "calm" {
  from = first
  for  = "1h"
}`)
	b.Eval("(e => (e.value = 'armed', e.dispatchEvent(new Event('change'))))(document.getElementById('input'))")
	b.Enter("[data-name=warmth] input", "19")
	Expect(t, 0, "saved", "true", "send", "first", "--dir", dir)
	b.Sees("[data-name=calm]", "Timer at")
	Succeed(t, "deploy", "--discard", "calm", "--dir", dir, Write(t, "renamed.hcl", `
input "guarding" {
  type         = bool
  renamed_from = "armed"
}
`+inputs))
	b.Sees("#fields", "armed is no longer an input")
	b.HoldSends()
	b.Do(chromedp.KeyEvent(".5"))
	b.Click("#submit")
	b.Click("[data-name=warmth] button")
	b.Eval("release()")
	b.Sees("[data-name=warmth] output", "Saved")
	if sent := b.Eval("sent"); sent != "19.5" {
		t.Errorf("the page sent %s", sent)
	}
}

func TestCardsTellApartWhatHasNoPlainValue(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/missing" {
			w.WriteHeader(http.StatusNotFound)
		}
	}))
	defer server.Close()
	b, dir, _ := pageOf(t, fmt.Sprintf(`
input "note" { type = optional(string) }
input "room" { type = string }
fold "visits" {
  from  = room
  key   = value
  start = 0
  next  = state + 1
}
http "bell" {
  from = room
  url  = "%[1]s/"
}
http "broken" {
  from = room
  url  = "%[1]s/missing"
}`, server.URL))
	const note = "[data-name=note] "
	b.Sees(note+".now", "no value yet")
	b.Click(note + "button")
	b.Sees(note+".now", "(none)")
	b.Click(note + ".option input")
	b.Click(note + "button")
	b.Sees(note+".now", "(empty)")
	Expect(t, 0, "saved", Quote(strings.Repeat("x", 2000)), "send", "note", "--dir", dir)
	b.Sees(note+".now", "too large to show")
	Expect(t, 0, "saved", `"hall"`, "send", "room", "--dir", dir)
	b.Sees("[data-name=visits] .now", "for each key")
	b.Sees("[data-name=bell] .now", "nothing left to do")
	b.Sees("[data-name=broken] .now", "404")
	if taken := Fetch[api.Values](t, "show", "bell", "--dir", dir).Components[0].Value; string(taken) != `"hall"` {
		t.Errorf("show gives an effect's value as %s", taken)
	}
	b.Look("cards")
}

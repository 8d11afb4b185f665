package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/hearthnet/bodyline/internal/client/protocol"
)

// pageOf opens the page of a lone host that runs a program.
func pageOf(t *testing.T, program string) (b *tab, dir string, host *process) {
	t.Helper()
	b = newBrowser(t)
	dir, host = alone(t)
	redeploy(t, dir, program)
	b.open(link(t, dir))
	b.await("document.querySelector('.thing')")
	return b, dir, host
}

func redeploy(t *testing.T, dir, program string) {
	t.Helper()
	succeed(t, "deploy", write(t, "page.hcl", program), "--dir", dir)
}

// holdSends keeps the page's values back until it calls release(), and lists them in sent.
func (b *tab) holdSends() {
	b.eval(`((direct) => {
		const released = new Promise((resolve) => (window.release = resolve));
		window.sent = [];
		window.fetch = async (path, options) => {
			if (path.startsWith("/v1/send")) sent.push(options.body), await released;
			return direct(path, options);
		};
	})(fetch)`)
}

func TestWhyNamesTheComponentThatStoppedAValue(t *testing.T) {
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
	send := func(input, values string) { expect(t, 0, "saved", values, "send", input, "--dir", dir) }
	blames := func(want string) { t.Helper(); explains(t, dir, "lamp", want) }
	send("daylight", "true")
	send("lux", "10")
	send("motion", "1")
	blames("dark: it is shut, because its `by` last gave true")
	b.click(".chip[title=dark]")
	b.sees("#detail", "it is shut")

	send("daylight", "false")
	blames("dark: it did not pass 1 value, because it was shut to them when they came")
	send("motion", "2\n3\n4\n5")
	const all = "dark: it did not pass 1 value, because it was shut to them when they came\n" +
		"dim: it did not pass 1 value, because it was shut to them when they came\n" +
		"calm: it did not pass 2 values, because they were over its `count`"
	blames(all)

	// A newcomer is not blamed for the values that came before it.
	redeploy(t, dir, strings.Replace(program, "{ from = calm }", "{ from = late }\nfilter \"late\" {\nfrom = calm\nwhen = value > 0\n}", 1))
	blames(all)
}

func TestThePageMarksWhatMayBeOld(t *testing.T) {
	t.Parallel()
	const program = `
input "level" { type = int }
display "gauge" { from = level }`
	b, dir, host := pageOf(t, program)
	b.send("level", "value", "1")
	b.await("document.querySelector('.tile .value')?.textContent == 1 && !document.querySelector('.old')")
	succeed(t, "offer", "--drop", "display", "--dir", dir)
	b.sees("#verdict", "not running")
	b.send("level", "value", "2")
	b.sees(".tile", "May be out of date")
	succeed(t, "offer", "--add", "display", "--dir", dir)
	b.await("document.querySelector('.tile .value')?.textContent == 2 && !document.querySelector('.old')")

	// A tab that comes back after a minute says so before it has asked.
	if got := b.eval(`((real) => {
		Date.now = () => real() + 60000;
		document.dispatchEvent(new Event("visibilitychange"));
		Date.now = real;
		return document.querySelector(".stale #verdict h2")?.textContent;
	})(Date.now)`); got != "Waiting for one" {
		t.Errorf("the tab that came back says %q", got)
	}
	b.await("!document.querySelector('.stale')")
	must(t, host.cmd.Process.Signal(syscall.SIGSTOP))
	b.sees(".stale #verdict", "Waiting for one")
	must(t, host.cmd.Process.Signal(syscall.SIGCONT))
}

func TestACardSendsOnceAndTiesEachOutcomeToItsValue(t *testing.T) {
	t.Parallel()
	b, _, host := pageOf(t, "input \"level\" { type = int }\ninput \"other\" { type = int }")
	const field, set = "[data-name=level] input", "[data-name=level] button"
	b.holdSends()
	b.enter(field, "7")
	b.click(set)
	// The clock of the events is moved on, so that no bounce hides a repeat.
	b.eval("window.late = 0, Object.defineProperty(Event.prototype, 'timeStamp', { get: () => (late += 1e6) }), 0")
	b.click(set)
	b.send("level", "value", "8")
	b.eval("(e => (e.value = 'other', e.dispatchEvent(new Event('change'))))(document.getElementById('input')), release()")
	b.sees("[data-name=level] output", "Saved 7 to level")
	b.sees("#outcome", "Saved 8 to level")

	b.eval(fmt.Sprintf("document.querySelector(%q).dispatchEvent(new MouseEvent('click', { detail: 2, cancelable: true, bubbles: true }))", set))
	b.click(field)
	_, err := chromedp.Call(b.ctx, input.DispatchKeyEvent, input.DispatchKeyEventParams{Type: "keyDown", Key: "Enter", Text: "\r", AutoRepeat: new(true)})
	must(t, err)
	b.await("!document.querySelector('output').innerText.includes('Saved')") // "Saved" does not stay.
	if sent := b.eval("sent"); sent != "7,8" {
		t.Errorf("the page sent %s", sent)
	}

	must(t, host.cmd.Process.Kill())
	host.wait()
	b.click(set)
	b.sees("[data-name=level] output", "may not have been saved: the host did not answer")
}

func TestADeployTakesNothingFromAFieldAndRedirectsNoValue(t *testing.T) {
	t.Parallel()
	const inputs = "input \"first\" { type = bool }\ninput \"warmth\" { type = float }\n"
	b, dir, _ := pageOf(t, inputs+`
input "armed" { type = bool }
debounce "calm" {
  from = first
  for  = "1h"
}`)
	b.eval("(e => (e.value = 'armed', e.dispatchEvent(new Event('change'))))(document.getElementById('input'))")
	b.enter("[data-name=warmth] input", "19")
	expect(t, 0, "saved", "true", "send", "first", "--dir", dir)
	b.sees("[data-name=calm]", "Timer at")
	succeed(t, "deploy", "--discard", "calm", "--dir", dir, write(t, "renamed.hcl", `
input "guarding" {
  type         = bool
  renamed_from = "armed"
}
`+inputs))
	b.sees("#fields", "armed is no longer an input")
	b.holdSends()
	b.do(chromedp.KeyEvent(".5"))
	b.click("#submit")
	b.click("[data-name=warmth] button")
	b.eval("release()")
	b.sees("[data-name=warmth] output", "Saved")
	if sent := b.eval("sent"); sent != "19.5" {
		t.Errorf("the page sent %s", sent)
	}
}

func TestCardsTellApartWhatHasNoPlainValue(t *testing.T) {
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
	b.sees(note+".now", "no value yet")
	b.click(note + "button")
	b.sees(note+".now", "(none)")
	b.click(note + ".option input")
	b.click(note + "button")
	b.sees(note+".now", "(empty)")
	expect(t, 0, "saved", quote(strings.Repeat("x", 2000)), "send", "note", "--dir", dir)
	b.sees(note+".now", "too large to show")
	expect(t, 0, "saved", `"hall"`, "send", "room", "--dir", dir)
	b.sees("[data-name=visits] .now", "for each key")
	b.sees("[data-name=bell] .now", "nothing left to do")
	b.sees("[data-name=broken] .now", "404")
	if taken := fetch[protocol.Values](t, "show", "bell", "--dir", dir).Components[0].Value; string(taken) != `"hall"` {
		t.Errorf("show gives an effect's value as %s", taken)
	}
	b.look("cards")
}

package page

import (
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// onEachDevice runs a test at a phone's size and at a tablet's, with a host that runs the program.
func onEachDevice(t *testing.T, program string, test func(t *testing.T, b *Tab, dir string)) {
	testkit.Long(t)
	for name, resize := range map[string]func(*Tab){"phone": (*Tab).TouchPhone, "tablet": (*Tab).TouchTablet} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := NewBrowser(t)
			dir, _ := Alone(t)
			Redeploy(t, dir, program)
			resize(b)
			test(t, b, dir)
		})
	}
}

const controls = `
variable "target" { start = 20.5 }
variable "armed" { start = false }
input "never_set" { type = bool }
input "portions" { type = int }
input "done" { type = bool }
output "sink" { from = [never_set, done] }
output "fed" { from = portions }
tile "target" {
  as   = "slider"
  min  = 15
  max  = 25
  step = 0.5
}
tile "armed" {}
tile "never_set" {}
tile "portions" {}
tile "done" {}`

// requireSent taps one more control. Taps keep their order, so once that has entered, so has whatever the gestures before it sent.
func requireSent(t *testing.T, b *Tab, dir string, want map[string]uint64) {
	t.Helper()
	b.Eval(`document.querySelector("[data-tile=done] button").click()`)
	var traffic bodyline.Traffic
	Eventually(t, "the last tap", func() bool {
		traffic = Fetch[bodyline.Traffic](t, "traffic", "--dir", dir)
		return traffic.Components["done"].Out > 0
	})
	for input, count := range want {
		if got := traffic.Components[input].Out; got != count {
			t.Errorf("%s has had %d values, and not %d", input, got, count)
		}
	}
}

// See journal/bugs/gesture-sends-what-nobody-meant.md.
func TestScrollingFromASliderSendsNothing(t *testing.T) {
	onEachDevice(t, controls, func(t *testing.T, b *Tab, dir string) {
		b.Open(HomeLink(t, dir, "--for", "mum"))
		b.Sees(InTile("target", ".big"), "20.5")
		before := Fetch[bodyline.Traffic](t, "traffic", "--dir", dir).Components["target"].Out
		b.Eval("document.body.style.minHeight = '300vh', document.onscrollend = () => (window.rested = scrollY > 0)")
		b.ScrollFrom(InTile("target", "input"), 0.95)
		b.Await("window.rested")
		requireSent(t, b, dir, map[string]uint64{"target": before})
		b.Sees(InTile("target", ".big"), "20.5")
		b.Drag(InTile("target", "input"), 0.01)
		ComesToStand(t, dir, "target", "15")
	})
}

func TestADoubleTapSendsOneValue(t *testing.T) {
	onEachDevice(t, controls, func(t *testing.T, b *Tab, dir string) {
		b.Open(HomeLink(t, dir, "--for", "mum"))
		b.Sees(InTile("armed", ".big"), "Off")
		before := Fetch[bodyline.Traffic](t, "traffic", "--dir", dir).Components["armed"].Out
		b.TouchTwice(InTile("armed", ".toggle"))
		b.TouchTwice(InTile("never_set", "button:last-child"))
		b.Enter(InTile("portions", "input"), "5")
		b.TouchTwice(InTile("portions", "button"))
		b.Sees(InTile("portions", "output"), "Saved")
		b.Enter(InTile("portions", "input"), kb.Home+"99999999999999999999")
		b.TouchTwice(InTile("portions", "button"))
		b.Sees(".failure", "did not go through")
		b.Touch(".failure button")
		requireSent(t, b, dir, map[string]uint64{"armed": before + 1, "never_set": 1, "portions": 1})
		b.Await("document.querySelector('[data-tile=portions] input').value == '999999999999999999995'")
	})
}

func TestADoubleTapSendsTextThatThePageRewritesOnce(t *testing.T) {
	onEachDevice(t, controls+`
variable "price" { start = 1.25 }
tile "price" { as = "field" }`, func(t *testing.T, b *Tab, dir string) {
		b.Open(HomeLink(t, dir, "--for", "mum"))
		b.Await("document.querySelector('[data-tile=price] input')?.value == '1.25'")
		before := Fetch[bodyline.Traffic](t, "traffic", "--dir", dir).Components["price"].Out
		b.Enter(InTile("price", "input"), kb.End+"00")
		b.TouchTwice(InTile("price", "button"), func() { b.Await("document.querySelector('[data-tile=price] input').value == '1.25'") })
		requireSent(t, b, dir, map[string]uint64{"price": before + 1})
	})
}

func TestTheSecondHalfOfADoubleTapSetsNothingThatCameUnderTheFinger(t *testing.T) {
	onEachDevice(t, controls, func(t *testing.T, b *Tab, dir string) {
		b.Open(HomeLink(t, dir, "--for", "mum"))
		b.Sees(InTile("armed", ".big"), "Off")
		before := Fetch[bodyline.Traffic](t, "traffic", "--dir", dir).Components
		for _, control := range []string{InTile("armed", ".toggle"), InTile("target", "input")} {
			// A sheet covers the control until it is tapped, as that of "Why?" or of a refusal does.
			b.Eval(`document.body.append(Object.assign(document.createElement("button"), { onclick() { this.remove(); } })), document.body.lastChild.style.cssText = "position: fixed; inset: 0; width: 100%; height: 100%; z-index: 99"`)
			b.TouchTwice(control)
		}
		requireSent(t, b, dir, map[string]uint64{"armed": before["armed"].Out, "target": before["target"].Out})
		b.Sees(InTile("target", ".big"), "20.5")
	})
}

// Chromium lets no page cancel a touch that stops a flick, and the test says the same of its own.
func TestATouchThatStopsAFlickLeavesASlider(t *testing.T) {
	onEachDevice(t, controls, func(t *testing.T, b *Tab, dir string) {
		b.Open(HomeLink(t, dir, "--for", "mum"))
		b.Sees(InTile("target", ".big"), "20.5")
		before := Fetch[bodyline.Traffic](t, "traffic", "--dir", dir).Components["target"].Out
		b.Eval(`addEventListener("touchstart", (event) => Object.defineProperty(event, "cancelable", { value: false }), { capture: true, once: true })`)
		b.Drag(InTile("target", "input"), 0.95)
		requireSent(t, b, dir, map[string]uint64{"target": before})
		b.Sees(InTile("target", ".big"), "20.5")
	})
}

func TestATapOnAWarningSetsNothingBehindIt(t *testing.T) {
	onEachDevice(t, controls, func(t *testing.T, b *Tab, dir string) {
		b.Open(HomeLink(t, dir, "--for", "mum"))
		b.Sees(InTile("armed", ".big"), "Off")
		hit := b.Eval(`(() => {
			const notice = Object.assign(document.getElementById("notice"), { hidden: false, textContent: "The house is not answering." });
			const { x, y, width, height } = notice.getBoundingClientRect();
			return document.elementFromPoint(x + width / 2, y + height / 2).id;
		})()`)
		if hit != "notice" {
			t.Errorf("a finger on the warning touches %q", hit)
		}
	})
}

func TestAQuickCorrectionIsMeant(t *testing.T) {
	onEachDevice(t, controls, func(t *testing.T, b *Tab, dir string) {
		b.Open(HomeLink(t, dir, "--for", "mum"))
		b.Sees(InTile("target", ".big"), "20.5")
		b.TouchAndCorrect(InTile("target", "input"), 0.5, 0.99)
		ComesToStand(t, dir, "target", "25")
	})
}

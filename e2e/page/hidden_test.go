package page

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/screen-shows-what-is-hidden.md.
func TestAScreenGetsNoDisplayOfWhatIsHiddenFromIt(t *testing.T) {
	onEachDevice(t, `
input "alarm" { type = string }
input "bell" { type = string }
map "worded" {
  from = alarm
  to   = "Alarm: ${value}"
}
display "panel" { from = alarm }
display "banner" { from = worded }
display "for_all" { from = worded }
display "door" { from = bell }
tile "alarm" { seen_by = ["mum"] }
tile "for_all" {}`, func(t *testing.T, b *Tab, dir string) {
		b.Open(HomeLink(t, dir, "--for", "kid", "--screen"))
		b.Sees("[data-display=door]", "Door")
		Expect(t, 0, "saved", `"cellar"`, "send", "alarm", "--dir", dir)
		b.Sees("[data-display=for_all]", "cellar")
		if held := b.Eval("[...document.querySelectorAll('[data-display]')].map((e) => e.dataset.display).sort()"); held != "door,for_all" {
			t.Fatalf("the child's screen has %s", held)
		}
		b.Open(HomeLink(t, dir, "--for", "mum", "--screen"))
		b.Sees("[data-display=panel] li:not(.again, .earlier)", "cellar")
	})
}

// See journal/bugs/sign-out-needs-its-host.md, also for the next.
func TestSigningOutWorksAfterThePagesOwnHostIsLost(t *testing.T) {
	testkit.Long(t)
	a, other, _ := HoldersWithSums(t)
	a.Deploy(Read(t, Sums) + controls)
	b := NewBrowser(t)
	b.TouchPhone()
	b.Open(HomeLink(t, other.Dir, "--for", "guest"))
	b.Sees(InTile("target", ".big"), "20.5")
	other.Kill()
	a.Await("a Body without it", func(s bodyline.Status) bool { return s.Settled && !s.Members[1].Up })
	a.Send("target", "17")
	b.Sees(InTile("target", ".big"), "17")
	b.Eval("window.confirm = () => true")
	b.Touch("#sign-out")
	Eventually(t, "the revocation", func() bool { return !strings.Contains(a.Do("token", "list"), "page:guest") })
}

func TestRevokingANameVoidsItsUnusedLinkAtAnyHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, laptop := WithLaptop(t)
	pi.Deploy(controls)
	like, link := Issue(t, laptop.Dir, "watch"), HomeLink(t, laptop.Dir, "--for", "guest")
	Expect(t, 0, "Nobody is signed in as page:guest", "", "token", "revoke", "page:guest", "--dir", pi.Dir)
	WithPass(t, like, link).Expect("POST /v1/page/login", "", 401, "has been revoked")
	SignedIn(t, like, HomeLink(t, laptop.Dir, "--for", "guest")).Expect("GET /v1/page/now", "", 200, "")
}

func TestAScreenGetsNoFailureThatCouldQuoteWhatIsHiddenFromIt(t *testing.T) {
	onEachDevice(t, lines(`input "code" { type = string }; tile "code" { seen_by = ["mum"] }; input "bell" { type = int }; display "door" { from = bell }
parse "number" {; from = code; type = int;}; output "numbers" { from = number }; display "problems" { from = errors }`), func(t *testing.T, b *Tab, dir string) {
		b.Open(HomeLink(t, dir, "--for", "kid", "--screen"))
		b.Sees("[data-display=door]", "Door")
		if held := b.Eval("[...document.querySelectorAll('[data-display]')].map((e) => e.dataset.display)"); held != "door" {
			t.Fatalf("the child's screen has %s", held)
		}
		Expect(t, 0, "saved", `"PIN 4711"`, "send", "code", "--dir", dir)
		b.Open(HomeLink(t, dir, "--for", "mum", "--screen"))
		b.Sees("[data-display=problems] li", "4711")
	})
}

// A join that also feeds a gate has a twin, which the traces of its other readers pass.
func TestWhyShowsNoHiddenValueThroughATwin(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	Redeploy(t, dir, lines(`input "front" { type = string }; input "back" { type = string }; merge "code" { from = [front, back] }; tile "code" { seen_by = ["mum"] }
map "lit" {; from = code; to = true;}; output "lamp" { from = lit }; tile "lamp" { why = true }
variable "away" { start = false }; gate "while_away" {; from = code; by = away;}; output "log" { from = while_away }`))
	Expect(t, 0, "saved", `"PIN 4711"`, "send", "front", "--dir", dir)
	Values(t, dir, "lamp", "true")
	like := Issue(t, dir, "watch")
	SignedIn(t, like, HomeLink(t, dir, "--for", "kid")).Expect("GET /v1/page/tiles/lamp/why", "", 403, "hidden from them")
	SignedIn(t, like, HomeLink(t, dir, "--for", "mum")).Expect("GET /v1/page/tiles/lamp/why", "", 200, "4711")
}

func TestATileThatOnlySendsExplainsNothingElse(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	Redeploy(t, dir, lines(`input "ring" { type = bool }; output "rings" { from = ring }; tile "push" {; set = ring; why = true;}`))
	SignedIn(t, Issue(t, dir, "watch"), HomeLink(t, dir, "--for", "kid")).Expect("GET /v1/page/tiles/push/why", "", 400, "only sends")
}

func TestAChartBehindAHiddenTileExplainsNothing(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	Redeploy(t, dir, lines(`input "weight" { type = float }; tile "weight" { seen_by = ["mum"] }; map "rounded" {; from = weight; to = round(value);}
history "trend" { from = rounded }; tile "trend" { why = true }`))
	SignedIn(t, Issue(t, dir, "watch"), HomeLink(t, dir, "--for", "kid")).Expect("GET /v1/page/tiles/trend/why", "", 403, "hidden from them")
}

func TestATabForgetsItsTilesWhenSomebodyElseSignsIn(t *testing.T) {
	onEachDevice(t, lines(`variable "weight" { start = 71 }; tile "weight" { seen_by = ["mum"] }; variable "lamp" { start = false }; tile "lamp" {}`), func(t *testing.T, b *Tab, dir string) {
		b.Open(HomeLink(t, dir, "--for", "mum"))
		b.Await("document.querySelector('[data-tile=weight]')")
		other := NewTab(t, b.Ctx)
		other.Open(HomeLink(t, dir, "--for", "kid"))
		other.Sees(InTile("lamp", ".big"), "Off")
		b.Front()
		b.Await("document.querySelector('[data-tile=lamp]') && !document.querySelector('[data-tile=weight]')")
	})
}

// "Continue on" opens a tab with this fragment.
func TestAHandedOverTabForgetsItsTilesWhenSomebodyElseSignsIn(t *testing.T) {
	onEachDevice(t, lines(`variable "weight" { start = 71 }; tile "weight" { seen_by = ["mum"] }; variable "lamp" { start = false }; tile "lamp" {}`), func(t *testing.T, b *Tab, dir string) {
		link := HomeLink(t, dir, "--for", "mum")
		b.Open(link)
		b.Await("document.querySelector('[data-tile=weight]')")
		page, _, _ := strings.Cut(link, "#")
		handed := NewTab(t, b.Ctx)
		handed.Open(page + "#continue")
		handed.Await("document.querySelector('[data-tile=weight]')")
		other := NewTab(t, b.Ctx)
		other.Open(HomeLink(t, dir, "--for", "kid"))
		other.Sees(InTile("lamp", ".big"), "Off")
		handed.Front()
		handed.Await("document.querySelector('[data-tile=lamp]') && !document.querySelector('[data-tile=weight]')")
	})
}

func TestAScreenGetsNoHiddenValueByWayOfTheBroker(t *testing.T) {
	onEachDevice(t, lines(`variable "code" { start = "" }; tile "code" { seen_by = ["mum"] }; mqtt_out "to_lock" {; from = code; topic = "lock/code";}
mqtt_in "news" {; topic = "lock/#"; payload = string;}; display "lock" { from = news }
mqtt_in "bell" {; topic = "bell"; payload = string;}; display "door" { from = bell }`), func(t *testing.T, b *Tab, dir string) {
		openDoorScreen(t, b, dir)
		if held := b.Eval("[...document.querySelectorAll('[data-display]')].map((e) => e.dataset.display)"); held != "door" {
			t.Errorf("a screen that is not mum's has %s", held)
		}
	})
}

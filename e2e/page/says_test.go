package page

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func lines(program string) string { return strings.ReplaceAll(program, ";", "\n") }

// answering returns the address of a server that gives every request this status.
func answering(t *testing.T, status int) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
	t.Cleanup(server.Close)
	return server.URL
}

// See journal/bugs/page-says-what-is-not-so.md, for all the tests in this file.
func TestWhyNamesAStuckEffectBehindATile(t *testing.T) {
	onEachDevice(t, lines(fmt.Sprintf(`
variable "lamp" { start = false }
variable "armed" { start = false }
http "bulb" {; from = lamp; url = %[1]q;}
http "siren" {; from = [lamp, armed]; url = %[1]q;}
http "elsewhere" {; from = other; url = %[1]q;}
variable "other" { start = false }
tile "lamp" { why = true }
tile "armed" { seen_by = ["mum"] }`, answering(t, http.StatusTooManyRequests)+"/private?key=private")), func(t *testing.T, b *Tab, dir string) {
		Eventually(t, "the stuck effect", func() bool { return strings.Contains(Succeed(t, "why", "bulb", "--dir", dir), "429") })
		for _, person := range []string{"child", "mum"} {
			b.Open(HomeLink(t, dir, "--for", person))
			b.Sees(InTile("lamp", ".big"), "Off")
			b.Touch(InTile("lamp", ".ask"))
			b.Sees("dialog .waiting", "bulb")
			b.Sees("dialog .waiting", "429")
			if said := b.Eval("document.querySelector('dialog').textContent"); strings.Contains(said, "siren") != (person == "mum") || strings.Contains(said, "elsewhere") || strings.Contains(said, "private") {
				t.Errorf("%s is told: %s", person, said)
			}
		}
	})
}

func TestTheOperatorsWhyNamesAComponentWithoutAHost(t *testing.T) {
	onEachDevice(t, lines(`input "photos" { type = bool }; map "faces" {; from = photos; to = value; needs = ["gpu"];}; variable "lamp" {; start = false; set = faces;}`), func(t *testing.T, b *Tab, dir string) {
		b.Open(Link(t, dir))
		b.Await("document.querySelector('.chip[title=lamp]')")
		b.Eval("document.querySelector('.chip[title=lamp]').click()")
		b.Touch("#detail .heading button")
		b.Sees("dialog", "faces: it does not run")
	})
}

func TestTheOperatorsViewGivesTheCauseOfADoubt(t *testing.T) {
	onEachDevice(t, lines(fmt.Sprintf(`input "in" { type = int }; http "call" {; from = in; url = %q;}`, answering(t, http.StatusBadGateway))), func(t *testing.T, b *Tab, dir string) {
		Expect(t, 0, "saved", "1", "send", "in", "--dir", dir)
		b.Open(Link(t, dir))
		b.Sees("#records li", "502 Bad Gateway")
	})
}

func TestThePageTellsOneDeadHostAndItsOwnNetworkFromADeadHouse(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b, k := NewBrowser(t), Up(t, t.TempDir(), Write(t, "page.hcl", bellAndLamp))
	b.TouchPhone()
	// A request to a host whose certificate has not been allowed fails like this.
	beforeEachPage(b, `{
		Object.defineProperty(navigator, "onLine", { value: true, writable: true });
		const direct = fetch;
		window.fetch = (path, options) => new URL(path, origin).origin == origin ? direct(path, options) : Promise.reject(new TypeError("Failed to fetch"));
	}`)
	b.Open(HomeLink(t, k.Dir("host4"), "--for", "mum"))
	b.Await("document.querySelector('#spares .ready')")
	k.Signal(syscall.SIGKILL, "host4")
	b.Sees("#notice", "host4 is not answering, and this browser reaches no other host")
	b.Await("!document.querySelector('#spares .ready')")
	b.Eval("navigator.onLine = false")
	b.Sees("#notice", "This device is not on a network")
}

func TestAPageThatIsFirstOpenedInAnOutageKnowsNoValue(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b, k := NewBrowser(t), Up(t, t.TempDir(), Write(t, "page.hcl", lines(`
variable "lamp" { start = true }; variable "target" { start = 20 }; input "camera" { type = bytes }; history "wishes" { from = target }
tile "lamp" {}; tile "target" {; min = 15; max = 25;}; tile "now" {; from = target; as = "reading";}; tile "camera" {}; tile "wishes" {}`)))
	k.Signal(syscall.SIGKILL, "host2", "host3", "host4", "host5")
	Eventually(t, "the outage", func() bool { return !Fetch[bodyline.Status](t, "status", "--dir", k.Dir("host1")).Majority })
	b.Open(HomeLink(t, k.Dir("host1"), "--for", "mum"))
	for _, resize := range []func(){b.TouchPhone, b.TouchTablet} {
		resize()
		for _, tile := range []string{"lamp", "target", "now", "camera", "wishes"} {
			b.Sees(InTile(tile, ""), "Not known")
		}
	}
}

func TestATileWithSetShowsTheComponentOfItsName(t *testing.T) {
	onEachDevice(t, lines(`
input "wish" { type = bool }; variable "lamp" {; start = true; set = wish;}; tile "lamp" {; set = wish; why = true;}
variable "count" { start = 7 }; tile "count" { set = wish }; tile "nobody" { set = wish }`), func(t *testing.T, b *Tab, dir string) {
		b.Open(HomeLink(t, dir, "--for", "mum"))
		b.Await("document.querySelector('[data-tile=lamp] [aria-checked=true]')")
		b.Touch(InTile("lamp", ".toggle"))
		ComesToStand(t, dir, "lamp", "false")
		b.Touch(InTile("lamp", ".ask"))
		b.Sees("dialog", "What happened")
	})
}

func TestATapOnAChartGivesAReadingAndItsAxisIsExact(t *testing.T) {
	onEachDevice(t, `input "air" { type = int }`+"\n"+`history "pressure" { from = air }`+"\n"+`tile "pressure" {}`, func(t *testing.T, b *Tab, dir string) {
		// This stands in for a day of hourly readings, and notes all that is written on a canvas.
		beforeEachPage(b, `{
			const direct = fetch, write = CanvasRenderingContext2D.prototype.fillText, hour = (n) => new Date(Date.UTC(2026, 0, 1, n)).toISOString();
			const points = Array.from({ length: 24 }, (_, n) => ({ time: hour(n), value: 101330 + 2 * n, min: 101330, max: 101376 }));
			window.fetch = async (path, options) => path.includes("/chart?") ? Response.json({ since: hour(0), end: hour(24), step: 600, points }) : direct(path, options);
			window.written = [];
			CanvasRenderingContext2D.prototype.fillText = function (text, ...rest) { written.push(text), write.call(this, text, ...rest); };
		}`)
		b.Open(HomeLink(t, dir, "--for", "mum"))
		b.Await("written.some((text) => text.endsWith('K'))")
		if b.Eval("written.includes('101.34K')") != "true" {
			t.Errorf("the axes say %s", b.Eval("written"))
		}
		for minutes := 600.0; minutes < 660; minutes += 10 {
			b.Drag(InTile("pressure", ".u-over"), minutes/(24*60))
			b.Await("/101,35[02]$/.test(document.querySelector('.caption b')?.textContent)")
		}
	})
}

func TestATileKeepsAPictureThatAScreenHasShown(t *testing.T) {
	onEachDevice(t, `input "camera" { type = bytes }`+"\n"+`display "door" { from = camera }`+"\n"+`tile "door" {}`, func(t *testing.T, b *Tab, dir string) {
		sendPicture(t, dir, "camera", noise(8))
		Succeed(t, "recv", "door", "--count", "1", "--dir", dir)
		b.Open(HomeLink(t, dir, "--for", "hall", "--screen"))
		b.Await("document.querySelector('.frame img')?.naturalWidth == 8")
		sendPicture(t, dir, "camera", noise(16))
		awaitShown(t, dir, "door", 2)
		b.Await("document.querySelector('.frame img').naturalWidth == 16")
	})
}

func TestAScreenUsesItsTilesWordsAndItsOwnZone(t *testing.T) {
	program := lines(`input "degrees" { type = float }; display "warmth" { from = degrees }; tile "warmth" {; digits = 1; label = "Lounge";}
input "at" { type = time }; display "due" { from = at }`)
	for name, check := range map[string]func(*testing.T, *Tab, string){
		"digits": func(t *testing.T, b *Tab, dir string) {
			Expect(t, 0, "saved", "20.456", "send", "degrees", "--dir", dir)
			b.Sees("[data-display=warmth] bdi", "20.5")
		},
		"time": func(t *testing.T, b *Tab, dir string) {
			Expect(t, 0, "saved", `"2020-06-15T12:00:00Z"`, "send", "at", "--dir", dir)
			b.Sees("[data-display=due] bdi", b.Eval("new Date('2020-06-15T12:00:00Z').toLocaleString(undefined, { dateStyle: 'medium', timeStyle: 'short' })"))
		},
		"label": func(t *testing.T, b *Tab, dir string) {
			Redeploy(t, dir, strings.ReplaceAll(program, "Lounge", "Parlour"))
			b.Sees("[data-display=warmth] h3", "Parlour")
		},
	} {
		t.Run(name, func(t *testing.T) {
			onEachDevice(t, program, func(t *testing.T, b *Tab, dir string) {
				b.Open(HomeLink(t, dir, "--for", "hall", "--screen"))
				b.Sees("[data-display=warmth] h3", "Lounge")
				check(t, b, dir)
			})
		})
	}
}

func TestWhySaysThatValuesWaitForAScreen(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	Redeploy(t, dir, bellAndLamp)
	Expect(t, 0, "saved", "1\n2", "send", "bell", "--dir", dir)
	Eventually(t, "the reason", func() bool {
		return strings.Contains(Succeed(t, "why", "door", "--dir", dir), "it keeps 2 values for a screen or a reader")
	})
}

func TestWhySaysThatAGateHadNotBeenOpenedOrShutYet(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	Redeploy(t, dir, lines(`input "door" { type = int }; input "armed" { type = bool }; gate "breach" {; from = door; by = armed;}; output "siren" { from = breach }`))
	says := func(text string) {
		Eventually(t, text, func() bool { return strings.Contains(Succeed(t, "why", "siren", "--dir", dir), text) })
	}
	Expect(t, 0, "saved", "1", "send", "door", "--dir", dir)
	says("took 1 and stopped it, while nothing had yet come to open or shut it")
	Expect(t, 0, "saved", "false", "send", "armed", "--dir", dir)
	Expect(t, 0, "saved", "2", "send", "door", "--dir", dir)
	says("took 2 and stopped it, while it was shut")
}

// See journal/bugs/screen-lacks-the-time-of-a-ring.md, also for the next.
func TestARingThatWasShownEarlierHasItsTime(t *testing.T) {
	onEachDevice(t, door, func(t *testing.T, b *Tab, dir string) {
		Expect(t, 0, "saved", "41", "send", "bell", "--dir", dir)
		Values(t, dir, "door", "41")
		openDoorScreen(t, b, dir)
		b.Sees("[data-display=door] li.earlier", "41")
		b.Sees("[data-display=door] .remarks", ":")
		b.Sees("[data-display=door] .remarks", "hown earlier")
	})
}

func TestARingFromBeforeAnyScreenWasPairedHasItsOwnTime(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	Redeploy(t, dir, door)
	Succeed(t, "offer", "--drop", "display", "--dir", dir)
	Eventually(t, "no host for the display", func() bool { return strings.Contains(Succeed(t, "why", "door", "--dir", dir), "does not run") })
	before := time.Now()
	Expect(t, 0, "saved", "41", "send", "bell", "--dir", dir)
	rung := time.Now()
	s, err := openScreen(SignedIn(t, Issue(t, dir, "watch"), HomeLink(t, dir, "--for", "hall", "--screen")))
	Must(t, err)
	defer s.close()
	s.expect(`"41"`)
	line := Decode[struct{ Values []struct{ Time int64 } }](t, s.lines.Text())[0]
	if at := line.Values[0].Time; at < before.UnixMilli()-100 || at > rung.UnixMilli() {
		t.Errorf("the ring of %v is dated %v", rung, time.UnixMilli(at))
	}
}

// See journal/bugs/picture-of-several-sources-is-not-kept.md.
func TestATileKeepsTheNewestPictureOfSeveralSources(t *testing.T) {
	onEachDevice(t, lines(`input "a" { type = bytes }; input "b" { type = bytes }; display "door" { from = [a, b] }; tile "door" {}`), func(t *testing.T, b *Tab, dir string) {
		for n, input := range []string{"a", "b", "a"} {
			sendPicture(t, dir, input, noise(8+n))
			Succeed(t, "recv", "door", "--count", "1", "--dir", dir)
			if n == 0 {
				b.Open(HomeLink(t, dir, "--for", "mum"))
			}
			b.Await(fmt.Sprint("document.querySelector('.frame img')?.naturalWidth == ", 8+n))
		}
	})
}

// See journal/bugs/misspelt-screen-or-person-deploys.md.
func TestADeployNamesScreensAndPeopleThatNobodyIsSignedInAs(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	SignedIn(t, Issue(t, dir, "watch"), HomeLink(t, dir, "--for", "mum", "--offer", "kitchen"))
	deploy := func(screen, person string) string {
		program := fmt.Sprintf(`input "bell" { type = int }; display "door" {; from = bell; prefer = [%q, "mum"];}; tile "bell" { seen_by = [%q] }`, screen, person)
		return Succeed(t, "deploy", Write(t, "slips.hcl", lines(program)), "--yes", "--dir", dir)
	}
	if said := deploy("kichen", "Mum"); !strings.Contains(said, "no sign-in has these names yet: Mum, kichen") {
		t.Errorf("the deploy said %s", said)
	}
	if said := deploy("kitchen", "mum"); strings.Contains(said, "sign-in") {
		t.Errorf("the deploy said %s", said)
	}
}

func TestATimeGetsItsDateAtMidnight(t *testing.T) {
	onEachDevice(t, door+lines(`; map "last_ring" {; from = bell; to = now;}; tile "last_ring" {}`), func(t *testing.T, b *Tab, dir string) {
		openDoorScreen(t, b, dir)
		Expect(t, 0, "saved", "41", "send", "bell", "--dir", dir)
		places := []string{"[data-display=door] .remarks", InTile("last_ring", ".big")}
		for _, place := range places {
			b.Sees(place, ":")
		}
		month := b.Eval(`new Date().toLocaleString(undefined, { month: "short" })`)
		b.Eval(`window.Date = class extends Date { constructor(time = Date.now() + 86400000) { super(time); } }, 0`)
		for _, place := range places {
			b.Sees(place, month)
		}
	})
}

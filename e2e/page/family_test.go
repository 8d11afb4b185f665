package page

import (
	"bytes"
	"encoding/json"
	"fmt"
	"image"
	"image/png"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// bounce is how long a second tap on a control counts with the first.
const bounce = 500 * time.Millisecond

func sendPicture(t *testing.T, dir, input string, picture image.Image) {
	t.Helper()
	var encoded bytes.Buffer
	Must(t, png.Encode(&encoded, picture))
	line, err := json.Marshal(encoded.Bytes())
	Must(t, err)
	Expect(t, 0, "saved", string(line), "send", input, "--dir", dir)
}

func TestEachTileWorksByTouchAndKey(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	dir, _ := familyHost(t)
	b.TouchPhone()
	b.Open(HomeLink(t, dir, "--for", "phone"))
	b.Sees(InTile("target", ".big"), "20 °C")
	b.Await("document.getElementById('to-hosts').hidden && [...document.querySelectorAll('#rooms h2')].map(e => e.textContent) == 'Lounge,Hall'")
	before := b.Places("article")

	b.Touch(InTile("lamp", "h3"))
	ComesToStand(t, dir, "lamp", "true")
	b.Await("!document.querySelector(':active')") // Chromium ends that 150 ms after a tap, which cancels a space bar that is down just then.
	b.Enter(InTile("lamp", "button"), " ")
	ComesToStand(t, dir, "lamp", "false")
	b.Drag(InTile("target", "input"), 0.5, 0.6, 0.8, 0.99)
	ComesToStand(t, dir, "target", "25")
	b.Enter(InTile("target", "input"), kb.ArrowLeft+kb.ArrowLeft)
	ComesToStand(t, dir, "target", "23")
	b.Touch(InTile("fan", "button:last-child"))
	ComesToStand(t, dir, "fan", `"high"`)
	b.Enter(InTile("wake", "input"), "0745\r")
	ComesToStand(t, dir, "wake", `"07:45"`)
	b.Enter(InTile("weight", "input"), "19,5\r")
	ComesToStand(t, dir, "weight", "19.5")
	b.Enter(InTile("weight", "input"), kb.Home+"1\r")
	b.InSight(".failure", "the most is 100")
	b.Touch(".failure button")
	b.Await("!document.querySelector('.failure') && document.querySelector('[data-tile=weight] input').value == '119.5'")

	// What is being typed outlasts a deploy, and stays text.
	b.Enter(InTile("note", "input"), "<u>tea")
	Redeploy(t, dir, strings.Replace(Read(t, Family), "Our house", "<u>house", 1))
	b.Sees("h1", "<u>house")
	b.Do(chromedp.KeyEvent("\r"))
	b.Sees(InTile("greeting", ".big"), "Note: <u>tea")

	Expect(t, 0, "saved", `{"degrees":18,"pin":""}`+"\n"+`{"degrees":21.46,"pin":""}`, "send", "climate", "--dir", dir)
	b.Sees(InTile("warmth", ".big"), "21.5 °C")
	b.Touch(InTile("weather", ".spans button"))
	b.Sees(InTile("weather", ".caption"), "18 to 21.46 °C")
	b.Touch(InTile("weather", ".u-over"))
	b.Sees(InTile("weather", ".caption b"), "°C")

	for _, side := range []int{8, 700} { // Noise of the second size is a blob.
		noise := image.NewRGBA(image.Rect(0, 0, side, side))
		_, _ = rand.NewChaCha8([32]byte{}).Read(noise.Pix)
		sendPicture(t, dir, "camera", noise)
		b.Await(fmt.Sprintf("(e => e.checkVisibility() && e.naturalWidth == %d)(document.querySelector('.frame img'))", side))
	}
	Expect(t, 0, "saved", `"PHN2Zy8+"`, "send", "camera", "--dir", dir)
	b.Sees(InTile("camera", ".none"), "not a JPEG")
	if after := b.Places("article"); after != before {
		t.Errorf("the tiles were at %s, and are at %s", before, after)
	}
	b.Look("tiles")

	// The sign-in lasts until it is revoked. An app on a home screen has no address bar, so it takes a pasted link.
	b.TouchPhone()
	b.Open(b.Eval("origin"))
	b.Sees(InTile("target", ".big"), "23 °C")
	Succeed(t, "token", "revoke", "page:phone", "--dir", dir)
	b.Sees("#signed-out", "sign-in has ended")
	b.Enter("#link", HomeLink(t, dir, "--role", "watch")+"\r")
	b.Sees(".as-reading", "23 °C")
	b.Await("!document.querySelector('article input')")
	b.Touch("#to-hosts")
	b.Sees("#verdict", "Everything is running")
	b.Touch("#to-home")
	b.Sees(".as-reading", "23 °C")
}

func TestTheFamilysPageCarriesOnThroughLostHosts(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t, chromedp.Flag("ignore-certificate-errors", false))
	k := Up(t, t.TempDir(), Family)
	first := Await(t, k.Dir("host1"), "a plan", Settled).Leader
	b.Eval("location = " + Quote(HomeLink(t, k.Dir(first), "--for", "phone")))
	b.PastWarning()
	b.TouchPhone()
	b.Touch("#spares.warn summary")
	for _, spare := range []int{4, 5} {
		other := b.Follow(fmt.Sprintf("#spares li:nth-child(%d) a", spare))
		other.PastWarning()
		other.Sees("#allowed", "ready")
	}
	b.Front()
	b.Open(b.Eval("origin"))
	b.Sees("#spares", "can use 3 hosts")

	// The page's host, which leads, saves a tap and dies before its answer arrives.
	b.Eval(`((direct) => {
		window.fetch = async (address, options) => {
			const response = await direct(address, options);
			if (options.method != "POST") return response;
			[window.fetch, window.unanswered] = [direct, response.ok];
			return new Promise((_, reject) => (window.breakOff = reject));
		};
	})(fetch)`)
	b.Touch(InTile("treat", "button:first-child"))
	b.Await("window.unanswered")
	k.Signal(syscall.SIGKILL, first)
	b.Eval("breakOff()")
	b.Touch(InTile("treat", "button:last-child"))
	b.Touch(InTile("lamp", "button"))
	const calm = "!document.querySelector('.sending, .failure, .stale')"
	b.Await(calm)
	ComesToStand(t, k.Dir("host5"), "lamp", "true")
	ComesToStand(t, k.Dir("host5"), "treats", "3")
	RunHost(t, k.Dir(first))
	Await(t, k.Dir("host5"), "all back", func(s bodyline.Status) bool { return Settled(s) && s.Survives == 1 })

	// The next host freezes with a tap in hand, and wakes after later ones.
	b.Eval(`import("/page/family/reach.js").then(({ host, members, originsOf }) => (window.used = members.find((m) => originsOf(m).includes(host.origin)).name))`)
	b.Await("window.used")
	frozen := b.Eval("used")
	time.Sleep(bounce)
	k.Signal(syscall.SIGSTOP, frozen)
	b.Touch(InTile("treat", "button:first-child"))
	b.Touch(InTile("lamp", "button"))
	b.Sees(InTile("treats", ".big"), "4")
	b.Await(calm)
	k.Signal(syscall.SIGCONT, frozen)
	b.Touch(InTile("treat", "button:last-child"))
	b.Sees(InTile("treats", ".big"), "6")
	ComesToStand(t, k.Dir(first), "lamp", "false")
	if got := strings.Fields(Succeed(t, "recv", "ledger", "--count", "4", "--dir", k.Dir(first))); fmt.Sprint(got) != "[1 2 1 2]" {
		t.Errorf("the Body took %s", got)
	}
}

func TestTheInstalledPageOpensWithoutItsHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t) // It takes every certificate for one that browsers accept.
	k := Up(t, t.TempDir(), Family)
	b.TouchPhone()
	b.Open(HomeLink(t, k.Dir("host4"), "--for", "phone"))
	b.Sees(InTile("target", ".big"), "20 °C")
	b.Eval("navigator.serviceWorker.ready.then(() => (window.kept = true))")
	b.Await("window.kept")
	hindrances, err := chromedp.Call(b.Ctx, page.GetInstallabilityErrors, struct{}{})
	if Must(t, err); len(hindrances.InstallabilityErrors) > 0 {
		t.Errorf("Chromium would not install the page: %+v", hindrances.InstallabilityErrors[0])
	}

	k.Signal(syscall.SIGKILL, "host4")
	b.Open(b.Eval("origin"))
	b.Touch(InTile("lamp", "button"))
	ComesToStand(t, k.Dir("host5"), "lamp", "true")

	k.Signal(syscall.SIGKILL, "host1", "host2", "host3")
	b.InSight("#notice", "too few of its hosts")
	b.Touch(InTile("fan", "button"))
	b.InSight(".failure", "Fan (Lounge): “Off” did not go through")
	b.Await("!document.querySelector('[data-tile=fan] [aria-pressed=true]')")
	b.Photograph("stopped")

	// A link that is opened now gives no more than it would have with a majority.
	b.Open(HomeLink(t, k.Dir("host5"), "--for", "tablet"))
	b.InSight("#notice", "too few of its hosts")
	b.Open(b.Eval("origin") + "/hosts")
	b.Await("location.pathname == '/' && document.querySelector('article')")
}

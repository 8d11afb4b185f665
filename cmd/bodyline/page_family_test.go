package main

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

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client/protocol"
)

func inTile(name, part string) string { return fmt.Sprintf("[data-tile=%q] %s", name, part) }

// comesToStand waits until the Body itself has a value.
func comesToStand(t *testing.T, dir, name, want string) {
	t.Helper()
	eventually(t, name+" at "+want, func() bool {
		return string(fetch[protocol.Values](t, "show", name, "--dir", dir).Components[0].Value) == want
	})
}

func sendPicture(t *testing.T, dir, input string, picture image.Image) {
	t.Helper()
	var encoded bytes.Buffer
	must(t, png.Encode(&encoded, picture))
	line, err := json.Marshal(encoded.Bytes())
	must(t, err)
	expect(t, 0, "saved", string(line), "send", input, "--dir", dir)
}

func TestEachTileWorksByTouchAndKey(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	dir, _ := familyHost(t)
	b.touchPhone()
	b.open(homeLink(t, dir, "--for", "phone"))
	b.sees(inTile("target", ".big"), "20 °C")
	b.await("document.getElementById('to-hosts').hidden && [...document.querySelectorAll('#rooms h2')].map(e => e.textContent) == 'Lounge,Hall'")
	before := b.places("article")

	b.touch(inTile("lamp", "h3"))
	comesToStand(t, dir, "lamp", "true")
	b.await("!document.querySelector(':active')") // Chromium ends that 150 ms after a tap, which cancels a space bar that is down just then.
	b.enter(inTile("lamp", "button"), " ")
	comesToStand(t, dir, "lamp", "false")
	b.drag(inTile("target", "input"), 0.5, 0.6, 0.8, 0.99)
	comesToStand(t, dir, "target", "25")
	b.enter(inTile("target", "input"), kb.ArrowLeft+kb.ArrowLeft)
	comesToStand(t, dir, "target", "23")
	b.touch(inTile("fan", "button:last-child"))
	comesToStand(t, dir, "fan", `"high"`)
	b.enter(inTile("wake", "input"), "0745\r")
	comesToStand(t, dir, "wake", `"07:45"`)
	b.enter(inTile("weight", "input"), "19,5\r")
	comesToStand(t, dir, "weight", "19.5")
	b.enter(inTile("weight", "input"), kb.Home+"1\r")
	b.inSight(".failure", "the most is 100")
	b.touch(".failure button")
	b.await("!document.querySelector('.failure') && document.querySelector('[data-tile=weight] input').value == 19.5")

	// What is being typed outlasts a deploy, and stays text.
	b.enter(inTile("note", "input"), "<u>tea")
	redeploy(t, dir, strings.Replace(read(t, family), "Our house", "<u>house", 1))
	b.sees("h1", "<u>house")
	b.do(chromedp.KeyEvent("\r"))
	b.sees(inTile("greeting", ".big"), "Note: <u>tea")

	expect(t, 0, "saved", `{"degrees":18,"pin":""}`+"\n"+`{"degrees":21.46,"pin":""}`, "send", "climate", "--dir", dir)
	b.sees(inTile("warmth", ".big"), "21.5 °C")
	b.touch(inTile("weather", ".spans button"))
	b.sees(inTile("weather", ".caption"), "18 to 21.46 °C")
	b.touch(inTile("weather", ".u-over"))
	b.sees(inTile("weather", ".caption b"), "°C")

	for _, side := range []int{8, 700} { // Noise of the second size is a blob.
		noise := image.NewRGBA(image.Rect(0, 0, side, side))
		_, _ = rand.NewChaCha8([32]byte{}).Read(noise.Pix)
		sendPicture(t, dir, "camera", noise)
		b.await(fmt.Sprintf("(e => e.checkVisibility() && e.naturalWidth == %d)(document.querySelector('.frame img'))", side))
	}
	expect(t, 0, "saved", `"PHN2Zy8+"`, "send", "camera", "--dir", dir)
	b.sees(inTile("camera", ".none"), "not a JPEG")
	if after := b.places("article"); after != before {
		t.Errorf("the tiles were at %s, and are at %s", before, after)
	}
	b.look("tiles")

	// The sign-in lasts until it is revoked. An app on a home screen has no address bar, so it takes a pasted link.
	b.touchPhone()
	b.open(b.eval("origin"))
	b.sees(inTile("target", ".big"), "23 °C")
	succeed(t, "token", "revoke", "page:phone", "--dir", dir)
	b.sees("#signed-out", "sign-in has ended")
	b.enter("#link", homeLink(t, dir, "--role", "watch")+"\r")
	b.sees(".as-reading", "23 °C")
	b.await("!document.querySelector('article input')")
	b.touch("#to-hosts")
	b.sees("#verdict", "Everything is running")
	b.touch("#to-home")
	b.sees(".as-reading", "23 °C")
}

// pastWarning accepts a host's own certificate, as a person would.
func (b *tab) pastWarning() {
	b.t.Helper()
	b.sees("#details-button", "Advanced")
	b.click("#details-button")
	b.enter("#proceed-link", "\r")
}

func TestTheFamilysPageCarriesOnThroughLostHosts(t *testing.T) {
	t.Parallel()
	b := newBrowser(t, chromedp.Flag("ignore-certificate-errors", false))
	k := up(t, t.TempDir(), family)
	first := await(t, k.dir("host1"), "a plan", settled).Leader
	b.eval("location = " + quote(homeLink(t, k.dir(first), "--for", "phone")))
	b.pastWarning()
	b.touchPhone()
	b.touch("#spares.warn summary")
	for _, spare := range []int{4, 5} {
		other := b.follow(fmt.Sprintf("#spares li:nth-child(%d) a", spare))
		other.pastWarning()
		other.sees("#allowed", "ready")
	}
	_, err := chromedp.Call(b.ctx, page.BringToFront, struct{}{})
	must(t, err)
	b.open(b.eval("origin"))
	b.sees("#spares", "can use 3 hosts")

	// The page's host, which leads, saves a tap and dies before its answer arrives.
	b.eval(`((direct) => {
		window.fetch = async (address, options) => {
			const response = await direct(address, options);
			if (options.method != "POST") return response;
			[window.fetch, window.unanswered] = [direct, response.ok];
			return new Promise((_, reject) => (window.breakOff = reject));
		};
	})(fetch)`)
	b.touch(inTile("treat", "button:first-child"))
	b.await("window.unanswered")
	k.signal(syscall.SIGKILL, first)
	b.eval("breakOff()")
	b.touch(inTile("treat", "button:last-child"))
	b.touch(inTile("lamp", "button"))
	const calm = "!document.querySelector('.sending, .failure, .stale')"
	b.await(calm)
	comesToStand(t, k.dir("host5"), "lamp", "true")
	comesToStand(t, k.dir("host5"), "treats", "3")
	runHost(t, k.dir(first))
	await(t, k.dir("host5"), "all back", func(s bodyline.Status) bool { return settled(s) && s.Survives == 1 })

	// The next host freezes with a tap in hand, and wakes after later ones.
	b.eval(`import("/page/family/reach.js").then(({ host, members, originsOf }) => (window.used = members.find((m) => originsOf(m).includes(host.origin)).name))`)
	b.await("window.used")
	frozen := b.eval("used")
	k.signal(syscall.SIGSTOP, frozen)
	b.touch(inTile("treat", "button:first-child"))
	b.touch(inTile("lamp", "button"))
	b.sees(inTile("treats", ".big"), "4")
	b.await(calm)
	k.signal(syscall.SIGCONT, frozen)
	b.touch(inTile("treat", "button:last-child"))
	b.sees(inTile("treats", ".big"), "6")
	comesToStand(t, k.dir(first), "lamp", "false")
	if got := strings.Fields(succeed(t, "recv", "ledger", "--count", "4", "--dir", k.dir(first))); fmt.Sprint(got) != "[1 2 1 2]" {
		t.Errorf("the Body took %s", got)
	}
}

func TestTheInstalledPageOpensWithoutItsHost(t *testing.T) {
	t.Parallel()
	b := newBrowser(t) // It takes every certificate for one that browsers accept.
	k := up(t, t.TempDir(), family)
	b.touchPhone()
	b.open(homeLink(t, k.dir("host4"), "--for", "phone"))
	b.sees(inTile("target", ".big"), "20 °C")
	b.eval("navigator.serviceWorker.ready.then(() => (window.kept = true))")
	b.await("window.kept")
	hindrances, err := chromedp.Call(b.ctx, page.GetInstallabilityErrors, struct{}{})
	if must(t, err); len(hindrances.InstallabilityErrors) > 0 {
		t.Errorf("Chromium would not install the page: %+v", hindrances.InstallabilityErrors[0])
	}

	k.signal(syscall.SIGKILL, "host4")
	b.open(b.eval("origin"))
	b.touch(inTile("lamp", "button"))
	comesToStand(t, k.dir("host5"), "lamp", "true")

	k.signal(syscall.SIGKILL, "host1", "host2", "host3")
	b.inSight("#notice", "too few of its hosts")
	b.touch(inTile("fan", "button"))
	b.inSight(".failure", "Fan (Lounge) was not set")
	b.await("!document.querySelector('[data-tile=fan] [aria-pressed=true]')")
	b.photograph("stopped")

	// A link that is opened now gives no more than it would have with a majority.
	b.open(homeLink(t, k.dir("host5"), "--for", "tablet"))
	b.inSight("#notice", "too few of its hosts")
	b.open(b.eval("origin") + "/hosts")
	b.await("location.pathname == '/' && document.querySelector('article')")
}

package page

import (
	"fmt"
	"image"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// showsWhole waits until both ends of an element with some text are what a finger would touch there.
func showsWhole(b *Tab, selector, text string) {
	b.T.Helper()
	b.Await(fmt.Sprintf(`[...document.querySelectorAll(%s)].some((e) => {
		const { x, top, bottom, height } = e.getBoundingClientRect();
		return height > 10 && e.textContent.includes(%s) && [top + 3, bottom - 3].every((y) => e.contains(document.elementFromPoint(x + 14, y)));
	})`, Quote(selector), Quote(text)))
}

func awaitShown(t *testing.T, dir, display string, count uint64) {
	t.Helper()
	Eventually(t, "the values of "+display+" shown", func() bool {
		flow := Fetch[bodyline.Traffic](t, "traffic", "--dir", dir).Components[display]
		return flow.Out == count && flow.Unacknowledged == 0
	})
}

func beforeEachPage(b *Tab, script string) {
	_, err := chromedp.Call(b.Ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: script})
	Must(b.T, err)
}

func noise(side int) image.Image {
	picture := image.NewRGBA(image.Rect(0, 0, side, side))
	_, _ = rand.NewChaCha8([32]byte{}).Read(picture.Pix)
	return picture
}

// repeated gives a block for each number up to count, which takes the place of every # in it.
func repeated(count int, block string) (all string) {
	for n := range count {
		all += strings.ReplaceAll(block, "#", fmt.Sprint(n+1)) + "\n"
	}
	return all
}

const bellAndLamp = `
input "bell" { type = int }
display "door" { from = bell }
variable "lamp" { start = false }
tile "lamp" { why = true }
`

// See journal/bugs/value-counts-as-shown-unseen.md, also for the next three.
func TestAValueShowsAboveAnOpenSheet(t *testing.T) {
	onEachDevice(t, bellAndLamp, func(t *testing.T, b *Tab, dir string) {
		b.Open(HomeLink(t, dir, "--for", "hall", "--screen"))
		b.Sees("[data-display=door]", "Door")
		b.Touch(InTile("lamp", ".ask"))
		b.Sees("dialog", "Up to")
		Expect(t, 0, "saved", "41", "send", "bell", "--dir", dir)
		showsWhole(b, "[data-display=door] li", "41")
		b.Touch("dialog .heading button")
		b.Await("!document.querySelector('dialog')")
		showsWhole(b, "[data-display=door] li", "41")
	})
}

func TestEachLatestValueShowsWholeOnACrowdedScreen(t *testing.T) {
	fields := repeated(10, "field# = value")
	onEachDevice(t, repeated(5, `input "camera#" { type = bytes }`+"\n"+`display "view#" { from = camera# }`)+
		"input \"n\" { type = int }\nmap \"wide\" {\nfrom = n\nto = {\n"+fields+"}\n}\ndisplay \"record\" { from = wide }", func(t *testing.T, b *Tab, dir string) {
		b.Open(HomeLink(t, dir, "--for", "hall", "--screen"))
		b.Sees("[data-display=view5]", "View")
		for _, n := range []int{1, 2, 3, 4, 5, 1} {
			sendPicture(t, dir, fmt.Sprint("camera", n), image.NewGray(image.Rect(0, 0, 640, 480)))
			showsWhole(b, fmt.Sprintf("[data-display=view%d] li:first-child img", n), "")
		}
		Expect(t, 0, "saved", "7", "send", "n", "--dir", dir)
		showsWhole(b, "[data-display=record] li", "7")
		b.Photograph("crowded-" + b.Eval("innerWidth"))
	})
}

func TestACardSaysHowManyValuesAreOutOfSightOrNotKept(t *testing.T) {
	onEachDevice(t, bellAndLamp, func(t *testing.T, b *Tab, dir string) {
		Expect(t, 0, "saved", Numbers(1, 29), "send", "bell", "--dir", dir)
		b.Open(HomeLink(t, dir, "--for", "hall", "--screen"))
		awaitShown(t, dir, "door", 29)
		showsWhole(b, "[data-display=door] .caption-line", "9 earlier values not kept")
		b.Await(`/^1\d more$/.test(document.querySelector("[data-display=door] .rest")?.textContent)`)
	})
}

func TestAScreenWhoseResponseHasDiedOpensAnother(t *testing.T) {
	onEachDevice(t, bellAndLamp, func(t *testing.T, b *Tab, dir string) {
		// Once it is told to, this loses all further bytes of the responses that are open, and ends none of them.
		beforeEachPage(b, `{
			const direct = fetch, open = [];
			window.forget = () => open.forEach((response) => (response.dead = true));
			window.fetch = async (path, options) => {
				const response = await direct(path, options);
				if (!path.endsWith("/screen")) return response;
				open.push(response);
				return new Response(response.body.pipeThrough(new TransformStream({ transform: (bytes, out) => response.dead || out.enqueue(bytes) })), response);
			};
		}`)
		b.Open(HomeLink(t, dir, "--for", "hall", "--screen"))
		b.Sees("[data-display=door]", "Door")
		b.Eval("forget()")
		Expect(t, 0, "saved", "41", "send", "bell", "--dir", dir)
		b.Sees("[data-display=door] li", "41")
	})
}

// See journal/bugs/pictures-stop-a-screen.md, also for the next.
func TestASlowTabletShowsALargePicture(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	dir, _ := Alone(t)
	Redeploy(t, dir, `input "camera" { type = bytes }`+"\n"+`display "door" { from = camera }`)
	b.TouchTablet()
	b.Open(HomeLink(t, dir, "--for", "hall", "--screen"))
	b.Sees("[data-display=door]", "Door")
	b.Eval(`((quick) => (window.atob = (text) => {
		for (const end = performance.now() + text.length / 1200; performance.now() < end; );
		return quick(text);
	}))(atob)`) // The whole picture takes over 4 s, on any machine.
	sendPicture(t, dir, "camera", noise(1000))
	awaitShown(t, dir, "door", 1)
}

func TestPicturesLeaveAConnectionForATap(t *testing.T) {
	onEachDevice(t, bellAndLamp+repeated(8, `input "camera#" { type = bytes }`+"\n"+`tile "camera#" { as = "picture" }`), func(t *testing.T, b *Tab, dir string) {
		for n := range 8 {
			sendPicture(t, dir, fmt.Sprint("camera", n+1), noise(8))
		}
		beforeEachPage(b, `{
			const direct = fetch;
			let now = 0;
			window.most = 0;
			window.fetch = (path, options) => {
				if (!path.endsWith("/picture")) return direct(path, options);
				most = Math.max(most, ++now);
				return direct(path, options).finally(() => now--);
			};
		}`)
		b.Open(HomeLink(t, dir, "--for", "hall"))
		b.Await("[...document.querySelectorAll('.frame img')].filter((e) => e.naturalWidth).length == 8")
		if most := b.Eval("most"); most != "1" {
			t.Errorf("%s pictures were fetched at once", most)
		}
	})
}

// See journal/bugs/old-browser-blames-the-hosts.md.
func TestAnOldBrowserIsToldSo(t *testing.T) {
	onEachDevice(t, bellAndLamp, func(t *testing.T, b *Tab, dir string) {
		beforeEachPage(b, "delete AbortSignal.any")
		b.Open(HomeLink(t, dir, "--for", "hall"))
		b.Sees("#dock", "too old")
	})
}

func TestAValueIsPaintedBeforeAnotherDisplayScrollsItAway(t *testing.T) {
	onEachDevice(t, lines(`input "bell" { type = int }; display "door" { from = bell }; display "notes" { from = note }
map "note" {; from = bell; to = "`+strings.Repeat("Parcel rules. ", 400)+`";}`), func(t *testing.T, b *Tab, dir string) {
		b.Open(HomeLink(t, dir, "--for", "hall", "--screen"))
		b.Sees("[data-display=door]", "Door")
		b.Sees("[data-display=notes]", "Notes")
		b.Eval(`window.painted = false, (function look() {
			const [ring, box] = ["[data-display=door] li", "#screen-cards"].map((s) => document.querySelector(s)?.getBoundingClientRect());
			painted ||= ring && Math.min(ring.bottom, box.bottom) - Math.max(ring.top, box.top) > 10;
			requestAnimationFrame(look);
		})()`)
		Expect(t, 0, "saved", "41", "send", "bell", "--dir", dir)
		if awaitShown(t, dir, "door", 1); b.Eval("painted") != "true" {
			t.Error("the ring counts as shown, and was in sight in no frame")
		}
	})
}

const door = `
input "bell" { type = int }
display "door" { from = bell }`

func openDoorScreen(t *testing.T, b *Tab, dir string) {
	b.Open(HomeLink(t, dir, "--for", "hall", "--screen"))
	b.Sees("[data-display=door]", "Door")
}

// See journal/bugs/burst-to-a-screen-is-dropped.md, also for the next.
func TestAnOpenScreenShowsAllOfABurst(t *testing.T) {
	onEachDevice(t, door, func(t *testing.T, b *Tab, dir string) {
		openDoorScreen(t, b, dir)
		b.Eval(`window.missed = false, new MutationObserver(() => (missed ||= document.body.textContent.includes("not kept"))).observe(document.body, { childList: true, subtree: true })`)
		Expect(t, 0, "saved", Numbers(1, 1000), "send", "bell", "--dir", dir)
		if awaitShown(t, dir, "door", 1000); b.Eval("missed") == "true" {
			t.Error("an open screen missed values")
		}
		Expect(t, 0, "Nothing is lost", "", "losses", "--dir", dir)
	})
}

func TestLossesCountsWhatADisplayDroppedUnshown(t *testing.T) {
	onEachDevice(t, door, func(t *testing.T, b *Tab, dir string) {
		Expect(t, 0, "saved", Numbers(1, 30), "send", "bell", "--dir", dir)
		openDoorScreen(t, b, dir)
		awaitShown(t, dir, "door", 30)
		Expect(t, 0, "its keep dropped 10 values that no screen had confirmed", "", "losses", "--dir", dir)
		Succeed(t, "health", "--dir", dir)
		Succeed(t, "dismiss", "--dir", dir)
		Expect(t, 0, "Nothing is lost", "", "losses", "--dir", dir)
	})
}

func TestACardCountsTheWaitingValuesThatItHasNoRoomToList(t *testing.T) {
	onEachDevice(t, lines(`input "bell" { type = int }; display "door" {; from = bell; keep = 100;}`), func(t *testing.T, b *Tab, dir string) {
		Expect(t, 0, "saved", Numbers(1, 150), "send", "bell", "--dir", dir)
		openDoorScreen(t, b, dir)
		awaitShown(t, dir, "door", 150)
		b.Sees("[data-display=door] .caption-line", "50 earlier values not kept · 80 earlier values not listed")
	})
}

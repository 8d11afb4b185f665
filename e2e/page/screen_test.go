package page

import (
	"bytes"
	"encoding/json"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

func placedOn(place string) func(bodyline.Status) bool {
	return func(s bodyline.Status) bool { return s.Placement["door"] == place }
}

func TestADisplayFollowsItsScreensWithoutAPlan(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(`
input "bell" { type = string }
display "door" {
  from   = bell
  prefer = ["kitchen"]
  keep   = 3
}
tile "door" { seen_by = ["phone", "fridge"] }`)
	pi.AwaitRefusal("door", "no live member offers display")
	like := Issue(t, pi.Dir, "use")
	like.Expect("GET /v1/page/screen", "", 403, "no screen")
	open := func(signedIn Caller) *plainScreen {
		s, err := openScreen(signedIn)
		Must(t, err)
		t.Cleanup(s.close)
		return s
	}
	signIn := func(flags ...string) Caller { return SignedIn(t, like, HomeLink(t, pi.Dir, flags...)) }
	phone, fridge, kid := signIn("--for", "phone", "--screen"), signIn("--for", "fridge", "--offer", "kitchen"), signIn("--for", "kid", "--offer", "kitchen")
	pi.AwaitRefusal("door", "no such screen is open; open the page on phone or fridge")
	epoch := pi.Await("a plan", Settled).Epoch

	// Values wait as keep says, and a screen from which the display is hidden gets none.
	open(kid)
	pi.Send("bell", `"a"`, `"b"`, `"c"`, `"d"`)
	first := open(phone)
	first.confirm(first.expect(`"missed":1,"parts":[{"text":"b"}]`))
	pi.Await("the phone", placedOn("screen:phone"))
	Expect(t, 0, "open, through pi", "", "status", "--dir", pi.Dir)
	Expect(t, 0, "screen:phone", "", "plan", "--dir", pi.Dir)
	Eventually(t, "all are shown", func() bool {
		flow := pi.Traffic().Components["door"]
		return flow.Out == 4 && flow.Unacknowledged == 0
	})

	// A value is in flight as the preferred screen opens, and the first confirms it too late.
	pi.Send("bell", `"e"`)
	late := first.expect(`"text":"e"`)
	second := open(fridge)
	again := second.expect(`"again":true,"parts":[{"text":"e"}]`)
	first.expect(`"held":[]`)
	first.confirm(late)
	first.confirm(again)
	kid.Expect("POST /v1/page/screen/"+second.session, again, 400, "closed")
	if flow := pi.Traffic().Components["door"]; flow.Unacknowledged != 1 {
		t.Errorf("a screen that has lost the display left it with %+v", flow)
	}
	second.confirm(again)

	// A reader takes nothing from a screen that keeps up.
	reader := Start(t, "recv", "door", "--dir", pi.Dir)
	Eventually(t, "it is shown", func() bool { return pi.Traffic().Components["door"].Unacknowledged == 0 })
	pi.Send("bell", `"f"`)
	reader.LineWith(`"f"`)
	second.confirm(second.expect(`"text":"f"`))

	pi.Do("token", "revoke", "page:fridge")
	if first.expect(`"earlier":{"seq":6,"time":`); !strings.Contains(first.lines.Text(), `"parts":[{"text":"f"}]}`) {
		t.Errorf("the screen got %s", first.lines.Text())
	}
	if _, err := openScreen(fridge); err == nil {
		t.Error("a revoked screen has opened")
	}
	first.close()
	pi.AwaitRefusal("door", "open the page on phone")
	if now := pi.Await("a plan", Settled); now.Epoch != epoch || len(now.Members) != 1 {
		t.Errorf("screens took the Body from epoch %d to %d, with %d members", epoch, now.Epoch, len(now.Members))
	}

	// A host that offers display has it only while no screen is open.
	pi.Do("offer", "--add", "display")
	pi.Await("the host", placedOn("pi"))
	open(phone)
	pi.Await("the phone", placedOn("screen:phone"))
	pi.Do("offer", "storage")
	pi.Do("token", "revoke", "page:phone")
	pi.AwaitRefusal("door", "no live member offers display")
}

func TestADoorbellRingsThroughLostScreensAndHosts(t *testing.T) {
	testkit.Long(t)
	k := Up(t, t.TempDir(), Write(t, "doorbell.hcl", doorbell))
	dir := k.Dir("host5")
	tablet, phone := pair(t, k.Dir("host4"), "tablet", "home,kitchen"), pair(t, k.Dir("host2"), "phone", "home")
	stopLoad, stopBell := feed(t, dir, "load", 20, 10*time.Millisecond), feed(t, dir, "bell", 1, 50*time.Millisecond)
	tablet.showsSince(time.Now())

	// away has the times at which each screen was known to have lost the door, and had yet to get it back.
	type absence struct {
		screen string
		tenure uint64
		since  int64
	}
	var away []absence
	lose := func(d *device, fault func() func(), then func(), meanwhile func()) {
		all := d.sights()
		mend := fault()
		then()
		away = append(away, absence{d.name, all[len(all)-1].Tenure, time.Now().UnixMilli()})
		meanwhile()
		mend()
	}
	onPhone := func() { Await(t, dir, "the phone", placedOn("screen:phone")); phone.showsSince(time.Now()) }
	nowhere := func() {
		Await(t, dir, "a refusal", func(s bodyline.Status) bool { return strings.Contains(s.Refused["door"], "no such screen is open") })
	}
	cutAndDimmed := func() (mend func()) {
		mend = tablet.cut()
		tablet.Sees("[data-display=door].left", "Not on this screen now")
		return mend
	}
	for i, fault := range []func() func(){tablet.close, tablet.freeze, cutAndDimmed, tablet.hide} {
		lose(tablet, fault, onPhone, func() {
			if second := []func() func(){phone.freeze, phone.cut, phone.close, nil}[i]; second != nil {
				lose(phone, second, nowhere, func() {})
				onPhone()
			}
		})
		tablet.showsSince(time.Now())
	}

	// Each screen outlives the host that serves it, and the door outlives the leader.
	hosts := map[string]*Process{}
	signal := func(name string, signal syscall.Signal) {
		if hosts[name] == nil {
			k.Signal(signal, name)
		} else {
			Must(t, hosts[name].Cmd.Process.Signal(signal))
		}
	}
	via := func(s bodyline.Status) string {
		return s.Screens[slices.IndexFunc(s.Screens, func(s api.Screen) bool { return s.Name == "tablet" })].Via
	}
	for _, round := range []struct {
		victim func(bodyline.Status) string
		signal syscall.Signal
	}{{via, syscall.SIGKILL}, {func(s bodyline.Status) string { return s.Leader }, syscall.SIGKILL}, {via, syscall.SIGSTOP}, {via, syscall.SIGKILL}} {
		victim := round.victim(Await(t, dir, "a whole Body", func(s bodyline.Status) bool { return Whole(s) && placedOn("screen:tablet")(s) }))
		signal(victim, round.signal)
		Await(t, k.Dir(map[bool]string{true: "host1", false: "host5"}[victim == "host5"]), "the tablet at another host", func(s bodyline.Status) bool {
			return placedOn("screen:tablet")(s) && via(s) != victim && s.Leader != victim
		})
		tablet.showsSince(time.Now())
		if round.signal == syscall.SIGSTOP {
			signal(victim, syscall.SIGCONT)
		} else {
			hosts[victim] = RunHost(t, k.Dir(victim))
		}
	}
	stopBell()
	stopLoad()
	var flow api.Flow
	Eventually(t, "every ring is shown", func() bool {
		traffic := Fetch[bodyline.Traffic](t, "traffic", "--dir", dir).Components
		flow = traffic["door"]
		return flow.Out == traffic["bell"].In && flow.Unacknowledged == 0
	})

	checker := history.New(&workload.Program{})
	checker.Displays("door", history.Display{Needs: []string{"home"}})
	checker.Pairs("tablet", "home")
	checker.Pairs("phone", "home")
	record, tenures := slices.SortedFunc(slices.Values(append(tablet.sights(), phone.sights()...)), byTime), map[uint64]bool{}
	for _, s := range record {
		checker.Saw(s.Sight)
		tenures[s.Tenure] = true
		if slices.ContainsFunc(away, func(a absence) bool { return a.screen == s.Screen && s.Tenure <= a.tenure && s.Drawn >= a.since }) {
			t.Errorf("%s woke and showed %+v, after it had lost the door", s.Screen, s)
		}
	}
	highest, repeats := checker.Shown("door")
	t.Logf("%d rings in %d tenures, of which %d showed again", highest, len(tenures), repeats)
	if violations := checker.Summary().First; highest != flow.Out || len(violations) > 0 {
		t.Errorf("the screens showed %d of %d rings: %v", highest, flow.Out, violations)
	}
}

func TestAScreenShowsTextNumbersRecordsAndPictures(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	dir, _ := Alone(t)
	Redeploy(t, dir, `
name = "Our house"
input "bell" { type = { who = string, photo = bytes } }
input "note" { type = string }
input "warmth" { type = float }
variable "lamp" { start = false }
display "front_door" { from = bell }
display "notes" { from = note }
display "lounge" {
  from = warmth
  keep = 1
}
tile "lamp" {}
tile "lounge" { unit = "°C" }`)
	b.TouchPhone()
	b.Open(HomeLink(t, dir, "--for", "hall", "--screen"))
	b.Sees("[data-display=notes]", "Notes")

	photo := image.NewRGBA(image.Rect(0, 0, 640, 360))
	for i := range 640 * 360 {
		photo.Set(i%640, i/640, color.RGBA{uint8(i % 640 / 3), uint8(i / 640 / 2), uint8(i * i >> 20 % 32), 255})
	}
	var encoded bytes.Buffer
	Must(t, png.Encode(&encoded, photo))
	for _, who := range []string{"The postman", "A neighbour"} {
		ring, err := json.Marshal(map[string]any{"who": who, "photo": encoded.Bytes()})
		Must(t, err)
		Expect(t, 0, "saved", string(ring), "send", "bell", "--dir", dir)
	}
	b.InSight("[data-display=front_door] li:first-child", "A neighbour")
	b.Await("document.querySelector('[data-display=front_door] img').naturalWidth == 640")
	Expect(t, 0, "saved", `"Bins go out tonight"`+"\n"+`"<u>Supper</u> is at seven"`, "send", "note", "--dir", dir)
	b.InSight("[data-display=notes] li:first-child", "<u>Supper</u>")
	Expect(t, 0, "saved", "21.5", "send", "warmth", "--dir", dir)
	b.InSight("[data-display=lounge] li:first-child", "21.5 °C")
	b.Await(`[...document.querySelectorAll("#screen li:first-child bdi")].every((e) => {
		const { x, y, height } = e.getClientRects()[0];
		return document.elementFromPoint(x + 2, y + height / 2) == e;
	})`)
	b.Photograph("screen-phone")
	b.Do(chromedp.EmulateViewport(1180, 820, chromedp.EmulateMobile, chromedp.EmulateTouch))
	b.Photograph("screen-tablet")

	Eventually(t, "it is shown", func() bool {
		return Fetch[bodyline.Traffic](t, "traffic", "--dir", dir).Components["lounge"].Unacknowledged == 0
	})
	b.Open(b.Eval("origin"))
	b.Sees("[data-display=lounge] li.earlier", "21.5 °C")
	Succeed(t, "token", "revoke", "page:hall", "--dir", dir)
	b.Sees("#signed-out", "sign-in has ended")
	b.Await("!document.getElementById('screen').checkVisibility()")
}

func TestTheLinkOfUpShowsTheDemosDisplay(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b, root := NewBrowser(t), t.TempDir()
	up := Start(t, "up", "--dir", root)
	b.Open(regexp.MustCompile(`https://\S+`).FindString(up.LineWith("https://")))
	b.InSight("[data-display=latest] li:first-child", "averages")
	Await(t, fmt.Sprint(root, "/host1"), "the tab", func(s bodyline.Status) bool { return strings.HasPrefix(s.Placement["latest"], api.ScreenPrefix) })
	b.Sees("#graph .lane", api.ScreenPrefix)
	b.Look("up")
}

// See journal/bugs/burst-to-a-screen-is-dropped.md, also for the next.
func TestABurstWaitsForAScreenThatComesBack(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	Redeploy(t, dir, door)
	hall := SignedIn(t, Issue(t, dir, "watch"), HomeLink(t, dir, "--for", "hall", "--screen"))
	s, err := openScreen(hall)
	Must(t, err)
	s.expect(`"door"`)
	Expect(t, 0, "saved", Numbers(1, 100), "send", "bell", "--dir", dir)
	s.expect(`"seq":1,`)
	s.close()
	Eventually(t, "the display to leave", func() bool { return !Fetch[bodyline.Status](t, "status", "--dir", dir).Screens[0].Open })
	s, err = openScreen(hall)
	Must(t, err)
	defer s.close()
	s.expect(`"seq":1,`)
}

func TestABurstForASlowScreenDoesNotFillTheBody(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	Redeploy(t, dir, lines(`input "bell" { type = string }; display "door" { from = bell }`))
	Succeed(t, "set", "limit", "16MiB", "--dir", dir)
	s, err := openScreen(SignedIn(t, Issue(t, dir, "watch"), HomeLink(t, dir, "--for", "hall", "--screen")))
	Must(t, err)
	s.expect(`"door"`)
	s.close()
	Expect(t, 0, "saved", strings.Repeat(`"`+strings.Repeat("x", 40_000)+`"`+"\n", 1000), "send", "bell", "--timeout", "20s", "--dir", dir)
}

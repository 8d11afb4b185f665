package page

import (
	"fmt"
	"strings"
	"testing"
	"time"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/page-misleads-a-new-user.md.

const alarm = `variable "armed" { start = true }
tile "armed" {; label = "Alarm"; on = "Armed"; off = "Disarmed"; why = true;}`

func withLines(program string) string { return strings.ReplaceAll(program, ";", "\n") }

func TestALinkThatFailsDoesNotLeaveGreaterRightsUnasked(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	dir, _ := Alone(t)
	Redeploy(t, dir, withLines(alarm))
	own, kids := HomeLink(t, dir), HomeLink(t, dir, "--for", "kid")
	SignedIn(t, Issue(t, dir, "watch"), kids)
	for range 2 { // Its own link may be opened again.
		b.Open(own)
		b.Sees("#to-hosts", "Hosts")
	}
	b.Open(kids)
	b.Sees("#failed-link", "has been used")
	b.Phone()
	b.Look("failed-link")
	b.Open(strings.Split(kids, "#")[0])
	b.Sees("#failed-link", "earlier sign-in")
	if b.Eval("document.querySelector('[data-tile]')") != "null" {
		t.Error("the tiles show before the question is answered")
	}
	b.Click("#failed-link button:last-child")
	b.Sees("#to-hosts", "Hosts")

	b.Open(kids)
	b.Click("#failed-link button:first-child")
	b.Sees("#signed-out", "signed out")
	Eventually(t, "the end of its token", func() bool { return !strings.Contains(Succeed(t, "token", "list", "--dir", dir), "browser:") })
}

func TestALinkOfOneHostCanBePastedIntoAnothersPage(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	pi := NewDevice(t, "pi").Found("storage")
	porch := NewDevice(t, "porch").Join(pi, "display")
	pi.Deploy(withLines(alarm))
	link := HomeLink(t, pi.Dir, "--for", "kid")
	b.Open(strings.Split(HomeLink(t, porch.Dir), "?")[0])
	b.Sees("#signed-out", "not signed in")
	b.Enter("#link", link+"\r")
	b.Sees(InTile("armed", ""), "Armed")
}

func TestAChartDrawsNothingWhereThereWasNoReading(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	pi := LabDevice(t, "pi", 0).Found("storage")
	pi.Deploy(withLines(`input "in" { type = float }; history "heat" { from = in }; tile "heat" {}`))
	pi.Send("in", "21")
	DownUntil(12*time.Hour, pi)
	pi.Await("a majority", HasMajority)
	pi.Send("in", "15")
	b.Open(HomeLink(t, pi.Dir, "--for", "phone"))
	b.Sees(InTile("heat", ".caption"), "15 to 21")
	b.Look("chart-with-gap")
	// These are the runs of the picture's columns that have the line's green, and how wide each is.
	const runs = `(() => {
		const canvas = document.querySelector("canvas"), runs = [0];
		const { data, width, height } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
		for (let x = 0; x < width; x++) {
			const green = Array.from({ length: height }, (_, y) => 4 * (y * width + x)).some((at) => [44, 150, 124].every((part, i) => Math.abs(data[at + i] - part) < 12));
			if (green) runs[runs.length - 1]++;
			else runs.push(0);
		}
		return runs.filter(Boolean);
	})()`
	b.Await(runs + ".length")
	if b.Eval(runs+".map((width) => width < 15)") != "true,true" {
		t.Errorf("the chart has marks of these widths, and not two dots: %s", b.Eval(runs))
	}
}

func TestWhyNamesAValueThatWaitsWhereNothingRuns(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b, dir := familyPageOf(t, `
input "photos" { type = bool }
map "faces" {; from = photos; to = value; needs = ["gpu"];}
variable "lamp" {; start = false; set = faces;}
tile "lamp" { why = true }`)
	Expect(t, 0, "saved", "true", "send", "photos", "--dir", dir)
	b.Click(InTile("lamp", ".ask"))
	b.Sees("dialog .waiting", "faces: it does not run")
	b.Sees("dialog .waiting", "it has yet to take 1 value")
	b.Phone()
	b.Photograph("why-waits")
}

func TestWhyClosesWhenItsSignInEnds(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b, dir := familyPageOf(t, alarm)
	b.Click(InTile("armed", ".ask"))
	b.Sees("dialog", "What happened")
	Succeed(t, "token", "revoke", "page:phone", "--dir", dir)
	b.Sees("#signed-out", "has ended")
	if b.Eval("document.querySelector('dialog[open]')") != "null" {
		t.Error("the sheet is still open")
	}
}

func TestASearchHidesNoOutage(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	pi := NewDevice(t, "pi").Found("storage")
	porch := NewDevice(t, "porch").Join(pi, "display")
	pi.Deploy(withLines(alarm))
	b.Open(Link(t, porch.Dir))
	b.Sees(".thing", "armed")
	b.Enter("#search", "armed")
	pi.Kill()
	b.Sees("#verdict", "No majority")
	pi.Run()
	b.Await(`document.getElementById("verdict").textContent.includes("Everything is running")`)
	porch.Kill()
	b.Sees("#verdict button", "Continue on pi")
}

func TestAFailedTapSaysWhichWayItWent(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	pi := NewDevice(t, "pi").Found("storage")
	porch := NewDevice(t, "porch").Join(pi, "display")
	pi.Deploy(withLines(alarm))
	b.Open(HomeLink(t, porch.Dir, "--for", "phone"))
	b.Sees(InTile("armed", ""), "Armed")
	pi.Kill()
	b.Sees("#notice", "has stopped")
	b.Click(InTile("armed", ".toggle"))
	b.Sees(".failure", "Alarm: “Disarmed” did not go through")
}

func TestASwitchShowsItsWholeWordOnAPhone(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	program := strings.Replace(alarm, "true }", "false }", 1)
	for n := range 3 {
		program += fmt.Sprintf("\nvariable \"lamp%d\" { start = false }\ntile \"lamp%[1]d\" {}", n)
	}
	b, _ := familyPageOf(t, program)
	b.Phone()
	b.Await("innerWidth == 390")
	b.Sees(InTile("armed", ".big"), "Disarmed")
	b.Photograph("whole-word")
	fits := fmt.Sprintf(`((word) => {
		const text = document.createRange();
		text.selectNodeContents(word);
		return word.scrollWidth <= word.clientWidth && text.getClientRects().length == 1;
	})(document.querySelector(%s))`, Quote(InTile("armed", ".big")))
	if b.Eval(fits) != "true" {
		t.Error("the word is cut or broken")
	}
}

func TestADurationsFieldTakesNoNegativeOne(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b, dir := familyPageOf(t, `variable "linger" {; type = duration; start = "2m";}; tile "linger" {}`)
	enter := func(text string) {
		b.Eval(fmt.Sprintf("document.querySelector(%s).select()", Quote(InTile("linger", "input"))))
		b.Enter(InTile("linger", "input"), text+"\r")
	}
	b.Await(fmt.Sprintf("document.querySelector(%s).value", Quote(InTile("linger", "input"))))
	enter("-5s")
	b.Sees(".failure", "cannot be negative")
	enter("5s")
	ComesToStand(t, dir, "linger", `"5s"`)
}

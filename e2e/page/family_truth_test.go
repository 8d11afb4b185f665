package page

import (
	"fmt"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// familyPageOf opens the family's page of a lone host that runs a program.
func familyPageOf(t *testing.T, program string) (b *Tab, dir string) {
	t.Helper()
	b = NewBrowser(t)
	dir, _ = Alone(t)
	Redeploy(t, dir, strings.ReplaceAll(program, ";", "\n"))
	b.Open(HomeLink(t, dir, "--for", "phone"))
	b.Await("document.querySelector('[data-tile]')")
	return b, dir
}

func TestATileIsDimmedWhenAnythingThatItRestsOnHasStopped(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b, dir := familyPageOf(t, `
variable "limit" { start = 25 }
variable "wanted" { start = true }
input "hand" { type = int }
sensor "freezer" { simulate = n % 10 }
map "margin" {; from = freezer; to = limit - value;}
gate "watched" {; from = freezer; by = wanted;}
merge "either" { from = [freezer, hand] }
input "stop" { type = int }
sequence "blink" {; from = [freezer, hand]; cancel = stop; type = int; steps = [{ emit = value }];}
tile "blink" {}
tile "margin" {}
tile "watched" {}
tile "either" {}`)
	Succeed(t, "offer", "--drop", "sensor", "--dir", dir)
	b.Await("[...document.querySelectorAll('.stopped')].map((tile) => tile.dataset.tile) == 'margin,watched'")
}

func TestATapEntersOnceThoughItsInputIsRenamedBeforeTheRetry(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const program = `input "%[1]s" {; type = int; %[2]s;}; fold "portions" {; from = %[1]s; start = 0; next = state + value;}; tile "cat" { set = %[1]s }`
	b, dir := familyPageOf(t, fmt.Sprintf(program, "feed", ""))
	try := func(key string, portions int) {
		b.Eval(fmt.Sprintf(`window.done = false, import("/page/family/reach.js").then(async ({ callHost }) => {
			await callHost("/tiles/cat", { method: "POST", body: "%d", headers: { "Idempotency-Key": %q } });
			window.done = true;
		})`, portions, key))
		b.Await("window.done")
	}
	try("first", 1)
	Redeploy(t, dir, strings.ReplaceAll(fmt.Sprintf(program, "feed_cat", `renamed_from = "feed"`), ";", "\n"))
	try("first", 1)
	try("second", 10)
	ComesToStand(t, dir, "portions", "11")
}

func TestATileShowsAFieldOfALargeRecord(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b, dir := familyPageOf(t, `
input "weather" { type = { now = float, hourly = list(float) } }
output "kept" {; from = weather; keep = 1;}
tile "weather" { field = "now" }
tile "kept" { field = "now" }`)
	for now, hours := range []int{168, 1, 168, 168} {
		Expect(t, 0, "saved", fmt.Sprintf(`{"now":2%d.5,"hourly":[%s1]}`, now, strings.Repeat("20.1,", hours)), "send", "weather", "--dir", dir)
		b.Sees(InTile("weather", ""), fmt.Sprintf("2%d.5", now))
		b.Sees(InTile("kept", ""), fmt.Sprintf("2%d.5", now))
	}
}

func TestAChartFallsBackOnSummariesOfValuesThatAreNoLongerKept(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b, dir := familyPageOf(t, `input "watts" { type = float }; history "power" {; from = watts; quota = "64KiB";}; tile "power" {}`)
	values := "9000"
	for n := range 8000 {
		values += fmt.Sprintf("\n%v", 100+1/float64(n+2))
	}
	Expect(t, 0, "saved", values+"\n7", "send", "watts", "--dir", dir)
	b.Eval(`setInterval(() => document.querySelector(".spans button:nth-child(2)").click(), 500)`)
	b.Sees(InTile("power", ".caption"), "7 to 9,000")
	Expect(t, 0, "kept so finely", "", "query", "power", "--json", "--since", "24h", "--step", "10m", "--dir", dir)
}

func TestAChartSaysThatEvenItsSummariesAreNoLongerKept(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b, dir := familyPageOf(t, `input "watts" { type = { plug = string, n = float } }; history "power" {; from = watts; key = value.plug; quota = "64KiB";};
		tile "power" {; key = "0"; field = "n";}`)
	var values strings.Builder
	for n := range 3000 {
		fmt.Fprintf(&values, "{\"plug\":\"%d\",\"n\":7}\n", n)
	}
	Expect(t, 0, "saved", values.String(), "send", "watts", "--dir", dir)
	b.Eval(`setInterval(() => document.querySelector(".spans button:nth-child(2)")?.click(), 500)`)
	b.Sees(InTile("power", ""), "is no longer kept")
}

func TestAChartDrawsNumbersThatAreHugeOrHardlyDiffer(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b, dir := familyPageOf(t, `input "in" { type = { flat = float, near = { a = float, b = float }, most = { a = float, b = float } } }; history "all" { from = in }
tile "flat" {; from = all; field = "flat";}; tile "near" {; from = all; field = "near";}; tile "most" {; from = all; field = "most";}`)
	Expect(t, 0, "saved", `{"flat":3.4028235e38,"near":{"a":1,"b":0.99999994},"most":{"a":1.7e308,"b":-1.7e308}}`, "send", "in", "--dir", dir)
	b.Eval(`setInterval(() => document.querySelectorAll("[data-tile]:not(:has(canvas)) .spans button:first-child").forEach((tab) => tab.click()), 500)`)
	// The tab fails the test at any exception.
	b.Await("document.querySelectorAll('canvas').length == 3")
	b.Sees(InTile("flat", ".caption"), "340")
}

package main

import (
	"fmt"
	"strings"
	"testing"
)

// familyPageOf opens the family's page of a lone host that runs a program.
func familyPageOf(t *testing.T, program string) (b *tab, dir string) {
	t.Helper()
	b = newBrowser(t)
	dir, _ = alone(t)
	redeploy(t, dir, strings.ReplaceAll(program, ";", "\n"))
	b.open(homeLink(t, dir, "--for", "phone"))
	b.await("document.querySelector('[data-tile]')")
	return b, dir
}

func TestATileIsDimmedWhenAnythingThatItRestsOnHasStopped(t *testing.T) {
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
	succeed(t, "offer", "--drop", "sensor", "--dir", dir)
	b.await("[...document.querySelectorAll('.stopped')].map((tile) => tile.dataset.tile) == 'margin,watched'")
}

func TestATapEntersOnceThoughItsInputIsRenamedBeforeTheRetry(t *testing.T) {
	t.Parallel()
	const program = `input "%[1]s" {; type = int; %[2]s;}; fold "portions" {; from = %[1]s; start = 0; next = state + value;}; tile "cat" { set = %[1]s }`
	b, dir := familyPageOf(t, fmt.Sprintf(program, "feed", ""))
	try := func(key string, portions int) {
		b.eval(fmt.Sprintf(`window.done = false, import("/page/family/reach.js").then(async ({ callHost }) => {
			await callHost("/tiles/cat", { method: "POST", body: "%d", headers: { "Idempotency-Key": %q } });
			window.done = true;
		})`, portions, key))
		b.await("window.done")
	}
	try("first", 1)
	redeploy(t, dir, strings.ReplaceAll(fmt.Sprintf(program, "feed_cat", `renamed_from = "feed"`), ";", "\n"))
	try("first", 1)
	try("second", 10)
	comesToStand(t, dir, "portions", "11")
}

func TestATileShowsAFieldOfALargeRecord(t *testing.T) {
	t.Parallel()
	b, dir := familyPageOf(t, `
input "weather" { type = { now = float, hourly = list(float) } }
output "kept" {; from = weather; keep = 1;}
tile "weather" { field = "now" }
tile "kept" { field = "now" }`)
	for now, hours := range []int{168, 1, 168, 168} {
		expect(t, 0, "saved", fmt.Sprintf(`{"now":2%d.5,"hourly":[%s1]}`, now, strings.Repeat("20.1,", hours)), "send", "weather", "--dir", dir)
		b.sees(inTile("weather", ""), fmt.Sprintf("2%d.5", now))
		b.sees(inTile("kept", ""), fmt.Sprintf("2%d.5", now))
	}
}

func TestAChartFallsBackOnSummariesOfValuesThatAreNoLongerKept(t *testing.T) {
	t.Parallel()
	b, dir := familyPageOf(t, `input "watts" { type = float }; history "power" {; from = watts; quota = "64KiB";}; tile "power" {}`)
	values := "9000"
	for n := range 8000 {
		values += fmt.Sprintf("\n%v", 100+1/float64(n+2))
	}
	expect(t, 0, "saved", values+"\n7", "send", "watts", "--dir", dir)
	b.eval(`setInterval(() => document.querySelector(".spans button:nth-child(2)").click(), 500)`)
	b.sees(inTile("power", ".caption"), "7 to 9,000")
	expect(t, 0, "kept so finely", "", "query", "power", "--json", "--since", "24h", "--step", "10m", "--dir", dir)
}

func TestAChartSaysThatEvenItsSummariesAreNoLongerKept(t *testing.T) {
	t.Parallel()
	b, dir := familyPageOf(t, `input "watts" { type = { plug = string, n = float } }; history "power" {; from = watts; key = value.plug; quota = "64KiB";};
		tile "power" {; key = "0"; field = "n";}`)
	var values strings.Builder
	for n := range 3000 {
		fmt.Fprintf(&values, "{\"plug\":\"%d\",\"n\":7}\n", n)
	}
	expect(t, 0, "saved", values.String(), "send", "watts", "--dir", dir)
	b.eval(`setInterval(() => document.querySelector(".spans button:nth-child(2)")?.click(), 500)`)
	b.sees(inTile("power", ""), "is no longer kept")
}

func TestAChartDrawsNumbersThatAreHugeOrHardlyDiffer(t *testing.T) {
	t.Parallel()
	b, dir := familyPageOf(t, `input "in" { type = { flat = float, near = { a = float, b = float }, most = { a = float, b = float } } }; history "all" { from = in }
tile "flat" {; from = all; field = "flat";}; tile "near" {; from = all; field = "near";}; tile "most" {; from = all; field = "most";}`)
	expect(t, 0, "saved", `{"flat":3.4028235e38,"near":{"a":1,"b":0.99999994},"most":{"a":1.7e308,"b":-1.7e308}}`, "send", "in", "--dir", dir)
	b.eval(`setInterval(() => document.querySelectorAll("[data-tile]:not(:has(canvas)) .spans button:first-child").forEach((tab) => tab.click()), 500)`)
	// The tab fails the test at any exception.
	b.await("document.querySelectorAll('canvas').length == 3")
	b.sees(inTile("flat", ".caption"), "340")
}

package page

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const fortyRooms = `
input "fan" { type = enum("off", "low", "high") }
input "warmth" { type = float }
variable "night" { start = false }
group "room" {
  input "motion" { type = bool }
  gate "dark" {
    from = motion
    by   = night
  }
  changed "news" { from = dark }
  output "lamp" { from = news }
}
room "room" { for_each = [for n in range(40) : "n${n}"] }
input "alarm" { type = bool }
output "printer" {
  from  = alarm
  needs = [for n in range(12) : "a-capability-that-no-host-offers-${n}"]
}`

func TestTheOperatorsViewOnAPhone(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	first, _, host := pageOf(t, fortyRooms)
	step := func(name string, use func(b *Tab)) {
		t.Run(name, func(t *testing.T) {
			b := &Tab{T: t, Ctx: first.Ctx}
			b.TouchPhone()
			b.Open(b.Eval("location"))
			b.Sees(".thing", "fan")
			use(b)
		})
	}
	step("search shows its match", func(b *Tab) {
		b.Enter("#search", "n37.lamp")
		b.InSight(".chip.match", "lamp")
		b.InSight("#found", "1 match")
	})
	step("search finds a card", func(b *Tab) {
		b.Enter("#search", "alarm")
		b.InSight("[data-name=alarm] button", "On")
	})
	step("a long cause scrolls", func(b *Tab) {
		b.Touch(".chip[title=printer]")
		b.Do(chromedp.EmulateViewport(720, 360))
		b.Sees("#detail", "no-host-offers")
		b.InSight("#detail button", "Close")
	})
	step("an enum is as written", func(b *Tab) { b.Sees("[data-name=fan] .choices", "offlowhigh") })
	step("a tap moves nothing", func(b *Tab) {
		before := b.Places(".thing button")
		b.Touch("[data-name=fan] button")
		b.Sees("[data-name=fan] output", "Saved")
		b.Await("document.querySelector('[data-name=fan] [aria-pressed=true]')")
		if after := b.Places(".thing button"); after != before {
			b.T.Errorf("the buttons were at %s, and are at %s", before, after)
		}
	})
	step("numbers as people type them", func(b *Tab) {
		const field = "[data-name=warmth] input"
		for _, number := range [][2]string{{".5", "0.5"}, {"19,5", "19.5"}, {"+5", "5"}, {"-007.", "-7"}, {"1,000", ""}} {
			b.Eval(fmt.Sprintf("document.querySelector(%q).value = ''", field))
			b.Enter(field, number[0]+"\r")
			if number[1] != "" {
				b.Sees("[data-name=warmth] output", "Saved "+number[1]+" to")
			}
		}
		b.Await(fmt.Sprintf("(e => e.inputMode == 'decimal' && e.validationMessage.includes('thousands'))(document.querySelector(%q))", field))
	})
	step("a lost host is told of in sight", func(b *Tab) {
		Must(b.T, host.Cmd.Process.Kill())
		b.Sees("#verdict", "not answering")
		b.Touch("#home > :last-child button")
		b.InSight("#dock p", "not answering")
		b.InSight("#dock p", "may not have been saved")
	})
}

func TestADisplayShowsAValueThatAReaderHasTaken(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	c := Issue(t, dir, "watch")
	SendNumbers(t, dir, 1, 3)
	ReceiveSums(t, dir, 1, 3)
	Eventually(t, "the last sum", func() bool {
		return strings.Contains(c.Expect("GET /v1/page/pulse", "", 200, ""), `"seq":3,"time":0,"text":"6"`)
	})
}

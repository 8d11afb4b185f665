package runner

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// withAndWithout plays a story as it is, and then while a component cannot run.
// See journal/bugs/presents-go-astray-in-an-absence.md.
func withAndWithout(t *testing.T, absent string, play func(t *testing.T, away string)) {
	t.Parallel()
	t.Run("present", func(t *testing.T) { play(t, "") })
	t.Run("absent", func(t *testing.T) { play(t, absent) })
}

const besideSettings = `input "in" { type = int }; variable "other" { start = 99 }; variable "factor" { start = 1 }; output "out" { from = it };`

func TestAnOwedPresentValueOutlastsItsReadersFirstVariable(t *testing.T) {
	withAndWithout(t, "it", func(t *testing.T, away string) {
		o := newOwner(t, besideSettings+`map "it" {; from = in; to = value * 1;}`)
		o.sleep(away)
		o.put(besideSettings + `map "it" {; from = [in, other]; to = value * 1;}`)
		last := besideSettings + `map "it" {; from = [in, other]; to = value * factor;}`
		o.asksIf(away != "", last, "it")
		o.put(last)
		o.sleep("")
		o.shows("out", "99")
	})
}

func TestAPresentValueFollowsABacklogToAFirstVariable(t *testing.T) {
	withAndWithout(t, "it", func(t *testing.T, away string) {
		o := newOwner(t, besideSettings+`map "it" {; from = in; to = value * 1;}`)
		o.sleep(away)
		o.tell("in", "1")
		last := besideSettings + `map "it" {; from = [in, other]; to = value * factor;}`
		o.asksIf(away != "", last, "it")
		o.put(last)
		o.sleep("")
		o.shows("out", "1 99")
	})
}

func TestAPresentValueFollowsStuckValuesThroughAGate(t *testing.T) {
	withAndWithout(t, "far", func(t *testing.T, away string) {
		const source = besideSettings + `variable "armed" { start = true }; map "far" {; from = in; to = value;}; gate "it" {; from = %s; by = armed;}`
		o := newOwner(t, fmt.Sprintf(source, "far"))
		o.sleep(away)
		o.tell("in", "1")
		o.asks(fmt.Sprintf(source, "[far, other]"), "")
		o.put(fmt.Sprintf(source, "[far, other]"))
		o.sleep("")
		o.shows("out", "1 99")
	})
}

func TestThePresentValuesOfTwoDeploysKeepTheirDistance(t *testing.T) {
	withAndWithout(t, "it", func(t *testing.T, away string) {
		const source = besideSettings + `debounce "it" {; from = %s; for = "1s";}`
		o := newOwner(t, fmt.Sprintf(source, "in"))
		o.sleep(away)
		for _, from := range []string{"[in, other]", "[in, other, factor]"} {
			o.asks(fmt.Sprintf(source, from), "")
			o.put(fmt.Sprintf(source, from))
			o.letPass(3 * time.Second)
		}
		o.sleep("")
		o.letPass(time.Minute)
		o.shows("out", "99 1")
	})
}

func TestAPresentValueFollowsStuckValuesIntoAnEditedWindow(t *testing.T) {
	withAndWithout(t, "it", func(t *testing.T, away string) {
		const source = besideSettings + `map "far" {; from = in; to = value;}; window "it" {; from = %s; count = 1; for = %q;}`
		o := newOwner(t, fmt.Sprintf(source, "far", "1h"))
		o.sleep(away)
		o.tell("in", "1")
		o.asksIf(away != "", fmt.Sprintf(source, "[far, other]", "2h"), "it")
		o.put(fmt.Sprintf(source, "[far, other]", "2h"))
		o.sleep("")
		o.shows("out", "[1] [99]")
	})
}

func TestABlockThatHasNeverRunGetsTheSourcesOfLaterDeploys(t *testing.T) {
	for _, factor := range []string{"1", "factor"} {
		t.Run(factor, func(t *testing.T) {
			withAndWithout(t, "it", func(t *testing.T, away string) {
				const source = besideSettings + `fold "it" {; from = %s; start = 0; next = state + value * %s;}`
				o := newOwner(t, strings.Replace(besideSettings, "from = it", "from = in", 1))
				o.sleep(away)
				o.put(fmt.Sprintf(source, "other", "1"))
				o.tell("other", "200")
				o.put(fmt.Sprintf(source, "[other, factor]", factor))
				o.sleep("")
				o.shows("out", "99 299 300")
			})
		})
	}
}

func TestANewReaderGetsAPresentValueThroughABlockThatGainsAVariable(t *testing.T) {
	const source = besideSettings + `variable "offset" { start = 5 }; map "it" {; from = other; to = value * factor + %s;};`
	o := newOwner(t, fmt.Sprintf(source, "0"))
	o.put(fmt.Sprintf(source, "offset") + `output "added" { from = it }`)
	o.shows("added", "104")
}

func TestAPresentValueThatWaitsAtAGateHoldsUpNoSiren(t *testing.T) {
	const source = besideSettings + `variable "armed" { start = true }; input "smoke" { type = int }; map "far" {; from = in; to = value;};
		gate "it" {; from = %s; by = armed;}; output "siren" { from = [it, smoke] }`
	o := newOwner(t, fmt.Sprintf(source, "far"))
	o.without("far")
	o.tellApart("in", "1")
	o.putWithout(fmt.Sprintf(source, "[far, other]"), "far")
	o.without("far", "siren")
	o.tellApart("smoke", "7")
	o.without("far")
	o.shows("siren", "7")
}

func TestAnOutputWithoutAHostDropsTheOutdatedPresentValuesOfEveryDeploy(t *testing.T) {
	const source = `input "in" { type = int }; variable "a" { start = 1 }; variable "b" { start = 2 }; output "out" {; from = %s; keep = "1m";}`
	o := newOwner(t, fmt.Sprintf(source, "in"))
	o.putWithout(fmt.Sprintf(source, "[in, a]"), "out")
	o.putWithout(fmt.Sprintf(source, "[in, a, b]"), "out")
	o.tell("b", "3")
	o.letPass(time.Hour)
	o.command(record.Command{Expire: o.saved.OutlivedInQueues(o.now, nil)})
	o.without()
	if stream := o.saved.Graph.Outbox("out"); o.saved.Gone(stream) != o.saved.Flows[stream].Head {
		t.Error("the output keeps a present value that a later one had replaced")
	}
}

// A Body at version 4, or a rollback to one of its programs, has a component take all its debts in one call.
func TestDebtsArePaidOnceThroughDeploysOfEitherLanguage(t *testing.T) {
	testkit.Long(t)
	const source = `input "in" { type = int }; variable "a" { start = 1 }; variable "b" { start = 10 }; variable "c" { start = 100 };
		fold "it" {; from = [%s]; start = 0; next = state + value;}; output "out" { from = it }; input "extra%d" { type = int }`
	for languages := range 1 << 4 {
		for rounds := range 12 {
			o := newOwner(t, fmt.Sprintf(source, "in", 9))
			for i, from := range []string{"in, a", "in, a, b", "in, a, b, c", "in, a, b, c"} {
				if i == 3 {
					o.replan(1)
					o.runRounds(rounds)
					o.save(o.last())
				}
				o.running = o.checked(fmt.Sprintf(source, from, i), false)
				o.running.Edit.InTurn = languages>>i&1 == 1
				o.command(record.Command{Deploy: &record.Deploy{Program: o.running}})
				o.config.Instances = program.Load(o.running, o.kinds)
				o.without("it")
			}
			o.without()
			o.shows("out", "1 11 111")
		}
	}
}

// Other sources pass values that lack a host before a window, and wait for paused ones. An edit of the window changes neither.
func TestAPresentValuePassesValuesThatAreStuckBeforeAWindow(t *testing.T) {
	t.Parallel()
	const source = besideSettings + `map "far" {; from = in; to = value;}; window "it" {; from = %s; count = 1; for = %q;}`
	for _, span := range []string{"1h", "2h"} {
		o := newOwner(t, fmt.Sprintf(source, "far", "1h"))
		o.without("far")
		o.tell("in", "1")
		o.asksIf(span != "1h", fmt.Sprintf(source, "[far, other]", span), "it")
		o.keepOff(fmt.Sprintf(source, "[far, other]", span), []string{"far"})
		o.shows("out", "[99]")
		o.without()
		o.shows("out", "[99] [1]")

		o = newOwner(t, fmt.Sprintf(source, "far", "1h"))
		o.sleep("far")
		o.tell("in", "1")
		o.asksIf(span != "1h", fmt.Sprintf(source, "[far, other]", span), "it")
		o.put(fmt.Sprintf(source, "[far, other]", span))
		o.shows("out", "")
		o.sleep("")
		o.shows("out", "[1] [99]")
	}
}

// See journal/bugs/second-deploy-arms-the-past.md.
func TestLaterDeploysJudgeNoWaitingValueByALaterSetting(t *testing.T) {
	const base = `input "door" { type = int }; changed "opened" { from = door };`
	for kind, c := range map[string]struct{ block, want string }{
		"gate":    {`gate "it" {; from = opened; by = armed;}; output "out" { from = it };`, "3"},
		"combine": {`combine "it" {; from = { door = opened, armed = armed }; start = { armed = false };}; map "signed" {; from = it; to = value.armed ? value.door : -value.door;}; output "out" { from = signed };`, "-9 -1 -2 2 3"},
	} {
		for deploys := 1; deploys <= 3; deploys++ {
			t.Run(fmt.Sprint(kind, deploys), func(t *testing.T) {
				withAndWithout(t, "it", func(t *testing.T, away string) {
					o, alarm := newOwner(t, base), base+`input "armed" { type = bool };`+c.block
					o.tellLater("door", "9")
					o.sleep(away)
					o.put(alarm)
					o.tellLater("door", "1", "2")
					o.tellLater("armed", "true")
					o.tellLater("door", "3")
					for i := range deploys {
						alarm += fmt.Sprintf(`input "unrelated%d" { type = int };`, i)
						o.asks(alarm, "")
						o.put(alarm)
					}
					o.sleep("")
					o.shows("out", c.want)
				})
			})
		}
	}
}

package runner

import (
	"fmt"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

const owedTotal = `variable "amount" { start = 5 };input "other" { type = int };map "passed" {; from = %s; to = value;};` +
	`fold "total" {; from = %s; start = 0; next = state + value;};output "out" { from = total }`

// owing has a sleeping total that is owed a 5, with a 1 queued behind that.
func owing(t *testing.T, from string) *owner {
	o := newOwner(t, `variable "amount" { start = 5 };input "other" { type = int }`)
	o.sleep("total")
	o.put(fmt.Sprintf(owedTotal, "amount", from))
	o.tell("amount", "1")
	return o
}

func TestPresentValuesStayOwedThroughARewiringOfTheirReader(t *testing.T) {
	for _, froms := range [][]string{{"amount", "[other, amount]"}, {"[other, amount]", "amount"}, {"passed", "[other, passed]", "[passed, other]"}} {
		o := owing(t, froms[0])
		for _, from := range froms[1:] {
			o.put(fmt.Sprintf(owedTotal, "amount", from))
		}
		o.sleep("")
		o.shows("out", "5 6")
	}
}

func TestPresentValuesStayOwedThroughARewiringOnTheirWay(t *testing.T) {
	for _, froms := range [][]string{{"[other, amount]"}, {"other"}, {"[amount, other]", "[other, amount]", "amount"}} {
		o := owing(t, "passed")
		for _, from := range froms {
			o.put(fmt.Sprintf(owedTotal, from, "passed"))
		}
		o.put(`input "first" { type = int };` + fmt.Sprintf(owedTotal, froms[len(froms)-1], "passed"))
		o.sleep("")
		o.shows("out", "5 6")
	}
}

func TestPresentValuesStayOwedThroughARewiringOfOneThatHasNotRunEither(t *testing.T) {
	o := newOwner(t, `variable "amount" { start = 5 };input "other" { type = int }`)
	for _, from := range []string{"amount", "[other, amount]", "[amount, other]"} {
		o.running = o.checked(fmt.Sprintf(owedTotal, from, "passed"), false)
		o.command(ledger.Command{Deploy: &ledger.Deploy{Program: o.running}})
		o.config.Instances = program.Load(o.running, o.kinds)
		o.place(1, 1, 0, 0, 1)
		if from == "amount" {
			o.tell("amount", "1")
		}
	}
	o.sleep("")
	o.shows("out", "5 6")
}

func TestPresentValuesStayOwedThroughARemovalOnTheirWay(t *testing.T) {
	if known.Bug(t, "out has 5 1, not 5 6") {
		return
	}
	const source = `variable "amount" { start = 5 };map "near" {; from = %s; to = value;};%s` +
		`fold "total" {; from = near; start = 0; next = state + value;};output "out" { from = total }`
	o := newOwner(t, `variable "amount" { start = 5 }`)
	o.sleep("total")
	o.put(fmt.Sprintf(source, "far", `map "far" {; from = amount; to = value;};`))
	o.tell("amount", "1")
	o.put(fmt.Sprintf(source, "amount", ""))
	o.sleep("")
	o.shows("out", "5 6")
}

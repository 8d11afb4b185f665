package runner

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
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
		o.command(record.Command{Deploy: &record.Deploy{Program: o.running}})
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

func TestPresentValuesStayOwedThroughARetypingOnTheirWay(t *testing.T) {
	const source = `variable "amount" { start = 5 };map "near" {; from = amount; to = %s;};` +
		`fold "total" {; from = near; start = 0; next = state + value.n;};output "out" { from = total }`
	o := newOwner(t, `variable "amount" { start = 5 }`)
	o.sleep("total")
	o.put(fmt.Sprintf(source, "{ n = value }"))
	o.tell("amount", "1")
	o.put(fmt.Sprintf(source, "{ n = value, half = value > 2 ? value / 2 : null }"))
	o.tell("amount", "10")
	o.sleep("")
	o.shows("out", "5 6 16")
}

// Each deploy connects one more variable, and a newer value queues behind its present one.
func TestEveryDeployLeavesItsOwnDebt(t *testing.T) {
	const deploys = 7
	var variables, from []string
	for i := range deploys {
		variables = append(variables, fmt.Sprintf(`variable "v%d" { start = %d }`, i, 1<<i))
	}
	const reader = `;fold "total" {; from = [%s]; start = 0; next = state + value;};output "out" { from = total }`
	o := newOwner(t, strings.Join(variables, ";")+`;input "other" { type = int }`+fmt.Sprintf(reader, "other"))
	o.sleep("total")
	for i := range deploys {
		from = append(from, fmt.Sprint("v", i))
		o.put(strings.Join(variables, ";") + fmt.Sprintf(reader, strings.Join(from, ", ")))
		o.tell(from[i], "1000")
	}
	o.put(strings.Join(variables, ";") + `;input "last" { type = int }` + fmt.Sprintf(reader, strings.Join(from, ", ")))
	o.sleep("")
	o.shows("out", "1 1001 1003 2003 2007 3007 3015 4015 4031 5031 5063 6063 6127 7127")
}

func TestASlotThatIsOwedFollowsAnEditOnItsWay(t *testing.T) {
	const source = `variable "amount" { start = 5 };variable "other" { start = 1 };%smap "near" {; from = %s; to = %s;};` +
		`combine "both" {; from = { a = near, b = other };};map "sum" {; from = both; to = value.a + value.b;};output "out" { from = sum }`
	o := newOwner(t, `variable "amount" { start = 5 };variable "other" { start = 1 }`)
	o.sleep("both")
	o.put(fmt.Sprintf(source, `map "far" {; from = amount; to = { n = value };};`, "far", "value.n"))
	o.put(fmt.Sprintf(source, "", "amount", "value * 10"))
	o.sleep("")
	o.tell("other", "2")
	o.shows("out", "6 52")
}

func TestAnEditDoesNotRewriteAValueThatIsOwed(t *testing.T) {
	const source = `variable "amount" { start = 1 };map "near" {; from = amount; to = value * %d;};%s`
	const total = `fold "total" {; from = near; start = 0; next = state + value;};output "out" { from = total }`
	o := newOwner(t, fmt.Sprintf(source, 10, ""))
	o.sleep("total")
	o.put(fmt.Sprintf(source, 10, total))
	o.tell("amount", "2")
	o.put(fmt.Sprintf(source, 1000, total))
	o.sleep("")
	o.shows("out", "10 30")
}

package runner

import (
	"fmt"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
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
	if known.Bug(t, "out has 5 1, not 5 6") {
		return
	}
	o := owing(t, "passed")
	o.put(fmt.Sprintf(owedTotal, "[other, amount]", "passed"))
	o.sleep("")
	o.shows("out", "5 6")
}

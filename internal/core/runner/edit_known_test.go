package runner

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

func TestPresentValuesStayOwedThroughARewiringOnTheirWay(t *testing.T) {
	if known.Bug(t, "out has 5 1, not 5 6") {
		return
	}
	const amount = `variable "amount" { start = 5 };input "other" { type = int };`
	total := func(from string) string {
		return amount + `fold "total" {; from = ` + from + `; start = 0; next = state + value;};output "out" { from = total }`
	}
	o := newOwner(t, amount)
	o.sleep("total")
	o.put(total("amount"))
	o.tell("amount", "1")
	o.put(total("[other, amount]"))
	o.sleep("")
	o.shows("out", "5 6")
}

package runner

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

func TestPresentValuesStayOwedThroughAnEditOnTheirWay(t *testing.T) {
	if known.Bug(t, "out has 5 1, not 5 6") {
		return
	}
	const amount = `variable "amount" { start = 5 };`
	total := func(next string) string {
		return amount + `fold "total" {; from = amount; start = 0; next = ` + next + `;};output "out" { from = total }`
	}
	o := newOwner(t, amount)
	o.sleep("total")
	o.put(total("state + value"))
	o.tell("amount", "1")
	o.put(total("value + state"))
	o.sleep("")
	o.shows("out", "5 6")
}

package runner

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/zone"
)

// See journal/bugs/zone-depends-on-host.md.
func TestAMigrateReadsTheZoneByTheRulesOfItsDeploy(t *testing.T) {
	t.Parallel()
	const around = `zone = "Asia/Tokyo"; input "in" { type = time }; output "out" { from = it };`
	o := newOwner(t, around+`fold "it" {; from = in; start = parsetime("2006", "2020"); next = value;}`)
	o.tellLater("in", `"2026-01-01T00:00:00Z"`)
	next := o.checked(`zone = "Asia/Tokyo"; input "in" { type = time }; output "texts" { from = it };
		fold "it" {; from = in; start = ""; next = state; migrate = clock(state);}`, false)
	if next.Edit.ZoneRules == nil {
		t.Error("the deploy has no rules")
	}
	var err error
	next.Edit.ZoneRules, err = zone.Rules("Asia/Bangkok") // as another build has them
	o.must(err)
	o.replace(next, "out")
	o.tellLater("in", `"2026-01-02T00:00:00Z"`)
	o.shows("texts", `"07:00" "07:00"`) // its present value, and the next
}

package body

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/zone"
)

// See journal/bugs/zone-depends-on-host.md.
func TestAScheduleRunsOnTimeIfNewRulesMakeItEarlier(t *testing.T) {
	const late = "it has not run by 16:35"
	if known.Bug(t, late) {
		return
	}
	anHourAhead, err := zone.Rules("Asia/Bangkok")
	if err != nil {
		t.Fatal(err)
	}
	s := newSolo(t, `zone = "Asia/Dhaka"
		schedule "tea" { at = "16:10" }
		output "out" { from = tea }`) // It is 15:00 there.
	saved := s.member.local.Saved()
	*saved.View.Plan.Zone = view.ZoneRules{Name: "Asia/Dhaka", Release: "9999a", TZif: anHourAhead}
	s.member.lead(nil)
	if s.run(35 * time.Minute); saved.Flows[saved.Graph.Outbox("out")].Head == 0 {
		t.Error(late)
	}
}

package body

import (
	"bytes"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/zone"
)

// See journal/bugs/zone-depends-on-host.md.
func TestAHostReadsTheZoneByTheNewestRulesThatAnyLeaderHasHad(t *testing.T) {
	anHourAhead, err := zone.Rules("Asia/Dhaka")
	if err != nil {
		t.Fatal(err)
	}
	for release, want := range map[string]string{"9999a": "13:15", "2023a": "12:15"} {
		s := newSolo(t, `zone = "Asia/Almaty"
			input "in" { type = string }
			map "local" {
			  from = in
			  to   = clock(parsetime("2006-01-02 15:04 -07:00", value))
			}
			output "out" { from = local }`)
		saved := s.member.local.Saved()
		if saved.View.Plan.Zone == nil {
			t.Fatal("the plan has no rules")
		}
		*saved.View.Plan.Zone = view.ZoneRules{Name: "Asia/Almaty", Release: release, TZif: anHourAhead} // as a leader of another build made it
		s.member.lead(nil)
		s.run(5 * time.Second)
		s.sendTo("string", wire.AppendBytes(nil, "2026-01-01 07:15 +00:00"))
		s.run(time.Second)
		if got := saved.ReadAsWritten(saved.Graph.Outbox("out"), 1, 1, nil); len(got) == 0 || !bytes.HasSuffix(got[0].Values, []byte(want)) {
			t.Errorf("after a plan with the rules of %s, the output has %+v, not %s", release, got, want)
		}
	}
}

func TestAScheduleRunsOnceOnTheDayThatItsZoneGetsNewRules(t *testing.T) {
	anHourBehind, err := zone.Rules("Asia/Almaty")
	if err != nil {
		t.Fatal(err)
	}
	s := newSolo(t, `zone = "Asia/Dhaka"
		schedule "tea" { at = "15:01" }
		output "out" { from = tea }`) // It is 15:00 there.
	saved := s.member.local.Saved()
	*saved.View.Plan.Zone = view.ZoneRules{Name: "Asia/Dhaka", Release: "9999a", TZif: anHourBehind}
	s.member.lead(nil)
	for _, want := range []uint64{0, 1} {
		if s.run(35 * time.Minute); saved.Flows[saved.Graph.Outbox("out")].Head != want {
			t.Fatalf("it has run %d times, not %d", saved.Flows[saved.Graph.Outbox("out")].Head, want)
		}
	}
}

package body

import (
	"bytes"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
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

// leadAgain has a new leader make a plan from the saved one.
func (s *solo) leadAgain() {
	epoch := s.member.View().Plan.Epoch
	s.member.lead(nil)
	s.run(5 * time.Second)
	s.member.Submit(record.Command{Settings: &view.Settings{LimitBytes: smallLimit}}, func(record.Result, *Error) {}) // so that the old stream is found closed
	if s.run(5 * time.Second); s.member.View().Plan.Epoch == epoch {
		s.t.Fatal("there is no new plan")
	}
}

func TestAScheduleRunsOnTimeIfNewRulesMakeItEarlier(t *testing.T) {
	anHourAhead, err := zone.Rules("Asia/Bangkok")
	if err != nil {
		t.Fatal(err)
	}
	s := newSolo(t, `zone = "Asia/Dhaka"
		schedule "tea" { at = "16:10" }
		output "out" { from = tea }`) // It is 15:00 there.
	saved := s.member.local.Saved()
	*saved.View.Plan.Zone = view.ZoneRules{Name: "Asia/Dhaka", Release: "9999a", TZif: anHourAhead, Since: saved.View.Plan.Epoch + 1}
	s.leadAgain()
	if s.run(35 * time.Minute); saved.Flows[saved.Graph.Outbox("out")].Head != 1 {
		t.Error("it has not run once by 16:35")
	}
}

func TestClocksCatchUpWithAMomentThatALeadersNewRulesPutInThePast(t *testing.T) {
	anHourBehind, err := zone.Rules("Asia/Dhaka")
	if err != nil {
		t.Fatal(err)
	}
	s := newSolo(t, `zone = "Asia/Bangkok"
		schedule "tea" {
		  at   = "16:10"
		  late = "run"
		}
		during "teatime" {
		  start = "16:10"
		  end   = "18:00"
		}
		output "out" { from = tea }
		output "flips" { from = teatime }`) // It is 16:00 there.
	saved := s.member.local.Saved()
	*saved.View.Plan.Zone = view.ZoneRules{Name: "Asia/Bangkok", TZif: anHourBehind, Since: saved.View.Plan.Epoch + 1}
	for want, release := range []string{"9999a", "2023a"} { // This build's rules replace the second.
		saved.View.Plan.Zone.Release = release
		s.leadAgain()
		s.run(20 * time.Minute)
		if runs, flips := saved.Flows[saved.Graph.Outbox("out")].Head, saved.Flows[saved.Graph.Outbox("flips")].Head; runs != uint64(want) || flips != runs+1 {
			t.Fatalf("after the rules of %s, the schedule has run %d times, and the period has given %d values", release, runs, flips)
		}
	}
}

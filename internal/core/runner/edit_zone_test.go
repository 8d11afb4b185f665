package runner

import (
	"testing"
	"time"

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

func TestAnEditOfTheZoneRunsNoScheduleForAMomentBeforeIt(t *testing.T) {
	t.Parallel()
	for _, at := range []string{`"00:30"`, "moment"} {
		in := func(zone string) string {
			return `zone = "` + zone + `"; variable "moment" { start = "00:30" }; schedule "water" {; at = ` + at + `; grace = "1h";}; output "runs" { from = water }`
		}
		o := newOwner(t, in("UTC")) // It is midnight there, and 01:00 in Lagos.
		for _, zone := range []string{"Africa/Lagos", "UTC", "Africa/Lagos"} {
			o.put(in(zone))
			o.live(o.now + int64(time.Minute))
			o.shows("runs", "")
		}
		o.live(o.now + int64(24*time.Hour))
		o.put(in("UTC"))
		o.live(o.now + int64(time.Hour))
		o.shows("runs", `"1970-01-01T23:30:00Z" "1970-01-02T00:30:00Z"`)
	}
}

// See journal/bugs/followed-schedule-forgets-its-runs.md.
func TestAScheduleThatFollowsAVariableMakesUpAMissedRun(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `zone = "Africa/Lagos"; variable "moment" { start = "02:00" }; schedule "water" {; at = moment; late = "run";}; output "runs" { from = water }`)
	o.without("water")
	o.planAfter(3 * time.Hour)
	o.shows("runs", `"1970-01-01T01:00:00Z"`)
}

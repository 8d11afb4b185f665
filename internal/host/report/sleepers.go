package report

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// knownSleepers returns the view without the marks of members that are away and did not say that they sleep. They may be dead.
func knownSleepers(s body.Status) *view.View {
	v := *s.View
	v.Members = slices.Clone(v.Members)
	for i := range v.Members {
		m := &v.Members[i]
		m.Sleeper = m.Sleeper && (m.Dozes || slices.Contains(s.Up, m.ID))
	}
	return &v
}

// SleepRisk says how a Body depends on members that sleep, and what would mend that. It is empty if the Body does not.
// It goes by who may hold and not by who does, so it is right from the moment of a join.
func SleepRisk(v *view.View) string {
	var wakeful, sleepers []string
	standby := false
	for i := range v.Members {
		if m := &v.Members[i]; m.MayHold() && v.Sleeps(m) {
			sleepers, standby = append(sleepers, m.Name), m.Stores()
		} else if m.MayHold() {
			wakeful = append(wakeful, m.Name)
		}
	}
	all, alone := english.WordSeries(sleepers, "and"), len(wakeful)+len(sleepers) < 3
	switch {
	case len(sleepers) == 0 || len(wakeful) >= 3:
		return ""
	case len(wakeful) == 0:
		return fmt.Sprintf("only %s may hold, so the Body stops while %s; let a member that stays on hold",
			all, english.PluralWord(len(sleepers), "it sleeps", "they sleep"))
	case v.KeepsOneSeat() && len(v.Holders.Voters) == 1:
		return ""
	case alone && standby && v.Storers() == 0:
		return fmt.Sprintf("%s holds alone, so the Body stops while it sleeps; offer storage on %s if that stays on, and add a third member", all, wakeful[0])
	case alone && (!standby || v.Settings.LaxRollCall || v.Settings.TrustReboots):
		return ""
	case alone:
		return fmt.Sprintf("if %s reboots while its standby %s sleeps, the Body stops until that wakes; "+
			"add two members that stay on, or run `bodyline set holders one`", wakeful[0], all)
	case len(wakeful) == 1:
		return fmt.Sprintf("only %s stays on, so the Body stops while %s sleep; add a member that stays on, and better two, as even small boards will do; "+
			"or run `bodyline set holders one`, which leaves the only current copy of the data on %[1]s", wakeful[0], all)
	}
	return fmt.Sprintf("only %s stay on, so while %s %s, a power cut or the loss of either stops the Body; add a third member that stays on, as even a small board will do",
		english.WordSeries(wakeful, "and"), all, english.PluralWord(len(sleepers), "sleeps", "sleep"))
}

package cli

import (
	"cmp"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/lang/kinds/history"
)

// parseBefore reads what query's times may be, or a time of day, which means its last occurrence.
func parseBefore(text string, now time.Time) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if clock, err := time.Parse("15:04", text); err == nil {
		at := time.Date(now.Year(), now.Month(), now.Day(), clock.Hour(), clock.Minute(), 0, 0, now.Location())
		if at.After(now) {
			at = at.AddDate(0, 0, -1)
		}
		return at, nil
	}
	millis, err := history.ParseTime("--before", text, now, now.Location())
	if err != nil {
		return time.Time{}, usagef("%v; a time of day such as 03:10 will do too", err)
	}
	return time.UnixMilli(millis), nil
}

func showTraces(p *page, name string, traces *api.Traces) {
	if traces == nil { // The host is of an earlier release.
		return
	}
	if len(traces.Values) > 0 || traces.Untraced > 0 {
		p.line("")
		p.line("What led to the values of %s:", name)
	}
	if traces.Untraced > 0 {
		p.line("")
		p.line("No trace is kept of the last %s. Values are not traced while they come too fast, or the Body is nearly full.", counted(int(traces.Untraced), "value", "values"))
	}
	showEach(p, traces.Values)
	if len(traces.Stops) > 0 {
		p.line("")
		p.line("Values that stopped or wait on the way:")
		showEach(p, traces.Stops)
	}
	if traces.Partial {
		p.line("")
		p.line("Only the components nearest to %s were searched for values that stopped.", name)
	}
}

func showEach(p *page, traces []api.Trace) {
	for _, t := range traces {
		p.line("")
		p.line("%s  %s", t.Time.Local().Format(time.DateTime), t.Summary)
		showSteps(p, t.Steps, t.Time.Local(), "")
	}
}

func showSteps(p *page, steps []api.TraceStep, end time.Time, indent string) {
	for _, s := range steps {
		if s.CauseNotKept {
			p.line("  \t\t%s…\twhat led to the next step is not kept", indent)
		}
		at, layout := s.Time.Local(), time.TimeOnly
		if at.Format(time.DateOnly) != end.Format(time.DateOnly) {
			layout = time.DateTime
		}
		p.line("  %s\t%s\t%s%s %s\t%s", at.Format(layout), cmp.Or(s.Host, "-"), indent, s.Kind, s.Component, s.Says)
		for _, side := range s.Sides {
			if showSteps(p, side.Steps, end, "  "+side.Name+": "); side.Steps == nil {
				p.line("  \t\t  %s: …\thow that came about is not kept", side.Name)
			}
		}
	}
}

package api

import (
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// explainAbsences says why each member that is down could not be dialled, if that costs the
// majority or will not mend by itself.
func explainAbsences(report *protocol.Status, b *host.Body) {
	if !slices.ContainsFunc(report.Members, func(m protocol.MemberStatus) bool { return !m.Up }) {
		return
	}
	problems := map[string]string{}
	for _, link := range b.Links() {
		problems[link.Key.String()] = link.Problem
	}
	var outdated []string
	for i := range report.Members {
		m := &report.Members[i]
		switch problem := problems[m.Key]; {
		case m.Up:
		case strings.HasSuffix(problem, transport.ErrOtherVersion.Error()):
			m.Problem, outdated = problem, append(outdated, m.Name)
		case !report.Majority:
			m.Problem = problem
		}
	}
	// The usual advice ends with recovery, which would leave a sound Body behind.
	if len(outdated) > 0 && report.Survives == 0 {
		report.Advice = "run one version of Bodyline here and on " + english.WordSeries(outdated, "and")
	}
}

package api

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// dials lists the host's links. That costs, so it is asked only when something is amiss.
type dials func() []transport.Link

// dialProblems says why each member that is down could not be dialled, and names those that run another version.
func dialProblems(s body.Status, links dials) (problems map[ledger.MemberID]string, outdated []string) {
	if len(s.Up) >= len(s.View.Members) {
		return nil, nil
	}
	problems = map[ledger.MemberID]string{}
	for _, link := range links() {
		if m := s.View.MemberByKey(link.Key); m != nil && !slices.Contains(s.Up, m.ID) {
			if problems[m.ID] = link.Problem; isOutdated(link.Problem) {
				outdated = append(outdated, m.Name)
			}
		}
	}
	slices.Sort(outdated)
	return problems, outdated
}

func isOutdated(problem string) bool {
	return strings.HasSuffix(problem, transport.ErrOtherVersion.Error())
}

// advise is margin, but for what only the links show. The usual advice ends with recovery, which would leave a sound Body behind.
func advise(s body.Status, links dials) (survives int, advice string) {
	if survives, advice = margin(s); survives > 0 || s.Forked || s.Split || len(s.Up) == len(s.View.Members) && len(s.Unfit) == 0 && s.Majority {
		return survives, advice
	}
	for _, link := range links() {
		if m := s.View.MemberByKey(link.Key); m != nil && link.Twin != "" {
			return 0, fmt.Sprintf("two running hosts have the key of %s, at %s and %s; stop the one that is a copy", m.Name, link.Seen, link.Twin)
		}
	}
	if _, outdated := dialProblems(s, links); len(outdated) > 0 {
		advice = "run one version of Bodyline here and on " + english.WordSeries(outdated, "and")
	}
	return survives, advice
}

// explainAbsences gives a member's problem if it costs the majority or will not mend by itself.
// A Body chooses its members' addresses, so only a caller who is trusted with the host's network learns how a dial went.
func explainAbsences(report *protocol.Status, s body.Status, links dials, trusted bool) {
	problems, _ := dialProblems(s, links)
	for i := range report.Members {
		m := &report.Members[i]
		if problem := problems[s.View.Members[i].ID]; !m.Up && (trusted && !report.Majority || isOutdated(problem)) {
			m.Problem = problem
		}
	}
}

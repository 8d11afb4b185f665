package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// dials is what the host's connections show.
type dials interface {
	// Links costs, so it is asked only when something is amiss.
	Links() []transport.Link
	Twins() []transport.Twin
}

const stopTheCopy = "stop the one that is a copy"

// copies describes each member that runs twice, and reports whether this host is being refused as one.
func copies(s body.Status, links dials) (found []string, spurned bool) {
	for _, twin := range links.Twins() {
		switch m, witness := s.View.MemberByKey(twin.Key), s.View.MemberByKey(twin.Witness); {
		case m == nil || witness == nil:
		case m.ID == s.Self.Member:
			found, spurned = append(found, fmt.Sprintf("two running hosts have the key of %s: this one, and another that came first", m.Name)), true
		default:
			found = append(found, fmt.Sprintf("two running hosts have the key of %s, at %s and %s", m.Name, twin.First, twin.Second))
		}
	}
	slices.Sort(found)
	return slices.Compact(found), spurned
}

// heedCopies corrects what a refused host makes of its isolation. To vouch there could lose saved values.
func heedCopies(s body.Status, links dials) body.Status {
	if _, spurned := copies(s, links); !spurned {
		return s
	}
	if !s.Majority {
		s.Reason = "members refuse this host, since they talk to another with its key"
	}
	if s.Vouchable && s.Disk != "" {
		s.Disk = "its data may be an old copy"
	}
	s.Vouchable = false
	return s
}

// dialProblems says why each member that is down could not be dialled, and names those that run another version.
func dialProblems(s body.Status, links dials) (problems map[view.MemberID]string, outdated []string) {
	if len(s.Up) >= len(s.View.Members) {
		return nil, nil
	}
	problems = map[view.MemberID]string{}
	for _, link := range links.Links() {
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
	if found, _ := copies(s, links); len(found) > 0 {
		return 0, found[0] + "; " + stopTheCopy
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

package report

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/news"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/hooktally"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// dials is what the host's connections show.
type dials interface {
	// Links costs, so it is asked only when something is amiss.
	Links() []transport.Link
	Twins() []transport.Twin
	BadTokens() []hooktally.Tally
	lines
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
	if s.Disk != "" {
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
func explainAbsences(report *api.Status, s body.Status, links dials, trusted bool) {
	if trusted {
		report.Troubles = append(report.Troubles, barred(s, links, true)...)
	}
	problems, _ := dialProblems(s, links)
	for i := range report.Members {
		m := &report.Members[i]
		if problem := problems[s.View.Members[i].ID]; !m.Up && (trusted && !report.Majority || isOutdated(problem)) {
			m.Problem = problem
		}
	}
}

// barred reports the members that this host may not dial, and that have not called it.
// It takes those with a name among their addresses, or those without, since only a caller who is trusted with the host's network may learn where a name leads.
func barred(s body.Status, links dials, named bool) (list []api.Trouble) {
	if len(s.Up) >= len(s.View.Members) && len(s.Via) == 0 {
		return nil
	}
	isName := func(addr string) bool {
		_, err := netip.ParseAddrPort(addr)
		return err != nil
	}
	all := links.Links()
	for _, m := range s.View.Members {
		isBarred := slices.ContainsFunc(all, func(l transport.Link) bool { return l.Key == m.Key && l.Barred })
		if isBarred && len(m.Addrs) > 0 && slices.ContainsFunc(m.Addrs, isName) == named {
			list = append(list, api.Trouble{
				Kind: api.Barred, Count: 1,
				Summary: fmt.Sprintf("this shared host may not look for %s at %s, and %[1]s has not called it", m.Name, news.OneLine(strings.Join(m.Addrs, ", "))),
				Advice:  fmt.Sprintf("start %s, or have this host's operator run `bodyline allow network ADDRESS --body %s`", m.Name, s.View.Body.Short()),
			})
		}
	}
	return list
}

package planner

import (
	"fmt"
	"slices"
	"strings"
)

// refusal says why c is not placed. A member that is silent may well be live, so it is named, and not counted as dead.
func (p *placer) refusal(c int) string {
	needs := p.Components[c].Needs
	reason, why := p.obstacle(c)
	var silent []string
	for _, member := range p.Silent {
		if !slices.ContainsFunc(needs, member.lacks) {
			silent = append(silent, member.Name)
		}
	}
	switch {
	case len(silent) > 0 && len(needs) > 0:
		reason = fmt.Sprintf("it needs %s, and the leader has no answer from %s", strings.Join(needs, ", "), strings.Join(silent, ", "))
	case len(silent) > 0:
		reason = "no member in reach can run it, and the leader has no answer from " + strings.Join(silent, ", ")
	}
	if len(why) > 0 {
		reason += " (" + strings.Join(why, "; ") + ")"
	}
	return reason
}

// obstacle names the first that rules out every candidate, and says what it is for each.
func (p *placer) obstacle(c int) (reason string, why []string) {
	component := &p.Components[c]
	if p.able[c] != 0 {
		var full []string
		for host := range p.able[c].each {
			full = append(full, fmt.Sprintf("%s holds %d", p.Candidates[host].Name, p.Candidates[host].Capacity))
		}
		return "every live member that can run it is at capacity", full
	}
	for _, need := range component.Needs {
		if why, unmet := p.unmet(need); unmet {
			return "no live member offers " + need, why
		}
	}
	var unable []Candidate
	var excused []string
	for _, candidate := range p.Candidates {
		switch {
		case slices.ContainsFunc(component.Needs, candidate.lacks):
			excused = append(excused, candidate.withdrawals(component.Needs)...)
		case candidate.Leaving:
			excused = append(excused, candidate.Name+" is leaving")
		default:
			unable = append(unable, candidate)
		}
	}
	switch {
	case len(unable) > 0 || len(component.Needs) == 0:
		return "no live member can run it", append(obstacles(component.Name, unable), excused...)
	default:
		return "no single live member offers all of " + strings.Join(component.Needs, ", "), excused
	}
}

// obstacles says why candidates cannot run a component. It gives each reason once, since a device
// that is away is usually away for all of them.
func obstacles(component string, unable []Candidate) (reasons []string) {
	names := map[string][]string{}
	for _, candidate := range unable {
		reason := candidate.Unable[component]
		if names[reason] == nil {
			reasons = append(reasons, reason)
		}
		names[reason] = append(names[reason], candidate.Name)
	}
	for i, reason := range reasons {
		reasons[i] = strings.Join(names[reason], ", ") + ": " + reason
	}
	return reasons
}

// unmet reports whether no live member can be offering need, and why.
func (p *placer) unmet(need string) (why []string, unmet bool) {
	for _, candidate := range p.Candidates {
		reason, withdrawn := candidate.Withdrawn[need]
		switch offered := !candidate.lacks(need); {
		case offered && !candidate.Leaving:
			return nil, false
		case offered:
			why = append(why, candidate.Name+" is leaving")
		case withdrawn:
			why = append(why, candidate.Name+" withdrew it: "+reason)
		}
	}
	// If a silent member offers only this of several needs, another is to blame.
	return why, len(why) > 0 || !slices.ContainsFunc(p.Silent, func(c Candidate) bool { return !c.lacks(need) })
}

// withdrawals says why a candidate does not meet some needs, if it would but for offers that it has withdrawn.
func (c Candidate) withdrawals(needs []string) (why []string) {
	for _, need := range needs {
		if reason, withdrawn := c.Withdrawn[need]; withdrawn {
			why = append(why, fmt.Sprintf("%s withdrew %s: %s", c.Name, need, reason))
		} else if c.lacks(need) {
			return nil
		}
	}
	return why
}

func (c Candidate) lacks(need string) bool { return !slices.Contains(c.Offers, need) }

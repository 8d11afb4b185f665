package planner

import (
	"fmt"
	"slices"
	"strings"
)

// refusal says why c is not placed, naming the first obstacle that rules out every candidate.
func (p *placer) refusal(c int) string {
	component := &p.Components[c]
	if p.able[c] != 0 {
		var full []string
		for host := range p.able[c].each {
			full = append(full, fmt.Sprintf("%s holds %d", p.Candidates[host].Name, p.Candidates[host].Capacity))
		}
		return "every live member that can run it is at capacity" + details(full)
	}
	for _, need := range component.Needs {
		if reason := p.unmet(need); reason != "" {
			return reason
		}
	}
	var unable, leaving []string
	for _, candidate := range p.Candidates {
		switch {
		case slices.ContainsFunc(component.Needs, candidate.lacks):
		case candidate.Leaving:
			leaving = append(leaving, candidate.Name+" is leaving")
		default:
			unable = append(unable, candidate.Name+": "+candidate.Unable[component.Name])
		}
	}
	switch {
	case len(unable) > 0 || len(component.Needs) == 0:
		return "no live member can run it" + details(append(unable, leaving...))
	default:
		return "no single live member offers all of " + strings.Join(component.Needs, ", ") + details(leaving)
	}
}

// unmet says why nobody offers need, or is empty if somebody does.
func (p *placer) unmet(need string) string {
	var why []string
	for _, candidate := range p.Candidates {
		reason, withdrawn := candidate.Withdrawn[need]
		switch offered := !candidate.lacks(need); {
		case offered && !candidate.Leaving:
			return ""
		case offered:
			why = append(why, candidate.Name+" is leaving")
		case withdrawn:
			why = append(why, candidate.Name+" withdrew it: "+reason)
		}
	}
	return "no live member offers " + need + details(why)
}

func (c Candidate) lacks(need string) bool { return !slices.Contains(c.Offers, need) }

func details(list []string) string {
	if len(list) == 0 {
		return ""
	}
	return " (" + strings.Join(list, "; ") + ")"
}

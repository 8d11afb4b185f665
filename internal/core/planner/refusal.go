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
	var unable []Candidate
	var leaving []string
	for _, candidate := range p.Candidates {
		switch {
		case slices.ContainsFunc(component.Needs, candidate.lacks):
		case candidate.Leaving:
			leaving = append(leaving, candidate.Name+" is leaving")
		default:
			unable = append(unable, candidate)
		}
	}
	switch {
	case len(unable) > 0 || len(component.Needs) == 0:
		return "no live member can run it" + details(append(obstacles(component.Name, unable), leaving...))
	default:
		return "no single live member offers all of " + strings.Join(component.Needs, ", ") + details(leaving)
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
	for _, late := range p.Late {
		if !late.lacks(need) {
			why = append(why, late.Name+" has not answered the leader")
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

package planner

import (
	"slices"
	"strings"
)

// Sole is some components that only one candidate can run, for one reason.
type Sole struct {
	Candidate  string   `json:"candidate"`
	Components []string `json:"components"`
	Why        string   `json:"why"`
}

// Soles lists what would be refused if one candidate were lost, leaving capacity aside. Previous says where each component runs.
func Soles(in Input) (soles []Sole) {
	places := map[[2]string]int{}
	for c, on := range in.Previous {
		component := &in.Components[c]
		if on == Refused || slices.Contains(in.Showable, c) {
			continue
		}
		var unable []Candidate
		elsewhere := false
		for i, other := range in.Candidates {
			if i == on || other.Leaving || slices.ContainsFunc(component.Needs, other.lacks) {
				continue
			}
			if _, cannot := other.Unable[component.Name]; !cannot {
				elsewhere = true
				break
			}
			unable = append(unable, other)
		}
		if elsewhere {
			continue
		}
		why := "no other member is in reach"
		if len(unable) > 0 {
			why = strings.Join(obstacles(component.Name, unable), "; ")
		} else if len(component.Needs) > 0 {
			why = "no other member in reach offers " + strings.Join(component.Needs, " and ")
		}
		key := [2]string{in.Candidates[on].Name, why}
		if _, listed := places[key]; !listed {
			places[key], soles = len(soles), append(soles, Sole{Candidate: key[0], Why: why})
		}
		sole := &soles[places[key]]
		sole.Components = append(sole.Components, component.Name)
	}
	return soles
}

package cli

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/api"
)

// namedStopping bounds the components that status names for one reason. Its JSON has them all.
const namedStopping = 8

// butWhatStops qualifies the count of holders that can be lost.
func butWhatStops(s *api.Status) string {
	switch {
	case s.StopsUnknown:
		return "; the leader has not said which components would stop"
	case slices.ContainsFunc(s.Members, func(m api.MemberStatus) bool { return m.Stops != nil }):
		return " with its data, but not with all its work: see what stops, below"
	}
	return ""
}

func showStops(p *page, s *api.Status) {
	heading := "\nWITHOUT\tTHIS STOPS"
	for _, m := range s.Members {
		for _, what := range stopsInWords(m.Stops) {
			if heading != "" {
				p.line(heading)
			}
			p.line("%s\t%s", m.Name, what)
			heading = ""
		}
	}
	if s.Address == nil && slices.ContainsFunc(s.Members, func(m api.MemberStatus) bool { return m.Stops != nil && m.Stops.MQTT }) {
		p.line("`bodyline set address` gives MQTT devices one address that follows a live host.")
	}
}

func stopsInWords(stops *api.Stops) (lines []string) {
	if stops == nil {
		return nil
	}
	if stops.Majority {
		lines = append(lines, "the majority, and so everything")
	}
	if stops.Address {
		lines = append(lines, "the Body's address")
	}
	if stops.MQTT {
		lines = append(lines, "MQTT, for the devices that connect to it")
	}
	for _, some := range stops.Components {
		names := list(some.Names[:min(len(some.Names), namedStopping)])
		if rest := len(some.Names) - namedStopping; rest > 0 {
			names += fmt.Sprintf(" and %d more", rest)
		}
		lines = append(lines, fmt.Sprintf("%s (%s)", names, some.Why))
	}
	return lines
}

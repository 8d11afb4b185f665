package history

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/workload"
)

func TestOnlyRoutesThatMustKeepTheirOrderAreExcused(t *testing.T) {
	// Each letter is a component, and X has no host.
	for program, want := range map[string]string{
		"aXo bo":               "bo",
		"aXmo apmo":            "",
		"aXmo apmo bmo":        "bmo",
		"aXmo apmo bpmo":       "",
		"aXmo apmo bpmo bo co": "co",
		"aXmo aXpmo bpmo":      "",
		"Xpmo bpmo":            "bpmo",
		"apmo aqmo":            "apmo aqmo",
	} {
		stages, names := map[string]*workload.Stage{}, strings.Fields(program)
		var routes []*workload.Route
		for _, name := range names {
			r := new(workload.Route)
			for i := range name {
				if stages[name[i:]] == nil {
					stages[name[i:]] = &workload.Stage{Component: int(name[i])}
				}
				r.Stages = append(r.Stages, stages[name[i:]])
			}
			routes = append(routes, r)
		}
		stops := stoppedRoutes(routes, func(s *workload.Stage) bool { return s.Component == 'X' })
		var flowing []string
		for i, r := range routes {
			if !stops[r] {
				flowing = append(flowing, names[i])
			}
		}
		if got := strings.Join(flowing, " "); got != want {
			t.Errorf("of %s, %q must flow; want %q", program, got, want)
		}
	}
}

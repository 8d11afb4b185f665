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
			routes = append(routes, routeOf(name, stages))
		}
		stops := stoppedRoutes(routes, func(s *workload.Stage) bool { return s.Component == 'X' }, anyConnection)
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

func TestOnlyASharedFoldExcusesAWaitBehindAnotherInput(t *testing.T) {
	// The photo a takes two paths to m, of which one has no host. The smoke b joins the other at j.
	for folds, excused := range map[string]bool{"": false, "j": true, "k": true, "p": false, "s": false, "m": false} {
		p, stages := &workload.Program{Components: make([]workload.Component, 'z')}, map[string]*workload.Stage{}
		for _, c := range folds {
			p.Components[c].Kind = workload.Fold
		}
		routes := []*workload.Route{routeOf("aXmo", stages), routeOf("apjkmo", stages), routeOf("bsjkmo", stages)}
		if StoppedRoutes(p, routes, func(s *workload.Stage) bool { return s.Component == 'X' })[routes[2]] != excused {
			t.Errorf("with a fold at %q, excused should be %v", folds, excused)
		}
	}
}

// routeOf has a component for each letter.
func routeOf(name string, stages map[string]*workload.Stage) *workload.Route {
	r := new(workload.Route)
	for i := range name {
		if stages[name[i:]] == nil {
			stages[name[i:]] = &workload.Stage{Component: int(name[i])}
		}
		r.Stages = append(r.Stages, stages[name[i:]])
	}
	return r
}

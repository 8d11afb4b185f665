package edge

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// journal/bugs/alerts-miss-large-outages.md
func TestAMarkedServerIsAtHome(t *testing.T) {
	s := body.Status{View: &view.View{Members: []view.Member{{ID: 1, Sleeper: true}, {ID: 2}}}, Self: view.Host{Member: 1}, Up: []view.MemberID{1}}
	for _, s.Stationary = range []bool{false, true} {
		if isAtHome(s) != s.Stationary {
			t.Errorf("stationary is %v, and being at home is not", s.Stationary)
		}
	}
}

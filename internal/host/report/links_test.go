package report

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// journal/bugs/reports-that-misled.md
func TestHoldersThatOnlyDialMeetAtARelay(t *testing.T) {
	s := household()
	s.Up, s.Majority = []view.MemberID{1, 2, 3, 4, 5}, true
	for i := range s.View.Members[1:] {
		s.View.Members[1+i].Addrs = nil
	}
	for relayed, want := range map[bool]int{false: 0, true: 2} {
		s.Reaches.Relayed = relayed
		if survives, _ := margin(s); survives != want {
			t.Errorf("relayed is %v, and %d losses are survived", relayed, survives)
		}
	}
}

package holders

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// journal/bugs/standby-copy-stops-the-home.md
func TestAPauseOutlastsTheAbsenceOfThoseWhoKnewItsReason(t *testing.T) {
	for name, c := range map[string]struct {
		share            int64
		decider          view.MemberID
		reviewed, paused bool
	}{
		"ample":                          {share: 1 << 30, reviewed: true},
		"a new leader":                   {share: 1 << 20, paused: true},
		"too small, and not yet greeted": {share: 1 << 20, reviewed: true, paused: true},
		"nobody is up to confirm it":     {decider: 1, reviewed: true, paused: true},
	} {
		v := &view.View{
			Members: []view.Member{
				{ID: 1, Name: "home", ReplicaID: 1},
				{ID: 2, Name: "coop", ReplicaID: 2, Remote: true, Blind: true, DiskShare: c.share, Decider: c.decider},
			},
			Holders: view.Holders{Voters: []uint64{1}, Learners: []uint64{2}},
		}
		s := new(Steward)
		if c.reviewed {
			review{s, &Facts{View: v, Stored: 8 << 20}}.chooseStandIns()
		}
		if s.Pauses(v, v.Member(2)) != c.paused {
			t.Errorf("%s: paused is not %v", name, c.paused)
		}
	}
}

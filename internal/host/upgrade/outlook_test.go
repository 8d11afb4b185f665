package upgrade

import (
	"testing"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// seen makes a Body as its first member sees it. A holder is H if fit, C if catching up and A if away, and m holds nothing.
func seen(members string, majority bool) sight {
	s := sight{Status: body.Status{View: &view.View{}, Self: view.Host{Member: 1}, Majority: majority}}
	for i, state := range members {
		m := view.Member{ID: view.MemberID(i + 1), Addrs: []string{"somewhere"}}
		if state != 'm' {
			m.ReplicaID = uint64(m.ID)
			s.View.Holders.Voters = append(s.View.Holders.Voters, m.ReplicaID)
		}
		if state != 'A' {
			s.Up = append(s.Up, m.ID)
		}
		if state == 'C' {
			s.Unfit = append(s.Unfit, m.ID)
		}
		s.View.Members = append(s.View.Members, m)
	}
	return s
}

func TestWhenABodyCanSpareAHost(t *testing.T) {
	for _, c := range []struct {
		members                              string
		majority, goingBack, obstacle, pause bool
	}{
		{members: "H", majority: true},
		{members: "HH", majority: true},
		{members: "HHH", majority: true},
		{members: "HHHHA", majority: true},
		{members: "mHHA", majority: true},
		{members: "HHA", majority: true, pause: true},
		{members: "HHA", majority: true, goingBack: true, pause: true},
		{members: "HHHAA", majority: true, pause: true},
		{members: "HHC", majority: true, obstacle: true},
		{members: "HAA", pause: true},
		{members: "HAA", goingBack: true},
	} {
		if obstacle, pause := seen(c.members, c.majority).hindrance(c.goingBack); (obstacle != "") != c.obstacle || (pause != "") != c.pause {
			t.Errorf("%+v gave %q and %q", c, obstacle, pause)
		}
	}
}

func TestOnlyANewTroubleThatNoAbsenceExplainsCounts(t *testing.T) {
	before := Outlook{Up: []view.MemberID{1, 2, 3}, Troubles: []api.TroubleKind{"old"}}
	for _, c := range []struct {
		members          string
		trouble          api.TroubleKind
		majority, counts bool
	}{{"HHH", "old", true, false}, {"HHH", "new", true, true}, {"HHA", "new", true, false}, {"HHH", "old", false, true}, {"HAA", "old", false, false}} {
		s := seen(c.members, c.majority)
		if s.troubles = []api.TroubleKind{c.trouble}; (s.trouble(before) != "") != c.counts {
			t.Errorf("%+v gave %q", c, s.trouble(before))
		}
	}
}

// journal/bugs/slow-uplink-stalls-home.md
func TestARemoteHolderThatFallsBehindFailsNoTrial(t *testing.T) {
	s := seen("HHC", true)
	before := Outlook{Up: s.Up}
	if s.troubles = []api.TroubleKind{record.Behind}; s.trouble(before) != "" {
		t.Errorf("the binary is blamed: %s", s.trouble(before))
	}
	if s.troubles = append(s.troubles, record.Overloaded); s.trouble(before) == "" {
		t.Error("the remote holder hides that senders are slowed")
	}
}

func TestAHolderThatAloneJoinsTheOthersCannotBeSpared(t *testing.T) {
	s := seen("HHH", true)
	s.View.Members[1].Addrs, s.View.Members[2].Addrs = nil, nil
	if obstacle, pause := s.hindrance(false); obstacle != "" || pause == "" {
		t.Errorf("it gave %q and %q", obstacle, pause)
	}
	s.Reaches.Relayed = true
	if obstacle, pause := s.hindrance(false); obstacle != "" || pause != "" {
		t.Errorf("with a relay, it gave %q and %q", obstacle, pause)
	}
}

// journal/bugs/upgrade-blames-own-restart.md
func TestAValueThatWaitsWhileAMemberIsAwayFailsNoTrial(t *testing.T) {
	for members, counts := range map[string]bool{"HHA": false, "HHH": true} {
		s := seen(members, true)
		s.troubles = []api.TroubleKind{record.Waiting}
		if trouble := s.trouble(Outlook{Up: s.Up}); (trouble != "") != counts {
			t.Errorf("%s gave %q", members, trouble)
		}
	}
}

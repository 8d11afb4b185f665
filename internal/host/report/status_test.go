package report

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/hooktally"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

func TestAHolderWithoutTheStateAddsNothingToTheLossesSurvived(t *testing.T) {
	v := &view.View{Holders: view.Holders{Voters: []uint64{1, 2, 3}}}
	s := body.Status{View: v, Majority: true}
	for i, name := range []string{"pi", "nas", "laptop"} {
		id := view.MemberID(i + 1)
		v.Members = append(v.Members, view.Member{ID: id, Name: name, ReplicaID: uint64(id), Offers: []string{view.Storage}, Addrs: []string{name}})
		s.Up = append(s.Up, id)
	}
	if survives, _ := margin(s); survives != 1 {
		t.Fatalf("three sound holders survive %d losses", survives)
	}
	s.Unfit = []view.MemberID{2}
	if survives, advice := margin(s); survives != 0 || !strings.Contains(advice, "nas") {
		t.Errorf("with one holder still copying, %d losses are survived, and the advice is %q", survives, advice)
	}
}

func TestHoldersThatMeetOnlyThroughAnotherDoNotSurviveItsLoss(t *testing.T) {
	s := household()
	s.Up, s.Majority = []view.MemberID{1, 2, 3, 4, 5}, true
	for _, c := range []struct {
		direct msg.IDSet
		want   int
	}{{"(1)", 0}, {"(1)(2)", 1}, {"(1)(2)(3)", 2}} {
		s.Reaches.Said = map[view.MemberID]msg.Reach{}
		for _, id := range s.Up {
			if !c.direct.Has(uint64(id)) {
				s.Reaches.Said[id] = msg.Reach{Direct: c.direct, Tunnelled: "(4)(5)"}
			}
		}
		if survives, advice := margin(s); survives != c.want || (survives == 0) != strings.Contains(advice, "only through a") {
			t.Errorf("with the hubs %s, %d losses are survived, and the advice is %q", c.direct, survives, advice)
		}
	}
}

// household is a Body of five holders that a's host sees without a majority.
func household() body.Status {
	v := &view.View{Holders: view.Holders{Voters: []uint64{1, 2, 3, 4, 5}}}
	for i, name := range []string{"a", "b", "c", "d", "e"} {
		v.Members = append(v.Members, view.Member{ID: view.MemberID(i + 1), Name: name, ReplicaID: uint64(i + 1), Addrs: []string{name}})
	}
	v.Plan.Roster = v.Roster()
	return body.Status{View: v, Up: []view.MemberID{1}}
}

func TestTheAdviceSaysHowManyHoldersToBringBack(t *testing.T) {
	s := household()
	for _, want := range []string{"bring back 2 of b, c, d and e;", "bring back c, d or e;"} {
		if _, advice := margin(s); !strings.HasPrefix(advice, want) {
			t.Errorf("with %d up, the advice is %q", len(s.Up), advice)
		}
		s.Up = append(s.Up, 2)
	}
}

func TestTheAdviceDoesNotRestOnANewMemberWhileALargeValueIsMissing(t *testing.T) {
	s := household()
	s.Up, s.Majority, s.Troubles = []view.MemberID{1, 2, 3}, true, record.Troubles{{Kind: record.Missing, Count: 1}}
	if _, advice := margin(s); !strings.HasPrefix(advice, "bring back d or e") || !strings.Contains(advice, "bodyline remove") {
		t.Errorf("the advice is %q", advice)
	}
}

// twins is a host with no links.
type twins []transport.Twin

func (twins) RelayProblem(relay.Relay) error { return nil }
func (twins) Links() []transport.Link        { return nil }
func (t twins) Twins() []transport.Twin      { return t }

func (twins) BadTokens() []hooktally.Tally { return nil }

func TestAWipedHolderIsListedUntilItIsReplaced(t *testing.T) {
	s := household()
	s.View.Members[1].ReplicaID, s.View.Holders.Learners = 9, []uint64{9}
	if report := Describe(s, twins(nil), nil); strings.Join(report.Holders, "") != "abcde" || report.Members[1].Disk != "being refilled" {
		t.Errorf("the holders are %v, and b is %+v", report.Holders, report.Members[1])
	}
}

func TestTheAdviceAfterAStartNamesAWayOut(t *testing.T) {
	for want, arrange := range map[string]func(*body.Status, *twins){
		"choose the history":      func(s *body.Status, _ *twins) { s.Forked = true },
		"or run `bodyline vouch`": func(s *body.Status, _ *twins) { s.Up, s.Unfit, s.Vouchable = s.Up[:3], s.Up[:3], true },
		"no majority is left":     func(s *body.Status, _ *twins) { s.Unfit = s.Up[:3] },
		"at 10.0.0.1 and 10.0.0.2; s": func(s *body.Status, l *twins) {
			s.View.Members[1].Key = ident.Key{2}
			s.Unfit, *l = s.Up[:2], twins{{Key: s.View.Members[1].Key, Witness: s.View.Members[0].Key, First: "10.0.0.1", Second: "10.0.0.2"}}
		},
	} {
		s, found := household(), twins(nil)
		s.Up = []view.MemberID{1, 2, 3, 4, 5}
		arrange(&s, &found)
		if _, advice := advise(s, found); !strings.Contains(advice, want) {
			t.Errorf("the advice is %q, and lacks %q", advice, want)
		}
	}
}

func TestAPlanThatLacksOnlyAnIdleMemberLags(t *testing.T) {
	s := household()
	for i := range s.View.Members {
		s.View.Members[i].Offers = []string{view.Storage}
	}
	s.Majority, s.Up = true, []view.MemberID{1, 2, 3}
	s.View.Plan.Hosts = []view.Host{{Member: 1}, {Member: 2}, {Member: 4}}
	for place, lags := range map[byte]bool{1: true, 3: false} {
		if s.View.Plan.Placement = []byte{place}; settled(s, false) || settled(s, true) != lags {
			t.Errorf("with the work on host %d of the plan, it only lags: %v", place, !lags)
		}
	}
}

package api

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ledger"
)

func TestAHolderWithoutTheStateAddsNothingToTheLossesSurvived(t *testing.T) {
	view := &ledger.View{Holders: ledger.Holders{Voters: []uint64{1, 2, 3}}}
	s := body.Status{View: view, Majority: true}
	for i, name := range []string{"pi", "nas", "laptop"} {
		id := ledger.MemberID(i + 1)
		view.Members = append(view.Members, ledger.Member{ID: id, Name: name, Seat: uint64(id), Offers: []string{ledger.Storage}, Addrs: []string{name}})
		s.Up = append(s.Up, id)
	}
	if survives, _ := margin(s); survives != 1 {
		t.Fatalf("three sound holders survive %d losses", survives)
	}
	s.Unfit = []ledger.MemberID{2}
	if survives, advice := margin(s); survives != 0 || !strings.Contains(advice, "nas") {
		t.Errorf("with one holder still copying, %d losses are survived, and the advice is %q", survives, advice)
	}
}

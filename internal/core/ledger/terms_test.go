package ledger

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestAPlaceInAnotherHistoryIsContradicted(t *testing.T) {
	r := newRig(t)
	r.View.Plan.Leader = r.host.Member
	ended := r.Place()
	r.Apply(r.Index+1, 5, nil, nil)
	if err := r.BeginCheckpoint().Write(r.disk); err != nil || ended.Leader != r.host.Boot {
		t.Fatal(ended, err)
	}
	reopened, err := Open(r.disk, 0)
	if err != nil {
		t.Fatal(err)
	}
	for place, want := range map[view.Place]bool{
		ended: false,
		{Index: ended.Index - 1, Term: ended.Term, Leader: 0}:   false,
		{Index: ended.Index + 9, Term: 5, Leader: 8}:            false,
		{Index: ended.Index, Term: 6, Leader: 8}:                false,
		{Index: ended.Index + 1, Term: 2, Leader: ended.Leader}: true,
		{Index: ended.Index, Term: 2, Leader: ended.Leader + 1}: true,
		{Index: ended.Index + 1, Term: 3, Leader: ended.Leader}: true,
	} {
		if got := reopened.Contradicts(place); got != want {
			t.Errorf("%+v is contradicted: %v", place, got)
		}
	}
	if err := reopened.Refound(record.Found{Founder: view.Member{Name: "b", Offers: []string{view.Storage}}}, 2); err != nil {
		t.Fatal(err)
	}
	if kept := reopened.all(folder{kind: termKeys}); len(kept) > 0 {
		t.Errorf("a new Body keeps %d of its ancestor's terms", len(kept))
	}
}

package ledger

import "testing"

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
	for place, want := range map[Place]bool{
		ended:                              false,
		{ended.Index - 1, ended.Term, 0}:   false,
		{ended.Index + 9, 5, 8}:            false,
		{ended.Index, 6, 8}:                false,
		{ended.Index + 1, 2, ended.Leader}: true,
		{ended.Index, 2, ended.Leader + 1}: true,
		{ended.Index + 1, 3, ended.Leader}: true,
	} {
		if got := reopened.Contradicts(place); got != want {
			t.Errorf("%+v is contradicted: %v", place, got)
		}
	}
	if err := reopened.Refound(Found{Founder: Member{Name: "b", Offers: []string{Storage}}}, 2); err != nil {
		t.Fatal(err)
	}
	if kept := reopened.all(folder{kind: termKeys}); len(kept) > 0 {
		t.Errorf("a new Body keeps %d of its ancestor's terms", len(kept))
	}
}

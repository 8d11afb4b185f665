package limits

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// journal/bugs/history-cap-rises.md
func TestHistoriesStayCappedWhileTheShortHolderRestarts(t *testing.T) {
	v := &view.View{Holders: view.Holders{Voters: []uint64{1, 2, 3}}, Members: []view.Member{
		{ID: 1, Name: "a", ReplicaID: 1}, {ID: 2, Name: "b", ReplicaID: 2}, {ID: 3, Name: "c", ReplicaID: 3},
	}}
	s := Storage{stored: 9 << 20, histories: 9 << 20}
	for _, member := range v.Members {
		s.Disks = append(s.Disks, Disk{Host: view.Host{Member: member.ID}, ReplicaID: member.ReplicaID})
	}
	s.Disks[2].Room = 10 << 20
	if s.limit = s.leastLimit(v); s.CappedBy() != "c" {
		t.Fatalf("a nearly full disk gives the limit %+v", s.limit)
	}
	for i := range v.Members {
		v.Members[i].Cramped = s.Cramped(&v.Members[i])
	}
	s.Disks = s.Disks[:2]
	if s.limit = s.leastLimit(v); s.CappedBy() != "c" {
		t.Error("the cap is lifted, though c has no more room than before")
	}
	if s.limit.own() != view.DefaultLimitBytes {
		t.Errorf("a disk that is away limits the rest of the Body to %d bytes", s.limit.own())
	}
	v.Members[2].ReplicaID = 0
	if s.limit = s.leastLimit(v); s.CappedBy() != "" || s.Cramped(&v.Members[2]) {
		t.Error("the cap stays, though c keeps no copy any more")
	}
}

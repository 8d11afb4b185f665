package limits

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// journal/bugs/history-drops-for-room.md
func TestHistoriesOutgrowOnlyADiskThatAMajorityCanDoWithout(t *testing.T) {
	v := &view.View{Holders: view.Holders{Voters: []uint64{1, 2, 3}}, Members: []view.Member{
		{ID: 1, Name: "a", ReplicaID: 1}, {ID: 2, Name: "b", ReplicaID: 2}, {ID: 3, Name: "c", ReplicaID: 3},
	}}
	s := Storage{stored: 9 << 20, exempt: 9 << 20}
	for _, member := range v.Members {
		s.Disks = append(s.Disks, Disk{Host: view.Host{Member: member.ID}, ReplicaID: member.ReplicaID})
	}
	s.Disks[2].Room = 10 << 20
	if s.limit = s.leastLimit(v); s.CappedBy() != "c" {
		t.Fatalf("a nearly full disk gives the limit %+v", s.limit)
	}
	s.stored, s.exempt = 20<<20, 20<<20
	s.noteLevel(s.stored)
	if s.limit = s.leastLimit(v); s.Full() || s.limit.own() != passingBytes {
		t.Errorf("one short disk gives the limit %+v", s.limit)
	}
	away := s
	away.Disks = s.Disks[:2]
	if own := away.leastLimit(v).own(); own != view.DefaultLimitBytes {
		t.Errorf("a disk that is away limits the rest of the Body to %d bytes", own)
	}
	s.Disks[1].Room = 15 << 20
	if s.limit = s.leastLimit(v); !s.Full() || s.CappedBy() != "b" {
		t.Errorf("two short disks give the limit %+v", s.limit)
	}
	s.Disks[1].Room, s.Disks[0].Share = 0, 15<<20
	if s.limit = s.leastLimit(v); !s.Full() || s.CappedBy() != "a" {
		t.Errorf("an allowance gives the limit %+v", s.limit)
	}
}

// journal/bugs/sealed-copy-outgrows-its-disk.md
func TestABlindHoldersAllowanceLeavesRoomForTwoBases(t *testing.T) {
	v := &view.View{Members: []view.Member{
		{ID: 1, Name: "a", ReplicaID: 1, DiskShare: 100 << 20}, {ID: 2, Name: "coop", ReplicaID: 2, DiskShare: 160 << 20, Blind: true},
	}, Holders: view.Holders{Voters: []uint64{1, 2}}}
	if least := new(Storage).leastLimit(v); least.bytes != 50<<20 || least.by != "coop" {
		t.Errorf("the limit is %+v", least)
	}
	v.Holders = view.Holders{Voters: []uint64{1}, Learners: []uint64{2}}
	if least := new(Storage).leastLimit(v); least.by != "a" {
		t.Errorf("without a seat, the limit is %+v", least)
	}
	v.Settings.Holders = view.OneSeat
	if least := new(Storage).leastLimit(v); least.bytes != 50<<20 {
		t.Errorf("as the standby of one holder, the limit is %+v", least)
	}
}

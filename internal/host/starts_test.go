package host

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// starter is a member that keeps its place until it is told to finish.
type starter struct {
	urgency atomic.Int32
	finish  atomic.Pointer[func()]
}

func (s *starts) add(u urgency) *starter {
	m := new(starter)
	m.urgency.Store(int32(u))
	go func() { m.finish.Store(new(s.await(func() urgency { return urgency(m.urgency.Load()) }))) }()
	synctest.Wait()
	return m
}

func (m *starter) began() bool {
	synctest.Wait()
	return m.finish.Load() != nil
}

func (m *starter) end() { (*m.finish.Load())() }

func TestMembersStartInTheOrderInWhichTheirBodiesNeedThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &starts{free: 2}
		first, second := s.add(wanted), s.add(wanted)
		idle, relieved, holder, sensor := s.add(spared), s.add(wanted), s.add(wanted), s.add(awaited)
		relieved.urgency.Store(int32(spared)) // Its other holders have connected meanwhile.
		if first.end(); !sensor.began() || holder.began() {
			t.Fatal("the only host of a device was not next")
		}
		if sensor.end(); !holder.began() {
			t.Fatal("the holder that completes a majority was not next")
		}
		if second.end(); idle.began() || relieved.began() {
			t.Fatal("a member that nobody needs took the last place")
		}
		if holder.end(); !idle.began() || relieved.began() {
			t.Fatal("the others do not follow in turn")
		}
		relieved.urgency.Store(int32(awaited))
		if s.review(); !relieved.began() {
			t.Fatal("a client waits for a member that nobody needs")
		}
	})
}

func TestAMemberIsPutOffOnlyIfItsBodyWorksWithoutIt(t *testing.T) {
	v := &view.View{Holders: view.Holders{Voters: []uint64{1, 2, 3}}, Members: []view.Member{
		{ID: 1, Key: ident.Key{1}, ReplicaID: 1, Offers: []string{"display"}},
		{ID: 2, Key: ident.Key{2}, ReplicaID: 2},
		{ID: 3, Key: ident.Key{3}, ReplicaID: 3, Remote: true},
		{ID: 4, Key: ident.Key{4}, ReplicaID: 4, Offers: []string{"display"}},
	}}
	for name, c := range map[string]struct {
		self  byte
		there []byte
		want  bool
	}{
		"all are there":               {1, []byte{2, 3, 4}, true},
		"nobody has connected yet":    {1, nil, false},
		"a standby makes no majority": {1, []byte{2, 4}, false},
		"the other display is away":   {1, []byte{2, 3}, false},
		"a remote holder":             {3, []byte{1, 2, 4}, false},
	} {
		if got := spares(v, ident.Key{c.self}, func(key ident.Key) bool { return slices.Contains(c.there, key[0]) }); got != c.want {
			t.Errorf("%s: the member is put off: %v", name, got)
		}
	}
}

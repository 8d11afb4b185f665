package holders

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAJoinerThatDeclinesDoesNotCountForARemoval(t *testing.T) {
	testkit.Long(t)
	a, _, c := HoldersWithSums(t)
	c.Kill()
	board := NewDevice(t, "board")
	board.Do("join", a.Invite(), "--name", "board", "--hold=false", "--listen", board.Listen)
	Expect(t, 1, "accept the shrink", "", "remove", "c", "--dir", a.Dir, "--timeout", "5s")
}

func TestASleeperAcceptsAHostThatWasRemovedAndJoinedAgain(t *testing.T) {
	testkit.Long(t)
	a, sleeper, x := HoldersWithSums(t)
	b := NewDevice(t, "b2").Join(a, "storage")
	a.Do("remove", x.Name)
	sleeper.Await("the removal", func(s bodyline.Status) bool { return s.Settled && len(s.Members) == 3 })
	x.Host.Stop()
	sleeper.Host.Stop()

	x.Do("join", a.Invite(), "--name", x.Name, "--offer", "storage,sensor,display")
	x.Run()
	a.Do("remove", b.Name)
	x.Await("its seat", func(s bodyline.Status) bool { return len(s.Members) == 3 && slices.Contains(s.Holders, x.Name) })
	a.Kill()
	b.Kill()
	sleeper.Run().Await("a majority", HasMajority)
	ReceiveSums(t, x.Dir, 1, 3)
}

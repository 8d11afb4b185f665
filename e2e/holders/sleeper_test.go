package holders

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// The sleeper and the newcomer are two of the three holders, and have never met.
func TestAHolderThatMissedAJoinMakesAMajorityWithTheNewcomer(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	common := NewDevice(t, "common").Found("storage,sensor")
	old := NewDevice(t, "old").Join(common, "storage")
	sleeper := NewDevice(t, "sleeper").Join(common, "storage,display")
	common.Do("deploy", Sums)
	sleeper.Await("three holders", func(s bodyline.Status) bool { return s.Settled && len(s.Holders) == 3 })
	SendNumbers(t, common.Dir, 1, 3)
	sleeper.Kill()

	// With a holder already retiring, that is the one that the newcomer replaces, however long this takes.
	newcomer := NewDevice(t, "newcomer")
	newcomer.Enrol(common.Invite(), "storage,sensor")
	removal := Start(t, "remove", "old", "--dir", common.Dir)
	common.Await("old retiring", func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Retiring })
	})
	newcomer.Run().Await("the swap", func(s bodyline.Status) bool {
		return len(s.Members) == 3 && slices.Equal(slices.Sorted(slices.Values(s.Holders)), []string{"common", "newcomer", "sleeper"})
	})
	removal.Wait()
	SendNumbers(t, newcomer.Dir, 4, 6)
	old.Kill()
	common.Kill()

	sleeper.Run()
	returned := time.Now()
	newcomer.Await("the screen placed", func(s bodyline.Status) bool { return s.Majority && s.Placement["screen"] == "sleeper" })
	took := time.Since(returned)
	t.Logf("the Body resumed %v after the sleeper's return", took)
	if took > 5*time.Second {
		t.Error("that breaks the promise of 5 s")
	}
	SendNumbers(t, newcomer.Dir, 7, 9)
	ReceiveSums(t, sleeper.Dir, 1, 9)
}

// The last host's inviter was itself a stranger to the sleeper, and each host asks twice to join.
func TestAMemberThatSleptWhileAllOthersWereReplacedIsFound(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	current := NewDevice(t, "first").Found("storage")
	sleeper := NewDevice(t, "sleeper").Join(current, "sensor,display")
	current.Do("deploy", Sums)
	current.AwaitUp("sleeper")
	sleeper.Kill()

	for _, name := range []string{"second", "third", "fourth"} {
		next, code := NewDevice(t, name), current.Invite()
		next.Enrol(code, "storage")
		next.Enrol(code, "storage")
		next.Run().Await("a replica", func(s bodyline.Status) bool { return slices.Contains(s.Standbys, name) })
		next.Do("remove", current.Name)
		current.Kill()
		current = next
	}
	// What a host can prove outlasts its restart.
	current.Kill()
	current.Run()

	sleeper.Run().AwaitUp("fourth")
	current.Do("keep", "sleeper") // A removed member had let it in.
	current.Await("its components", func(s bodyline.Status) bool { return s.Placement["numbers"] == "sleeper" })
	SendNumbers(t, current.Dir, 1, 3)
	ReceiveSums(t, sleeper.Dir, 1, 3)
}

// Nobody can dial the sleeper, and it knows only the address of a host that is gone.
func TestADialOutMemberThatMissedEveryJoinFindsTheNewcomer(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for _, inherits := range []bool{true, false} {
		first := NewDevice(t, "first").Found("storage")
		sleeper := NewDevice(t, "sleeper")
		sleeper.Listen = "none"
		sleeper.Join(first, "sensor,display")
		first.Do("deploy", Sums)
		first.AwaitUp("sleeper")
		sleeper.Kill()

		second := NewDevice(t, "second").Join(first, "storage")
		second.Await("a replica", func(s bodyline.Status) bool {
			return slices.Contains(s.Standbys, "second") || slices.Contains(s.Holders, "second")
		})
		second.Do("remove", "first", "--keep", "sleeper")
		first.Kill()
		if inherits {
			second.Kill()
			second.Listen = first.Listen
			second.Run("--listen", first.Listen)
		}
		if sleeper.Run(); !inherits {
			sleeper.Do("locate", "first", second.Listen)
		}
		sleeper.AwaitUp("second")
		SendNumbers(t, second.Dir, 1, 3)
		ReceiveSums(t, sleeper.Dir, 1, 3)
	}
}

// Each newcomer is let in by the one before, so the last one's proof takes two pages.
func TestAMemberThatSleptThroughSeventyJoinsIsFound(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	current := NewDevice(t, "first").Found("storage")
	sleeper := NewDevice(t, "sleeper").Join(current, "display")
	current.AwaitUp("sleeper")
	sleeper.Kill()
	for n := range 70 {
		next := NewDevice(t, fmt.Sprint("heir", n)).Join(current, "storage")
		next.AwaitUp(current.Name)
		next.Do("remove", current.Name, "--keep-tokens")
		current.Kill()
		current = next
	}
	sleeper.Run().AwaitUp(current.Name)
}

package main

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
)

// The sleeper and the newcomer are two of the three holders, and have never met.
func TestAHolderThatMissedAJoinMakesAMajorityWithTheNewcomer(t *testing.T) {
	t.Parallel()
	common := newDevice(t, "common").found("storage,sensor")
	old := newDevice(t, "old").join(common, "storage")
	sleeper := newDevice(t, "sleeper").join(common, "storage,display")
	common.do("deploy", sums)
	sleeper.await("three holders", func(s bodyline.Status) bool { return s.Settled && len(s.Holders) == 3 })
	sendNumbers(t, common.dir, 1, 3)
	sleeper.kill()

	// With a holder already retiring, that is the one that the newcomer replaces, however long this takes.
	newcomer := newDevice(t, "newcomer")
	newcomer.enrol(common.invite(), "storage,sensor")
	removal := start(t, "remove", "old", "--dir", common.dir)
	common.await("old retiring", func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Retiring })
	})
	newcomer.run().await("the swap", func(s bodyline.Status) bool {
		return len(s.Members) == 3 && slices.Equal(slices.Sorted(slices.Values(s.Holders)), []string{"common", "newcomer", "sleeper"})
	})
	removal.wait()
	sendNumbers(t, newcomer.dir, 4, 6)
	old.kill()
	common.kill()

	sleeper.run()
	returned := time.Now()
	newcomer.await("the screen placed", func(s bodyline.Status) bool { return s.Majority && s.Placement["screen"] == "sleeper" })
	took := time.Since(returned)
	t.Logf("the Body resumed %v after the sleeper's return", took)
	if took > 5*time.Second {
		t.Error("that breaks the promise of 5 s")
	}
	sendNumbers(t, newcomer.dir, 7, 9)
	receiveSums(t, sleeper.dir, 1, 9)
}

// The last host's inviter was itself a stranger to the sleeper, and each host asks twice to join.
func TestAMemberThatSleptWhileAllOthersWereReplacedIsFound(t *testing.T) {
	t.Parallel()
	current := newDevice(t, "first").found("storage")
	sleeper := newDevice(t, "sleeper").join(current, "sensor,display")
	current.do("deploy", sums)
	current.awaitUp("sleeper")
	sleeper.kill()

	for _, name := range []string{"second", "third", "fourth"} {
		next, code := newDevice(t, name), current.invite()
		next.enrol(code, "storage")
		next.enrol(code, "storage")
		next.run().await("a replica", func(s bodyline.Status) bool { return slices.Contains(s.Standbys, name) })
		next.do("remove", current.name)
		current.kill()
		current = next
	}
	// What a host can prove outlasts its restart.
	current.kill()
	current.run()

	sleeper.run().awaitUp("fourth")
	current.do("keep", "sleeper") // A removed member had let it in.
	current.await("its components", func(s bodyline.Status) bool { return s.Placement["numbers"] == "sleeper" })
	sendNumbers(t, current.dir, 1, 3)
	receiveSums(t, sleeper.dir, 1, 3)
}

// Nobody can dial the sleeper, and it knows only the address of a host that is gone.
func TestADialOutMemberThatMissedEveryJoinFindsTheNewcomer(t *testing.T) {
	t.Parallel()
	for _, inherits := range []bool{true, false} {
		first := newDevice(t, "first").found("storage")
		sleeper := newDevice(t, "sleeper")
		sleeper.listen = "none"
		sleeper.join(first, "sensor,display")
		first.do("deploy", sums)
		first.awaitUp("sleeper")
		sleeper.kill()

		second := newDevice(t, "second").join(first, "storage")
		second.await("a replica", func(s bodyline.Status) bool {
			return slices.Contains(s.Standbys, "second") || slices.Contains(s.Holders, "second")
		})
		second.do("remove", "first", "--keep", "sleeper")
		first.kill()
		if inherits {
			second.kill()
			second.listen = first.listen
			second.run("--listen", first.listen)
		}
		if sleeper.run(); !inherits {
			sleeper.do("locate", "first", second.listen)
		}
		sleeper.awaitUp("second")
		sendNumbers(t, second.dir, 1, 3)
		receiveSums(t, sleeper.dir, 1, 3)
	}
}

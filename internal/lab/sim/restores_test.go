package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/sealed-positions.md.
func TestTheSealedCopyRestoresAtEveryMoment(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 8, func(seed uint64) Result { return Run(Config{Seed: seed, Story: RestoreStory}) })
}

// See journal/bugs/resumed-blob-starves.md.
func TestALargeValueThatARestartBrokeOffIsNotPassedForEver(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{59, 97} {
		requirePass(t, Run(Config{Seed: seed, Story: RestoreStory}), seed)
	}
}

// returnBehindTheLog has the holder miss more than the log keeps, and come back just as a holder at home is lost.
func returnBehindTheLog(victim func(*world) *machine) func(uint64) Result {
	return func(seed uint64) Result {
		return runRestores(Config{Seed: seed}, func(r *restorer) {
			back := r.kill(r.remote)
			r.wait(3 * time.Minute)
			defer r.kill(victim(r.world))()
			back()
			saved := false
			r.command(record.Command{Label: map[string]string{"after": "the return"}}, func(record.Result) { saved = true })
			for deadline := r.now + 20*time.Second; !saved && r.now < deadline; r.wait(100 * ms) {
				r.check()
			}
			if !saved {
				r.fail("nothing is saved with the remote holder")
			}
		})
	}
}

func TestAHolderThatIsBehindTheLogStaysWholeWhileSavesWaitForIt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	requireSeeds(t, 2, returnBehindTheLog(func(w *world) *machine {
		return filter(w.members(), func(m *machine) bool { return !m.remote && m != w.leader() })[0]
	}))
}

// See journal/bugs/new-leader-sends-a-bare-base.md.
func TestAHolderThatIsBehindTheLogStaysWholeWhileANewLeaderWaitsForIt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	requireSeeds(t, 2, returnBehindTheLog((*world).leader))
}

// See journal/bugs/moved-disk-gives-no-sealed-copy.md.
func TestAMovedDiskStaysWholeWhileItIsRefilled(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	requireSeeds(t, 2, func(seed uint64) Result {
		return runRestores(Config{Seed: seed}, func(r *restorer) {
			r.wait(5 * time.Second)
			had := r.newest.MemberByKey(r.remote.key).ReplicaID
			back := r.harm("moved disk", r.remote, false, func() { r.remote.drive.lineage.Copied++ })
			r.wait(5 * time.Second)
			back()
			for deadline := r.now + 10*time.Second; r.now < deadline; r.wait(100 * ms) {
				r.check()
			}
			v := r.leader().process.member.View()
			if has := v.MemberByKey(r.remote.key).ReplicaID; has == had || !v.Holders.Votes(has) {
				r.fail("the disk has not been refilled")
			}
		})
	})
}

package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/host/loop"
)

// numbered is the work of a share, in the order of all.
type numbered struct{ share, n uint64 }

// groupsOf queues jobs on a committer that is busy, and returns the groups that it then takes.
func groupsOf(jobs []job[numbered]) (groups [][]job[numbered]) {
	c := &committer[numbered]{running: true, shareOf: func(w numbered) uint64 { return w.share }}
	for n, j := range jobs {
		j.work.n, j.done = uint64(n), func(error) {}
		c.enqueue(j)
	}
	for c.takeGroup() {
		groups, c.group = append(groups, c.group), nil
	}
	return groups
}

func TestALightSharePassesOthersThatCatchUp(t *testing.T) {
	var jobs []job[numbered]
	for n := range uint64(200) {
		jobs = append(jobs, job[numbered]{work: numbered{share: 1 + n%20}, size: 256 << 10})
	}
	if first := groupsOf(jobs)[0]; len(first) != groupBytes/(256<<10) {
		t.Errorf("bulk alone goes %d jobs at a time", len(first))
	}
	// The longer the queue, the more of it goes with the light job.
	for queued, taken := range map[int]int{4: 2, 12: 6, 200: 14} {
		first := groupsOf(append(jobs[:queued:queued], job[numbered]{size: 30 << 10}))[0]
		if last := first[len(first)-1]; len(first) != taken+1 || last.work.share != 0 {
			t.Errorf("behind %d jobs, the first group has %d, and ends with %v", queued, len(first), last.work)
		}
	}
}

func TestEachShareKeepsItsOrderAndNothingPassesABarrier(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		jobs := make([]job[numbered], 60)
		for i := range jobs {
			if jobs[i].barrier = random.IntN(20) == 0; !jobs[i].barrier {
				jobs[i].work.share, jobs[i].size = random.Uint64N(15), 1<<random.IntN(23)
			}
		}
		taken := slices.Concat(groupsOf(jobs)...)
		for i, j := range taken {
			if slices.ContainsFunc(taken[i:], func(later job[numbered]) bool {
				return later.work.n < j.work.n && (j.barrier || !later.barrier && later.work.share == j.work.share)
			}) {
				t.Fatalf("seed %d: job %d is early", seed, j.work.n)
			}
		}
		if len(taken) != len(jobs) {
			t.Fatalf("seed %d: %d jobs are taken", seed, len(taken))
		}
	}
}

func TestWorkIsCommittedInOrderWhileAKeptGoroutineLeaves(t *testing.T) {
	const jobs = 200
	var committed, want []int
	c := &committer[int]{commit: func(work []int) error {
		committed = append(committed, work...)
		return nil
	}}
	leave := c.keepGoroutine()
	for n := range jobs {
		want = append(want, n)
		if c.submit(n, 1, func(error) {}); n == jobs/2 {
			leave()
		} else if n%10 == 5 {
			c.flush()
		}
	}
	leave()
	if c.flush(); !slices.Equal(committed, want) {
		t.Errorf("committed %v", committed)
	}
}

func TestWorkBehindALargeGroupWaitsForNoPassOfTheLoop(t *testing.T) {
	l := loop.New()
	defer l.Close()
	var aside []bool
	c, finished := &committer[int]{}, make(chan struct{})
	task, leave := c.moveTo(l)
	defer leave()
	c.commit = func(work []int) error {
		if aside = append(aside, task.IsAside()); work[0] == 0 {
			c.submit(1, 1, func(error) { close(finished) })
		}
		return nil
	}
	c.submit(0, maxDirectFrame, func(error) {})
	if <-finished; !slices.Equal(aside, []bool{true, true}) {
		t.Errorf("whether each group was committed off the loop: %v", aside)
	}
}

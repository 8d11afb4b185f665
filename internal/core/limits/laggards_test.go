package limits

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"

	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/replica"
)

func TestAHolderSetsThePaceBeforeItsLogIsTrimmed(t *testing.T) {
	const horizon, step = 600 * time.Millisecond, 50 * time.Millisecond
	var kept, returned holderPace
	kept.review(0, 1, false, step, horizon)
	if kept.review(0, 900, true, 2*step, horizon); !kept.far {
		t.Error("a holder that a flood has left far behind sets no pace until it is late")
	}
	if kept.review(0, 900, true, step+stuckHorizons*horizon, horizon); kept.far {
		t.Error("one that is stuck sets the pace")
	}
	returned.target = 900
	if returned.review(10, 900, true, step, horizon); returned.far {
		t.Error("one that has never kept up sets the pace")
	}
	if tuning := (local.Tuning{}).WithDefaults(); tuning.KeptLogBytes < replica.LagBytes+2*tuning.FlightBytes {
		t.Errorf("%d bytes of log leave no room for what is under way by then", tuning.KeptLogBytes)
	}
}

func kibPerEntry(after, upTo uint64) int64 { return int64(upTo-after) << 10 }

func TestAHolderFarBehindSlowsAFloodButNotATrickle(t *testing.T) {
	var pace Pace
	f := Replication{FarBytes: 1 << 20, Replicas: []Replica{{ID: 2, Follows: true, Name: "shed"}}}
	for _, f.Saved = range []uint64{0, 2000} {
		f.Now = pace.Due()
		pace.Review(f, kibPerEntry)
	}
	if flood, few := pace.Slowed(1, 1000, 1000), pace.Slowed(1, trickle, 100); flood != "shed is not keeping up with the log" || few != "" {
		t.Errorf("a flood is slowed for %q, and a trickle for %q", flood, few)
	}
	if pace.Admit(1, trickle, 100); pace.Slowed(1, 1, 1) == "" {
		t.Error("the trickle has no end")
	}
	f.Now, f.Replicas[0].Follows = pace.Due(), false
	if pace.Review(f, kibPerEntry); pace.Lagging() {
		t.Error("a holder that has gone away sets the pace")
	}
}

func TestTheLoadYieldsToAChaserUnlessThatIsStuck(t *testing.T) {
	const load = 100 // entries in each review
	for _, speed := range []uint64{load, 0} {
		var pace Pace
		f, slowed := Replication{Saved: 10_000, Replicas: []Replica{{ID: 2}}}, false
		pace.NoteChasers([]uint64{2}, true, f.Saved, 0)
		for chaser := &f.Replicas[0]; f.Now < time.Minute && chaser.Match < f.Saved; {
			if !pace.Lagging() {
				f.Saved += load
			}
			f.Now, chaser.Match = pace.Due(), chaser.Match+speed
			pace.Review(f, kibPerEntry)
			slowed = slowed || pace.Lagging()
		}
		if caughtUp, moves := f.Replicas[0].Match == f.Saved, speed > 0; caughtUp != moves || slowed != moves {
			t.Errorf("at speed %d, caught up is %v and slowed is %v", speed, caughtUp, slowed)
		}
	}
}

// The chaser has the link to itself only while the load waits, and the log is trimmed as soon as it has been read.
func TestAChaserIsCreditedWithEntriesThatAreTrimmedBehindIt(t *testing.T) {
	const load = 100
	for _, needed := range []bool{true, false} {
		var pace Pace
		f := Replication{Saved: 50_000, Replicas: []Replica{{ID: 2}}}
		chaser := &f.Replicas[0]
		kept := func(after, upTo uint64) int64 { return kibPerEntry(max(after+load, chaser.Match)-load, upTo) }
		pace.NoteChasers([]uint64{2}, needed, f.Saved, 0)
		for f.Awaited = time.Second; f.Now < time.Minute && chaser.Match < f.Saved; {
			if !pace.Lagging() {
				f.Saved += load
			}
			f.Now, chaser.Match = pace.Due(), chaser.Match+load
			pace.Review(f, kept)
		}
		if chaser.Match < f.Saved {
			t.Errorf("needed is %v, and it is still %d entries behind", needed, f.Saved-chaser.Match)
		}
	}
}

func TestAStandbyThatIsSlowByItselfCostsLittle(t *testing.T) {
	var pace Pace
	f, offered := Replication{Saved: 10_000, Awaited: time.Second, Replicas: []Replica{{ID: 2}}}, uint64(0)
	pace.NoteChasers([]uint64{2}, false, f.Saved, 0)
	for f.Now < 10*time.Minute {
		if offered += 100; !pace.Lagging() {
			f.Saved += 100
		}
		f.Now = pace.Due()
		f.Replicas[0].Match++
		pace.Review(f, kibPerEntry)
	}
	if f.Saved < offered*85/100 {
		t.Errorf("%d of %d entries passed", f.Saved, offered)
	}
}

func TestAHolderThatHasStalledSetsThePaceOnlyIfItThenCatchesUpSlowly(t *testing.T) {
	const step, horizon, load = 50 * time.Millisecond, 600 * time.Millisecond, 10
	for speed, want := range map[uint64]bool{10 * load: false, load: true} {
		var p holderPace
		var match, saved uint64
		slow := false
		for now := step; now < 4*time.Second; now += step {
			if saved += load; now < time.Second || now > 2*time.Second {
				match = min(match+speed, saved)
			}
			p.review(match, saved, false, now, horizon)
			slow = slow || p.slow
		}
		if slow != want {
			t.Errorf("at %d entries a review, slow is %v", speed, slow)
		}
	}
}

// journal/bugs/copy-never-finishes.md
func TestCamerasShareAChasersPaceAndADoorbellWaitsForNoneOfThem(t *testing.T) {
	const cameras, doorbell, picture, ring = 6, 6, 500 << 10, 2 << 10
	var pace Pace
	f := Replication{Saved: 1 << 30, Awaited: time.Second, Replicas: []Replica{{ID: 2}}}
	pace.NoteChasers([]uint64{2}, true, f.Saved, 0)
	var pictures [cameras]int
	var readyAt [cameras]time.Duration
	var rungAt, longest time.Duration
	enters := func(sender uint64, bytes int) bool {
		if pace.Slowed(sender, 1, bytes) != "" {
			return false
		}
		pace.Admit(sender, 1, bytes)
		f.Saved += uint64(bytes >> 10)
		return true
	}
	const settled, end = 20 * time.Second, 80 * time.Second
	for line := []uint64{0, 1, 2, 3, 4, 5}; f.Now < end; pace.Review(f, kibPerEntry) {
		var waiting, served []uint64
		for _, camera := range line {
			if f.Now < readyAt[camera] || !enters(camera, picture) {
				waiting = append(waiting, camera)
			} else if served, readyAt[camera] = append(served, camera), f.Now+3*time.Second; f.Now > settled {
				pictures[camera]++
			}
		}
		line = append(waiting, served...)
		if f.Now >= rungAt && enters(doorbell, ring) {
			longest, rungAt = max(longest, f.Now-rungAt), f.Now+time.Second
		}
		f.Now, f.Replicas[0].Match = pace.Due(), f.Replicas[0].Match+40 // 2 MiB in a spell
	}
	if longest > timing.ChaseSpell/4+timing.QueueTime {
		t.Errorf("the doorbell waited for %v", longest)
	}
	spells := int((end - settled) / timing.ChaseSpell)
	if least, most := slices.Min(pictures[:]), slices.Max(pictures[:]); least == 0 || most > least+1 || most*cameras > 2*spells {
		t.Errorf("in %d spells, the cameras sent %v", spells, pictures)
	}
}

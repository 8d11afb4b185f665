package credit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// shareMachine has Bodies offer so many values a second to one machine, at the costs of a real fleet, for a minute. Those with an
// odd number ignore their rests. It returns what each had saved a second in the last half, and the longest answer of that time.
// Every ten seconds the machine also has a burst of other work.
func shareMachine(rates []int, path Path, burst time.Duration) (saved []int, longest time.Duration) {
	const length, hold, perWave, perValue, weight = time.Minute, 300 * time.Millisecond, 650 * time.Microsecond, 900 * time.Nanosecond, 77
	type wave struct {
		values   int
		left, at time.Duration
	}
	type body struct {
		Cadence
		Pacing
		sentAt time.Duration
		flying []wave
	}
	random, bodies, saved := rand.New(rand.NewPCG(1, 2)), make([]body, len(rates)), make([]int, len(rates))
	for i := range bodies {
		bodies[i].sentAt = time.Duration(random.Int64N(int64(hold)))
	}
	var idleAt time.Duration
	for now := hold; now < length; now += 2 * time.Millisecond {
		if now%(10*time.Second) == 0 {
			idleAt = max(idleAt, now) + burst
		}
		for i := range bodies {
			b := &bodies[i]
			for ; len(b.flying) > 0 && b.flying[0].at <= now; b.flying = b.flying[1:] {
				w := b.flying[0]
				b.Timed(now-w.left, time.Millisecond, path, now)
				if rest := b.Charge(w.values*weight+Overhead(false), false, w.left, now); i%2 == 0 {
					b.Answered(true, rest, now)
				}
				if now > length/2 {
					saved[i], longest = saved[i]+w.values, max(longest, now-w.left)
				}
			}
			if now < max(b.sentAt+hold, b.NextWave(i%2 == 0)) {
				continue
			}
			span := now - b.sentAt
			if b.Binds() {
				span = min(span, b.Fresh())
			}
			b.sentAt = now
			if b.Left(now); b.Wait(false, len(b.flying) == 0, now) > 0 {
				if i%2 == 0 {
					b.Answered(false, b.Wait(false, len(b.flying) == 0, now)+timing.FreshTime, now)
				}
				continue
			}
			values := within(span, time.Second, rates[i])
			idleAt = max(idleAt, now) + perWave + time.Duration(values)*perValue
			b.flying = append(b.flying, wave{values, now, idleAt})
		}
	}
	for i := range saved {
		saved[i] /= int(length / 2 / time.Second)
	}
	return saved, longest
}

func fleetOf(bodies, rate int) (rates []int) {
	for range bodies {
		rates = append(rates, rate)
	}
	return rates
}

// The machine has time for 150 Bodies at 5,000 values a second.
func TestTwiceTheLoadLeavesTheQueueShortAndTheMachineBusy(t *testing.T) {
	saved, longest := shareMachine(fleetOf(300, 5000), Path{Crowded: true}, 0)
	sum := 0
	for _, n := range saved {
		sum += n
	}
	if longest > 3*timing.QueueTime || sum < 150*5000*9/10 {
		t.Errorf("an answer took %v, and %d values were saved a second", longest, sum)
	}
}

func TestAClientThatRestsIsSoonBackToWorkAfterABurst(t *testing.T) {
	saved, _ := shareMachine(fleetOf(100, 5000), Path{Crowded: true}, 400*time.Millisecond)
	sum := 0
	for i := 0; i < len(saved); i += 2 {
		sum += saved[i]
	}
	if mean := sum * 2 / len(saved); mean < 5000*94/100 {
		t.Errorf("of 5,000 values a second, %d were saved", mean)
	}
}

func TestAClientEasesOffSoonerOnceHostsHaveTime(t *testing.T) {
	waves := func(took time.Duration) (count int) {
		p := Pacing{period: longestPeriod}
		for now := time.Duration(0); p.Fresh() < timing.FreshTime; now, count = p.NextWave(false), count+1 {
			p.Left(now)
			p.Answered(true, 0, now+took)
		}
		return count
	}
	if idle, busy := waves(10*time.Millisecond), waves(100*time.Millisecond); idle != 2 || busy != 6 {
		t.Errorf("that took %d waves on idle hosts, and %d on busy ones", idle, busy)
	}
}

func TestABodyUnderItsShareLosesNothingToFloods(t *testing.T) {
	saved, _ := shareMachine(append([]int{1000, 1000}, fleetOf(60, 25_000)...), Path{Crowded: true}, 0)
	if min(saved[0], saved[1]) < 980 {
		t.Errorf("of 1,000 values a second, %v were saved", saved[:2])
	}
}

func TestNobodyRestsBelowCapacityOrOnHostsOfItsOwn(t *testing.T) {
	for name, c := range map[string]struct {
		rates []int
		path  Path
	}{"below capacity": {fleetOf(120, 5000), Path{Crowded: true}}, "alone": {[]int{1_000_000}, Path{}}} {
		saved, _ := shareMachine(c.rates, c.path, 0)
		for i, n := range saved {
			if n < c.rates[i]*98/100 {
				t.Fatalf("%s, %d values of %d were saved a second", name, n, c.rates[i])
			}
		}
	}
}

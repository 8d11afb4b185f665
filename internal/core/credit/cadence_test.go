package credit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// shareMachine has Bodies offer so many values a second to one machine, at the costs of a real fleet, for a minute. Those with an
// odd number ignore their rests. It returns what each had saved a second in the last half, and the longest answer of that time.
func shareMachine(rates []int, path Path) (saved []int, longest time.Duration) {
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
		for i := range bodies {
			b := &bodies[i]
			for ; len(b.flying) > 0 && b.flying[0].at <= now; b.flying = b.flying[1:] {
				w := b.flying[0]
				b.Timed(now-w.left, time.Millisecond, path, now)
				if rest := b.Charge(w.values*weight, false, w.left, now); i%2 == 0 {
					b.Answered(true, rest, now)
				}
				if now > length/2 {
					saved[i], longest = saved[i]+w.values, max(longest, now-w.left)
				}
			}
			if now < max(b.sentAt+hold, b.NextWave()) {
				continue
			}
			span := now - b.sentAt
			if b.Binds() {
				span = min(span, b.Fresh())
			}
			b.sentAt = now
			if b.Left(now); b.Wait(false, now) > 0 {
				if i%2 == 0 {
					b.Answered(false, b.Wait(false, now)+timing.FreshTime, now)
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
	saved, longest := shareMachine(fleetOf(300, 5000), Path{Crowded: true})
	sum := 0
	for _, n := range saved {
		sum += n
	}
	if longest > 3*timing.QueueTime || sum < 150*5000*9/10 {
		t.Errorf("an answer took %v, and %d values were saved a second", longest, sum)
	}
}

func TestABodyUnderItsShareLosesNothingToFloods(t *testing.T) {
	saved, _ := shareMachine(append([]int{1000, 1000}, fleetOf(60, 25_000)...), Path{Crowded: true})
	if min(saved[0], saved[1]) < 980 {
		t.Errorf("of 1,000 values a second, %v were saved", saved[:2])
	}
}

func TestNobodyRestsBelowCapacityOrOnHostsOfItsOwn(t *testing.T) {
	for name, c := range map[string]struct {
		rates []int
		path  Path
	}{"below capacity": {fleetOf(120, 5000), Path{Crowded: true}}, "alone": {[]int{1_000_000}, Path{}}} {
		saved, _ := shareMachine(c.rates, c.path)
		for i, n := range saved {
			if n < c.rates[i]*98/100 {
				t.Fatalf("%s, %d values of %d were saved a second", name, n, c.rates[i])
			}
		}
	}
}

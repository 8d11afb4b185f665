package transport

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// share runs three eager senders on one link for two minutes. Each pushes half as much again as the
// link carries, unless it is throttled. It returns the parts that were used of the link and lost of the bytes.
func share(capacity, noise float64) (used, lost float64) {
	const packet, length = 1500, 2 * time.Minute
	random := rand.New(rand.NewPCG(1, 2))
	var throttles [3]throttle
	var totals [3]count
	for at := paceEvery; at <= length; at += paceEvery {
		var rates [3]float64
		var offered float64
		for i := range rates {
			if rates[i] = throttles[i].limit(at); rates[i] == 0 || rates[i] > capacity/2 {
				rates[i] = capacity / 2
			}
			offered += rates[i]
		}
		for i, rate := range rates {
			for range int(rate * paceEvery.Seconds() / packet) {
				if totals[i].sent += packet; random.Float64() < noise || random.Float64() > capacity/offered {
					totals[i].lost += packet
				}
			}
			throttles[i].note(at, totals[i])
		}
	}
	sent, dropped := totals[0].sent+totals[1].sent+totals[2].sent, totals[0].lost+totals[1].lost+totals[2].lost
	return float64(sent-dropped) / length.Seconds() / capacity, float64(dropped) / float64(sent)
}

func TestThrottledSessionsShareALinkWithLittleLoss(t *testing.T) {
	for _, capacity := range []float64{3e6, 10e6, 100e6} {
		for _, noise := range []float64{0, 0.01, 0.02} {
			if used, lost := share(capacity, noise); used < 0.8 || lost > noise+0.025 {
				t.Errorf("%g bytes a second, %g lost anyway: %.2f of the link was used, and %.3f lost", capacity, noise, used, lost)
			}
		}
	}
}

func TestAThrottleNeedsHeavyRecentLossAndThenEnds(t *testing.T) {
	for name, c := range map[string]struct {
		after time.Duration
		count
		want float64
	}{
		"a little loss":      {paceEvery, count{sent: 10e6, lost: 1e5}, 0},
		"a few packets":      {paceEvery, count{sent: 30e3, lost: 15e3}, 0},
		"loss long ago":      {time.Minute, count{sent: 2e6, lost: 1e6}, 0},
		"heavy loss":         {paceEvery, count{sent: 2e6, lost: 1e6}, backOff * 10e6},
		"nothing but losses": {paceEvery, count{sent: 1e6, lost: 1e6}, slowest},
	} {
		var throttle throttle
		throttle.note(time.Hour, count{})
		at := time.Hour + c.after
		throttle.note(at, c.count)
		if now, later := throttle.limit(at), throttle.limit(at+restraint); int(now) != int(c.want) || later != 0 {
			t.Errorf("%s: the limit is %.0f, and later %.0f", name, now, later)
		}
	}
}

func TestLossNeverSlowsASessionBelowItsOrdinaryMessages(t *testing.T) {
	const each, rate = 400e3, 4e6
	settle := func(lane wire.Lane) float64 {
		s, _, _ := stillSession(t)
		if err := s.peerOpened(1, ident.Body{1}); err != nil {
			t.Fatal(err)
		}
		var total count
		throttle := &s.socket.throttle
		for at := paceEvery; at <= 10*time.Second; at += paceEvery {
			for _, c := range s.channels {
				new(Round).Send(c, make([]byte, each), lane)
			}
			throttle.queued(s.socket.ordinaryBytes.Swap(0))
			total.sent, total.lost = total.sent+each, total.lost+each/10
			throttle.note(at, total)
		}
		return throttle.limit(10 * time.Second)
	}
	if ordinary, copies := settle(wire.Ordinary), settle(wire.Pages); ordinary < 1.5*rate || copies > rate/4 {
		t.Errorf("%g bytes a second are limited to %g, or to %g if they are a copy", rate, ordinary, copies)
	}
}

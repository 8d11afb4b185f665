package transport_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/host/transport"
	"github.com/hearthnet/bodyline/internal/host/transport/impair"
)

const ms = time.Millisecond

// judge is a failure detector under comparison.
type judge interface {
	Start(now time.Duration)
	Arrive(now, quiet time.Duration)
	GiveUp(now time.Duration)
	Tolerance() time.Duration
}

// summed is the product's detector, on a receiver that never stalls.
type summed struct {
	transport.Detector
	arrived time.Duration
}

func (s *summed) Start(now time.Duration) {
	if s.arrived = now; now == 0 {
		s.Detector.Start(now)
	} else {
		s.Resume(now)
	}
}

func (s *summed) Arrive(now, quiet time.Duration) {
	pledge := 100 * ms
	if quiet <= 10*ms {
		pledge = 20 * ms
	}
	s.Detector.Arrive(now, now-s.arrived, transport.Beat{Quiet: quiet, Pledge: pledge})
	s.arrived = now
}

func (s *summed) GiveUp(time.Duration) { s.Detector.GiveUp() }

type fixed time.Duration

func (fixed) Start(time.Duration)        {}
func (fixed) Arrive(_, _ time.Duration)  {}
func (fixed) GiveUp(time.Duration)       {}
func (f fixed) Tolerance() time.Duration { return time.Duration(f) }

// worstLateness is the usual adaptive rule: a multiple of the worst that was recently seen.
type worstLateness struct{ started, arrived, worst time.Duration }

func (w *worstLateness) Start(now time.Duration) { w.started, w.arrived = now, now }
func (w *worstLateness) GiveUp(time.Duration)    { w.worst = max(w.worst, 275*ms) }

func (w *worstLateness) Arrive(now, quiet time.Duration) {
	faded := time.Duration(float64(w.worst) * math.Exp(-(now-w.arrived).Seconds()/15))
	w.worst, w.arrived = max(faded, now-w.arrived-quiet-10*ms), now
}

func (w *worstLateness) Tolerance() time.Duration {
	caution := max(0, 2*time.Second-(w.arrived-w.started)*2/5)
	return min(275*ms+caution+4*w.worst, 2*time.Second)
}

var judges = []struct {
	name string
	make func() judge
}{
	{"fixed 275 ms", func() judge { return fixed(275 * ms) }},
	{"fixed 500 ms", func() judge { return fixed(500 * ms) }},
	{"fixed 2 s", func() judge { return fixed(2 * time.Second) }},
	{"worst lateness", func() judge { return new(worstLateness) }},
	{"summed lateness", func() judge { return new(summed) }},
}

func profile(p impair.Profile) func(*rand.Rand) impair.Delay {
	return func(random *rand.Rand) impair.Delay {
		delay, _ := p.Delay(random)
		return delay
	}
}

// hiccups is a wire on a busy machine: about every ten seconds, it stops for up to 60 ms.
func hiccups(random *rand.Rand) impair.Delay {
	var begin, over time.Duration
	return func(sent time.Duration) time.Duration {
		for over <= sent {
			begin = over + time.Duration(random.ExpFloat64()*float64(10*time.Second))
			over = begin + time.Duration(random.Int64N(int64(60*ms)))
		}
		if sent < begin {
			return ms
		}
		return ms + over - sent
	}
}

// independent has the percentiles of bad Wi-Fi, drawn afresh for each write, and a tail up to 1 s.
func independent(random *rand.Rand) impair.Delay {
	shares, millis := []float64{0, 0.5, 0.9, 0.99, 0.999, 1}, []float64{1, 3, 20, 250, 600, 1000}
	return func(time.Duration) time.Duration {
		u := random.Float64()
		i, _ := slices.BinarySearch(shares[1:], u)
		part := (u - shares[i]) / (shares[i+1] - shares[i])
		return time.Duration(millis[i] * math.Pow(millis[i+1]/millis[i], part) * float64(ms))
	}
}

var traces = []struct {
	name string
	make func(*rand.Rand) impair.Delay
}{
	{"wire", profile(impair.Home)},
	{"wire with hiccups", hiccups},
	{"bad Wi-Fi, stalls", profile(impair.BadWiFi)},
	{"bad Wi-Fi, independent", independent},
}

// simulate runs a live link for ten minutes. It returns how often the judge gave up on it and,
// once a second, the silence after which it would have.
func simulate(j judge, delay impair.Delay, every time.Duration) (falseLosses int, tolerances []time.Duration) {
	var arrived time.Duration
	j.Start(0)
	for sent := every; sent <= 10*time.Minute; sent += every {
		arrival := max(arrived, sent+delay(sent))
		if tolerance := j.Tolerance(); arrival-arrived > tolerance {
			falseLosses++
			j.GiveUp(arrived + tolerance)
			j.Start(arrival)
		} else {
			j.Arrive(arrival, every)
		}
		if arrived = arrival; sent%time.Second == 0 {
			tolerances = append(tolerances, j.Tolerance())
		}
	}
	return falseLosses, tolerances
}

func TestTheDetectorIsQuickOnAWireAndPatientOnBadWiFi(t *testing.T) {
	for i, trace := range traces[:3] {
		for seed := range uint64(10) {
			for _, every := range []time.Duration{100 * ms, 10 * ms} {
				lost, tolerances := simulate(new(summed), trace.make(rand.New(rand.NewPCG(seed, 0))), every)
				slices.Sort(tolerances)
				median, limit := tolerances[len(tolerances)/2], []time.Duration{275 * ms, 400 * ms, 2000 * ms}[i]
				if lost > 0 || median > limit {
					t.Errorf("%s, seed %d, a write every %v: %d false losses, median tolerance %v", trace.name, seed, every, lost, median)
				}
			}
		}
	}
}

// BenchmarkDetectors gives the table in journal/failure-detection.md. Each iteration is one seed.
func BenchmarkDetectors(b *testing.B) {
	for _, trace := range traces {
		for _, every := range []time.Duration{100 * ms, 5 * ms} {
			for _, judge := range judges {
				b.Run(fmt.Sprintf("%s/%v/%s", trace.name, every, judge.name), func(b *testing.B) {
					var all []time.Duration
					var losses int
					for seed := uint64(5000); b.Loop(); seed++ {
						lost, tolerances := simulate(judge.make(), trace.make(rand.New(rand.NewPCG(seed, 0))), every)
						losses, all = losses+lost, append(all, tolerances...)
					}
					slices.Sort(all)
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(float64(losses), "false-losses")
					b.ReportMetric(float64(all[len(all)/2].Milliseconds()), "median-ms")
				})
			}
		}
	}
}

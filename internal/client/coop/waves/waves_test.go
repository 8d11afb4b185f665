package waves

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var seeds = flag.Int("seeds", 2, "how many seeds each story of a co-op takes")

const (
	before, after = "v1.0.0", "v1.1.0"
	tick          = 10 * time.Second
	soak          = 30 * time.Second
	patience      = 2 * time.Minute
)

// machine is a host as it really is.
type machine struct {
	platform string
	bodies   []string
	sleeper  bool
	// It is away until wakes, and restarting until ready.
	wakes, ready        time.Duration
	trial, kept, doomed bool
	failure             string
}

// world is 1,000 Bodies. Each has a Pi, a server and a laptop, and half of the servers are shared by twenty.
type world struct {
	*testing.T
	rng      *rand.Rand
	now      time.Duration
	machines []*machine
	holders  map[string][]*machine
	members  map[string][]*machine
	// flaw says what the new binary does on a machine: "", "crash", "trouble" or "silence".
	flaw  func(*machine) string
	tries int
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{T: t, rng: rand.New(rand.NewPCG(seed, 0)), holders: map[string][]*machine{}, members: map[string][]*machine{}, flaw: func(*machine) string { return "" }}
	add := func(platform string, sleeper bool) *machine {
		w.machines = append(w.machines, &machine{platform: platform, sleeper: sleeper})
		return w.machines[len(w.machines)-1]
	}
	var shared *machine
	for b := range 1000 {
		if b%40 == 0 {
			shared = add("linux/amd64", false)
		}
		id, all := fmt.Sprint(b), []*machine{add("linux/arm", false), add("linux/amd64", false), shared, add("darwin/arm64", true)}
		if b%2 == 1 { // The laptop holds.
			all = slices.Delete(all, 2, 3)
		}
		for _, m := range all {
			m.bodies = append(m.bodies, id)
		}
		w.holders[id], w.members[id] = all[:3], all
	}
	w.rng.Shuffle(len(w.machines), func(i, j int) { w.machines[i], w.machines[j] = w.machines[j], w.machines[i] })
	return w
}

func (w *world) up(m *machine) bool { return w.now >= m.wakes && w.now >= m.ready }

// churn puts laptops to sleep for up to half an hour, and reboots the others now and then.
func (w *world) churn() {
	for _, m := range w.machines {
		switch {
		case w.now < m.wakes:
		case m.sleeper && w.rng.IntN(200) == 0:
			m.wakes = w.now + tick*time.Duration(1+w.rng.IntN(180))
		case !m.sleeper && w.rng.IntN(5000) == 0:
			m.wakes = w.now + tick*time.Duration(1+w.rng.IntN(9))
		}
		if m.doomed && w.up(m) {
			m.trial, m.doomed, m.failure = false, false, "it crashed"
		}
	}
}

func (w *world) spared(m *machine) bool {
	return !slices.ContainsFunc(m.bodies, func(id string) bool {
		return slices.Contains(w.holders[id], m) && slices.ContainsFunc(w.holders[id], func(other *machine) bool { return other != m && !w.up(other) })
	})
}

func (w *world) news(m *machine) *api.Installation {
	if w.now < m.wakes || w.now < m.ready && w.rng.IntN(2) == 0 || w.rng.IntN(100) == 0 || m.trial && w.flaw(m) == "silence" {
		return nil
	}
	said := &api.Installation{Release: before, Platform: m.platform, Stage: api.Steady, Bodies: m.bodies, Sleeps: m.sleeper, Failure: m.failure}
	if m.kept || m.trial {
		said.Release = after
	}
	if w.now < m.ready {
		said.Stage = api.Restarting
	} else if m.trial {
		if said.Stage = api.OnTrial; w.flaw(m) == "trouble" {
			said.Trouble = "a trouble"
		}
	}
	if !w.spared(m) {
		said.Pause = "no majority"
	}
	return said
}

// obey checks a step, and takes it without the host's own check, which would hide the Plan's mistakes.
func (w *world) obey(s Step) {
	m := w.machines[s.Host]
	if s.Action == Keep {
		if !m.trial || w.now-m.ready < soak || w.flaw(m) != "" {
			w.Fatalf("at %v, %+v was told to keep the binary", w.now, m)
		}
		m.trial, m.kept = false, true
		return
	}
	if !w.up(m) || !w.spared(m) || m.kept || m.trial != (s.Action == GoBack) {
		w.Fatalf("at %v, %+v was told to restart, which its Bodies can spare: %v", w.now, m, w.spared(m))
	}
	for _, id := range m.bodies {
		if slices.ContainsFunc(w.members[id], func(other *machine) bool { return w.now < other.ready }) {
			w.Fatalf("at %v, two hosts of Body %s restart", w.now, id)
		}
	}
	m.ready, m.trial, m.failure = w.now+tick*time.Duration(1+w.rng.IntN(5)), s.Action == Try, ""
	if m.doomed = m.trial && w.flaw(m) == "crash"; m.trial {
		w.tries++
	}
}

// run ends when nothing is left to do, or after limit, as when the command is interrupted.
func (w *world) run(options Options, limit time.Duration) *Plan {
	options.First, options.Soak, options.Patience = 1, soak, patience
	p, news := New(options, len(w.machines)), make([]*api.Installation, len(w.machines))
	for end := w.now + limit; w.now < end; w.now += tick {
		w.churn()
		open := 0
		for i, m := range w.machines {
			if news[i] = nil; !p.Settled(i) {
				news[i], open = w.news(m), open+1
			}
		}
		steps, idle := p.Next(w.now, news)
		for _, s := range steps {
			switch w.rng.IntN(50) {
			case 0:
				p.Declined(s, "")
			case 1: // The order is lost, and nobody knows.
			default:
				w.obey(s)
			}
		}
		if open == 0 || idle && p.Returning() && options.Release != "" {
			break
		}
	}
	return p
}

func (w *world) count(is func(*machine) bool) (n int) {
	for _, m := range w.machines {
		if is(m) {
			n++
		}
	}
	return n
}

func story(t *testing.T, name string, tell func(*world)) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
			t.Parallel()
			tell(newWorld(t, seed))
		})
	}
}

func TestAThousandBodiesUnderChurn(t *testing.T) {
	testkit.Long(t)
	kept := func(m *machine) bool { return m.kept }
	story(t, "a good binary reaches every host, though the command is interrupted", func(w *world) {
		w.run(Options{Release: after}, soak)
		if w.tries > 3 {
			w.Fatalf("%d hosts of 3 platforms tried it before any had run for a soak", w.tries)
		}
		w.run(Options{Release: after}, 8*time.Minute)
		if p := w.run(Options{Release: after}, 12*time.Hour); p.Returning() || w.count(kept) != len(w.machines) || w.tries != len(w.machines) {
			w.Fatalf("%d of %d hosts kept it, after %d tries and the failures %v", w.count(kept), len(w.machines), w.tries, p.Failures())
		}
		w.Logf("%d hosts in %v", len(w.machines), w.now)
	})
	for _, flaw := range []string{"crash", "trouble", "silence"} {
		story(t, flaw+" on one platform stops at one such host", func(w *world) {
			w.flaw = func(m *machine) string { return map[string]string{"linux/arm": flaw}[m.platform] }
			p := w.run(Options{Release: after}, time.Hour)
			if w.tries > 3 || len(p.Failures()) != 1 || w.count(kept) > 0 {
				w.Fatalf("%d hosts tried it, %d failed and %d kept it", w.tries, len(p.Failures()), w.count(kept))
			}
		})
	}
	story(t, "a trouble that shows late takes every host back", func(w *world) {
		w.flaw = func(*machine) string { return map[bool]string{true: "trouble"}[w.tries > 2000] }
		p := w.run(Options{Release: after}, 6*time.Hour)
		onTrial := func(m *machine) bool { return m.trial }
		left := w.count(onTrial)
		if w.run(Options{}, 12*time.Hour); !p.Returning() || w.count(kept) > 0 || left > w.tries/4 || w.count(onTrial) > 0 {
			w.Fatalf("%d hosts tried it and %d kept it; %d were left on trial, and then %d", w.tries, w.count(kept), left, w.count(onTrial))
		}
	})
	story(t, "failures that are tolerated hold nobody else up", func(w *world) {
		odd := map[*machine]string{w.machines[5]: "crash", w.machines[500]: "trouble"}
		w.flaw = func(m *machine) string { return odd[m] }
		if p := w.run(Options{Release: after, Tolerate: 2}, 12*time.Hour); len(p.Failures()) != 2 || w.count(kept) != len(w.machines)-2 || w.machines[500].trial {
			w.Fatalf("%d of %d hosts kept it, with the failures %v", w.count(kept), len(w.machines), p.Failures())
		}
	})
}

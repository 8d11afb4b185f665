package fleet

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Scenario names what happens to a fleet after its calm.
type Scenario string

// The scenarios.
const (
	// Calm has no faults.
	Calm Scenario = "calm"
	// Churn has every host sleep, crash or be replaced every three minutes.
	Churn Scenario = "churn"
	// Storm drops 30% of the hosts of some Bodies at once, and brings them all back at once.
	Storm Scenario = "storm"
	// Split is a Storm that also halves some neighbourhoods, and wakes zombies before it ends.
	Split Scenario = "split"
	// Flood has one Body send all that it can.
	Flood Scenario = "flood"
	// Restart stops and starts each process of every neighbourhood in turn, as an upgrade does.
	Restart Scenario = "restart"
)

// Scenarios lists every scenario.
var Scenarios = []Scenario{Calm, Churn, Storm, Split, Flood, Restart}

// UsualDuration is how long a scenario lasts unless told otherwise.
func (s Scenario) UsualDuration() time.Duration {
	switch s {
	case Churn:
		return churnPeriod
	case Restart:
		return 100 * time.Second
	}
	return 20 * time.Second
}

// phase is a stretch of the run that is measured apart. All times count from the run's start.
type phase struct {
	name     string
	from, to time.Duration
}

// The phases that every run has. The scenario's own follows them.
const (
	censusPhase = iota
	idlePhase
	warmPhase
	calmPhase
)

// harm is a way to lose a member.
type harm int

const (
	killed   harm = iota // SIGKILL
	wiped                // SIGKILL, and it returns with an empty disk
	replaced             // SIGKILL, and a host with a new key takes its place
	retired              // SIGTERM
	paused               // SIGSTOP
	stopped              // one member freezes, and its process runs on
	severed              // it runs, on one side of a split
)

// outage is the loss of a site for a time: to one Body if home is set, and otherwise to all.
type outage struct {
	site     *site
	home     *home
	how      harm
	from, to time.Duration
}

func (o outage) covers(at time.Duration) bool { return o.from <= at && at < o.to }

func (l *layout) addPhase(name string, length time.Duration) phase {
	p := phase{name: name, from: l.end(), to: l.end() + length}
	l.phases = append(l.phases, p)
	return p
}

// end is when the load stops.
func (l *layout) end() time.Duration {
	if len(l.phases) == 0 {
		return 0
	}
	return l.phases[len(l.phases)-1].to
}

func (l *layout) schedule(random *rand.Rand) {
	l.addPhase("census", 2*time.Second)
	l.addPhase("idle", 2*time.Second)
	l.addPhase("warm-up", l.Calm/2)
	l.addPhase("calm", l.Calm)
	if l.Scenario == Calm {
		return
	}
	during := l.addPhase(string(l.Scenario), l.Duration)
	switch l.Scenario {
	case Storm:
		l.storm(random, during, during.to)
		l.addPhase("return", l.Calm*3/2)
	case Split:
		l.storm(random, during, during.from+l.Duration*3/5)
		l.split(random, during)
		l.addPhase("return", l.Calm*3/2)
	case Churn:
		l.churn(random, during)
		l.addPhase("after", l.Calm/2)
	case Restart:
		l.restart(random, during)
		l.addPhase("after", l.Calm/2)
	case Flood:
		l.homes[0].floods = true
	}
}

func (l *layout) add(o outage) {
	o.site.outages = append(o.site.outages, o)
	homes := o.site.homes
	if o.home != nil {
		homes = []*home{o.home}
	}
	for _, h := range homes {
		h.outages = append(h.outages, o)
	}
}

// stormShare is the chance that the storm takes a member of a Body in its path.
const stormShare = 0.3

// storm takes whole processes until they account for most of the Bodies in its path, and then
// stops single members. A third of those wake at zombies.
func (l *layout) storm(random *rand.Rand, during phase, zombies time.Duration) {
	spare := l.Hit - l.dropProcesses(random, during)
	for _, h := range shuffled(random, l.homes) {
		already := len(h.outages)
		if already == 0 {
			if spare--; spare < 0 {
				continue
			}
		}
		draw := func() int { return count(h.members, func(*site) bool { return random.Float64() < stormShare }) }
		losses := draw()
		for losses == 0 && already > 0 {
			losses = draw()
		}
		for _, s := range shuffled(random, h.members) {
			if len(h.outages) < losses && !slices.ContainsFunc(h.outages, func(o outage) bool { return o.site == s }) {
				l.add(outage{s, h, stopped, during.from, []time.Duration{zombies, during.to, during.to}[random.IntN(3)]})
			}
		}
	}
}

// dropProcesses returns how many Bodies it has hit.
func (l *layout) dropProcesses(random *rand.Rand, during phase) (hit int) {
	harms := []harm{wiped, paused, killed}
	dropped := 0
	for _, s := range shuffled(random, l.sites) {
		more := count(s.homes, func(h *home) bool { return len(h.outages) == 0 })
		how := harms[dropped%len(harms)]
		if hit+more > l.Hit || hit+more > l.Hit*3/5 && dropped >= len(harms) || how == wiped && !s.stores() {
			continue
		}
		// No promise covers a Body that loses most of its disks.
		if how == wiped && slices.ContainsFunc(s.homes, (*home).losesDisk) {
			how = killed
		}
		l.add(outage{site: s, how: how, from: during.from, to: during.to})
		hit, dropped = hit+more, dropped+1
	}
	return hit
}

func (h *home) losesDisk() bool {
	return slices.ContainsFunc(h.outages, func(o outage) bool { return o.how == wiped })
}

// split halves every fourth neighbourhood.
func (l *layout) split(random *rand.Rand, during phase) {
	for at := 0; at < len(l.neighbourhoods); at += 4 {
		sites := shuffled(random, l.neighbourhoods[at])
		near, far := sites[:len(sites)/2], sites[len(sites)/2:]
		for _, s := range near {
			s.across = far
			s.outages = append(s.outages, outage{site: s, how: severed, from: during.from, to: during.to})
			for _, h := range s.homes {
				if slices.ContainsFunc(h.members, func(m *site) bool { return slices.Contains(far, m) }) {
					h.outages = append(h.outages, outage{s, h, severed, during.from, during.to})
				}
			}
		}
	}
}

const (
	churnPeriod = 3 * time.Minute
	// A replacement arrives after replaceAfter. One fault in replaceEvery is one, which leaves
	// each Body time to copy its state before it can lose another disk.
	replaceAfter = 2 * time.Second
	replaceEvery = 6
)

// churn takes the hosts of each neighbourhood in turn, for 2 to 15 s each, so that absences overlap.
func (l *layout) churn(random *rand.Rand, during phase) {
	for _, sites := range l.neighbourhoods {
		sites = shuffled(random, sites)
		gap := churnPeriod / time.Duration(len(sites))
		from := during.from + time.Duration(random.Int64N(int64(gap)))
		for turn := 0; from+replaceAfter < during.to; turn, from = turn+1, from+gap {
			how, away := []harm{paused, killed}[random.IntN(2)], 2*time.Second+time.Duration(random.Int64N(int64(13*time.Second)))
			if turn%replaceEvery == 1 {
				how, away = replaced, replaceAfter
			}
			l.add(outage{site: sites[turn%len(sites)], how: how, from: from, to: min(from+away, during.to)})
		}
	}
}

func (l *layout) restart(random *rand.Rand, during phase) {
	for _, sites := range l.neighbourhoods {
		gap := l.Duration / time.Duration(len(sites)+1)
		from := during.from + time.Duration(random.Int64N(int64(gap)))
		for _, s := range shuffled(random, sites) {
			l.add(outage{site: s, how: retired, from: from, to: from + min(gap/4, time.Second)})
			from += gap
		}
	}
}

// generation counts the times that the site's host has been replaced by the given time.
func (s *site) generation(at time.Duration) int {
	return count(s.outages, func(o outage) bool { return o.how == replaced && o.to <= at })
}

// changes lists the times at which any of the outages begins or ends, in order.
func changes(outages []outage) (times []time.Duration) {
	for _, o := range outages {
		times = append(times, o.from, o.to)
	}
	slices.Sort(times)
	return slices.Compact(times)
}

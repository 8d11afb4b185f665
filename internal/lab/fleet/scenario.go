package fleet

import (
	"cmp"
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
	// Churn has every host sleep, crash, reboot or be replaced every three minutes, and halves each neighbourhood now and then.
	Churn Scenario = "churn"
	// Storm drops 30% of the hosts of some Bodies at once, and brings them all back at once.
	Storm Scenario = "storm"
	// Split is a Storm that also halves some neighbourhoods, and wakes zombies before it ends.
	Split Scenario = "split"
	// Flood has one Body send all that it can.
	Flood Scenario = "flood"
	// Overload multiplies every Body's load, has a Storm in the middle of that, and puts the load back.
	Overload Scenario = "overload"
	// Restart stops and starts each process of every neighbourhood in turn, as an upgrade does.
	Restart Scenario = "restart"
	// Sleep pauses the only display of many Bodies, and replaces another of their holders before it wakes.
	Sleep Scenario = "sleep"
	// Starve leaves a tenth of the processes a tenth of their time.
	Starve Scenario = "starve"
)

// Scenarios lists every scenario.
var Scenarios = []Scenario{Calm, Churn, Storm, Split, Flood, Overload, Restart, Sleep, Starve}

// usualDuration is how long a scenario lasts unless told otherwise.
func (s Scenario) usualDuration() time.Duration {
	switch s {
	case Churn:
		return 5 * time.Minute
	case Restart:
		return 100 * time.Second
	case Sleep:
		return sleepTime
	case Starve:
		return starveTime
	}
	return 20 * time.Second
}

// phase is a stretch of the run that is measured apart. All times count from the run's start.
type phase struct {
	name     string
	from, to time.Duration
}

func (p phase) covers(at time.Duration) bool { return p.from <= at && at < p.to }

// act is the phases of one scenario, to the start of the next.
type act struct {
	scenario Scenario
	phase
}

// actAt gives the first act for the times before it, and the last for those after.
func (l *layout) actAt(at time.Duration) act {
	return l.acts[count(l.acts[1:], func(a act) bool { return a.from <= at })]
}

// The phases that every run has. The scenarios' own follow them.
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
	rebooted             // SIGKILL, and what it kept in its machine's memory is gone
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
	// across holds the sites that a split cuts this one off from.
	across []*site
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
	l.addPhase("warm-up", cmp.Or(l.WarmUp, l.Calm/2))
	l.addPhase("calm", l.Calm)
	for _, scenario := range l.Scenarios {
		from := l.end()
		l.stage(random, scenario, cmp.Or(l.Duration, scenario.usualDuration()))
		l.acts = append(l.acts, act{scenario, phase{from: from, to: l.end()}})
	}
}

func (l *layout) stage(random *rand.Rand, scenario Scenario, length time.Duration) {
	if scenario == Calm {
		return
	}
	during := l.addPhase(string(scenario), length)
	switch scenario {
	case Storm:
		l.storm(random, during, during.to)
		l.addPhase("return", l.Calm*3/2)
	case Split:
		l.storm(random, during, during.from+length*3/5)
		for at := 0; at < len(l.neighbourhoods); at += 4 {
			l.halve(random, l.neighbourhoods[at], during)
		}
		l.addPhase("return", l.Calm*3/2)
	case Overload:
		storm := l.addPhase("storm", length)
		l.storm(random, storm, storm.to)
		l.surge = phase{from: during.from, to: l.addPhase("return", length).to}
		l.addPhase("relief", l.Calm/2)
		l.addPhase("after", l.Calm)
	case Churn:
		l.churn(random, during)
		l.addPhase("after", l.Calm)
	case Restart:
		l.restart(random, during)
		l.addPhase("after", l.Calm/2)
	case Sleep:
		l.sleep(during)
		l.addPhase("return", wakeTime)
		l.addPhase("after", l.Calm)
	case Starve:
		l.starve(random, phase{from: during.from, to: l.addPhase("starved", leftTime).to})
		l.addPhase("after", l.Calm)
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
				l.add(outage{site: s, home: h, how: stopped, from: during.from, to: []time.Duration{zombies, during.to, during.to}[random.IntN(3)]})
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

// halve cuts a neighbourhood in two. One half does the cutting, and has the outages.
func (l *layout) halve(random *rand.Rand, sites []*site, during phase) {
	sites = shuffled(random, sites)
	near, far := sites[:len(sites)/2], sites[len(sites)/2:]
	for _, s := range near {
		o := outage{site: s, how: severed, from: during.from, to: during.to, across: far}
		s.outages = append(s.outages, o)
		for _, h := range s.homes {
			if slices.ContainsFunc(h.members, func(m *site) bool { return slices.Contains(far, m) }) {
				h.outages = append(h.outages, o)
			}
		}
	}
}

func (l *layout) restart(random *rand.Rand, during phase) {
	for _, sites := range l.neighbourhoods {
		gap := (during.to - during.from) / time.Duration(len(sites)+1)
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

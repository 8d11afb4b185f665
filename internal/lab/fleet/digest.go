package fleet

import (
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// figure names something that is counted or sampled. Times are sampled in microseconds.
type figure string

const (
	// The time until all outputs flow, after a change with each prospect.
	recoveryTime figure = "recovery"
	returnTime   figure = "return"
	resumeTime   figure = "resume"
	// Those last until each output has delivered a new value. With untilAnyValue after them, an old one counts too.
	untilNewValue figure = ""
	untilAnyValue figure = " until any value"
	// These follow them as well, and count the changes that gave no time.
	nothingCanFlow    figure = ": nothing can flow"
	overtaken         figure = ": overtaken"
	holdersHadChanged figure = ": holders had changed"

	// These count the changes after which outputs were late, and those outputs. An output is behind if its every route
	// could wait behind another source's stuck values, and a change is if all its late outputs are.
	lateRecoveries       figure = "late recoveries"
	lateRecoveriesBehind figure = "late recoveries behind"
	lateOutputs          figure = "late outputs"
	lateOutputsBehind    figure = "late outputs behind"

	lostMajority     figure = "lost majority"
	cutsWithdrawn    figure = "cuts withdrawn"
	sidesChecked     figure = "sides checked"
	rebootWaitTime   figure = "reboot wait"
	vouches          figure = "vouches"
	machineBusy      figure = "machine busy"
	admitTime        figure = "admit"
	replaceTime      figure = "replace"
	leaveTime        figure = "leave"
	formTime         figure = "form"
	faultLateness    figure = "fault lateness"
	plansToRecover   figure = "plans to recover"
	plansInAll       figure = "plans in all"
	recordsAdded     figure = "records added"
	recordBytes      figure = "record bytes"
	untouchedPlans   figure = "untouched plans"
	untouchedSlowest figure = "untouched slowest"
	idleResident     figure = "idle resident"
	peakResident     figure = "peak resident"
	memberResident   figure = "member resident"
	memberHeap       figure = "member heap"
	diskBytes        figure = "disk bytes"
	longWaits        figure = "long waits"
	// unpromptedPlans is followed by a phase and a cause, refusedFor by a reason, and heldBy by a class and what a starved member did for it.
	heldBy          figure = "held: "
	unpromptedPlans figure = "plans: "
	refusedFor      figure = "refused: "
)

// in names the figure as it was in one scenario.
func (f figure) in(s Scenario) figure { return figure(s) + " " + f }

// Digest is all that is kept of a run, or of some machines' shares of one.
type Digest struct {
	Config Config
	// Run holds every setting that machines must agree on, and Positions those that are in the digest.
	Run       string
	Positions []int
	Cores     int
	Fleet     Makeup
	Phases    []phaseCost
	// Tracks holds the latency over time of each class of Body.
	Tracks  map[string]*track
	Counts  map[figure]int64
	Spreads map[figure]*lab.Histogram
	Summary history.Summary
	// Accounts describes, by their fates, the Bodies that ended without all their values or without a majority.
	Accounts map[fate][]string

	mutex sync.Mutex
}

// Makeup describes the fleet that a Config gives.
type Makeup struct {
	Members int `json:"members"`
	Storage int `json:"storage_members"`
	Display int `json:"display_members"`
	Sensor  int `json:"sensor_members"`
	// Hit counts the Bodies that lose a member at some time, and Losses their losses.
	Hit           int `json:"hit_bodies"`
	Losses        int `json:"member_losses"`
	ProcessLosses int `json:"process_losses"`
	DisksLost     int `json:"disks_lost"`
}

type phaseCost struct {
	Name     string
	From, To time.Duration
	Cost     cost
}

// cost is CPU time and bytes written. Machine counts all that its cores did, the kernel's work included.
type cost struct {
	Hosts, Lab, Machine time.Duration
	Written             int64
}

func (c cost) minus(other cost) cost {
	return cost{c.Hosts - other.Hosts, c.Lab - other.Lab, c.Machine - other.Machine, c.Written - other.Written}
}

func (c cost) plus(other cost) cost { return c.minus(cost{}.minus(other)) }

// machineCPU grows by the time for which the machine's cores are busy, or is zero if it does not say. That is all
// but the idle time, which is measured. Busy time is only sampled, at ticks that a host's rests may keep in step with.
func machineCPU() time.Duration {
	text, _ := os.ReadFile("/proc/stat")
	var user, nice, system, idle, iowait, irq, softirq, steal time.Duration // in hundredths of a second
	if _, err := fmt.Sscanf(string(text), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &iowait, &irq, &softirq, &steal); err != nil {
		return 0
	}
	cores := time.Duration(strings.Count(string(text), "\ncpu"))
	return cores*lab.Now() - (idle+iowait+steal)*10*time.Millisecond
}

func newDigest(l *layout, machine Machine) *Digest {
	d := &Digest{
		Config: l.Config, Run: fmt.Sprintf("%+v from %d", l.Config, machine.Start.Unix()), Positions: []int{machine.Position},
		Cores: runtime.NumCPU(), Tracks: map[string]*track{}, Counts: map[figure]int64{}, Spreads: map[figure]*lab.Histogram{},
	}
	for _, p := range l.phases {
		d.Phases = append(d.Phases, phaseCost{Name: p.name, From: p.from, To: p.to})
	}
	f := &d.Fleet
	for _, h := range l.homes {
		f.Members, f.Storage = f.Members+len(h.members), f.Storage+offering(h.members, "storage")
		f.Display, f.Sensor = f.Display+offering(h.members, "display"), f.Sensor+offering(h.members, "sensor")
		f.Hit += min(len(h.outages), 1)
		f.Losses += count(h.outages, func(o outage) bool { return o.how != severed })
	}
	for _, s := range l.sites {
		f.ProcessLosses += count(s.outages, func(o outage) bool { return o.how <= paused })
		f.DisksLost += count(s.outages, func(o outage) bool { return o.how == wiped || o.how == replaced })
	}
	return d
}

func (d *Digest) count(f figure, n int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.Counts[f] += n
}

func (d *Digest) spread(f figure) *lab.Histogram {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.Spreads[f] == nil {
		d.Spreads[f] = new(lab.Histogram)
	}
	return d.Spreads[f]
}

func (d *Digest) sample(f figure, value int64)         { d.spread(f).Add(value) }
func (d *Digest) sampleTime(f figure, t time.Duration) { d.sample(f, t.Microseconds()) }

func (d *Digest) add(summary history.Summary) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.Summary.Add(summary)
}

func (d *Digest) account(f fate, accounts ...string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.Accounts == nil {
		d.Accounts = map[fate][]string{}
	}
	d.Accounts[f] = append(d.Accounts[f], accounts...)
}

func (d *Digest) violate(rule history.Rule, format string, args ...any) {
	d.add(history.Violated(rule, fmt.Sprintf(format, args...)))
}

// Merge reads the digests of all machines of one run.
func Merge(paths []string) (*Digest, error) {
	var all *Digest
	for _, path := range paths {
		d := new(Digest)
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if err := json.Unmarshal(text, d); err != nil || !d.sound() {
			return nil, fmt.Errorf("%s is not a fleet's digest", path)
		}
		switch {
		case all == nil:
			all = d
		case d.Run != all.Run || len(d.Phases) != len(all.Phases):
			return nil, fmt.Errorf("%s is from another run than %s", path, paths[0])
		case slices.Contains(all.Positions, d.Positions[0]):
			return nil, fmt.Errorf("%s repeats the machine at position %d", path, d.Positions[0])
		default:
			all.merge(d)
		}
	}
	for position := range all.Config.Machines {
		if !slices.Contains(all.Positions, position) {
			return nil, fmt.Errorf("the digest of the machine at position %d is missing", position)
		}
	}
	return all, nil
}

func (d *Digest) sound() bool {
	for _, t := range d.Tracks {
		if t == nil || len(*t) != len(*newTrack(d.Phases)) {
			return false
		}
	}
	return len(d.Positions) > 0 && len(d.Phases) > calmPhase && d.Config.Bodies > 0 && d.Tracks != nil && d.Counts != nil && d.Spreads != nil
}

func (d *Digest) merge(other *Digest) {
	d.Positions, d.Cores = append(d.Positions, other.Positions...), d.Cores+other.Cores
	d.Summary.Add(other.Summary)
	for at, p := range other.Phases {
		d.Phases[at].Cost = d.Phases[at].Cost.plus(p.Cost)
	}
	for f, n := range other.Counts {
		d.count(f, n)
	}
	for f, accounts := range other.Accounts {
		d.account(f, accounts...)
	}
	for f := range other.Spreads {
		d.spread(f).Merge(other.spread(f))
	}
	for class, t := range other.Tracks {
		d.track(class).merge(t)
	}
}

// track follows one class of Body through the run. Each input is in the bin of its scheduled time.
type track []bin

type bin struct {
	From             time.Duration
	Inputs, Expected counter
	Latency          lab.Histogram
}

func newTrack(phases []phaseCost) *track {
	const mostBins = 80 // in a phase, which keeps a long run's digest small
	var t track
	for _, p := range phases {
		for from := p.From; from < p.To; from += max(time.Second, (p.To-p.From)/mostBins) {
			t = append(t, bin{From: from})
		}
	}
	return &t
}

func (d *Digest) track(class string) *track {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.Tracks[class] == nil {
		d.Tracks[class] = newTrack(d.Phases)
	}
	return d.Tracks[class]
}

// sumOf adds up the tracks of some classes.
func (d *Digest) sumOf(counts func(class string) bool) *track {
	sum := newTrack(d.Phases)
	for class, t := range d.Tracks {
		if counts(class) {
			sum.merge(t)
		}
	}
	return sum
}

func (t track) merge(other *track) {
	for i := range t {
		t[i].merge(&(*other)[i])
	}
}

func (h *home) untouched(a act) bool {
	return !h.floods && h.starveClass() == fed && !slices.ContainsFunc(h.outages, func(o outage) bool { return a.covers(o.from) })
}

// classOf classes a Body by its rate, and by how near the trouble of the first act comes to it.
func (r *run) classOf(h *home) string {
	troubled := func(h *home) bool { return !h.untouched(r.acts[0]) }
	class := "untouched"
	switch {
	case h.floods:
		return "flooding"
	case r.acts[0].scenario == Starve:
		class = h.starveClass()
	case troubled(h):
		class = "hit"
	case slices.ContainsFunc(h.members, func(s *site) bool { return slices.ContainsFunc(s.homes, troubled) }):
		class = "untouched, sharing"
	}
	if h.number < r.Full {
		class += ", full rate"
	}
	return class
}

func (t track) at(due time.Duration) *bin {
	return &t[sort.Search(len(t), func(i int) bool { return t[i].From > due })-1]
}

// between sums the bins that start in a stretch of time.
func (t track) between(from, to time.Duration) *bin {
	sum := &bin{From: from}
	for i := range t {
		if from <= t[i].From && t[i].From < to {
			sum.merge(&t[i])
		}
	}
	return sum
}

func (b *bin) merge(other *bin) {
	b.Inputs.Add(other.Inputs.Load())
	b.Expected.Add(other.Expected.Load())
	b.Latency.Merge(&other.Latency)
}

// counter is a number that goroutines share, and that is kept in a digest.
type counter struct{ atomic.Int64 }

func (c *counter) MarshalJSON() ([]byte, error) { return json.Marshal(c.Load()) }

func (c *counter) UnmarshalJSON(text []byte) error {
	var n int64
	err := json.Unmarshal(text, &n)
	c.Store(n)
	return err
}

package fleet

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// Report is what a run showed. docs/fleet.md explains its figures.
type Report struct {
	Config
	Makeup
	Cores int `json:"cores"`
	history.Summary
	WorstRecovery float64 `json:"worst_recovery_s"`
	LostMajority  int64   `json:"lost_majority"`
	// Late counts what missed the limit of a recovery. Each of its recoveries is a violation.
	Late Lateness `json:"late"`
	// KeptMajority counts those of them in which the survivors showed that the holders had changed before the loss.
	KeptMajority int64 `json:"kept_majority,omitempty"`
	// Vouches counts the times that an owner ended a wait for a holder that had been replaced.
	Vouches int64 `json:"vouches"`
	// UntouchedPlans counts the plans of the calm, and those of Bodies that lost nothing in the first scenario.
	// PlanCauses has them by phase and cause, with those of the warm-up.
	UntouchedPlans int64            `json:"untouched_plans"`
	PlanCauses     map[string]int64 `json:"plan_causes"`
	// Held counts the seconds for which a starved member led a Body, or else ran its components.
	Held map[string]int64 `json:"held_s,omitempty"`
	// LongWaits counts the times that a sender waited for a majority past its usual timeout.
	LongWaits int64 `json:"long_waits"`
	// Figures holds each distribution that has samples, under its name and unit.
	Figures  map[string]Distribution `json:"figures"`
	Refusals map[string]int64        `json:"refusals"`
	Phases   []Phase                 `json:"phases"`
	// Disk is the size of the hosts' folders at the end, for each Body.
	Disk float64 `json:"disk_mib_per_body"`

	digest *Digest
}

// Lateness counts late recoveries and their late outputs. Of those, it counts apart the outputs whose every route could wait behind
// another source's stuck values, and the recoveries in which no other output was late.
type Lateness struct {
	Recoveries       int64 `json:"recoveries"`
	RecoveriesBehind int64 `json:"recoveries_behind_another_source"`
	Outputs          int64 `json:"outputs"`
	OutputsBehind    int64 `json:"outputs_behind_another_source"`
}

// Distribution sums up the samples of one figure.
type Distribution struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// Phase is the load, cost and latency of one stretch of a run.
type Phase struct {
	Name         string             `json:"name"`
	Seconds      float64            `json:"seconds"`
	Rate         float64            `json:"inputs_per_s"`
	HostCores    float64            `json:"host_cores"`
	LabCores     float64            `json:"lab_cores"`
	MachineCores float64            `json:"machine_cores"`
	Written      float64            `json:"written_bytes_per_body_s"`
	Latency      map[string]Latency `json:"latency,omitempty"`
}

// Latency is that of one class of Body. A delivery that never came counts as infinitely late.
type Latency struct {
	Inputs  int64      `json:"inputs"`
	P50     lab.Millis `json:"p50_ms"`
	P99     lab.Millis `json:"p99_ms"`
	Max     lab.Millis `json:"max_ms"`
	Missing int64      `json:"missing"`
	// Unserved is the percentage of deliveries that did not come within a second.
	Unserved float64 `json:"unserved_percent"`
}

func (b *bin) latency() Latency {
	expected := b.Expected.Load()
	return Latency{
		Inputs: b.Inputs.Load(),
		P50:    b.Latency.Millis(0.5, expected), P99: b.Latency.Millis(0.99, expected),
		Max: lab.Millis(b.Latency.Max()) / 1e3, Missing: max(0, expected-b.Latency.Total()),
		Unserved: 100 * float64(max(0, expected-b.Latency.UpTo(time.Second.Microseconds()))) / float64(max(expected, 1)),
	}
}

// row is a distribution in a report.
type row struct {
	figure      figure
	title, unit string
}

// timed lists the times until outputs flow, for each scenario. Each comes once with each of the ends.
func (d *Digest) timed(ends ...figure) (rows []row) {
	for _, s := range d.Config.Scenarios {
		for _, r := range []row{
			{recoveryTime, "recovery", "s"},
			{returnTime, "flow after a return", "s"},
			{resumeTime, "resuming with a majority", "s"},
		} {
			for _, end := range ends {
				rows = append(rows, row{r.figure.in(s) + end, string(s) + ": " + r.title + string(end), r.unit})
			}
		}
	}
	return rows
}

// overall lists the distributions of the whole run.
var overall = []row{
	{rebootWaitTime, "wait for an absent holder after a reboot", "s"},
	{machineBusy, "a machine's use in the calm", "percent"},
	{replaceTime, "replacing a member", "s"},
	{admitTime, "  until its successor has joined", "s"},
	{leaveTime, "leaving a starved member", "s"},
	{plansToRecover, "plans to recover", ""},
	{plansInAll, "plans in all", ""},
	{recordsAdded, "records added", ""},
	{recordBytes, "bytes of records added", ""},
	{untouchedSlowest, "slowest delivery of an untouched Body", "s"},
	{idleResident, "idle process", "MiB"},
	{peakResident, "peak of a process", "MiB"},
	{memberResident, "resident for an idle member", "KiB"},
	{memberHeap, "heap for an idle member", "KiB"},
	{formTime, "forming a machine's share", "s"},
	{faultLateness, "lateness of a fault", "s"},
}

var units = map[string]float64{"": 1, "percent": 1, "s": 1e6, "KiB": 1 << 10, "MiB": 1 << 20}

func figureKey(f figure, unit string) string {
	return strings.ToLower(strings.Join(strings.Fields(string(f)+" "+unit), "_"))
}

// Report sums the digest up.
func (d *Digest) Report() *Report {
	r := &Report{
		Config: d.Config, Makeup: d.Fleet, Cores: d.Cores, Summary: d.Summary, digest: d,
		Vouches: d.Counts[vouches], LongWaits: d.Counts[longWaits],
		LostMajority: d.Counts[lostMajority], KeptMajority: d.Counts[cutsWithdrawn], UntouchedPlans: d.Counts[untouchedPlans],
		Late:    Lateness{d.Counts[lateRecoveries], d.Counts[lateRecoveriesBehind], d.Counts[lateOutputs], d.Counts[lateOutputsBehind]},
		Figures: map[string]Distribution{}, Refusals: d.counted(refusedFor), PlanCauses: d.counted(unpromptedPlans),
		Held: d.counted(heldBy), Disk: lab.MiB(d.Counts[diskBytes]) / float64(d.Config.Bodies),
	}
	for _, s := range d.Config.Scenarios {
		r.WorstRecovery = max(r.WorstRecovery, float64(d.spread(recoveryTime.in(s)).Max())/units["s"])
	}
	for _, row := range append(d.timed(untilNewValue, untilAnyValue), overall...) {
		s := d.spread(row.figure)
		if total := s.Total(); total > 0 {
			at := func(q float64) float64 { return s.Quantile(q, total) / units[row.unit] }
			r.Figures[figureKey(row.figure, row.unit)] = Distribution{total, at(0.5), at(0.9), at(0.99), at(1)}
		}
	}
	for at, p := range d.Phases {
		if at != censusPhase && at != warmPhase {
			r.Phases = append(r.Phases, d.describe(p))
		}
	}
	return r
}

// counted returns the counts whose names follow a prefix.
func (d *Digest) counted(prefix figure) map[string]int64 {
	counts := map[string]int64{}
	for f, n := range d.Counts {
		if name, ok := strings.CutPrefix(string(f), string(prefix)); ok {
			counts[name] = n
		}
	}
	return counts
}

func (d *Digest) describe(p phaseCost) Phase {
	seconds := (p.To - p.From).Seconds()
	cores := func(cpu time.Duration) float64 { return cpu.Seconds() / seconds }
	described := Phase{
		Name: p.Name, Seconds: seconds, Latency: map[string]Latency{},
		HostCores: cores(p.Cost.Hosts), LabCores: cores(p.Cost.Lab), MachineCores: cores(p.Cost.Machine),
		Written: float64(p.Cost.Written) / seconds / float64(d.Config.Bodies),
	}
	for class, t := range d.Tracks {
		if sum := t.between(p.From, p.To); sum.Inputs.Load() > 0 {
			described.Rate += float64(sum.Inputs.Load()) / seconds
			described.Latency[class] = sum.latency()
		}
	}
	for name, counts := range map[string]func(string) bool{majorityUp: isUp, healthy: isHealthy} {
		if sum := d.sumOf(counts).between(p.From, p.To); sum.Inputs.Load() > 0 {
			described.Latency[name] = sum.latency()
		}
	}
	return described
}

func (r *Report) String() string {
	var t lab.Table
	share := func(n int) int { return 100 * n / max(r.Members, 1) }
	t.Row("fleet", "%d Bodies, %d at %.0f inputs/s and the rest at %.2g to %.3g; %d processes; %d of %d machines, %d cores; seed %d",
		r.Bodies, r.Full, r.Rate, r.Least, 10*r.Least, r.Processes, len(r.digest.Positions), r.Machines, r.Cores, r.Seed)
	t.Row("members", "%d: %d%% storage, %d%% display, %d%% sensor", r.Members, share(r.Storage), share(r.Display), share(r.Sensor))
	t.Row("faults", "%d Bodies lose %d members, with %d processes and %d disks; a majority is lost %d times; owners vouch %d times",
		r.Makeup.Hit, r.Losses, r.ProcessLosses, r.DisksLost, r.LostMajority, r.Vouches)
	for _, p := range r.Phases {
		p.write(&t)
	}
	for _, row := range append(r.digest.timed(untilNewValue, untilAnyValue), overall...) {
		if f, ok := r.Figures[figureKey(row.figure, row.unit)]; ok {
			t.Row(row.title, "p50 %.4g, p90 %.4g, p99 %.4g, max %.4g %s of %d%s", f.P50, f.P90, f.P99, f.Max, row.unit, f.Count, r.unmeasured(row.figure))
		}
	}
	t.Row("plans of untouched Bodies", "%d", r.UntouchedPlans)
	for _, cause := range slices.Sorted(maps.Keys(r.PlanCauses)) {
		t.Row("  plans", "%d in the %s", r.PlanCauses[cause], cause)
	}
	for _, hold := range slices.Sorted(maps.Keys(r.Held)) {
		t.Row("held up", "%d s, of Bodies %s", r.Held[hold], hold)
	}
	t.Row("waits for a majority past the usual timeout", "%d", r.LongWaits)
	t.Row("disk", "%.2f MiB a Body", r.Disk)
	for _, reason := range slices.Sorted(maps.Keys(r.Refusals)) {
		t.Row("refused", "%d: %s", r.Refusals[reason], reason)
	}
	for _, f := range slices.Sorted(maps.Keys(r.digest.Accounts)) {
		t.Row("at the end", "%d: %s", len(r.digest.Accounts[f]), f)
		for _, account := range slices.Sorted(slices.Values(r.digest.Accounts[f])) {
			t.Row("", "%s", account)
		}
	}
	if l := r.Late; l.Recoveries > 0 {
		t.Row("late recoveries", "%d, with %d late outputs", l.Recoveries, l.Outputs)
		t.Row("  behind another source", "%d of those outputs could wait behind another source's stuck values, and %d recoveries had no other", l.OutputsBehind, l.RecoveriesBehind)
	}
	t.Verdict(r.Summary)
	return t.String()
}

func (r *Report) unmeasured(f figure) (text string) {
	if n := r.digest.Counts[f+nothingCanFlow]; n > 0 {
		text += fmt.Sprintf("; %d had nothing that could flow", n)
	}
	if n := r.digest.Counts[f+overtaken]; n > 0 {
		text += fmt.Sprintf("; %d met the next change first", n)
	}
	if n := r.digest.Counts[f+holdersHadChanged]; n > 0 {
		text += fmt.Sprintf("; %d had no majority after all", n)
	}
	return text
}

func (p *Phase) write(t *lab.Table) {
	perInput := ""
	if p.Rate > 0 {
		perInput = fmt.Sprintf(" (%.1f µs an input)", (p.HostCores+p.LabCores)/p.Rate*1e6)
	}
	t.Row(fmt.Sprintf("%s, %.0f s", p.Name, p.Seconds), "%.0f inputs/s; cores: hosts %.1f and lab %.1f%s, whole machines %.1f; %.0f bytes/s written a Body",
		p.Rate, p.HostCores, p.LabCores, perInput, p.MachineCores, p.Written)
	for _, class := range slices.Sorted(maps.Keys(p.Latency)) {
		l := p.Latency[class]
		t.Row("  "+class, "p50 %v, p99 %v, max %v; %d missing; %.3f%% unserved, of %d inputs", l.P50, l.P99, l.Max, l.Missing, l.Unserved, l.Inputs)
	}
}

package chaos

import (
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/commands"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// Report is what a run did and found.
type Report struct {
	Seed       uint64         `json:"seed"`
	Hosts      int            `json:"hosts"`
	Shape      workload.Shape `json:"shape"`
	Components int            `json:"components"`
	Rate       float64        `json:"rate"`
	Seconds    float64        `json:"seconds"`
	Episodes   []Episode      `json:"episodes,omitempty"`
	// WorstStall is the greatest Stall of any episode.
	WorstStall lab.Millis `json:"worst_stall_ms"`
	// Footprint has the greatest figures of each third of the run. They are flat if the last is like the second.
	Footprint []Footprint `json:"footprint,omitempty"`
	// MQTT is how many messages each MQTT device had acknowledged at least.
	MQTT     int             `json:"mqtt_acknowledged,omitempty"`
	Commands *commands.Tally `json:"commands,omitempty"`
	history.Summary

	began   time.Duration
	mutex   sync.Mutex
	samples []Footprint
}

// Episode is one round of faults or, in a Body whose faults come from outside, one stall.
type Episode struct {
	At     float64  `json:"at_s"`
	Faults []string `json:"faults,omitempty"`
	// Stall is the longest that it took, given a majority, until every output that could flow had
	// delivered a fresh value.
	Stall lab.Millis `json:"stall_ms"`
}

// Footprint is the memory and disk of the host that uses most, and the memory of the lab itself.
type Footprint struct {
	RSS    float64 `json:"host_rss_mib"`
	Disk   float64 `json:"host_disk_mib"`
	LabRSS float64 `json:"lab_rss_mib"`
}

const sampleEvery = 2 * time.Second

func newReport(w Workload, program *workload.Program, hosts int) *Report {
	return &Report{Seed: w.Seed, Hosts: hosts, Shape: w.Shape, Components: len(program.Components), Rate: w.Rate, began: lab.Now()}
}

func (f *Footprint) raise(other Footprint) {
	*f = Footprint{max(f.RSS, other.RSS), max(f.Disk, other.Disk), max(f.LabRSS, other.LabRSS)}
}

func (r *Report) sample(members []*hosts.Member) {
	sample := Footprint{LabRSS: lab.MiB(lab.UsageOf(os.Getpid()).Resident)}
	for _, m := range members {
		var disk int64
		// Files come and go under a running host, which only makes one sample low.
		_ = walkFiles(m.Dir, func(_ string, info fs.FileInfo) error { disk += info.Size(); return nil })
		sample.raise(Footprint{RSS: lab.MiB(lab.UsageOf(m.Pid()).Resident), Disk: lab.MiB(disk)})
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples = append(r.samples, sample)
}

func (r *Report) finish(summary history.Summary) {
	r.Summary, r.Seconds = summary, (lab.Now() - r.began).Seconds()
	for _, e := range r.Episodes {
		r.WorstStall = max(r.WorstStall, e.Stall)
	}
	for third := range slices.Chunk(r.samples, len(r.samples)/3+1) {
		var most Footprint
		for _, sample := range third {
			most.raise(sample)
		}
		r.Footprint = append(r.Footprint, most)
	}
}

func (r *Report) String() string {
	var t lab.Table
	t.Row("run", "seed %d: %d hosts, %s of %d components at %.0f inputs/s, %.0f s", r.Seed, r.Hosts, r.Shape, r.Components, r.Rate, r.Seconds)
	t.Row("episodes", "%d; the longest stall was %v", len(r.Episodes), r.WorstStall)
	for i, f := range r.Footprint {
		t.Row([]string{"first third", "second third", "last third"}[i], "largest host: RSS %.0f MiB, disk %.0f MiB; lab: RSS %.0f MiB", f.RSS, f.Disk, f.LabRSS)
	}
	if r.MQTT > 0 {
		t.Row("mqtt", "each device had at least %d messages acknowledged", r.MQTT)
	}
	if c := r.Commands; c != nil {
		t.Row("commands", "%d acknowledged; of their copies, %d acted and %d were reported", c.Acknowledged, c.Acted, c.Quoted+c.NamedAtQoS0)
	}
	t.Verdict(r.Summary)
	return t.String()
}

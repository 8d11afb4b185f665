package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/commands"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/mqttmodel"
	"github.com/hearthnet/bodyline/internal/lab/mqttwire"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// Workload says what a Body runs. The seed decides whatever is left zero.
type Workload struct {
	Seed  uint64
	Shape workload.Shape
	Size  int
	// Rate is in inputs a second.
	Rate     float64
	Duration time.Duration
	Log      *log.Logger
}

// Config says what a run does.
type Config struct {
	Workload
	// Hosts is from 3 to 8.
	Hosts int
	// Faults names those to draw from. The default is all of them.
	Faults []string
	// Episodes, if set, ends the run after that many, in place of Duration.
	Episodes int
	// Every, if set, is the time from the start of one episode to the next.
	Every time.Duration
	// Alone keeps faults from being combined, and Brief from lasting until holders are swapped.
	Alone, Brief bool
	// MQTT adds a home's clients and a program to the Body's broker.
	MQTT bool
	// Commands adds those of package commands, which check an expiry.
	Commands bool
}

type run struct {
	Config
	*observer
	cluster *hosts.Cluster
	body    *hosts.Body
	random  *rand.Rand
	vigil   vigil
	edges   *edges
	dial    *dial
	till    *till
	diary   *diary
	backups *backups
	home    *mqttwire.Home
	report  *Report

	unwatch  map[string]func()
	revision int
}

// generate fills in what is zero, and makes the program.
func (w *Workload) generate(random *rand.Rand, shapes []workload.Shape) (*workload.Program, error) {
	w.Shape = cmp.Or(w.Shape, shapes[random.IntN(len(shapes))])
	if w.Shape == workload.LargeValues || w.Shape == workload.LargeState {
		w.Rate = cmp.Or(w.Rate, 300)
	}
	w.Rate = cmp.Or(w.Rate, 2000)
	return workload.Generate(w.Shape, w.Seed, w.Size)
}

// Run starts hosts in an empty cluster, and puts them through faults. An error means that the
// run could not be made; what the Body did wrong is in the report.
func Run(ctx context.Context, cluster *hosts.Cluster, config Config) (*Report, error) {
	r := &run{Config: config, cluster: cluster, random: rand.New(rand.NewPCG(config.Seed, 0x6368616f73)), unwatch: map[string]func(){}}
	faults, err := named(config.Faults)
	if err != nil {
		return nil, err
	}
	cluster.MQTT = r.MQTT || r.Commands
	r.Hosts = cmp.Or(r.Hosts, 3+r.random.IntN(6))
	program, err := r.generate(r.random, workload.Shapes)
	if err != nil {
		return nil, err
	}
	r.report = newReport(r.Workload, program, r.Hosts)
	r.Log.Printf("seed %d: %d hosts, %s program of %d components, %.0f inputs/s", r.Seed, r.Hosts, r.Shape, len(program.Components), r.Rate)
	if err := r.found(ctx, program); err != nil {
		return nil, err
	}
	defer r.edges.device.Close()
	defer r.close()
	endStalls := r.keepStalls()
	defer endStalls()
	if err := r.begin(); err != nil {
		return nil, err
	}
	r.episodes(faults)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	r.vigil.excuse()
	if r.MQTT {
		r.report.MQTT = r.home.Finish(r.ctx, func() bool { return r.checker.Summary().Violations > 0 })
	}
	if r.Commands {
		r.report.Commands = r.doors.Finish(r.ctx, r.checker)
	}
	r.till.finish()
	r.diary.finish()
	r.backups.finish(cluster)
	if err := r.edges.finish(longestAction(cluster.Conditions)); err != nil {
		r.checker.Report(history.Stuck, "%v", err)
	}
	r.drain()
	r.noteCrashes()
	endStalls()
	r.close()
	r.report.finish(r.checker.Finish())
	return r.report, nil
}

// profiles are those of `bodyline up`, with storage everywhere in some runs, so that an even
// number of hosts can be split with the holders as even as they get.
func (r *run) profiles() [][]string {
	profiles := hosts.Profiles(r.Hosts)
	allStore := r.Shape != workload.Reference && r.random.IntN(3) == 0
	for i, offers := range profiles {
		if allStore && !slices.Contains(offers, "storage") {
			profiles[i] = append(offers, "storage")
		}
	}
	if r.Shape == workload.Custom {
		for _, capability := range workload.CustomCapabilities {
			for _, i := range r.random.Perm(r.Hosts)[:1+r.random.IntN(2)] {
				profiles[i] = append(profiles[i], capability)
			}
		}
	}
	return profiles
}

func (r *run) found(ctx context.Context, program *workload.Program) (err error) {
	for _, offers := range r.profiles() {
		if _, err := r.cluster.NewHost("", offers...); err != nil {
			return err
		}
	}
	checker := history.New(program)
	if r.body, err = r.cluster.Found(ctx, r.cluster.Hosts(), checker); err != nil {
		return err
	}
	token, err := r.body.Client().IssueToken(ctx, "lab", bodyline.Owner)
	if err != nil {
		return fmt.Errorf("issuing a token: %w", err)
	}
	r.observer, r.vigil.checker = newObserver(ctx, program, checker, token.Token), checker
	r.edges, r.dial, r.till = newEdges(r.observer, r.Log), newDial(r.observer), newTill(r.observer)
	r.diary = newDiary(r.observer)
	r.backups = &backups{diary: r.diary}
	if r.Commands {
		r.doors = commands.NewHome(r.Seed)
	}
	return nil
}

// additions is the source that follows each revision of the workload's.
func (r *run) additions() string {
	source := r.edges.source() + dialSource + tillSource + diarySource
	if r.MQTT {
		source += mqttmodel.Source
	}
	if r.Commands {
		source += r.doors.Source()
	}
	return source
}

func (r *run) begin() error {
	if err := r.body.Deploy(r.ctx, r.program.Source()+r.additions()); err != nil {
		return err
	}
	status, err := r.body.Settle(r.ctx)
	if err != nil {
		return err
	}
	for _, m := range r.body.Members() {
		if err := r.watchMember(m, status); err != nil {
			return err
		}
	}
	if err := r.start(r.Rate, r.random); err != nil {
		return err
	}
	r.edges.begin()
	r.backups.begin()
	if err := errors.Join(r.dial.begin(), r.till.begin(), r.diary.begin()); err != nil {
		return err
	}
	if err := r.beginMQTT(); err != nil {
		return err
	}
	r.vigil.expect(lab.Now(), names(r.body.Members()))
	r.every(r.ctx, 20*time.Millisecond, r.vigil.tick)
	r.every(r.ctx, sampleEvery, func() { r.report.sample(r.body.Members()) })
	return nil
}

func contactOf(m *hosts.Member, status *bodyline.Status) contact {
	c := contact{name: m.Name, addr: m.Addr}
	for _, member := range status.Members {
		if member.Name == m.Name {
			c.key = member.Key
		}
	}
	return c
}

func (r *run) watchMember(m *hosts.Member, status *bodyline.Status) error {
	m.MQTTFor = r.body.ID + "="
	pinned, err := r.connect(contactOf(m, status), true)
	if err != nil {
		return err
	}
	unwatch, err := r.watch(contactOf(m, status), m.Witness)
	if err != nil {
		return fmt.Errorf("watching %s: %w", m.Name, err)
	}
	ctx, stop := context.WithCancel(r.ctx)
	r.dial.ask(ctx, m.Name, pinned)
	r.diary.ask(ctx, m.Name, pinned)
	r.till.open(ctx, contactOf(m, status))
	r.unwatch[m.Name] = func() { unwatch(); stop() }
	return nil
}

// episodes deals the faults like a pack of cards, so that a run meets each before any repeats.
// It stops at the first violation, while the hosts' logs still end with its cause.
func (r *run) episodes(faults []fault) {
	var pack []fault
	for start := lab.Now(); r.ctx.Err() == nil && r.checker.Summary().Violations == 0; {
		if r.Episodes > 0 && len(r.report.Episodes) == r.Episodes || r.Episodes == 0 && lab.Now() > start+r.Duration {
			return
		}
		if len(pack) == 0 {
			pack = slices.Clone(faults)
			r.random.Shuffle(len(pack), func(i, j int) { pack[i], pack[j] = pack[j], pack[i] })
		}
		// An episode draws from a source of its own, so its course cannot shift the later ones.
		e := &episode{run: r, random: rand.New(rand.NewPCG(r.random.Uint64(), 0)), began: lab.Now()}
		if err := e.play(e.combine(pack[0], faults)); err != nil && r.ctx.Err() == nil {
			r.checker.Report(history.Stuck, "%v", err)
		}
		pack = pack[1:]
		r.noteCrashes()
		e.record.At, e.record.Stall = (e.began - start).Seconds(), lab.InMillis(r.vigil.takeWorst())
		r.report.Episodes = append(r.report.Episodes, e.record)
		r.Log.Printf("  over after %.1f s; the longest stall was %v", (lab.Now() - e.began).Seconds(), e.record.Stall)
		_ = lab.Sleep(r.ctx, e.began+r.Every-lab.Now())
	}
}

func (r *run) noteCrashes() {
	for _, m := range r.body.Members() {
		for _, crash := range m.Crashes() {
			r.checker.Report(history.Crash, "%s", crash)
		}
	}
}

func names(members []*hosts.Member) []string {
	all := make([]string, len(members))
	for i, m := range members {
		all[i] = m.Name
	}
	return all
}

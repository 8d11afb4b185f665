// Package order holds a simulated Body to docs/order.md, and draws the programs for that.
//
// A Judge reads the Body's log. It has the machine of `bodyline test` repeat each call that the log has accepted, on the
// values that the machine itself has made. From the run it takes only what the rules leave open: which input or timer
// went next, and when a late timer was seen. It checks each of those against the rules (rules.go), and after each step
// it compares state, timers and births. At the end it compares all outputs, with that replay and, wherever the run
// has used no freedom, with an ordinary case too. See journal/one-test.md.
package order

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/runner"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/trial"
)

// Run is what a simulation knows of itself.
type Run struct {
	// Program is the first that was deployed. Later ones differ only in their needs.
	Program *shape.Program
	Kinds   *component.Registry
	// Sent has each input's values, in order.
	Sent  map[string][]int64
	Steps Steps
	// Lasting has the pauses that a leader has at some time counted as such.
	Lasting map[Pause]bool
	// Returns has those that a leader has told of.
	Returns map[Return]bool
	// Trace gets a line for each call.
	Trace func(...any)
}

// Pause is that of a component under the runners of one epoch.
type Pause struct {
	Epoch     uint64
	Component int
}

// Return is the end of a Pause.
type Return struct {
	Pause
	At int64
}

// Tally counts what a run has shown.
type Tally map[string]int

// Judge follows one Body's log.
type Judge struct {
	Run
	Tally  Tally
	log    *ledger.Ledger
	graph  *graph.Graph
	replay *trial.Replay
	parts  []*part
	// runners is the epoch whose steps the log accepts, and plan and clock are as it began.
	runners  uint64
	plan     *view.Plan
	clock    *view.Clock
	versions map[view.Host][2]uint64
	// isPlan is set while the record is one that starts runners.
	isPlan bool
	// runnersOf has those of each epoch so far.
	runnersOf map[uint64]uint64
	// everStopped and everAway gather those of all calls.
	everStopped, everAway []int
	timeline
	failure error
}

// NewJudge starts from a Body's ledger as it was founded.
func NewJudge(run Run, founded *ledger.Ledger) (j *Judge, err error) {
	j = &Judge{Run: run, Tally: Tally{}, log: founded, runnersOf: map[uint64]uint64{}}
	if j.graph, err = graph.Decode(graph.EncodeProgram(run.Program)); err != nil {
		return nil, err
	}
	if j.replay, err = trial.NewReplay(run.Program, run.Kinds); err != nil {
		return nil, err
	}
	j.makeParts()
	return j, nil
}

func (j *Judge) failf(c int, format string, args ...any) {
	if j.failure == nil {
		j.failure = fmt.Errorf("%s %s (entry %d, epoch %d)", j.name(c), fmt.Sprintf(format, args...), j.log.Index, j.runners)
	}
}

func (j *Judge) name(c int) string { return j.graph.Components[c].Name }

// Apply takes the log's next entry, and returns the first way in which the Body has gone wrong.
func (j *Judge) Apply(term uint64, data []byte) error {
	j.log.Apply(j.log.Index+1, term, data, func(record.Result, *record.Rejection) {
		if j.failure == nil && len(j.log.Graph.Nodes) > 0 {
			j.follow()
		}
	})
	if j.failure != nil {
		return j.failure
	}
	return j.log.Err()
}

// follow catches up with one record.
func (j *Judge) follow() {
	j.followTime()
	plan := &j.log.View.Plan
	if j.isPlan = plan.RunnersEpoch() != j.runners; j.isPlan {
		j.runners, j.plan, j.clock, j.versions = plan.RunnersEpoch(), plan, new(j.log.View.Clock), nil
		j.replay.Plan(j.runners, *j.clock)
		j.Trace("plan", j.runners, plan.Cause, "places", plan.Placement, "at", moment(j.log.Time), fmt.Sprintf("%+v", plan.Retiming))
		j.Tally["plans"]++
		j.notePlan()
	}
	j.runnersOf[j.log.View.Plan.Epoch] = j.runners
	j.followInputs()
	calls := j.acceptedCalls()
	j.noteStep(calls)
	j.findUntold(calls)
	j.runFollowers()
	for _, told := range calls {
		if j.failure == nil && !j.parts[told.Component].untold {
			j.repeat(told)
			j.runFollowers()
		}
	}
	for c, p := range j.parts {
		for i, in := range p.inlets {
			if saved := j.log.Cursors[j.graph.Nodes[c].In+i]; saved != in.passOver(saved) {
				j.failf(c, "has taken %d values of its input %d, but its calls were for %d", saved, i, in.taken)
			}
		}
		if p.called {
			p.called = false
			j.compareState(c)
			j.compareBirths(c)
		}
	}
}

func (j *Judge) followInputs() {
	for c, node := range j.graph.Nodes {
		if node.Inbox == graph.None {
			continue
		}
		p := j.parts[c]
		for in := p.inlets[len(p.inlets)-1]; in.taken+uint64(len(in.waiting)) < j.log.Flows[node.Inbox].Head; {
			n, at := int(in.taken)+len(in.waiting), view.Noted{At: j.log.SentAt, Epoch: j.log.SentIn}
			if n >= len(j.Sent[j.name(c)]) {
				j.failf(c, "has more values than were sent")
				return
			}
			origin := record.Origin{Time: at.At, Now: at.At, Birth: record.Birth{Noted: at}, Seq: int64(n + 1)}
			v := &value{Value: component.Int(j.Sent[j.name(c)][n]), placed: placed{origin, at.Epoch, at}}
			in.waiting = append(in.waiting, v)
			j.entered = append(j.entered, entry{c, v})
			j.Trace(j.name(c), "saves", v.Int(), "at", moment(at.At))
		}
	}
}

// acceptedCalls returns those of the last record, if that was a step.
func (j *Judge) acceptedCalls() (calls []runner.Testimony) {
	before := j.versions
	j.versions = map[view.Host][2]uint64{}
	for i, host := range j.log.View.Plan.Hosts[:min(len(j.log.HostVersions), len(j.log.View.Plan.Hosts))] {
		j.versions[host] = j.log.HostVersions[i]
		for lane, version := range before[host] {
			if _, known := before[host]; known && version+1 == j.versions[host][lane] {
				calls = j.Steps[stepID{j.runners, host, version, lane == 1}]
				j.Tally["large steps"] += lane
			}
		}
	}
	return calls
}

func (j *Judge) compareState(c int) {
	want, got := j.replay.State(c), map[string][]byte{}
	for _, pair := range j.log.AllState(c) {
		key := string(pair.Key)
		if _, named := blob.Read(pair.Value); named { // Only its uses show what it holds.
			got[key] = want[key]
		} else {
			_, got[key] = handover.Unmark(pair.Value)
		}
	}
	if !maps.EqualFunc(got, want, bytes.Equal) {
		j.failf(c, "has the state %s, but a case has %s", j.showState(c, got), j.showState(c, want))
	}
	dues, wanted := map[string]moment{}, map[string]moment{}
	for _, pair := range j.log.Timers(c) {
		stored := wire.NewReader(pair.Value)
		dues[string(pair.Key)] = moment(j.savedDue(&stored))
	}
	for _, t := range j.replay.Timers(c) {
		wanted[t.Name] = moment(t.Due)
	}
	if !maps.Equal(dues, wanted) {
		j.failf(c, "has the timers %q, but a case has %q", dues, wanted)
	}
}

func (j *Judge) savedDue(stored *wire.Reader) int64 {
	due, epoch := stored.Int(), stored.Uint()
	var numbers record.LatenessNumbers
	for i := 0; stored.More(); i++ {
		if i == 2 {
			numbers[i] = int64(stored.Uint())
		} else {
			numbers[i] = stored.Int()
		}
	}
	if end, fromBefore := record.LatenessOf(numbers).End(); fromBefore && epoch != j.runners {
		due, epoch = end.At, end.Epoch
	}
	return j.clock.Corrected(due, epoch)
}

func (j *Judge) showState(c int, state map[string][]byte) map[string]string {
	shown, of := map[string]string{}, j.replay.Instance(c).State
	for key, data := range state {
		if v, err := of.DecodeState(data); err == nil {
			shown[fmt.Sprintf("%q", key)] = of.Format(v)
		}
	}
	return shown
}

// compareBirths reads what an effect has been handed since the last time.
func (j *Judge) compareBirths(c int) {
	p, outbox := j.parts[c], j.graph.Nodes[c].Outbox
	if outbox == graph.None {
		return
	}
	if head := j.log.Flows[outbox].Head; head != uint64(len(p.handed)) {
		j.failf(c, "has been handed %d values, but %d in a case", head, len(p.handed))
		return
	}
	for j.graph.HasOrigins(outbox) && p.compared < len(p.handed) && j.failure == nil {
		chunks := j.log.Read(outbox, uint64(p.compared)+1, 1<<20, nil)
		if len(chunks) == 0 {
			j.failf(c, "lacks its value %d", p.compared+1)
		}
		for _, chunk := range chunks {
			for count, origin := range chunk.Runs() {
				for _, v := range p.handed[p.compared:][:count] {
					if got, want := j.born(origin.Birth), j.born(v.Birth); got != want {
						j.failf(c, "is handed %d as born at %v, but at %v in a case", v.from.took.Int(), got, want)
					}
				}
				p.compared, j.Tally["births"] = p.compared+count, j.Tally["births"]+count
			}
		}
	}
}

func (j *Judge) born(birth record.Birth) moment {
	return moment(j.clock.Corrected(birth.At, birth.Epoch))
}

// Handed returns what a component has put in its outbox so far.
func (j *Judge) Handed(name string) (values []int64) {
	c, _ := j.graph.Index(name)
	for _, v := range j.parts[c].handed {
		values = append(values, v.Int())
	}
	return values
}

// Finish follows the last entry of a Body that has been well, and without input, for a while. delivered has what has
// come out of each output and sink, and published what the broker has delivered. Both may include later values.
func (j *Judge) Finish(delivered map[string]map[uint64]int64, published []int64) error {
	j.checkRest()
	j.checkPublished(published)
	for _, name := range slices.Sorted(maps.Keys(delivered)) {
		c, _ := j.graph.Index(name)
		want := j.Handed(name)
		for i, v := range want {
			if got, came := delivered[name][uint64(i+1)]; !came || got != v {
				j.failf(c, "gave %d as number %d, or nothing, but its calls give %d", got, i+1, v)
			}
		}
		j.Tally["values"] += len(want)
	}
	if j.failure == nil {
		j.compareWithCase()
	}
	return j.failure
}

// compareWithCase plays the saved values as `bodyline test` would. That must give the same wherever the run used no freedom.
func (j *Judge) compareWithCase() {
	var sent []trial.Sent
	// In one entry, only the inputs whose order matters get times of their own.
	slices.SortStableFunc(j.entered, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.first.At, b.first.At))
	})
	moved, at := len(j.clock.Corrections) > 0 || j.log.Corrected(j.deployed) != j.deployed.At, int64(0)
	for _, e := range j.entered {
		at = max(at, e.at(j.clock).Time)
		sent, moved = append(sent, trial.Sent{Component: e.input, Value: e.Value, At: time.Unix(0, at)}), moved || at != e.Origin.Time
	}
	start, end := time.Unix(0, j.log.Corrected(j.deployed)), time.Unix(0, j.log.Time)
	handed, err := trial.Play(j.Program, j.Kinds, start, end, sent)
	if err != nil {
		j.failure = err
		return
	}
	free := make([]bool, len(j.parts))
	for c, p := range j.parts {
		// A case's clock takes no steps.
		free[c] = p.free || moved && (p.timed || j.graph.Components[c].Timely)
	}
	j.graph.Spread(free)
	for c, node := range j.graph.Nodes {
		if node.Outbox == graph.None || free[c] || j.graph.Components[c].Broker != nil {
			continue
		}
		var want []int64
		for _, v := range handed[c] {
			want = append(want, v.Int())
		}
		if got := j.Handed(j.name(c)); !slices.Equal(got, want) {
			j.failf(c, "gave %v, but an ordinary case gives %v", got, want)
		}
		j.Tally["values as in an ordinary case"] += len(want)
	}
}

// moment is a time of the Body's, which prints as the seconds in its hour.
type moment int64

func (m moment) String() string { return fmt.Sprintf("%d.%09d", m/1e9%3600, m%1e9) }

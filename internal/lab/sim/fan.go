package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

const (
	// wall is the capability that a fan needs. It comes and goes by the owner's command, which is no fault.
	wall        = "wall"
	longestKeep = 4 * time.Second
	// fanReaders of a fan's outputs are read.
	fanReaders = 4
)

// fanBranch numbers an input's values for the fan. It also takes them through a keyed block to a fold that divides by zero at a wrong number.
const fanBranch = `
fold "numbered" {
  from  = INPUT
  start = 0
  next  = state + 1
  emit  = { sender = value.sender, n = value.n, route = state, hash = value.hash, key = value.key, pad = value.pad }
}
map "wide" {
  from = numbered
  type = { n = int, key = string EXTRAS }
  to   = { n = value.route, key = value.key }
}
changed "news" {
  from = wide
  key  = value.n % 5
}
map "shown" {
  from  = news
  to    = value
  needs = ["wall"]
}
fold "counted" {
  from  = shown
  start = 0
  next  = div(value.n, value.n == state + 1 ? 1 : 0)
}
`

// fan is many outputs of one stream, and a branch that deploys edit while values wait in it.
type fan struct {
	*world
	input int
	ribs  []*rib
	// widenings counts the fields that deploys have added, and extras has the outputs that they have, which nobody reads.
	widenings int
	extras    []string
	deployed  *shape.Program
	// owed counts the deploys that are due, and offering is set while the wall's offer is being changed.
	owed     int
	offering bool
	lit      bool

	// seen has the value of each number. made has, for each number, a moment before which it cannot have entered.
	seen map[uint64]workload.Value
	made []time.Duration
}

// rib is one output of a fan.
type rib struct {
	name      string
	keepCount uint64
	keepFor   time.Duration
	reader    *follower
	last      uint64
}

func (w *world) spreadFan() *fan {
	f := &fan{world: w, input: w.workload.Inputs[0], deployed: w.opening(), seen: map[uint64]workload.Value{}}
	keeps := pick(&w.timeline, []rib{{}}, []rib{{keepFor: longestKeep}}, []rib{{}, {keepCount: 20}, {keepCount: 500}, {keepFor: longestKeep / 2}, {keepFor: longestKeep}})
	for i := range pick(&w.timeline, 1, 2, 6, 24, 24, 64) {
		r := pick(&w.timeline, keeps...)
		r.name = fmt.Sprint("rib", i)
		f.ribs = append(f.ribs, &r)
	}
	w.trace("the fan", "has", len(f.ribs), "outputs, which keep", keeps)
	f.noteMade()
	f.owe()
	w.await("the fan", settleLimit, func() bool { return w.chores == 0 })
	for _, r := range f.ribs[:min(len(f.ribs), fanReaders)] {
		of := w.instance(w.workload.Components[f.input].Name).Inbox
		r.reader = w.startReaderOf(r.name, of, func(seq uint64, chunk record.Chunk, v component.Value) {
			f.judge(r, seq, w.delivery(seq, chunk, of, v).Value)
		})
	}
	if w.oneIn(2) {
		f.light(true)
	}
	return f
}

// noteMade keeps made up to date.
func (f *fan) noteMade() {
	senders := filter(f.senders, func(s *sender) bool { return s.input == f.workload.Components[f.input].Name })
	var before int64
	for _, s := range senders {
		before += s.told
	}
	const interval = 50 * ms
	f.every(interval, func() {
		count := -before
		for _, s := range senders {
			count += s.last
		}
		for int64(len(f.made)) < count {
			f.made = append(f.made, f.now-2*interval)
		}
	})
}

// judge requires that all outputs have the same value at each number, and that each misses only what its keep lets go.
func (f *fan) judge(r *rib, seq uint64, got workload.Value) {
	want := f.workload.Value(f.input, got.Sender, got.N)
	want.Route = int64(seq)
	if earlier, seen := f.seen[seq]; seen {
		want = earlier
	}
	switch missed := seq - 1; {
	case got != want:
		f.checker.Report(history.WrongResult, "%s delivered %.80v at %d, not %.80v", r.name, got, seq, want)
	case seq <= r.last:
		f.checker.Report(history.Repeated, "%s delivered number %d after %d", r.name, seq, r.last)
	case missed > r.last && !f.mayDrop(r, missed):
		f.checker.Report(history.Missing, "%s delivered number %d after %d, which its keep of %d or %v does not allow", r.name, seq, r.last, r.keepCount, r.keepFor)
	}
	f.seen[seq], r.last = got, seq
}

func (f *fan) mayDrop(r *rib, seq uint64) bool {
	const unnoted = 500 // Senders make no more between two looks.
	return r.keepCount > 0 && seq+r.keepCount <= uint64(len(f.made))+unnoted ||
		r.keepFor > 0 && seq <= uint64(len(f.made)) && f.now-f.made[seq-1] >= r.keepFor
}

func (f *fan) source() string {
	var extras, outputs strings.Builder
	for i := range f.widenings {
		fmt.Fprintf(&extras, ", a%d = optional(int)", i)
	}
	for _, r := range f.ribs {
		keep := ""
		if r.keepCount > 0 {
			keep = fmt.Sprint("keep = ", r.keepCount)
		} else if r.keepFor > 0 {
			keep = fmt.Sprintf("keep = %q", r.keepFor)
		}
		fmt.Fprintf(&outputs, "output %q {\n from = numbered\n needs = [%q]\n %s\n}\n", r.name, wall, keep)
	}
	for _, extra := range f.extras {
		from, _, _ := strings.Cut(extra, "_")
		fmt.Fprintf(&outputs, "output %q {\n from = %s\n needs = [%q]\n}\n", extra, from, wall)
	}
	return strings.NewReplacer("INPUT", f.workload.Components[f.input].Name, "EXTRAS", extras.String()).Replace(fanBranch) + outputs.String()
}

// edit deploys a change as soon as the last one is saved.
func (f *fan) edit() {
	f.result.Faults["edit"]++
	f.owe()
}

func (f *fan) owe() {
	if f.owed++; f.owed == 1 {
		f.chores++
		f.deployNext()
	}
}

func (f *fan) deployNext() {
	switch f.revision++; {
	case f.deployed == f.opening():
	case f.oneIn(4):
		f.widenings++
	case f.oneIn(3) && len(f.extras) > 0:
		f.discarded, f.extras = append(f.discarded, f.extras[0]), f.extras[1:]
	case f.oneIn(3) && len(f.ribs) > fanReaders:
		for _, r := range f.ribs[(fanReaders+len(f.ribs))/2:] {
			f.discarded = append(f.discarded, r.name)
		}
		f.ribs = f.ribs[:(fanReaders+len(f.ribs))/2]
	default:
		f.extras = append(f.extras, fmt.Sprint(pick(&f.timeline, "shown", "shown", "news", "numbered"), "_", f.revision))
	}
	next, err := f.extend(f.opening(), f.source())
	if err == nil {
		next.Edit, err = program.Deployed{Components: f.deployed.Components, Instances: f.load(f.deployed)}.Edit(next, f.kinds, false)
	}
	if err != nil {
		f.fail("%v", err)
		return
	}
	next.Edit.From, f.deployed = ident.Sum(graph.EncodeProgram(f.deployed)), next
	f.trace("the owner", "deploys", len(f.ribs), "outputs,", f.widenings, "widenings and", f.extras)
	f.command(record.Command{Deploy: &record.Deploy{Program: next, Discard: slices.Concat([]string{"numbered"}, f.discarded, f.extras)}}, func(record.Result) {
		if f.owed--; f.owed > 0 {
			f.deployNext()
		} else {
			f.chores--
		}
	})
}

// light has one member offer the wall, or none. It does not wait.
func (f *fan) light(on bool) {
	if f.lit = on; !f.offering {
		f.chores++
		f.offering = true
		f.offerNext()
	}
}

// offerNext changes one member's offers, until they are as they should be.
func (f *fan) offerNext() {
	offering := filter(f.members(), func(m *machine) bool {
		member := f.newest.MemberByKey(m.key)
		return member != nil && slices.Contains(member.Offers, wall)
	})
	if f.lit == (len(offering) > 0) {
		f.chores--
		f.offering = false
		return
	}
	var m *machine
	var offers []string
	if f.lit {
		m = pick(&f.timeline, filter(f.members(), func(m *machine) bool { return !m.remote })...)
		offers = append(slices.Clone(m.offers), wall)
	} else {
		m, offers = offering[0], append([]string{}, offering[0].offers...)
	}
	f.trace(m.name, "is to offer", offers)
	f.attempt(record.Command{Update: &record.Update{Name: m.name, Offers: &offers}}, func(record.Result, *body.Error) { f.after(50*ms, f.offerNext) })
}

func (f *fan) stallSome() heal {
	var heals []heal
	for _, r := range f.ribs {
		if r.reader != nil && f.oneIn(2) {
			r.reader.stalled++
			heals = append(heals, func() { r.reader.stalled--; r.reader.read() })
		}
	}
	return all(heals...)
}

// finish requires that all of the fan has taken every value, and that its readers have the last, or all that is kept.
func (f *fan) finish() {
	f.draining = true
	f.review()
	f.await("saved values to arrive", settleLimit, f.owesNothing)
	for deadline := f.now + settleLimit; ; f.wait(500 * ms) {
		f.light(true) // An attempt that was slow may have undone it.
		behind := f.behind(f.ask(body.Question{Traffic: true}))
		if behind == "" {
			break
		} else if f.now > deadline {
			f.fail("stuck: %s", behind)
		}
	}
	f.draining = false
	f.review()
}

// behind says what has yet to take its values, if anything has.
func (f *fan) behind(answer body.Answer) string {
	traffic := answer.Traffic
	for _, c := range f.deployed.Components {
		if flow := traffic[c.Name]; flow.Failed > 0 {
			f.checker.Report(history.WrongResult, "%s met %d wrong values", c.Name, flow.Failed)
		} else if flow.Waiting > 0 {
			return fmt.Sprintf("%d values wait for %s", flow.Waiting, c.Name)
		}
	}
	total := traffic["numbered"].Out
	if got := traffic["counted"].In; got != total {
		f.checker.Report(history.Missing, "counted took %d values of %d", got, total)
	}
	for _, r := range f.ribs {
		switch flow := traffic[r.name]; {
		case flow.Out != total:
			f.checker.Report(history.Missing, "%s has numbered %d values of %d", r.name, flow.Out, total)
		case r.keepCount == 0 && r.keepFor == 0 && r.reader == nil && flow.Unacknowledged != total:
			f.checker.Report(history.Missing, "%s keeps %d values of %d", r.name, flow.Unacknowledged, total)
		case r.reader != nil && r.last < total && (r.keepFor == 0 || !f.mayDrop(r, total)):
			return fmt.Sprintf("the reader of %s has %d values of %d", r.name, r.last, total)
		}
	}
	return ""
}

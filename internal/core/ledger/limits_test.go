package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func withoutCount() *shape.Program {
	p := program()
	p.Components[count].Name = "other"
	return p
}

func TestDeployingTheOldProgramAgainDoesNotReviveItsEpoch(t *testing.T) {
	r := newRig(t)
	sender := r.open("", 1)
	if rejection := r.send(sender, 1, "a"); rejection != nil {
		t.Fatal(rejection)
	}
	late := r.through("a")
	r.must(record.Command{Deploy: &record.Deploy{Program: withoutCount()}})
	r.must(record.Command{Deploy: &record.Deploy{Program: program()}})
	if rejection := r.step(late); rejection == nil || rejection.Kind != record.Superseded {
		t.Fatalf("a step from before both deploys got the verdict %v", rejection)
	}
	r.replan()
	if rejection := r.step(r.through("a")); rejection != nil {
		t.Fatal(rejection)
	}
}

func TestTheSpeculativeStateKeepsValuesOfAStreamThatWasMadeAnew(t *testing.T) {
	r := newRig(t)
	sender := r.open("", 1)
	if rejection := r.send(sender, 1, "old"); rejection != nil {
		t.Fatal(rejection)
	}
	for _, p := range []*shape.Program{{}, program()} {
		if _, rejection := r.speculative.Apply(r.speculative.Encode(record.Command{Deploy: &record.Deploy{Program: p, Discard: []string{"in"}}})); rejection != nil {
			t.Fatal(rejection)
		}
	}
	if _, rejection := r.speculative.Apply(sendRecord(sender, 2, "new")); rejection != nil {
		t.Fatal(rejection)
	}
	if r.speculative.Tidy(); r.speculative.unsaved.count() != 1 {
		t.Error("an unsaved value was dropped for having the number of a saved one")
	}
}

func TestErrorsGoOnlyByTheOwnersKeep(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	r.failIn("count", "old", judge.KeptErrors+2)
	r.must(record.Command{KeepReports: &struct{}{}})
	for range 8 {
		r.failIn("count", strings.Repeat("x", 9<<20), 1)
	}
	r.restart()
	const head, later = judge.KeptErrors + 10, time.Hour
	for keep, gone := range map[view.Keep]uint64{{}: 2, {Count: 2 * head}: 2, {Count: 3}: head - 3, {For: 2 * later}: 2, {For: later / 2}: head} {
		r.must(record.Command{Settings: &view.Settings{ErrorsKeep: keep}})
		if got := r.Outlived(graph.ErrorStream, r.Time+int64(later)); got != gone {
			t.Errorf("with a keep of %v, the failures up to %d go, want %d", keep, got, gone)
		}
	}
}

func TestAHistoryOfLargePlansIsFoldedToFitAMessage(t *testing.T) {
	r := newRig(t)
	for range 12 {
		r.must(record.Command{Plan: &view.Plan{
			Epoch: r.View.Plan.Epoch + 1, Term: r.term, Program: r.View.Program, Placement: make([]byte, len(r.Graph.Nodes)),
			Cause: strings.Repeat("x", 1000),
		}})
	}
	history := record.Newest(r.History(), 4000)
	if err := record.Verify(r.View.Body, history); err != nil || len(history) != 4 || history[3].Height != r.View.Height {
		t.Errorf("%d records are left: %v", len(history), err)
	}
	if whole := r.History(); len(record.Newest(whole, 1<<20)) != int(r.View.Height) {
		t.Error("a history that fits was folded")
	}
}

func TestANewSenderNameEvictsOneThatIsThenRefused(t *testing.T) {
	r := newRig(t)
	for i := range judge.MaxNamedSenders {
		r.LastID++
		id := r.LastID
		r.Senders[id] = &judge.KnownSender{Sender: record.Sender{ID: id, Input: "in", Name: fmt.Sprint(i), Used: id}}
	}
	r.speculative = NewSpeculative(r.Ledger, r.term)
	open := func(name string) *record.Rejection {
		_, rejection := r.command(record.Command{OpenSender: &record.OpenSender{Input: "in", Name: name, Nonce: 1}})
		return rejection
	}
	before := len(r.Senders)
	if rejection := open("new"); rejection != nil || len(r.Senders) != before {
		t.Fatalf("one name more got the verdict %v, and left %d senders", rejection, len(r.Senders))
	}
	if oldest, next := open("0"), open("1"); oldest == nil || oldest.Kind != record.Invalid || next != nil {
		t.Fatalf("the evicted name got the verdict %v, and the next %v", oldest, next)
	}
	r.SpentNames = make(judge.SpentNames, judge.MaxSpentNames*judge.NameHashBytes)
	r.speculative = NewSpeculative(r.Ledger, r.term)
	if rejection := open("too many"); rejection == nil || rejection.Kind != record.Invalid {
		t.Fatalf("one name too many got the verdict %v", rejection)
	}
	renamed := program()
	renamed.Components[in].Name = "other"
	r.must(record.Command{Deploy: &record.Deploy{Program: renamed}})
	if r.must(record.Command{OpenSender: &record.OpenSender{Input: "other", Name: "new"}}); len(r.Senders) != before {
		t.Errorf("the senders went from %d to %d", before, len(r.Senders))
	}
}

func TestBriefNamesNeverRunOutAndEvictNoOthers(t *testing.T) {
	r := newRig(t)
	r.SpentNames, r.SpentBriefly = make(judge.SpentNames, judge.MaxSpentNames*judge.NameHashBytes), make(judge.SpentNames, judge.MaxSpentBriefly*judge.NameHashBytes)
	for i := range judge.MaxNamedSenders + judge.MaxBriefSenders {
		r.LastID++
		id, name := r.LastID, fmt.Sprint(i)
		if i >= judge.MaxNamedSenders {
			name = fmt.Sprint("~", i-judge.MaxNamedSenders)
		}
		r.Senders[id] = &judge.KnownSender{Sender: record.Sender{ID: id, Input: "in", Name: name, Used: id}}
	}
	r.speculative = NewSpeculative(r.Ledger, r.term)
	open := func(name string) *record.Rejection {
		_, rejection := r.command(record.Command{OpenSender: &record.OpenSender{Input: "in", Name: name, Nonce: 1}})
		return rejection
	}
	before := len(r.Senders)
	if rejection := open("~new"); rejection != nil || len(r.Senders) != before || len(r.SpentBriefly) != judge.MaxSpentBriefly*judge.NameHashBytes {
		t.Fatalf("one name more got the verdict %v, and left %d senders", rejection, len(r.Senders))
	}
	r.restart()
	if evicted, lasting := open("~0"), open("0"); evicted == nil || lasting != nil {
		t.Fatalf("the evicted name got the verdict %v, and the oldest lasting one %v", evicted, lasting)
	}
}

func TestWhatIsKeptOnlyForATapIsNoBacklog(t *testing.T) {
	r := newRig(t)
	sender, inbox := r.open("", 1), r.Graph.Nodes[in].Inbox
	r.Flows[inbox].Watched, r.speculative.Flows[inbox].Watched = true, true
	_ = r.send(sender, 1, "taken")
	_ = r.step(r.through("taken"))
	_ = r.send(sender, 2, "waits")
	r.Tidy()
	want(t, []int64{r.Backlog(inbox)}, int64(len(pack("waits"))))
}

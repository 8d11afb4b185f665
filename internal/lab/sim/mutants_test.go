package sim

import (
	"bufio"
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/overlay"
)

var mutantSeeds = flag.Int("mutants", 0, "build each broken variant of the core, and run this many seeds on it")

// edit replaces the one occurrence of old in a file under internal/core.
type edit overlay.Edit

var (
	noEpochCheck   = edit{"judge/step.go", "s.Epoch != b.View.Plan.RunnersEpoch() || !b.Live(term)", "false"}
	noHostCheck    = edit{"judge/step.go", " || !b.isPlacedOn(byte(host+1), s)", ""}
	noVersionCheck = edit{"judge/step.go", "s.Version != *version", "false"}
)

var mutants = []struct {
	name, story string
	edits       []edit
}{
	// The judge's checks of epoch and version cover for each other: either alone keeps the promises.
	{"fence removed", "", []edit{noEpochCheck, noHostCheck, noVersionCheck}},
	{"state version unchecked", "", []edit{noVersionCheck, {"worker/link.go", "saved.Index < floor || ", ""}}},
	{"sync skipped", "saved-then-dark", []edit{{"replica/write.go",
		"w.entries, w.responses = request.Entries, request.Responses",
		`w.entries, w.responses = request.Entries, request.Responses
		for _, ack := range request.Responses {
			if ack.GetType() == pb.MsgAppResp && ack.GetTo() != r.meta.replicaID {
				r.send(ack)
			}
		}`}}},
	{"a leader applies what no majority has", aheadStory, []edit{{"replica/ahead.go", "r.meta.commit <= max(r.ledger.Index, r.log.last()) || ", ""}}},
	{"a checkpoint passes the leader's log", aheadStory, []edit{{"replica/checkpoint.go", "enqueueAfter(checkpoint.Index", "enqueueAfter(0"}}},
	{"a leader answers for blobs that its log has not reserved", aheadBlobsStory, []edit{{"custody/custody.go", "u.to != nil && u.index", "false && u.index"}}},
	{"duplicate tracking off", "two-hosts", []edit{
		{"judge/sender.go", "if send.Last() <= sender.Cursor {", "if false {"},
		{"judge/sender.go", "known := int(sender.Cursor + 1 - send.First)", "known := 0"},
	}},
	{"old-disk rule off", "old-disk-majority", []edit{
		{"replica/replica.go", "r.meta.lineage.Behind != r.Storage.Lineage.Behind", "false"},
		{"replica/replica.go", "r.meta.lineage.Copied != r.Storage.Lineage.Copied", "false"},
	}},
	{"a roll call without every holder takes one round", "forgotten-acknowledgement", []edit{{"restart/rollcall.go",
		"return complete(v, own, answered)", "return enough(v, own, answered)"}}},
	{"holders answer the second round from their old term", "forgotten-acknowledgement", []edit{
		{"restart/reboot.go", "r.RaiseTerm(p.Greeting.NewTerm)", ""},
		{"restart/check.go", "r.SavedTerm() >= p.Greeting.NewTerm", "true"},
	}},
	{"a farewell is used again", "image-of-a-farewell", []edit{
		{"restart/farewell.go", "k.heir == p.Boot && ", ""},
		{"restart/farewell.go", "Chain.Lists(k.Mark)", "Chain.Covers(k.Mark)"},
	}},
	{"a restart of the process skips the keeper", "restart-after-farewell", []edit{{"replica/replica.go", " || r.meta.keeper != 0)", ")"}}},
	{"the owner vouches past a running keeper", "vouch-past-keeper", []edit{{"restart/vouch.go", "!slices.Contains(off, keeper)", "false"}}},
	{"a blob counts as saved before it is on any disk", heirsStory, []edit{{"leader/blobs.go",
		"saved = saved && l.majorityHas(", "saved = saved || l.majorityHas("}}},
	{"a blind holder counts before it has a blob", sealedStory, []edit{{"depot/supply.go", "if f.whole {\n\t\t\tnumbers", "if true {\n\t\t\tnumbers"}}},
	{"a blind holder drops blobs that are in use", sealedStory, []edit{
		{"depot/supply.go", "return f.sought || saved.KeepsBlob(f.id)", "return false"},
	}},
	{"a blind holder drops a state before it has a later one", RestoreStory, []edit{{"depot/supply.go", "s.outdated[0].unusedAt <= s.wholeAt", "true"}}},
	{"a base goes ahead of its blobs", RestoreStory, []edit{{"replica/upload.go", "r.Owner.Reaches(s.to) && r.NextBase() == nil", "r.Owner.Reaches(s.to)"}}},
	{"pages whose sync failed are believed", rotStory, []edit{{"blob/keep.go", "(e.inherited || !e.loaded)", "!e.loaded"}}},
	{"holders leave without their blobs", heirsStory, []edit{
		{"holders/handover.go", "done := !r.UsesBlobs ||", "done := true ||"},
		{"holders/fitness.go", " && r.hasBlobs(p, mark)", ""},
	}},
	{"a thin snapshot takes from a holder what it had", neededStory, []edit{{"replica/thin.go", "o.kept = own.heads", "_ = o.kept"}}},
	{"a holder without its segments counts as a copy", neededStory, []edit{{"custody/custody.go",
		"c.member.Replica != nil && c.member.Replica.LacksSegments()", "false"}}},
	{"an expiry reads each output's backlog", mixtureStory, []edit{
		{"ledger/expiry.go", "if probes == 1 {", "if probes = 0; false {"},
		{"ledger/expiry.go", "_, known := found[s]; !known", "true"},
	}},
	{"forwarded values are stored for each output", mixtureStory, []edit{{"ledger/loans.go", "to.Loans = append(to.Loans, n)", `
		for _, chunk := range from.recent.from(max(from.Stored, after) + 1) {
			n.End -= int64(chunk.Size())
			l.fileIn(outbox, n.relabel(chunk.From(after+1)))
		}
		if n.Through = n.After + max(from.Stored, after) - after; n.Through > n.After {
			to.Loans = append(to.Loans, n)
		}`}}},
	{"each loan counts in full", mixtureStory, []edit{{"ledger/loans.go", "all[0].Folder == first.Folder && all[0].floor < last;", "all[0].loan == first.loan;"}}},
	{"applying a deploy reads its queues", mixtureStory, []edit{{"ledger/handover_keys.go", "if len(k.Queued) == 0 {", "if true {"}}},
	{"a fetch goes into the headroom", mixtureStory, []edit{{"replica/segments.go", "r.room.short() && !credit.Fits(all, r.room.free) || ", "credit.Fits(all, 0) && false || "}}},
	{"an entry leaves out values that still wait", "", []edit{{"ledger/spent.go", "c.last <= t.Consumed(c.stream) && ", ""}}},
	{"a runner keeps state that was never saved", "", []edit{{"runner/estate.go", " || left.version != u.version", ""}}},
	{"no view goes with the entries", "image-from-before-a-blind-swap", []edit{
		{"replica/blind.go", "!r.vault.hasView(height) || ", "height == 0 || "},
		{"replica/blind.go", "v.outline == nil || outline.Height > v.outline.Height", "v.outline == nil"},
	}},
	{"needs ignored", "", []edit{{"planner/place.go", "p.able[c] &= offering[need]", "_ = need"}}},
	{"a screen's needs ignored", "screens", []edit{{"screen/screen.go", "return !slices.Contains(screen.Offers, need)", "return false"}}},
	{"a relay passes for a host with the needs", "screens", []edit{{"leader/plan.go", "= placement.Relays,", "= nil,"}}},
	{"a screen's repeats unmarked", "screens", []edit{{"judge/screens.go", "max(last.Again, min(last.Through, flow.Head))", "last.Again"}}},
	{"a screen goes past its limit", "screens", []edit{{"gateway/screen.go", "seq > st.Through || ", ""}}},
	{"a screen's values count as shown when sent", "screens", []edit{{"gateway/screen.go", "Values: values})", "Values: values})\nst.screen.Confirm(st.Tenure, st.given)"}}},
	{"a screen's fence removed", "screens", []edit{{"judge/screens.go", "s.Tenure == shown.Tenure && ", ""}}},

	{"a meeting takes what is there", OrderStory, []edit{{"runner/order.go", "any = !careful && !u.meets && !u.wary ||", "any = !careful && !u.wary ||"}}},
	{"a join forgets the order that it chose", OrderStory, []edit{{"runner/order.go", "origin = origin.Behind(&u.last)", "_ = origin"}}},
	{"no join waits for a stuck source", OrderStory, []edit{{"stall/funnels.go", "return funnel == shape.PlainFunnel ||", "return"}}},
	{"a late timer always sees the present", OrderStory, []edit{{"runner/order.go", "!r.hasValueAfter(t.order, last) && !u.unseen", "!u.unseen"}}},
	{"the leader tells of no return", OrderStory, []edit{{"leader/start.go", "return briefing.ReturnAt(at, l.speculative).Append(nil)", "return nil"}}},
	{"a wait forgets its lateness", OrderStory, []edit{{"runner/timers.go", "origin.Birth = late.Birth(ended)", "origin.Birth, _ = record.Birth{Noted: ended}, late"}}},
	{"a step of the time leaves timers behind", OrderStory, []edit{{"runner/timers.go", "return clock.Corrected(saved, epoch)", "return saved"}}},
	{"a timer pushes stuck values behind it", OrderStory, []edit{{"runner/ahead.go", "if u.fine && u.resume != nil && (", "if false && ("}}},
	{"a timer with a second source passes a pause", PausedStory, []edit{{"graph/meetings.go", "guardsSince = 7", "guardsSince = 99"}}},
	{"a value is skimmed past a second reader", SharedStory, []edit{{"shape/bypass.go", " && readers[c] == 1", ""}}},
	{"the broker waits for nothing", OrderStory, []edit{{"broker/meeting.go", "return u.at, true", "break"}}},

	// Each of these is a fault of 78350ae1.
	{"a second deploy fills slots again", EditStory, []edit{{"handover/plan.go", "(!p.Edit.Follows || ", "(true || "}, {"handover/turn.go", "change.Edit.Follows && ", "false && "}}},
	{"a request takes the sender's headers", EditStory, []edit{{"../lang/kinds/device/effect.go", "e.Complete != nil && !isRehearsal(ctx)", "false"}}},
	{"a deploy knows only the last maker", EditStory, []edit{{"judge/makers.go", "d.Makers, d.Remade = held, flow.Head", "_ = held"}}},
	{"a dry run ignores retained messages", EditStory, []edit{{"preview/check.go", "noteReplays(&listed, k)", ""}}},
	{"a dry run ignores the broker", EditStory, []edit{{"preview/preview.go", "names = append(names, emits[from]...)", "_ = from"}}},
	{"a new reader takes earlier values", EditStory, []edit{{"preview/unfinished.go", "note(inheriting(e, k),", "note(nil,"}}},
	{"an edit overtakes waiting values", EditStory, []edit{{"preview/check.go", "changed := overtaken(e, k)", "changed := map[int]string{}"}}},
	{"a present value sees its reader's time", EditStory, []edit{{"handover/owed.go", "p.TimeOf != nil && ", "false && "}}},
}

// Few seeds meet rareMutants, and those of their story take a second each.
var rareMutants = []string{"an expiry reads each output's backlog", "each loan counts in full", "applying a deploy reads its queues", "a fetch goes into the headroom"}

// mutate returns the file that has the go command build the core with these edits.
func mutate(t *testing.T, edits []edit) string {
	var all []overlay.Edit
	for _, e := range edits {
		all = append(all, overlay.Edit(e))
	}
	path, err := overlay.Write(t.TempDir(), "../../core", all)
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func readFile(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func writeFile(t *testing.T, path, text string) {
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

// A mutant counts as caught only for breaking a promise of safety, not for crashing or stalling.
var safetyRules = []history.Rule{
	history.Missing, history.Repeated, history.Phantom, history.WrongResult, history.Inconsistent, history.Sequence,
	history.Disagreement, history.Fork, history.WrongHost, history.Needs, history.EffectTwice, OrderStory, "unbounded",
}

var failedSeed = regexp.MustCompile(`(?m)^seed \d+ \(.*?\): ([a-z-]+): .*`)

// firstCatch ends a search at the first seed that breaks such a promise, since a mutant may loop for ever in another.
func firstCatch(t *testing.T, program string, args ...string) string {
	search := exec.CommandContext(t.Context(), program, args...)
	failures, err := search.StderrPipe()
	if err == nil {
		err = search.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = search.Process.Kill(), search.Wait() }()
	var output strings.Builder
	for lines := bufio.NewReader(failures); err == nil; {
		var line string
		line, err = lines.ReadString('\n')
		if match := failedSeed.FindStringSubmatch(line); match != nil && slices.Contains(safetyRules, history.Rule(match[1])) {
			return match[0]
		}
		output.WriteString(line)
	}
	t.Fatalf("not caught:\n%.2000s", output.String())
	return ""
}

func TestMutants(t *testing.T) {
	t.Parallel()
	var cores sync.Mutex // A build leaves most of them idle, but a search takes all.
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			t.Parallel()
			path := mutate(t, mutant.edits)
			if *mutantSeeds == 0 {
				t.Skip("its edits still apply; build and run it with -mutants 400")
			}
			if slices.Contains(rareMutants, mutant.name) && *mutantSeeds < 1000 {
				t.Skip("its edits still apply; it needs -mutants 1000")
			}
			program := filepath.Join(t.TempDir(), "bodylab")
			if output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", path, "-ldflags=-s -w", "-o", program, "../../../cmd/bodylab").CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, output)
			}
			cores.Lock()
			defer cores.Unlock()
			seeds, most := *mutantSeeds, "0"
			if slices.Contains([]string{OrderStory, SharedStory, PausedStory, EditStory}, mutant.story) { // Only one program in a hundred or so meets some of these, and the first failure is enough.
				seeds, most = 15*seeds, "1"
			}
			if mutant.story == EditStory { // Two of these show in only one seed of about 3,000.
				seeds *= 5
			}
			t.Log("caught by ", firstCatch(t, program, "sim", "--story", mutant.story, "--seeds", fmt.Sprint("1-", seeds), "--max-failures", most))
		})
	}
}

// The simulator's members would stand for election before this mutant did harm, so a script holds their messages.
func TestMutantsOfTheFetch(t *testing.T) {
	t.Parallel()
	path := mutate(t, []edit{{"replica/fetch.go", "r.fetch.theirTerm) + 1", "r.fetch.theirTerm)"}})
	if *mutantSeeds == 0 {
		t.Skip("its edit still applies; build and run it with -mutants 1")
	}
	output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", path, "-vet=off", "-run", "BeneathALivingLeader", "../../core/replica").CombinedOutput()
	if !bytes.Contains(output, []byte("two histories")) {
		t.Fatalf("a fetch without its new term was not caught:\n%.2000s", output)
	}
}

package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// troubles gives each as kind, component, count and cause.
func (r *rig) troubles() (lines []string) {
	for _, t := range r.Troubles() {
		lines = append(lines, strings.TrimSpace(fmt.Sprintf("%s %s %d %s", t.Kind, t.Component, t.Count, t.Cause)))
	}
	return lines
}

func (r *rig) failIn(component, cause string, times int) {
	r.Helper()
	s := &record.Step{Epoch: r.View.Plan.Epoch, Host: r.host, Version: r.HostVersions[0][0], Failed: times}
	for range times {
		s.Failures = record.Failure{Component: component, Cause: cause}.Append(s.Failures)
	}
	if rejection := r.step(s); rejection != nil {
		r.Fatal(rejection)
	}
}

func TestAStuckValueIsListedUntilItIsGivenUp(t *testing.T) {
	r := newRig(t)
	_ = r.send(r.open("", 1), 1, "a", "b", "c")
	_ = r.step(r.through("a", "b", "c"))
	outbox := r.Graph.Outbox("lamp")
	claim := func(seq uint64, obstacle *record.Obstacle) uint64 {
		return r.must(record.Command{Claim: &record.Claim{Component: "lamp", Tenure: r.View.Tenures["lamp"].ID, Seq: seq, Obstacle: obstacle}}).Cursor
	}
	drop := record.Command{Settle: &record.Settle{Component: "lamp", First: 1, Last: 1, Verdict: record.Drop}}
	if _, rejection := r.command(drop); rejection == nil {
		t.Error("a value that is not stuck passed for dropped")
	}
	want(t, r.values(outbox), "a", "b", "c")

	claim(0, &record.Obstacle{Seq: 1, Cause: "refused"})
	since := r.Stalls[0].Since
	r.restart()
	r.speculative.Time += 5
	r.host.Boot++
	r.replan()
	claim(1, &record.Obstacle{Seq: 1, Cause: "too large"})
	want(t, r.troubles(), "stuck lamp 1 too large")
	if r.Stalls[0].Since != since {
		t.Error("another host's failure on the same value began the stall afresh")
	}

	r.must(record.Command{Dismiss: &record.Dismiss{}})
	r.must(record.Command{Settle: &record.Settle{Component: "lamp", First: 1, Last: 1, Verdict: record.Retry}})
	want(t, r.troubles(), "stuck lamp 1 too large")
	r.must(drop)
	want(t, r.values(outbox), "b", "c")
	want(t, []uint64{claim(1, &record.Obstacle{Seq: 1, Cause: "late"})}, 1)
	want(t, r.troubles())
	r.host.Boot++
	if r.replan(); !r.View.Tenures["lamp"].Wait {
		t.Error("the successor does not wait for the attempt that was under way")
	}

	claim(2, &record.Obstacle{Seq: 2, Cause: "refused"})
	r.must(record.Command{Ack: &record.Ack{Component: "lamp", Reader: r.View.Tenures["lamp"].ID, Seq: 2}})
	want(t, r.troubles())
}

func TestFailedValuesAreCountedUntilDismissed(t *testing.T) {
	testkit.Long(t)
	r := newRig(t)
	r.failIn("count", "first", judge.KeptErrors)
	r.failIn("in", `a "cause"`, 1)
	r.failIn("count", "last", 49)
	r.restart()
	want(t, r.troubles(), "failed count 100049 last", `failed in 1 a "cause"`, "dropped  50")

	cleared := r.must(record.Command{Dismiss: &record.Dismiss{Component: "in"}}).Dismissed
	want(t, []string{cleared[0].Component}, "in")
	want(t, r.troubles(), "failed count 100049 last", "dropped  50")
	r.must(record.Command{Dismiss: &record.Dismiss{}})
	r.failIn("count", "again", 1)
	want(t, r.troubles(), "failed count 1 again")
	want(t, []uint64{r.Traffic()["count"].Failed}, 100_050)

	for i := range 100 {
		r.failIn(fmt.Sprint("removed", i), "gone", 1)
	}
	want(t, r.troubles()[record.MaxTroubles:], "failed  69 gone")
}

func TestDroppedFailuresAreCountedAfterARestart(t *testing.T) {
	r := newRig(t)
	r.must(record.Command{Settings: &view.Settings{ErrorsKeep: view.Keep{Count: 7}}})
	r.failIn("count", "bad", 10)
	r.must(record.Command{Expire: []record.Expiry{{Through: r.Outlived(graph.ErrorStream, 0)}}})
	want(t, []uint64{r.DroppedFailures()}, 3)
	r.restart()
	want(t, []uint64{r.DroppedFailures()}, 3)
}

func TestPossibleLossesDoNotPushOutACertainOne(t *testing.T) {
	r := newRig(t)
	reboot := func() (ended uint64) {
		ended = r.View.Tenures["sensor"].ID
		r.host.Boot++
		r.replan()
		return ended
	}
	report := record.Command{Counted: &record.LossReport{Tenure: reboot(), Last: 4}}
	want(t, r.troubles())
	r.must(record.Command{Dismiss: &record.Dismiss{}})
	height := r.View.Height
	r.must(report)
	want(t, []uint64{r.View.Height}, height)
	for range judge.MaxLosses + 1 {
		r.AddLoss(record.Loss{})
		r.speculative.AddLoss(record.Loss{})
	}
	want(t, r.troubles(), "lost sensor 4 taken on a")
	want(t, []int{len(r.Losses)}, judge.MaxLosses+1)
	r.must(record.Command{Dismiss: &record.Dismiss{Component: "sensor"}})
	r.must(report)
	want(t, r.troubles())
}

func TestDismissSaysHowManyFailuresWereDropped(t *testing.T) {
	r := newRig(t)
	r.failIn("count", "bad", 5)
	r.must(record.Command{Expire: []record.Expiry{{Through: 2}}})
	cleared := r.must(record.Command{Dismiss: &record.Dismiss{}}).Dismissed
	want(t, cleared[1:], record.Trouble{Kind: record.Dropped, Count: 2})
}

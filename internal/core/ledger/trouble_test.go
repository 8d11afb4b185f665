package ledger

import (
	"fmt"
	"strings"
	"testing"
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
	s := &Step{Epoch: r.View.Plan.Epoch, Host: r.host, Version: r.HostVersions[0][0], Failed: times}
	for range times {
		s.Failures = Failure{Component: component, Cause: cause}.Append(s.Failures)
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
	claim := func(seq uint64, obstacle *Obstacle) uint64 {
		return r.must(Command{Claim: &Claim{Component: "lamp", Tenure: r.View.Tenures["lamp"].ID, Seq: seq, Obstacle: obstacle}}).Cursor
	}
	drop := Command{Settle: &Settle{Component: "lamp", First: 1, Last: 1, Verdict: Drop}}
	if _, rejection := r.command(drop); rejection == nil {
		t.Error("a value that is not stuck passed for dropped")
	}
	want(t, r.values(outbox), "a", "b", "c")

	claim(0, &Obstacle{Seq: 1, Cause: "refused"})
	since := r.Stalls[0].Since
	r.restart()
	r.speculative.Time += 5
	r.host.Boot++
	r.replan()
	claim(1, &Obstacle{Seq: 1, Cause: "too large"})
	want(t, r.troubles(), "stuck lamp 1 too large")
	if r.Stalls[0].Since != since {
		t.Error("another host's failure on the same value began the stall afresh")
	}

	r.must(Command{Dismiss: &Dismiss{}})
	r.must(Command{Settle: &Settle{Component: "lamp", First: 1, Last: 1, Verdict: Retry}})
	want(t, r.troubles(), "stuck lamp 1 too large")
	r.must(drop)
	want(t, r.values(outbox), "b", "c")
	want(t, []uint64{claim(1, &Obstacle{Seq: 1, Cause: "late"})}, 1)
	want(t, r.troubles())
	r.host.Boot++
	if r.replan(); !r.View.Tenures["lamp"].Wait {
		t.Error("the successor does not wait for the attempt that was under way")
	}

	claim(2, &Obstacle{Seq: 2, Cause: "refused"})
	r.must(Command{Ack: &Ack{Component: "lamp", Reader: r.View.Tenures["lamp"].ID, Seq: 2}})
	want(t, r.troubles())
}

func TestFailedValuesAreCountedUntilDismissed(t *testing.T) {
	r := newRig(t)
	r.failIn("count", "first", keptErrors)
	r.failIn("in", `a "cause"`, 1)
	r.failIn("count", "last", 49)
	r.restart()
	want(t, r.troubles(), "failed count 100049 last", `failed in 1 a "cause"`, "dropped  50")

	cleared := r.must(Command{Dismiss: &Dismiss{Component: "in"}}).Dismissed
	want(t, []string{cleared[0].Component}, "in")
	want(t, r.troubles(), "failed count 100049 last", "dropped  50")
	r.must(Command{Dismiss: &Dismiss{}})
	r.failIn("count", "again", 1)
	want(t, r.troubles(), "failed count 1 again")
	want(t, []uint64{r.Traffic()["count"].Failed}, 100_050)

	for i := range 100 {
		r.failIn(fmt.Sprint("removed", i), "gone", 1)
	}
	want(t, r.troubles()[maxTroubles:], "failed  69 gone")
}

func TestFailuresDroppedForTheirBulkAreCountedAfterARestart(t *testing.T) {
	r := newRig(t)
	for range 10 {
		r.failIn("count", strings.Repeat("x", 9<<20), 1)
	}
	r.must(Command{Expire: []Expiry{{Through: r.Outlived(ErrorStream, 0)}}})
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
	report := Command{Counted: &LossReport{Tenure: reboot(), Last: 4}}
	want(t, r.troubles())
	r.must(Command{Dismiss: &Dismiss{}})
	height := r.View.Height
	r.must(report)
	want(t, []uint64{r.View.Height}, height)
	for range maxLosses + 1 {
		r.addLoss(Loss{})
		r.speculative.addLoss(Loss{})
	}
	want(t, r.troubles(), "lost sensor 4 taken on a")
	want(t, []int{len(r.Losses)}, maxLosses+1)
	r.must(Command{Dismiss: &Dismiss{Component: "sensor"}})
	r.must(report)
	want(t, r.troubles())
}

func TestARemovedMemberKeepsItsName(t *testing.T) {
	view := &View{Members: []Member{{ID: 4, Name: "pi", Retiring: true}}}
	if rejection := view.remove(4); rejection != nil {
		t.Fatal(rejection)
	}
	want(t, []string{view.NameOf(4), view.NameOf(5), view.NameOf(0)}, "pi", "member 5", "")
}

func TestDismissSaysHowManyFailuresWereDropped(t *testing.T) {
	r := newRig(t)
	r.failIn("count", "bad", 5)
	r.must(Command{Expire: []Expiry{{Through: 2}}})
	cleared := r.must(Command{Dismiss: &Dismiss{}}).Dismissed
	want(t, cleared[1:], Trouble{Kind: Dropped, Count: 2})
}

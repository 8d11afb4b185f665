package ledger

import (
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// withOutputs deploys the test program with outputs. "new<old" renames one.
func (r *rig) withOutputs(names ...string) {
	r.Helper()
	p := program()
	for _, name := range names {
		name, former, _ := strings.Cut(name, "<")
		p.Components = append(p.Components, shape.Component{
			Name: name, RenamedFrom: former, Kind: "output", Edge: shape.Output, Outbox: "string", From: []shape.Link{{Component: in}},
		})
	}
	r.must(record.Command{Deploy: &record.Deploy{Program: p, Discard: []string{"out"}}})
}

func (r *rig) fill(output string, count int) {
	r.AppendValues(r.Graph.Outbox(output), pack(slices.Repeat([]string{"v"}, count)...))
	r.restart()
}

func (r *rig) resume(output string, after uint64) (unread uint64, rejection *record.Rejection) {
	result, rejection := r.command(record.Command{OpenReader: &record.OpenReader{Output: output, Reader: 1, After: &after}})
	return r.Flows[r.Graph.Outbox(output)].Head - result.Cursor, rejection
}

func TestAnOutputThatComesBackGoesOnFromItsLastNumber(t *testing.T) {
	for _, between := range [][]string{nil, {"other<out"}} {
		r := newRig(t)
		r.withOutputs("out")
		r.fill("out", 5)
		r.withOutputs(between...)
		r.withOutputs(append(between, "out")...)
		r.fill("out", 8)
		if cursor := r.must(record.Command{OpenReader: &record.OpenReader{Output: "out", Reader: 1}}).Cursor; cursor != 0 || r.Gone(r.Graph.Outbox("out")) != 5 {
			t.Errorf("after %q a reader starts at %d, and so does not miss the first five", between, cursor)
		}
		if unread, rejection := r.resume("out", 5); unread != 8 || rejection != nil {
			t.Errorf("after %q a reader that resumes has %d values: %v", between, unread, rejection)
		}
	}
}

func TestANumberThatMayMeanAnotherValueIsRefused(t *testing.T) {
	for name, reuse := range map[string]func(*rig){
		"recovery": func(r *rig) {
			r.fill("out", 2)
			if err := r.Refound(record.Found{Founder: view.Member{Name: "b", Offers: []string{view.Storage}}}, 2); err != nil {
				t.Fatal(err)
			}
			r.restart()
		},
		"recovery from when it had been removed": func(r *rig) {
			r.fill("out", 2)
			r.withOutputs("other")
			if err := r.Refound(record.Found{Founder: view.Member{Name: "b", Offers: []string{view.Storage}}}, 2); err != nil {
				t.Fatal(err)
			}
			r.restart()
			r.withOutputs("out")
		},
		"rename": func(r *rig) {
			r.fill("out", 20)
			r.fill("other", 2)
			_, rejection := r.resume("other", 2)
			r.accept(rejection)
			r.withOutputs("other")
			r.withOutputs("out<other")
		},
	} {
		r := newRig(t)
		r.withOutputs("out", "other")
		reuse(r)
		r.fill("out", 25)
		if _, rejection := r.resume("out", 20); rejection == nil || !strings.Contains(rejection.Reason, "resume after 2") {
			t.Errorf("after a %s, an old number gave %v", name, rejection)
		}
		if unread, rejection := r.resume("out", 2); unread != 25 || rejection != nil {
			t.Errorf("after a %s, %d values are left: %v", name, unread, rejection)
		}
		r.must(record.Command{Ack: &record.Ack{Component: "out", Reader: 1, Seq: 3}})
		if unread, rejection := r.resume("out", 20); unread != 7 || rejection != nil {
			t.Errorf("after a %s and a new start, %d values are left: %v", name, unread, rejection)
		}
	}
}

func TestAnOldNumberIsRefusedAfterAnotherReaderHasRead(t *testing.T) {
	r := newRig(t)
	r.withOutputs("out")
	if err := r.Refound(record.Found{Founder: view.Member{Name: "b", Offers: []string{view.Storage}}}, 2); err != nil {
		t.Fatal(err)
	}
	r.fill("out", 25)
	r.must(record.Command{OpenReader: &record.OpenReader{Output: "out", Reader: 2}})
	r.must(record.Command{Ack: &record.Ack{Component: "out", Reader: 2, Seq: 1}})
	if unread, rejection := r.resume("out", 20); rejection == nil && unread != 24 {
		t.Errorf("by a number of the old Body, %d values are acknowledged unseen", 24-unread)
	}
	// A reader may acknowledge by nothing but its next start.
	for after := uint64(1); after <= 3; after++ {
		_, rejection := r.resume("out", after)
		r.accept(rejection)
	}
}

func TestSpentNamesAndTroublesFollowARename(t *testing.T) {
	r := newRig(t)
	r.SpentNames = judge.NameHash("in", "old")
	r.AppendFailures(record.Failure{Component: "in", Cause: "a test"}.Append(nil))
	r.restart()
	for _, names := range [][2]string{{"in", "door"}, {"door", "gate"}} {
		p := program()
		p.Components[in].RenamedFrom, p.Components[in].Name = names[0], names[1]
		r.must(record.Command{Deploy: &record.Deploy{Program: p}})
		r.restart()
		if _, rejection := r.command(record.Command{OpenSender: &record.OpenSender{Input: names[1], Name: "old"}}); rejection == nil {
			t.Errorf("a spent name may send to %s", names[1])
		}
		if r.Failing[0].Component != names[1] {
			t.Errorf("the failures of %s are listed as %v", names[1], r.Failing)
		}
	}
}

func TestANumberIsRefusedForAnOutputThatIsYoungerThanTheBackup(t *testing.T) {
	r := newRig(t)
	if err := r.Refound(record.Found{Founder: view.Member{Name: "b", Offers: []string{view.Storage}}}, 2); err != nil {
		t.Fatal(err)
	}
	r.restart()
	r.withOutputs("out")
	r.fill("out", 25)
	if _, rejection := r.resume("out", 20); rejection == nil || !strings.Contains(rejection.Reason, "resume after 0") {
		t.Errorf("the old Body's number gave %v", rejection)
	}
}

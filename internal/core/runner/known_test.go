package runner

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// packed returns the steps of a world's log from a position on, as they would travel, and the blobs that they name.
func (w *world) packed(from int) (largest int, names []blob.ID) {
	for _, p := range w.log[from:] {
		packer := &blob.Packer{PieceBytes: w.config.LargeBytes / blob.LargePieces}
		if step := new(record.Step); step.Read(p.record) {
			step.Pack(packer, nil)
			largest = max(largest, len(step.Append(nil)))
		}
		for _, b := range packer.Blobs {
			names = append(names, b.ID)
		}
	}
	return largest, names
}

func TestClosingAFullWindowMakesASmallRecord(t *testing.T) {
	t.Parallel()
	w := startWorld(t, fmt.Sprintf(countingWindow, "int", `count = 30000; key = "`+strings.Repeat("k", 100)+`"`))
	w.sendAt(0, upTo(29_999)...)
	w.rest()
	from := len(w.log)
	w.sendValues(component.Int(0))
	if largest, _ := w.packed(from); largest > blob.LargeBytes {
		t.Errorf("a step of %d KiB travels whole", largest>>10)
	}
}

func TestALargeValueThatIsMadeAgainHasTheSameName(t *testing.T) {
	t.Parallel()
	var names [2][]blob.ID
	for i := range names { // as on two hosts, whose round trips differ
		w := startWorld(t, `input "in" { type = int }; map "it" {; from = in; to = [for n in range(value) : now]; }; output "out" { from = it }`)
		w.sendAt(0, 50_000)
		w.now, w.config.Margin = w.now+int64(time.Minute), time.Duration(i)*time.Millisecond
		w.replan(1)
		w.rest()
		_, names[i] = w.packed(0)
	}
	if len(names[0]) == 0 {
		t.Fatal("no blob was made")
	} else if !slices.Equal(names[0], names[1]) {
		t.Error("its transfer starts again after a plan")
	}
}

func TestManyUnlikeKeysTravelAsABlob(t *testing.T) {
	if t.Parallel(); known.Bug(t, "travels whole") {
		return
	}
	scatter := component.Kind{Name: "scatter", Build: func(b component.Builder) component.Processor {
		b.State(b.From())
		return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
			for n := range 50_000 {
				ctx.Store(blob.Identify(fmt.Append(nil, n)).Hash.String(), v)
			}
			return nil
		})
	}}
	o := newOwner(t, `input "in" { type = int }; scatter "it" { from = in }`, scatter)
	o.tell("in", "1")
	if largest, _ := o.packed(0); largest > blob.LargeBytes {
		t.Errorf("a step of %d KiB travels whole", largest>>10)
	}
}

func TestAWaitThatALateTimerStartsKeepsItsPlace(t *testing.T) {
	t.Parallel()
	startAWaitLate(t, "", "1 2")
}

// journal/bugs/timers-swap-when-due-together.md
func TestAWaitThatALateTimerStartsRunsItsFullLengthIfThatWasSeen(t *testing.T) {
	t.Parallel()
	startAWaitLate(t, `; output "valve" { from = a }`, "2 1")
}

func startAWaitLate(t *testing.T, reader, want string) {
	o := newOwner(t, `input "in" { type = int }; delay "a" {; from = in; for = "10s";}; delay "b" {; from = a; for = "10s";};
		map "twice" {; from = in; to = 2 * value;}; delay "c" {; from = twice; for = "21s";}; output "out" { from = [b, c] }`+reader)
	o.tell("in", "1")
	o.now += int64(15 * time.Second)
	o.runUntil(o.now)
	for range 12 {
		o.now += int64(time.Second)
		o.runUntil(o.now)
	}
	o.shows("out", want)
	o.agreeWithTrial(o.running, "send \"in\" { value = 1 }\naway \"a\" { for = \"15s\" }\nwait { for = \"27s\" }\n")
}

func TestAGateCanBeRewiredOnPathsThatNeverEmpty(t *testing.T) {
	if t.Parallel(); known.Bug(t, "every try for 3 s was refused") {
		return
	}
	gate := func(by string) string {
		return echoed + `variable "old" { start = true }; variable "new" { start = true }; gate "g" {; from = both; by = ` + by + `;}`
	}
	o := newOwner(t, gate("old"))
	o.config.Slack = 50 * time.Millisecond
	o.without()
	for n := range 450 {
		o.live(o.now + int64(10*time.Millisecond))
		if o.tell("in", "1"); n < 150 {
			continue
		}
		if _, rejection := preview.CheckDeploy(o.speculative, &record.Deploy{Program: o.checked(gate("new"), false)}, preview.Facts{}); rejection == nil {
			return
		}
	}
	t.Error("every try for 3 s was refused")
}

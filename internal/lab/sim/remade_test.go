package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

const sealedBranch = `
variable "once" { start = 0 }
sealer "seal" { from = once }
output "sealed" { from = seal }
`

// sealerKind makes a large value that is never the same twice, as encryption does.
func (w *world) sealerKind(counts, dates bool) component.Kind {
	return component.Kind{Name: "sealer", Standard: true, Unbounded: true, Build: func(b component.Builder) component.Processor {
		from, out := b.From(), component.Emits[[]byte](b)
		if counts {
			b.State(from)
		}
		return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
			noise := make([]byte, bulkBytes)
			for i := range noise {
				noise[i] = byte(w.random.Uint32())
			}
			if counts {
				ctx.Load("last")
				ctx.Store("last", v)
			}
			if dates {
				noise[0] = byte(ctx.Now().Second())
			}
			return out.Emit(ctx, noise)
		})
	}}
}

// sealUnderPlans has a plan come every second, while the value needs three to cross a link.
func sealUnderPlans(counts, dates bool) func(uint64) Result {
	return makeUnderPlans(func(w *world) component.Kind { return w.sealerKind(counts, dates) })
}

func makeUnderPlans(kind func(*world) component.Kind) func(uint64) Result {
	return makeBeside(kind, sealedBranch, func(w *world, n int) { w.alsoOffer(w.machines[0], fmt.Sprint("x", n)) })
}

func (w *world) alsoOffer(m *machine, more ...string) {
	w.command(record.Command{Update: &record.Update{Name: m.name, Offers: new(append(slices.Clone(m.offers), more...))}}, func(record.Result) {})
}

// makeBeside deploys a branch with a large value, and calls replan every second.
func makeBeside(kind func(*world) component.Kind, branch string, replan func(w *world, n int)) func(uint64) Result {
	adjust := func(w *world) { w.widenWindows(); w.tuning.PieceBytes = 1 << 10 }
	return scripted(3, adjust, func(w *world) {
		w.must(w.kinds.Add(kind(w)))
		sealing, err := w.extend(w.first, branch)
		w.must(err)
		w.draining, w.outsidePromises, w.linkRate = true, true, thinRate
		w.review()
		w.command(record.Command{Deploy: &record.Deploy{Program: sealing}}, func(record.Result) {})
		for n := range 20 {
			w.wait(time.Second)
			replan(w, n)
		}
		if w.ask(body.Question{Traffic: true}).Traffic["seal"].Out != 1 {
			w.fail("the large value has not been saved")
		}
	})
}

func TestALargeValueThatDiffersEachTimeIsSavedThroughRepeatedPlans(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 10, sealUnderPlans(false, false))
}

func TestSuchAValueIsSavedIfItsMakerHasState(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 3, sealUnderPlans(true, false))
}

func TestSuchAValueIsSavedIfItsMakerReadsTheTime(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 3, sealUnderPlans(false, true))
}

// lateSealer seals at the second of two timers that are due together.
type lateSealer struct{ seal component.Processor }

func (lateSealer) Process(ctx component.Context, _ int, _ component.Value) error {
	ctx.SetTimer("aim", ctx.Now().Add(time.Second))
	ctx.SetTimer("seal", ctx.Now().Add(time.Second))
	return nil
}

func (l lateSealer) Wake(ctx component.Context, name string, _ time.Time) error {
	if name != "seal" {
		return nil
	}
	ctx.SetTimer("aim", ctx.Now().Add(time.Second))
	ctx.Report("the light was poor")
	return l.seal.Process(ctx, 0, component.Value{})
}

func TestSuchAValueIsSavedIfATimerMakesItAfterASmallCall(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 3, makeUnderPlans(func(w *world) component.Kind {
		kind := w.sealerKind(false, true)
		build := kind.Build
		kind.Build = func(b component.Builder) component.Processor { return lateSealer{build(b)} }
		return kind
	}))
}

const needyBranch = `
variable "once" { start = 0 }
sealer "seal" {
  from  = once
  needs = ["key"]
}
output "sealed" { from = seal }
`

func plainSealer(w *world) component.Kind { return w.sealerKind(false, false) }

// The offer that the maker needs goes to and fro between two followers.
func TestSuchAValueIsSavedThoughItsMakerKeepsMoving(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 3, makeBeside(plainSealer, needyBranch, func(w *world, n int) {
		followers := filter(w.machines, func(m *machine) bool { return m != w.leader() })
		w.alsoOffer(followers[n%2], "key")
		w.alsoOffer(followers[1-n%2])
	}))
}

// No process lasts for as long as the value needs to leave it. See journal/blobs.md.
func TestSuchAValueIsSavedThoughItsMakersHostKeepsRestarting(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the large value has not been saved") {
		return
	}
	var maker *machine
	requireSeeds(t, 1, makeBeside(plainSealer, needyBranch, func(w *world, n int) {
		if n == 0 {
			maker = w.follower()
			w.alsoOffer(maker, "key")
		} else if n%2 == 0 {
			w.kill(maker)()
		}
	}))
}

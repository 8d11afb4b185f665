package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var newsSeeds = flag.Uint64("news-seeds", 3, "how many seeds the story of a program that hears of trouble plays")

// Each tick fails with its own time in the cause.
const listeningSource = `
interval "tick" { every = "700ms" }
map "fragile" {
  from = tick
  to   = int("at ${value}")
}
map "echo" {
  from = errors
  to   = int(value.text)
}
output "heard" { from = [errors, troubles] }
`

// ear checks what a program hears.
type ear struct {
	*world
	// active has the troubles that have begun and not ended, and goings counts each member's.
	active   map[string]bool
	goings   map[string]int
	failures []string
}

func (e *ear) hear(_ uint64, _ record.Chunk, v component.Value) {
	cause, kind, over, subject := v.Index(0).Text(), v.Index(1).Text(), v.Index(2).Bool(), v.Index(4).Text()
	switch trouble := kind + " " + subject; {
	case subject == "echo":
		e.fail("an alert heard of its own failure")
	case subject == "fragile" && kind == string(record.Failed): // The devices of some runs fail too, and with one cause.
		if slices.Contains(e.failures, cause) {
			e.fail("heard twice: %s", cause)
		}
		e.failures = append(e.failures, cause)
	case kind != string(record.Away):
	case e.active[trouble] != over:
		e.fail("heard twice: %s, over: %v", trouble, over)
	default:
		if e.active[trouble] = !over; !over {
			e.goings[subject]++
		}
	}
}

// followNews reads the output from its start, through any host.
func (w *world) followNews(take func(uint64, record.Chunk, component.Value)) {
	f := &follower{client: client{world: w}, of: record.NewsType, take: take}
	f.request = body.Follow{Component: "heard", Outbox: true, Reader: 1, Next: 1, Type: f.of.String()}
	w.command(record.Command{OpenReader: &record.OpenReader{Output: "heard", Reader: 1}}, func(record.Result) { w.every(200*ms, f.tick) })
}

// hearsOfTrouble loses one member for long, and meanwhile has leaders come and go, and deploys.
func (w *world) hearsOfTrouble() {
	e := &ear{world: w, active: map[string]bool{}, goings: map[string]int{}}
	w.remarks, w.revision = listeningSource, max(w.revision, 1)
	w.deploy()
	w.await("the deploy", settleLimit, func() bool { return w.chores == 0 })
	w.followNews(e.hear)
	w.wait(2 * time.Second)

	lost := pick(&w.timeline, w.leader(), w.victim())
	back, gone, trouble := w.kill(lost), w.now, "away "+lost.name
	blip := func() {
		leader := w.leader()
		w.endure(2*time.Second, pick(&w.timeline, w.kill, w.blackOut, func(m *machine) heal { return w.pause(m, false) })(leader))
	}
	w.draining = true
	w.review()
	w.await("news of the loss", 2*timing.NewsPatience, func() bool { return e.active[trouble] })
	if w.now-gone < timing.NewsPatience*9/10 {
		w.fail("a loss was told after only %v", w.now-gone)
	}
	blip()
	w.deploy()
	w.wait(timing.NewsPatience + 5*time.Second)
	back()
	w.wait(timing.NewsPatience - w.between(0, time.Second))
	blip()
	w.await("news of the return", 2*timing.NewsPatience, func() bool { return !e.active[trouble] })
	if fmt.Sprint(e.goings) != fmt.Sprint(map[string]int{lost.name: 1}) {
		w.fail("only %s was lost, but the program heard of %v", lost.name, e.goings)
	}

	var failed uint64
	asked, p := false, w.leader().process
	p.do(func() {
		p.member.Ask(body.Question{Current: true, Traffic: true}, func(answer body.Answer, _ *body.Error) { failed, asked = answer.Traffic["fragile"].Failed, true })
	})
	w.await("the count of failures", settleLimit, func() bool { return asked })
	w.await("news of every failure", 500*ms+settleLimit/20, func() bool { return uint64(len(e.failures)) >= failed })
	if failed < 100 || uint64(len(e.failures)) > failed+2 {
		w.fail("%d values failed, and the program heard of %d", failed, len(e.failures))
	}
	w.draining = false
	w.review()
}

func TestAProgramHearsOfEachTroubleOnce(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for seed := range *newsSeeds {
		if seed > 0 && testkit.Short() {
			break
		}
		result := runStory(Config{Seed: seed}, func(w *world) story {
			w.result.Story = "hears-of-trouble"
			return story{w.result.Story, 5, 5, (*world).hearsOfTrouble}
		})
		if result.Failure != "" {
			t.Errorf("seed %d: %s", seed, result.Failure)
		}
	}
}

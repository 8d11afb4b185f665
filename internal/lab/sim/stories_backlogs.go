package sim

import (
	"encoding/json"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

const darkStory = "dark-displays"

var backlogStories = []story{
	{darkStory, 0, 3, (*world).darkDisplays},
	{neededStory, 3, 3, (*world).neededReturns},
	{neededOfFiveStory, 5, 5, (*world).neededReturns},
	{mixtureStory, 3, 3, (*world).playMixture},
}

func (w *world) showOnDisplays() {
	for i := range w.workload.Components {
		c := &w.workload.Components[i]
		if c.Needs = filter(c.Needs, func(need string) bool { return need != "display" }); c.Kind == workload.Output {
			c.Needs = []string{"display"}
		}
	}
}

// darkDisplays piles values up for outputs that have no host, and strikes as they get one and while those values are unread.
// So the backlogs that plans forward meet elections, restarts, copies, deploys and each other.
func (w *world) darkDisplays() {
	var readers []heal
	for range 2 + w.random.IntN(2) {
		light := w.darken()
		w.pileUp()
		if w.oneIn(2) {
			readers = append(readers, w.stall(pick(&w.timeline, w.readers[:len(w.workload.Outputs)]...)))
		}
		light()
		for range 1 + w.random.IntN(2) {
			if w.linger(); w.oneIn(3) {
				w.deploy()
			}
			mend := pick(&w.timeline, blows...)(w, w.victim())
			w.wait(w.between(0, 3*time.Second))
			mend()
			w.settle()
		}
	}
	all(readers...)()
	w.unload()
}

func (w *world) darken() heal {
	var heals []heal
	for _, m := range w.members() {
		heals = append(heals, w.withdrawOnly(m, "display"))
	}
	return all(heals...)
}

// pileUp offers values until thousands are owed, or hundreds if they are large.
func (w *world) pileUp() {
	most := int64(pick(&w.timeline, 1000, 4000))
	if w.tuning.PieceBytes > 0 || w.largeState {
		most = 600
	}
	most += w.checker.Outstanding()
	defer w.surge(1000)()
	w.watchFor(10*time.Second, func() bool { return w.checker.Outstanding() > most })
}

// forwardings counts the backlogs that the plans of a chain have forwarded.
func (w *world) forwardings(chain []record.Link) (count int) {
	for _, link := range chain {
		var command record.Command
		w.must(json.Unmarshal(link.Record, &command))
		count += len(command.Forward)
	}
	return count
}

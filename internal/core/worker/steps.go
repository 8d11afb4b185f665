package worker

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/leaderstream"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// steps is the credit for what a runner emits: what was lately saved in a set time, and the Body has room for.
type steps struct {
	window credit.Window
	// room is how much more the Body may store, as the leader last said, unless that is 0.
	room int
	// unsaved follows the first saved ones, and takes bytes.
	unsaved []unsavedStep
	saved   uint64
	bytes   int
	// awaited is the last step of which the leader was asked to tell at once. Other news may take its time.
	awaited uint64
}

type unsavedStep struct {
	at           time.Duration
	bytes, ahead int
}

func (s *steps) add(bytes int, now time.Duration) {
	s.bytes += bytes
	s.unsaved = append(s.unsaved, unsavedStep{now, bytes, s.bytes})
}

// firstCredit is that of a runner that this leader stream starts. Among busy Bodies the first answer may take
// a second, so there it goes on from the last runner's. A plan does not change how soon steps are saved.
func (w *Worker) firstCredit(from *leaderstream.Stream) (first steps) {
	if path := from.Path(); path.Crowded {
		if from == w.leaderStream {
			first = w.lastCredit
		}
		first.window.Path = path
	}
	return first
}

func (w *Worker) widest() int {
	return w.steps.window.Widest(w.member.Condition.Memory.Of(w.member.Tuning.UnsavedBytes))
}

func (w *Worker) stepCredit() int {
	size := min(w.steps.window.Size(), w.widest())
	if w.steps.room > 0 {
		return min(size, w.steps.room)
	}
	return size
}

// awaitSteps asks for news once half the credit is used, or the runner waits for that. At ordinary rates that never happens.
func (w *Worker) awaitSteps() {
	if s := &w.steps; s.awaited <= s.saved && len(s.unsaved) > 0 && (2*s.bytes >= w.stepCredit() || w.runner.AwaitsSaves()) {
		s.awaited = s.saved + uint64(len(s.unsaved))
		w.leaderStream.PutUints(msg.UpAwaitSteps, w.plan.Epoch, s.awaited)
	}
}

func (w *Worker) stepsSaved(count, index uint64, room int) {
	s, prompt := &w.steps, w.steps.awaited > w.steps.saved
	s.window.Precedence = timing.QueueTime // over sends, since finishing work comes before taking more
	s.window.Path = w.leaderStream.Path()
	var last unsavedStep
	for ; s.saved < count && len(s.unsaved) > 0; s.saved++ {
		last, s.unsaved = s.unsaved[0], s.unsaved[1:]
		s.bytes -= last.bytes
	}
	if took := w.member.Env.Now() - last.at; last.ahead > 0 && (prompt || s.window.Timely(took)) {
		s.window.Answered(took, last.ahead, w.widest())
	}
	s.room = room
	w.tracer.SetRoom(room)
	w.runner.Saved(count, index)
}

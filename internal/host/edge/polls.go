package edge

import (
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// A poll is an action that stems from the tick of an interval. It asks only for the present, so of equal polls that
// have piled up only the last is carried out, just as an interval emits only the last of the ticks that it has missed.

const (
	// pileUp is how much later than a poll its equal must be to supersede it. Quick ticks that arrive together are no backlog.
	pileUp = 500 * time.Millisecond
	// largestPoll bounds the values that are compared, since that is done on the loop.
	largestPoll = 64 << 10
)

// poller is an effect whose actions can be compared.
type poller interface {
	// PollKey is the same for two actions if the later one can stand for both. It is empty for one that must be carried out.
	PollKey(action component.Value) string
}

// polls keeps track of the polls that wait in one tenure.
type polls struct {
	// ticked says whether the effect gets only what stems from intervals, in this program.
	program *local.Program
	ticked  bool
	newest  map[string]*newestPoll
}

// newestPoll is shared by the tasks that have one key.
type newestPoll struct {
	seq    uint64
	handed int64
}

// notePoll returns what a new task shares with its equals, or nil if it is no poll.
func (f *effect) notePoll(t task) *newestPoll {
	p := &f.polls
	if program := f.site.program(); program != p.program {
		p.program, p.ticked = program, stemsFromTicks(program.Components, f.shape.Name)
	}
	device, compares := f.instance.Effect.(poller)
	if !p.ticked || !compares || len(t.value) > largestPoll {
		return nil
	}
	action, err := f.instance.Outbox.Decode(t.value)
	if err != nil {
		return nil // Its attempt reports that.
	}
	key := device.PollKey(action)
	if key == "" {
		return nil
	}
	if p.newest == nil {
		p.newest = map[string]*newestPoll{}
	} else if len(p.newest) > 2*(len(f.waiting)+f.window) {
		maps.DeleteFunc(p.newest, func(_ string, poll *newestPoll) bool { return poll.seq <= f.done })
	}
	if p.newest[key] == nil {
		p.newest[key] = new(newestPoll)
	}
	*p.newest[key] = newestPoll{t.seq, t.handed}
	return p.newest[key]
}

// isSuperseded may be called only on the loop. A round goes by the task's field skip.
func (t task) isSuperseded() bool { return t.poll != nil && t.poll.handed-t.handed >= int64(pileUp) }

// stemsFromTicks reports whether every path to a component begins at an interval, and passes through no device or custom kind.
// What opens a gate is no such path.
func stemsFromTicks(all []shape.Component, name string) bool {
	own := slices.IndexFunc(all, func(c shape.Component) bool { return c.Name == name })
	if own < 0 {
		return false
	}
	seen, ticks := map[int]bool{}, false
	for queue := []int{own}; len(queue) > 0; queue = queue[1:] {
		reader := &all[queue[0]]
		for input, link := range reader.From {
			switch source := &all[link.Component]; {
			case reader.Kind == "gate" && reader.Slot(input) != "", seen[link.Component]:
			case source.Kind == "interval":
				ticks = true
			case source.Edge != shape.Inner || len(source.From) == 0 || source.KindNeed() != "":
				return false
			default:
				seen[link.Component], queue = true, append(queue, link.Component)
			}
		}
	}
	return ticks
}

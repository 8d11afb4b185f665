package edge

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// A poll is an action that each tick of an interval leads to, and that its program calls repeatable. It asks only for
// the present, so of equal polls that have piled up only the last is carried out, just as an interval emits only the last tick that it has missed.
// Any other action is a command, such as a toggle or a dose, and counts even if it equals the next.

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
	// polling says whether the effect's actions are polls, in this program.
	program *local.Program
	polling bool
	newest  map[string]*newestPoll
	// fresh is the last poll that was tried while nothing superseded it.
	fresh uint64
}

// newestPoll is shared by the tasks that have one key.
type newestPoll struct {
	seq    uint64
	handed int64
	// passed is the first of them that was skipped since one was last tried, or 0. madeUp is the last that was chosen to make up for that.
	passed, madeUp uint64
}

// notePoll returns what a new task shares with its equals, or nil if it is no poll.
func (f *effect) notePoll(t task) *newestPoll {
	p := &f.polls
	if program := f.site.program(); program != p.program {
		read := f.site.hasReader(func(c *shape.Component) bool { return !c.Shown })
		p.program, p.polling = program, f.shape.Repeatable && followsTicks(program.Components, f.shape.Name, read)
	}
	device, compares := f.instance.Effect.(poller)
	if !p.polling || !compares || len(t.value) > largestPoll {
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
	p.newest[key].seq, p.newest[key].handed = t.seq, t.born.At
	return p.newest[key]
}

// isSuperseded may be called only on the loop. A round goes by the task's field skip.
func (t task) isSuperseded() bool {
	return t.poll != nil && t.poll.handed-t.born.At >= int64(pileUp)
}

// isOwed reports whether a task's equal was skipped, and a later poll of another key has been tried since. A superseded poll is then made
// after all. Its successor stands at the back of the queue, and would be skipped in turn if the device is slower than the ticks.
// Polls that only make up put no others in debt, so a backlog still costs at most one poll of each key.
func (p *polls) isOwed(t task) bool { return t.poll.passed != 0 && t.poll.passed < p.fresh }

// skips decides whether a task is passed over, as its round begins.
func (f *effect) skips(t task) bool {
	if !t.isSuperseded() {
		return false
	}
	if !f.polls.isOwed(t) || f.done < t.poll.madeUp && t.poll.madeUp < t.seq {
		return true
	}
	t.poll.madeUp = t.seq
	return false
}

// noteTurn follows a task's round, if it was skipped or tried in that.
func (p *polls) noteTurn(t task) {
	switch {
	case t.poll == nil:
	case t.skip:
		t.poll.passed = cmp.Or(t.poll.passed, t.seq)
	case t.seq == t.poll.madeUp:
		t.poll.passed = 0
	default:
		t.poll.passed, p.fresh = 0, t.seq
	}
}

// followsTicks reports whether a component has one path to it, from an interval, on which nothing counts ticks or waits.
// To pass over its action is then like missing a tick. What opens a gate is no such path.
// A script may make several actions of a tick, which may work only together. So it may be on the path only if the component merely asks.
func followsTicks(all []shape.Component, name string, merelyAsks bool) bool {
	own := slices.IndexFunc(all, func(c shape.Component) bool { return c.Name == name })
	if own < 0 {
		return false
	}
	reader := &all[own]
	for range all { // no path without a loop is longer
		var sources []*shape.Component
		for input, link := range reader.From {
			if reader.Kind != "gate" || reader.Slot(input) == "" {
				sources = append(sources, &all[link.Component])
			}
		}
		if len(sources) != 1 {
			return false
		}
		switch reader = sources[0]; {
		case reader.Kind == "map", reader.Kind == "filter", reader.Kind == "gate", reader.Kind == "route", reader.Kind == "script" && merelyAsks:
		default:
			return reader.Kind == "interval"
		}
	}
	return false
}

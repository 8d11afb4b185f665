package kinds

import (
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/wrapped"
)

// One call can move only so many timers. It leaves the rest to a sequel, a timer whose name says how far the work has got. That is
// due before all else, so no value or timer comes between, on any host. See journal/bugs/many-waits-ignore-their-variable.md.

// pagedSince is the first language with sequels.
const pagedSince = 5

// A call moves up to pageBytes of timers, each of which counts for timerBytes and its name.
const pageBytes, timerBytes = 20 << 20, 17

const sequelForm = "%d moved by %d"

// timersOf lists, in order, the timers that are set.
func timersOf(ctx component.Context) []string {
	lister, lists := wrapped.As[interface{ Timers() []string }](ctx)
	if !lists {
		return nil
	}
	return slices.DeleteFunc(lister.Timers(), func(timer string) bool {
		_, set := ctx.Timer(timer)
		return !set
	})
}

// pageOf returns how many of the timers one call may move.
func pageOf(timers []string) int {
	room := pageBytes
	for i, timer := range timers {
		if room -= timerBytes + len(timer); room < 0 {
			return i
		}
	}
	return len(timers)
}

// movePage moves the timers that follow those which are done.
func movePage(ctx component.Context, timers []string, done int, by time.Duration) {
	end := done + pageOf(timers[done:])
	for _, timer := range timers[done:end] {
		due, _ := ctx.Timer(timer)
		left := due.Sub(ctx.Now()) + by
		if left < 0 { // Those that are over end about now, but oldest first.
			left /= time.Millisecond
		}
		birthsOf(ctx).MoveTimer(timer, later(ctx.Now(), left))
	}
	if end < len(timers) {
		ctx.SetTimer(shape.Sequel+fmt.Sprintf(sequelForm, end, by), ctx.Now().Add(-longestWait))
	}
}

// moveOn is the call for a sequel.
func moveOn(ctx component.Context, sequel string) error {
	var done int
	var by time.Duration
	_, err := fmt.Sscanf(sequel, sequelForm, &done, &by)
	if timers := timersOf(ctx); err == nil && done < len(timers) {
		movePage(ctx, timers, done, by)
	}
	return err
}

package kinds

import (
	"fmt"

	"github.com/hearthnet/bodyline/component"
)

// markGathered is the migration that sets gathered in the counts of each queue that lacks it. See queueType.
const markGathered = `{
  numbers = length(state.values) == 0 && length(state.numbers) == 4 ? concat(state.numbers, [1]) : state.numbers
  values  = state.values
}`

// formerGathering is a window that gathers, in a program from before version 4. Until format 3 its queues did not say
// that their values were yet to be emitted, and its next deploy may make it slide.
type formerGathering struct{ holding }

// LegacyMigration has that deploy mark the queues.
func (formerGathering) LegacyMigration(int) string { return markGathered }

// wasFull reports whether a sliding window seems to have dropped values for want of room, which those releases did not note.
// It has then dropped some, and either has no room for another of the usual weight, or is large and had no other reason to.
func (w window) wasFull(q *queue) bool {
	return q.spilled == nil && q.first > 0 && q.length() > 0 &&
		(q.bytes+q.bytes/q.length() > maxWindowBytes || w.span == 0 && q.length() < w.count && q.bytes >= maxWindowBytes/4)
}

// formerSliding is a window that slides, in a program from before version 4.
type formerSliding struct {
	holding
	window window
}

// fullMarkSince is the first language whose windows know markFull.
const fullMarkSince = 5

// markFull is wasFull as a migration. It adds two numbers to the counts, where gathered adds one.
const markFull = `{
  numbers = (length(state.values) == 0 && length(state.numbers) == 4 && state.numbers[0] > 0 &&
    (state.numbers[2] * (%[1]s + 1) > %[2]d * %[1]s || %[3]t && %[1]s < %[4]d && 4 * state.numbers[2] >= %[2]d)
    ? concat(state.numbers, [0, 1]) : state.numbers)
  values = state.values
}`

// LegacyMigration marks the full queues, since the next program no longer looks for those.
func (f formerSliding) LegacyMigration(language int) string {
	if language < fullMarkSince {
		return ""
	}
	return fmt.Sprintf(markFull, "(state.numbers[1] - state.numbers[0])", maxWindowBytes, f.window.span == 0, f.window.count)
}

// openSliding also reports whether an earlier release seems to have filled the window.
func (w window) openSliding(ctx component.Context, key string) (q queue, full bool) {
	if q = openQueue(ctx, key); q.gathered {
		state, _ := ctx.Load(q.key)
		full = len(state.Index(0).Items()) > 5
		q.gathered = !full
	}
	return q, full && q.spilled == nil
}

package kinds

// markGathered is the migration that sets gathered in the counts of each queue that lacks it. See queueType.
const markGathered = `{
  numbers = length(state.values) == 0 && length(state.numbers) == 4 ? concat(state.numbers, [1]) : state.numbers
  values  = state.values
}`

// formerGathering is a window that gathers, in a program from before version 4. Until format 3 its queues did not say
// that their values were yet to be emitted, and its next deploy may make it slide.
type formerGathering struct{ holding }

// wasFull reports whether a sliding window seems to have dropped values for want of room, which those releases did not note.
// It has then dropped some, and has no room for another of the usual weight.
func (window) wasFull(q *queue) bool {
	return q.spilled == nil && q.first > 0 && q.length() > 0 && q.bytes+q.bytes/q.length() > maxWindowBytes
}

// LegacyMigration has that deploy mark the queues.
func (formerGathering) LegacyMigration() string { return markGathered }

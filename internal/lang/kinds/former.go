package kinds

// markGathered is the migration that sets gathered in the counts of each queue that lacks it. See queueType.
const markGathered = `{
  numbers = length(state.values) == 0 && length(state.numbers) == 4 ? concat(state.numbers, [1]) : state.numbers
  values  = state.values
}`

// formerGathering is a window that gathers, in a program from before version 4. Until format 3 its queues did not say
// that their values were yet to be emitted, and its next deploy may make it slide.
type formerGathering struct{ holding }

// LegacyMigration has that deploy mark the queues.
func (formerGathering) LegacyMigration() string { return markGathered }

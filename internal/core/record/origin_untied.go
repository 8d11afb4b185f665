package record

// A value is untied if no path of its source meets another further on, and it has shared no state with a value whose paths do.
// It may pass those on a connection. Such an origin has untiedDepth more than its Depth, and the same place in the order.
// See journal/bugs/other-sources-wait-at-a-meeting.md.
const untiedDepth = 1 << 32

// Untie marks the origin. Only a program of version 7 or later may do so.
func (o *Origin) Untie() { o.Depth |= untiedDepth }

// Retie takes that mark off.
func (o *Origin) Retie() { o.Depth &^= untiedDepth }

// IsUntied reports whether the origin has it.
func (o *Origin) IsUntied() bool { return o.Depth&untiedDepth != 0 }

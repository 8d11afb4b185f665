package record

import (
	"cmp"
	"encoding/binary"
	"strings"
)

// A timer that does not wait for a stuck value goes ahead of that value's turn. In its own place it would push the value
// behind it on one path, and not on the others. Such an origin has the turn, aheadDepth more than its Depth, and a Path
// that starts with when the timer was due. See journal/bugs/path-falls-behind-a-timer.md.
const (
	aheadDepth = 1 << 62
	dueBytes   = 16
)

// Ahead puts a timer's origin just before an earlier turn. Only a program of version 6 or later may give it.
func (o Origin) Ahead(turn Turn) Origin {
	due := binary.BigEndian.AppendUint64(nil, uint64(o.Time-turn.Time))
	ahead := turn.Origin()
	ahead.Now, ahead.Birth, ahead.Depth, ahead.Path = o.Now, o.Birth, aheadDepth, string(binary.BigEndian.AppendUint64(due, o.Tie))
	return ahead
}

// IsAhead reports whether the origin stems from such a timer.
func (o *Origin) IsAhead() bool { return o.Depth/aheadDepth == 1 && len(o.Path) >= dueBytes }

// Due returns the place that such a timer would have had, and any other origin as it is.
func (o Origin) Due() Origin {
	if !o.IsAhead() {
		return o
	}
	later, tie := binary.BigEndian.Uint64([]byte(o.Path[:8])), binary.BigEndian.Uint64([]byte(o.Path[8:dueBytes]))
	due := Origin{Time: o.Time + int64(later), Now: o.Now, Birth: o.Birth, Seq: o.Seq, Tie: tie}
	if later > 0 {
		due.Seq = TimerSeq
	}
	return due
}

// SharesTurn reports whether two origins are of one turn, or ahead of it.
func (o *Origin) SharesTurn(other *Origin) bool {
	return o.Time == other.Time && o.Seq == other.Seq && o.Tie == other.Tie
}

// compareInTurn orders two origins that share one.
func (o *Origin) compareInTurn(other *Origin) (order int) {
	switch {
	case o.IsAhead() && other.IsAhead():
		order = strings.Compare(o.Path[:dueBytes], other.Path[:dueBytes])
	case o.IsAhead():
		return -1
	case other.IsAhead():
		return 1
	}
	return cmp.Or(order, cmp.Compare(o.Depth&^untiedDepth, other.Depth&^untiedDepth), strings.Compare(o.Path, other.Path))
}

package relay

import (
	"cmp"
	"encoding/binary"
	"io"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// rollVersion is the first at which every member reports the Roll. One that did not could let in a host that the relay never heard of.
const rollVersion = 5

// Roll lists a home's members. A removed member still has the pass, so a relay that has been told a Roll
// serves only the hosts on it, and takes a later one only from those.
type Roll struct {
	// Recoveries and Height are those of the View that it was taken from.
	Recoveries uint64   `json:"recoveries"`
	Height     uint64   `json:"height"`
	Members    []Ticket `json:"members"`
}

// RollOf returns what a member tells its relays. That is nil while the pass alone will do, and for a held Body, which may be a drill.
func RollOf(v *view.View) *Roll {
	if v.Version < rollVersion || v.Held || len(v.Departed) == 0 && v.Ancestor.IsZero() {
		return nil
	}
	roll := &Roll{Recoveries: uint64(len(v.Ancestry())), Height: v.Height}
	for _, member := range v.Members {
		roll.Members = append(roll.Members, OnRoll(member.Key))
	}
	return roll
}

// OnRoll is how a Roll names a host.
func OnRoll(key ident.Key) Ticket { return Ticket(key[:]) }

// Follows reports whether r is later than another Roll.
func (r *Roll) Follows(other *Roll) bool {
	return cmp.Or(cmp.Compare(r.Recoveries, other.Recoveries), cmp.Compare(r.Height, other.Height)) > 0
}

// write sends r as Signals, which a relay of an earlier release passes over.
func (r *Roll) write(w io.Writer) error {
	for _, member := range r.Members {
		if err := (Signal{Member, member}).Write(w); err != nil {
			return err
		}
	}
	return Signal{EndOfRoll, Ticket(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.Recoveries), r.Height))}.Write(w)
}

// RollFrom puts together the Tickets of a Roll's Signals.
func RollFrom(members []Ticket, end Ticket) *Roll {
	return &Roll{binary.BigEndian.Uint64(end[:]), binary.BigEndian.Uint64(end[8:]), members}
}

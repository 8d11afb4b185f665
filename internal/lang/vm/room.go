package vm

import (
	"errors"
	"unsafe"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// ItemBytes is the memory that one item of a list or field of a record takes.
const ItemBytes = int64(unsafe.Sizeof(value.Value{}))

var errNoRoom = errors.New("it needs more memory than this host allows")

// Make counts memory that a program is about to take, and ends the program if that is more than its Room.
func (m *Machine) Make(bytes int64) {
	if items := bytes / ItemBytes; m.Allowance > 0 && items > m.Allowance {
		m.Pay(int(items)) // it could not pay for them afterwards
	}
	if m.Made += bytes; m.LacksRoom() {
		Fail(errNoRoom)
	}
}

// LacksRoom reports whether work was cut short for want of memory. That says nothing about the value, so its outcome must not be used.
func (m *Machine) LacksRoom() bool { return m.Room > 0 && m.Made > m.Room }

// callWithin calls a function, and counts about what its result takes, as far as the function has not done so itself.
// No function makes more than an item for each step that it pays, which tells a new value from one that is only passed on.
func (m *Machine) callWithin(function Function, args []value.Value) value.Value {
	spent, made := m.Spent, m.Made
	result := function(m, args)
	bytes := int64(len(result.Text()))
	if items := len(result.Items()); items > 0 {
		bytes = ItemBytes * int64(max(items, result.Size()/BytesPerStep))
	}
	m.Make(max(made+min(bytes, ItemBytes*(m.Spent-spent+int64(len(args))))-m.Made, 0))
	return result
}

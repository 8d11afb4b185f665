package device

import (
	"bytes"
	"fmt"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// stamp fingerprints the block that took a message, since an edited one may come to read it.
type stamp struct {
	// address is where the block gets its messages, and reading how it reads them.
	address, reading uint32
}

// stampMark starts a Request that has a stamp before the rest. The types of inboxes could not gain a field.
var stampMark = []byte("\xff\xfeby\x03")

// stamped returns a message as it is saved.
func (s stamp) stamped(m message) component.Value {
	data := wire.AppendUints(bytes.Clone(stampMark), uint64(s.address), uint64(s.reading))
	m.Request = new(append(data, orZero(m.Request)...))
	return m.value()
}

// open undoes stamped. A message without a stamp counts as the block's own.
func (s stamp) open(v component.Value) (message, stamp) {
	m := messages.Decode(v)
	data, found := bytes.CutPrefix(orZero(m.Request), stampMark)
	if !found {
		return m, s
	}
	r := wire.NewReader(data)
	taken := stamp{address: uint32(r.Uint()), reading: uint32(r.Uint())}
	if m.Request = nil; len(r.Rest()) > 0 {
		m.Request = new(r.Rest())
	}
	return m, taken
}

// check refuses a message from another address that was to be read in another way: neither program gives that value.
func (s stamp) check(m message, taken stamp) error {
	if taken.address == s.address || taken.reading == s.reading {
		return nil
	}
	return fmt.Errorf("the payload %.1000q is from before an edit that changed both where payloads come from and how they are read", m.data())
}

package device

import (
	"bytes"
	"fmt"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Stamp fingerprints the block that took a message, since an edited one may come to read it.
type Stamp struct {
	// Address is where the block gets its messages, and reading how it reads them.
	Address, Reading uint32
}

// stampMark starts a Request that has a stamp before the rest. The types of inboxes could not gain a field.
var stampMark = []byte("\xff\xfeby\x03")

// Stamped returns a message as it is saved.
func (s Stamp) Stamped(m Message) component.Value {
	data := wire.AppendUints(bytes.Clone(stampMark), uint64(s.Address), uint64(s.Reading))
	m.Request = new(append(data, OrZero(m.Request)...))
	return m.Value()
}

// Open undoes stamped. A message without a stamp counts as the block's own.
func (s Stamp) Open(v component.Value) (Message, Stamp) {
	m := Messages.Decode(v)
	data, found := bytes.CutPrefix(OrZero(m.Request), stampMark)
	if !found {
		return m, s
	}
	r := wire.NewReader(data)
	taken := Stamp{Address: uint32(r.Uint()), Reading: uint32(r.Uint())}
	if m.Request = nil; len(r.Rest()) > 0 {
		m.Request = new(r.Rest())
	}
	return m, taken
}

// Check refuses a message from another address that was to be read in another way: neither program gives that value.
func (s Stamp) Check(m Message, taken Stamp) error {
	if taken.Address == s.Address || taken.Reading == s.Reading {
		return nil
	}
	return fmt.Errorf("the payload %.1000q is from before an edit that changed both where payloads come from and how they are read", m.Data())
}

package device

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Stamp fingerprints the block that took a message, since an edited one may come to read it.
type Stamp struct {
	// Address is where the block gets its messages, and Reading how it reads them.
	Address, Reading int64
}

// unknownStamp stands for an earlier block whose action, which an earlier release made, does not name it.
var unknownStamp Stamp

// Stamped returns a message as it is saved.
func (r *Reader) Stamped(m Message) component.Value { return r.stampedAs(m, &r.Stamp) }

func (r *Reader) stampedAs(m Message, stamp *Stamp) component.Value {
	if m.Stamp = stamp; m.Topic != nil {
		m.Topic = new(strings.ToValidUTF8(*m.Topic, "\ufffd"))
	}
	if r.former {
		m = m.folded()
	}
	v, _ := r.messages.encode(m) // only text that is not UTF-8 could fail
	return v
}

// Open undoes Stamped. A message without a stamp counts as the block's own.
func (r *Reader) Open(v component.Value) (Message, Stamp) {
	m := r.messages.decode(v).unfolded(r.answers)
	taken := *cmp.Or(m.Stamp, &r.Stamp)
	if taken.Reading == ^r.Reading { // See LegacyFill.
		m.Stamp, taken.Reading = nil, r.Reading
	}
	return m, taken
}

// Check refuses a message from another address that was to be read in another way: neither program gives that value.
func (s Stamp) Check(m Message, taken Stamp) error {
	if taken.Address == s.Address || taken.Reading == s.Reading {
		return nil
	} else if taken == unknownStamp {
		return fmt.Errorf("the payload %.1000q is from before an edit, which may have changed how payloads are read", m.Data())
	}
	return fmt.Errorf("the payload %.1000q is from before an edit that changed both where payloads come from and how they are read", m.Data())
}

// stampedRecipesSince is the first language in which a cause's recipe starts with the stamp of its block, if that reads answers.
// A field of its own would change the type of the orders, which a rollback could not narrow again.
const stampedRecipesSince = 5

func stampedRecipe(recipe []byte, s Stamp) []byte {
	return append(wire.AppendUints([]byte(stampMark), uint64(s.Address), uint64(s.Reading)), recipe...)
}

// recipe undoes stampedRecipe. The stamp is nil if there is none.
func (c *Cause) recipe() ([]byte, *Stamp) {
	r, found := after(stampMark, OrZero(c.Recipe))
	if !found {
		return OrZero(c.Recipe), nil
	}
	stamp := &Stamp{Address: int64(r.Uint()), Reading: int64(r.Uint())}
	return r.Rest(), stamp
}

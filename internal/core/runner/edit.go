package runner

import (
	"encoding/json"
	"fmt"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// inheritance is what earlier programs have left for one host's components.
type inheritance struct {
	Plan    handover.Plan             `json:"plan,omitempty"`
	Layouts map[int][]handover.Layout `json:"layouts,omitempty"`
}

func appendInheritance(dst []byte, saved *ledger.Ledger, host ledger.Host) []byte {
	left, plan := inheritance{Layouts: map[int][]handover.Layout{}}, saved.Handover()
	for c := range saved.Graph.Nodes {
		if on, _ := saved.View.Plan.HostOf(c); on != host {
			continue
		}
		if plan.Due(c, saved.Accounts[c].Version) {
			left.Plan = plan
		}
		if earlier := saved.Layouts(c); earlier != nil {
			left.Layouts[c] = earlier
		}
	}
	if left.Plan == nil && len(left.Layouts) == 0 {
		return wire.AppendBytes(dst, "")
	}
	return wire.AppendBytes(dst, wire.MustJSON(left))
}

func readInheritance(in *wire.Reader) (left inheritance, err error) {
	if text := in.Bytes(); len(text) > 0 {
		err = json.Unmarshal(text, &left)
	}
	return left, err
}

// inherit prepares a unit to read state in earlier layouts, and to be primed.
func (u *unit) inherit(left inheritance, primer *handover.Primer) (err error) {
	if left.Plan.Due(u.index, u.version) {
		u.primer, u.begun = primer, false
	}
	if earlier := left.Layouts[u.index]; earlier != nil && u.instance.State != nil {
		u.layout = len(earlier)
		u.converter, err = handover.NewConverter(earlier, u.instance.State)
	}
	return err
}

// begin makes a component's first call after an edit, and returns false if that must be made again.
// Present values are part of it, so they are given exactly once, and before any other value.
func (u *unit) begin() bool {
	beginner, begins := u.instance.Processor.(component.Beginner)
	// If acting on a present value fails, the second attempt still fills the slots.
	for act := true; begins || u.primer != nil; act = false {
		c := u.runner.call.open(u)
		err := c.guard(func() error {
			if u.primer != nil {
				if err := u.primer.Prime(c, u.index, act); err != nil {
					return err
				}
			}
			if begins {
				return beginner.Begin(c)
			}
			return nil
		})
		if !c.close(err, nil, component.Value{}) {
			u.fetch()
			return false
		}
		if u.touch(); err == nil || !act || u.primer == nil {
			break
		}
	}
	u.begun, u.primer = true, nil
	return true
}

// isStale reports whether a stored form is in an earlier layout.
func (u *unit) isStale(stored []byte) bool {
	if u.converter == nil {
		return false
	}
	layout, _ := handover.Unmark(stored)
	return layout != u.layout
}

// convert reads a cell that is in an earlier layout. The cell stays so until it is next stored.
func (c *call) convert(cell *cell) (component.Value, bool) {
	v, err := c.unit.converter.Decode(handover.Unmark(cell.value.Bytes()))
	if err != nil {
		c.Report(fmt.Sprintf("%v; the key %q starts afresh", err, cell.key))
		c.Delete(cell.key)
	}
	return v, err == nil
}

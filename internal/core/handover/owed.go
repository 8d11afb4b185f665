package handover

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

// A component that has not run since a deploy is still owed that deploy's present values: the values that have
// queued for it since follow from those. So the next Plan keeps that picture beside its own.

// keptPictures bounds the earlier pictures in a Plan.
const keptPictures = 4

// at is the key of component c in a picture. The Plan's own is picture 0.
func at(picture, c int) int { return picture*shape.MaxComponents + c }

// Carry adds to a plan, whose saved data is filled in, what is still due of the last one. It carries a picture
// only as far as the deploy keeps the types and links of every component that its values come from or through.
func (change Change) Carry(plan, last Plan) {
	heirs := slices.Repeat([]int{None}, len(change.Before))
	for c, old := range change.Was {
		if old != None && change.keepsShape(old, c) {
			heirs[old] = c
		}
	}
	pictures, broken := map[int]int{}, map[int]bool{}
	for key := range last {
		if heirs[key%shape.MaxComponents] == None {
			broken[key] = true
		}
	}
	change.spreadBroken(last, broken)
	var keep func(from, to, old int)
	keep = func(from, to, old int) {
		if part := last[at(from, old)]; part != nil && plan[at(to, heirs[old])] == nil {
			plan[at(to, heirs[old])] = part
			for _, link := range change.Before[old].From {
				keep(from, to, link.Component)
			}
		}
	}
	for c, old := range change.Was {
		if old == None || change.Unprimed[old] == nil {
			continue
		}
		due := last[old]
		part := last[at(due.Owed, old)]
		if broken[at(due.Owed, old)] {
			part = change.salvage(part, old, c, func(from int) bool { return !broken[at(due.Owed, from)] })
		}
		if part == nil {
			continue
		}
		if pictures[due.Owed] == 0 && len(pictures) < keptPictures {
			pictures[due.Owed] = len(pictures) + 1
		}
		picture := pictures[due.Owed]
		if picture == 0 {
			continue
		}
		plan[at(picture, c)] = part
		for _, link := range change.Before[old].From {
			if !broken[at(due.Owed, link.Component)] {
				keep(due.Owed, picture, link.Component)
			}
		}
		if plan[c] == nil {
			plan[c] = &Part{New: due.New, Version: due.Version}
		}
		plan[c].Owed = picture
	}
}

// salvage returns what a component is still owed on the connections that it keeps from sound sources, by its
// new inputs, or nil. No value can be worked out through the Part.
func (change Change) salvage(owed *Part, old, c int, sound func(old int) bool) *Part {
	before, after := &change.Before[old], &change.After[c]
	if !KeepsState(before, after, change.Edit) {
		return nil
	}
	part, taken := &Part{New: owed.New, Busy: owed.Busy, Version: owed.Version, Queued: map[int][]uint64{}}, map[int]bool{}
	for _, prime := range owed.Primes {
		was, link := prime.Input, before.From[prime.Input]
		for input, now := range after.From {
			if !taken[input] && sound(link.Component) && change.Was[now.Component] == link.Component && now.Port == link.Port && after.Slot(input) == before.Slot(was) {
				prime.Input, taken[input] = input, true
				part.Primes, part.Queued[input] = append(part.Primes, prime), owed.Queued[was]
				if slices.Contains(owed.Waits, was) {
					part.Waits = append(part.Waits, input)
				}
				break
			}
		}
	}
	if len(part.Primes) == 0 {
		return nil
	}
	return part
}

func (change Change) keepsShape(old, c int) bool {
	before, after := &change.Before[old], &change.After[c]
	return KeepsState(before, after, change.Edit) && !change.Edit.Of(after.Name).Converted &&
		before.Inbox == after.Inbox && slices.Equal(before.Ports, after.Ports) && slices.Equal(before.Slots, after.Slots) && before.Presents == after.Presents &&
		slices.EqualFunc(before.From, after.From, func(was, is shape.Link) bool { return change.Was[is.Component] == was.Component && is.Port == was.Port })
}

// spreadBroken also marks the parts that come after a marked one in their picture.
func (change Change) spreadBroken(last Plan, broken map[int]bool) {
	readers := make([][]int, len(change.Before))
	for old := range change.Before {
		for _, link := range change.Before[old].From {
			readers[link.Component] = append(readers[link.Component], old)
		}
	}
	for todo := slices.Collect(maps.Keys(broken)); len(todo) > 0; todo = todo[1:] {
		for _, reader := range readers[todo[0]%shape.MaxComponents] {
			if key := at(todo[0]/shape.MaxComponents, reader); last[key] != nil && !broken[key] {
				broken[key], todo = true, append(todo, key)
			}
		}
	}
}

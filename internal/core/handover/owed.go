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
// only if the deploy keeps the types and links of every component that its values come from or through.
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
	for old, c := range heirs {
		if c == None || change.Unprimed[old] == nil || broken[at(last[old].Owed, old)] {
			continue
		}
		due := last[old]
		if pictures[due.Owed] == 0 && len(pictures) < keptPictures {
			pictures[due.Owed] = len(pictures) + 1
		}
		if picture := pictures[due.Owed]; picture != 0 {
			if keep(due.Owed, picture, old); plan[c] == nil {
				plan[c] = &Part{New: due.New, Version: due.Version}
			}
			plan[c].Owed = picture
		}
	}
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

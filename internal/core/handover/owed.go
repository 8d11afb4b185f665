package handover

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// A component that has not run since a deploy is still owed that deploy's present values: the values that have
// queued for it since follow from those. So the next Plan keeps that picture beside its own.

// keptPictures bounds the earlier pictures in a Plan.
const keptPictures = 4

// at is the key of component c in a picture. The Plan's own is picture 0.
func at(picture, c int) int { return picture*shape.MaxComponents + c }

// Former is how a component without state stood in a picture. It read only From, whose values it would now take on Input.
type Former struct {
	From  shape.Link `json:"from"`
	Input int        `json:"input"`
	Part  *Part      `json:"part"`
}

// Carry adds to a plan, whose saved data is filled in, what is still due of the last one. It carries a picture
// only as far as the deploy keeps the types of every component that its values come from or through, and the
// links of those that have state or several sources.
func (change Change) Carry(plan, last Plan) {
	heirs := slices.Repeat([]int{None}, len(change.Before))
	for c, old := range change.Was {
		if old != None {
			heirs[old] = c
		}
	}
	pictures, broken, formers := map[int]int{}, map[int]bool{}, map[int]*Former{}
	for key, part := range last {
		switch old := key % shape.MaxComponents; {
		case heirs[old] == None:
			broken[key] = true
		case part.Former != nil || !change.keepsShape(old, heirs[old]):
			if formers[key] = change.former(part, old, heirs[old]); formers[key] == nil {
				broken[key] = true
			}
		}
	}
	change.spreadBroken(last, formers, broken)
	kept := map[int]bool{}
	var keep func(from, to, old int)
	keep = func(from, to, old int) {
		part, former, key := last[at(from, old)], formers[at(from, old)], at(to, heirs[old])
		if part == nil || kept[key] {
			return
		}
		if kept[key] = true; former == nil {
			plan[key] = cmp.Or(plan[key], part)
			for _, link := range change.Before[old].From {
				keep(from, to, link.Component)
			}
			return
		}
		source := former.From.Component
		plan[key] = cmp.Or(plan[key], new(Part))
		plan[key].Former = &Former{From: shape.Link{Component: heirs[source], Port: former.From.Port}, Input: former.Input, Part: former.Part}
		keep(from, to, source)
	}
	for c, old := range change.Was {
		if old == None || change.Unprimed[old] == nil {
			continue
		}
		due := last[old]
		part := last[at(due.Owed, old)]
		if broken[at(due.Owed, old)] || formers[at(due.Owed, old)] != nil {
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
		if through := plan[at(picture, c)]; through != nil { // in a loop, a reader comes first
			part.Former = through.Former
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

// former returns how a component, as the deploy has rewired it, can still be run on its one source in a picture, or nil.
// From is by the old program.
func (change Change) former(part *Part, old, c int) *Former {
	before, after := &change.Before[old], &change.After[c]
	stateless := func(c *shape.Component) bool { return c.Plain && c.State == "" && c.Edge == shape.Inner }
	if !stateless(before) || !stateless(after) || before.Kind != after.Kind || !slices.Equal(before.Ports, after.Ports) || part.Former == nil && len(before.From) != 1 {
		return nil
	}
	former := *cmp.Or(part.Former, &Former{From: before.From[0], Part: part})
	was := change.Before[former.From.Component].Ports[former.From.Port].Type
	former.Input = slices.IndexFunc(after.From, func(link shape.Link) bool { return change.After[link.Component].Ports[link.Port].Type == was })
	if former.Input < 0 {
		return nil
	}
	return &former
}

// asPictured returns a Primer for an earlier picture, in which each rewired component but c reads what it did then.
func (p *Primer) asPictured(picture, c int) *Primer {
	earlier := &Primer{Plan: p.Plan, Components: p.Components, Instances: p.Instances, picture: picture}
	clone := sync.OnceFunc(func() {
		earlier.Plan, earlier.Components, earlier.Instances = maps.Clone(p.Plan), slices.Clone(p.Components), slices.Clone(p.Instances)
	})
	for key, part := range p.Plan {
		rewired, former := key%shape.MaxComponents, part.Former
		if former == nil || key != at(picture, rewired) || rewired == c || p.Instances[rewired].Err != nil {
			continue
		}
		clone()
		now := &p.Instances[rewired]
		earlier.Plan[key], earlier.Components[rewired].From = former.Part, []shape.Link{former.From}
		earlier.Instances[rewired].From = now.From[former.Input:][:1]
		earlier.Instances[rewired].Processor = component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
			return now.Processor.Process(ctx, former.Input, v)
		})
	}
	return earlier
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
func (change Change) spreadBroken(last Plan, formers map[int]*Former, broken map[int]bool) {
	readers := map[int][]int{}
	for key := range last {
		links := change.Before[key%shape.MaxComponents].From
		if former := formers[key]; former != nil {
			links = []shape.Link{former.From}
		}
		for _, link := range links {
			source := at(key/shape.MaxComponents, link.Component)
			readers[source] = append(readers[source], key)
		}
		// A source that is not in the picture gives nothing, and may be gone.
		if former := formers[key]; former != nil && last[at(key/shape.MaxComponents, former.From.Component)] == nil {
			broken[key] = true
		}
	}
	for todo := slices.Collect(maps.Keys(broken)); len(todo) > 0; todo = todo[1:] {
		for _, key := range readers[todo[0]] {
			if !broken[key] {
				broken[key], todo = true, append(todo, key)
			}
		}
	}
}

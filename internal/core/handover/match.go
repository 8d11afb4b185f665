// Package handover says what a deployed program passes on to the next: which component continues
// which, how saved data becomes the new types, and the present values that new connections start from.
//
// The ledger plans a handover when it applies a deploy, and runners carry it out. Test cases do both.
package handover

import (
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

// None stands for no component.
const None = -1

// Match gives, for each component of after, the position of the one in before that it continues, or None.
func Match(before, after []shape.Component, edit *shape.Edit) []int {
	if edit == nil || !edit.Exact {
		return byAttributes(before, after)
	}
	positions, was := make(map[string]int, len(before)), make([]int, len(after))
	for old := range before {
		positions[before[old].Name] = old
	}
	for c := range after {
		name, listed := edit.Was[after[c].Name]
		if !listed {
			name = after[c].Name
		}
		if old, found := positions[name]; found {
			was[c] = old
			delete(positions, name)
		} else {
			was[c] = None
		}
	}
	return was
}

// Renames works out Edit.Was from the two programs alone. Going back, after's attributes were written for
// an older program, and take no name that it still has.
func Renames(before, after []shape.Component, back bool) map[string]string {
	inBefore, inAfter := namesOf(before), namesOf(after)
	before, after = slices.Clone(before), slices.Clone(after)
	for old := range before {
		before[old].RenamedFrom = inAfter.former(&before[old])
	}
	for c := range after {
		if after[c].RenamedFrom = inBefore.former(&after[c]); back && inAfter[after[c].RenamedFrom] {
			after[c].RenamedFrom = ""
		}
	}
	renames := map[string]string{}
	for c, old := range byAttributes(before, after) {
		if name := after[c].Name; old == None && inBefore[name] {
			renames[name] = ""
		} else if old != None && before[old].Name != name {
			renames[name] = before[old].Name
		}
	}
	return renames
}

// names holds those of a program's components, and of its groups with a final dot.
type names map[string]bool

func namesOf(components []shape.Component) names {
	all := names{}
	for c := range components {
		name := components[c].Name
		for all[name] = true; strings.Contains(name, "."); all[name+"."] = true {
			name = name[:strings.LastIndex(name, ".")]
		}
	}
	return all
}

// former returns what a component was called among these names. The renames of the groups around it
// count one by one, each only until its new name is there.
func (n names) former(c *shape.Component) string {
	now, then := strings.SplitAfter(c.Name, "."), strings.SplitAfter(c.RenamedFrom, ".")
	if c.RenamedFrom == "" || len(now) != len(then) {
		return c.RenamedFrom
	}
	var name string
	for i := range now {
		if n[name+now[i]] {
			name += now[i]
		} else {
			name += then[i]
		}
	}
	return name
}

// byAttributes goes by names and RenamedFrom. Records of format 2 were judged by it, so it must stay as it is.
func byAttributes(before, after []shape.Component) []int {
	positions, wanted := make(map[string]int, len(before)), make(map[string]bool, len(after))
	for c := range after {
		wanted[after[c].Name] = true
	}
	undone := map[string]int{}
	for old := range before {
		positions[before[old].Name] = old
		if from := before[old].RenamedFrom; from != "" && !wanted[before[old].Name] {
			undone[from] = old
		}
	}
	was, taken := make([]int, len(after)), make([]bool, len(before))
	take := func(c, old int, found bool) {
		if found && was[c] == None && !taken[old] {
			was[c], taken[old] = old, true
		}
	}
	// A rename counts only until the new name is deployed, so the attribute can stay in the text.
	for c := range after {
		was[c] = None
		if _, deployed := positions[after[c].Name]; !deployed && after[c].RenamedFrom != "" {
			old, found := positions[after[c].RenamedFrom]
			take(c, old, found)
		}
	}
	for c := range after {
		old, found := positions[after[c].Name]
		take(c, old, found)
		old, found = undone[after[c].Name]
		take(c, old, found)
	}
	return was
}

// KeepsState reports whether after takes over the state and timers of before, which it continues.
func KeepsState(before, after *shape.Component, edit *shape.Edit) bool {
	state := edit.Of(after.Name)
	return before.Kind == after.Kind && !state.Dropped && (before.State == after.State || state.Converted)
}

// Edited reports whether a component differs from the one that it continues.
func Edited(before, after *shape.Component, edit *shape.Edit) bool {
	retyped := (before.Inbox != after.Inbox || before.Outbox != after.Outbox) && !edit.Of(after.Name).Grown
	return before.Kind != after.Kind || before.Config != after.Config && !edit.Of(after.Name).Same || before.State != after.State ||
		retyped || before.Edge != after.Edge
}

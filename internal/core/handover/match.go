// Package handover says what a deployed program passes on to the next: which component continues
// which, how saved data becomes the new types, and the present values that new connections start from.
//
// The ledger plans a handover when it applies a deploy, and runners carry it out. Test cases do both.
package handover

import "github.com/hearthnet/bodyline/internal/core/shape"

// None stands for no component.
const None = -1

// Match gives, for each component of after, the position of the one in before that it continues, or None.
func Match(before, after []shape.Component) []int {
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
	return before.Kind == after.Kind && (before.State == after.State || edit.Of(after.Name).Converted)
}

// Edited reports whether a component differs from the one that it continues.
func Edited(before, after *shape.Component) bool {
	return before.Kind != after.Kind || before.Config != after.Config || before.State != after.State ||
		before.Inbox != after.Inbox || before.Outbox != after.Outbox || before.Edge != after.Edge
}

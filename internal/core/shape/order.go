package shape

import "slices"

// Judged marks the components that judge one input by another, and those whose values can reach one that does.
// The values of all sources keep their order there. An effect is the source of its own answers.
func Judged(components []Component) []bool {
	judged := make([]bool, len(components))
	for c := range slices.Backward(judged) {
		component := &components[c]
		judged[c] = component.Compares() || component.Steered || judged[c] && (component.Edge == Inner || component.Edge == Input)
		for _, link := range component.From {
			if judged[c] && link.Component < c {
				judged[link.Component] = true
			}
		}
	}
	return judged
}

// FollowsOnly reports whether the component is a clock whose inputs are the variables that it follows.
func (c *Component) FollowsOnly() bool {
	return c.Edge == Inner && !c.Plain && len(c.From) > 0 && len(c.Slots) == len(c.From) && !slices.Contains(c.Slots, "") && c.KindNeed() == ""
}

// IsSetting reports whether an input only decides what becomes of the others' values, as a gate's by or a block's variable does.
func (c *Component) IsSetting(input int) bool {
	return c.Slot(input) != "" && (c.Plain && !c.Presents || c.FollowsOnly())
}

// Written returns the link as the program's text has it, which knows no Twin.
func (l Link) Written(components []Component) Link {
	if components[l.Component].Twin {
		l.Component--
	}
	return l
}

package shape

import "slices"

// Judged marks the components that compare their inputs, and those whose values can reach one that does.
// The values of all sources keep their order there. An effect is the source of its own answers.
func Judged(components []Component) []bool {
	judged := make([]bool, len(components))
	for c := range slices.Backward(judged) {
		component := &components[c]
		judged[c] = component.Compares() || judged[c] && (component.Edge == Inner || component.Edge == Input)
		for _, link := range component.From {
			if judged[c] && link.Component < c {
				judged[link.Component] = true
			}
		}
	}
	return judged
}

// Written returns the link as the program's text has it, which knows no Twin.
func (l Link) Written(components []Component) Link {
	if components[l.Component].Twin {
		l.Component--
	}
	return l
}

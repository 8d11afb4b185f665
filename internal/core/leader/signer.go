package leader

import (
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// signer returns the name by which traces will know a new sender, or "". That costs a write for each
// send, so it is only for what goes at a person's pace: all that sets a variable, and all that comes from a page.
func (l *Leader) signer(by *service.Caller, input string) string {
	v, graph := l.speculative.View, l.speculative.Graph
	c, known := graph.Index(input)
	if by == nil || !known {
		return ""
	}
	if name := v.NameOfCaller(by.Credential); graph.Components[c].Kind == "variable" || view.IsSignIn(name) {
		return name
	}
	return ""
}

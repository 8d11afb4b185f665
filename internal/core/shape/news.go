package shape

// Troubles names the stream on which a program hears of troubles as they begin and end.
const Troubles = "troubles"

// TakesSends reports whether clients may send to the component.
func (c *Component) TakesSends() bool { return c.Edge == Input && !c.Hears }

// Listener is the component that hears of errors or of troubles.
type Listener struct {
	Component int
	// Deaf has the names of the components of which it hears nothing, so that no alert can feed itself.
	Deaf map[string]bool
}

// Listeners returns those for Errors and Troubles, or nil for one that the program does not read. Nothing that errors
// can reach is heard of on either, and nothing that troubles can reach is heard of as a trouble.
func (p *Program) Listeners() (errors, troubles *Listener) {
	for c := range p.Components {
		switch component := &p.Components[c]; {
		case !component.Hears:
		case component.Name == Errors:
			errors = &Listener{Component: c}
		case component.Name == Troubles:
			troubles = &Listener{Component: c}
		}
	}
	var roots []int
	for _, listener := range []*Listener{errors, troubles} {
		if listener != nil {
			roots = append(roots, listener.Component)
			listener.Deaf = p.downstream(roots)
		}
	}
	return errors, troubles
}

func (p *Program) downstream(roots []int) map[string]bool {
	readers, reached := make([][]int, len(p.Components)), map[string]bool{}
	for c := range p.Components {
		for _, link := range p.Components[c].From {
			readers[link.Component] = append(readers[link.Component], c)
		}
	}
	for queue := append([]int{}, roots...); len(queue) > 0; queue = queue[1:] {
		if name := p.Components[queue[0]].Name; !reached[name] {
			reached[name], queue = true, append(queue, readers[queue[0]]...)
		}
	}
	return reached
}

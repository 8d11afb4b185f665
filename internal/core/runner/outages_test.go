package runner

import (
	"slices"
	"strings"
)

func (o *owner) positions(names []string) (found []int) {
	for c, component := range o.saved.Graph.Components {
		if block, _, _ := strings.Cut(component.Name, "."); slices.Contains(names, block) {
			found = append(found, c)
		}
	}
	return found
}

// move makes a plan with some blocks on a second host, or on none.
func (o *owner) move(host byte, names []string) {
	placement := slices.Repeat([]byte{1}, len(o.saved.Graph.Nodes))
	for _, c := range o.positions(names) {
		placement[c] = host
	}
	o.place(placement...)
}

// freeze has some blocks on a host that stands still, though no plan says so.
func (o *owner) freeze(names ...string) (thaw func()) {
	o.move(2, names)
	o.runUntil(o.now)
	sites := o.sites
	o.sites, o.frozen = sites[:1], true
	return func() { o.sites, o.frozen = sites, false }
}

var outages = map[string]func(o *owner, names ...string) (end func()){
	"frozen": (*owner).freeze,
	"unplaced": func(o *owner, names ...string) func() {
		o.move(0, names)
		return func() { o.move(0, nil) }
	},
	"paused": func(o *owner, names ...string) func() {
		o.pause(o.positions(names)...)
		return func() { o.pause() }
	},
}

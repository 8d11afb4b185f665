package order

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// DrawShared is Draw for the shape in which other sources share a connection with one whose paths meet, which Draw seldom gives.
// The paths of a part once or twice. One takes in another source on its way, and the other needs a capability.
func DrawShared(random *rand.Rand, kinds *component.Registry) (*Program, error) {
	p := &Program{random: random, Inputs: []string{"a", "b", "c", "d"}}
	for _, name := range p.Inputs {
		p.add(`input "` + name + `" { type = int }`)
		p.blocks[len(p.blocks)-1].need = ""
	}
	var names []string
	// follow adds a block that reads these, and mostly needs nothing.
	follow := func(from ...string) string {
		name, text := fmt.Sprint("m", len(names)+1), pick(random, plainBlocks...)
		if !strings.Contains(text, "SOME") || random.IntN(2) == 0 { // Most must have no state.
			text = plainBlocks[0]
		}
		first := len(p.blocks)
		p.add(p.fill(strings.ReplaceAll(text, "SOME", strings.Join(from, ", ")), name, from))
		for _, b := range p.blocks[first:] {
			b.need = pick(random, "", "", "", b.need)
		}
		names = append(names, name)
		return name
	}
	stretch := func(from string) string {
		for range random.IntN(3) {
			from = follow(from)
		}
		return from
	}
	joined, others := "a", []string{"b", "c", "d"}
	if random.IntN(3) == 0 { // One of two paths can be stuck in front of a join that no path goes round.
		away := follow("a")
		p.blocks[len(p.blocks)-1].need = pick(random, Capabilities...)
		joined = follow(follow(away, stretch("a")), "d")
		others = others[:2]
	}
	fork := joined
	for _, other := range others[:1+random.IntN(2)] {
		shared := follow(stretch(joined), other)
		if random.IntN(6) == 0 {
			p.blocks[len(p.blocks)-1].ifStuck = shape.Pass
		}
		round := follow(pick(random, fork, joined))
		p.blocks[len(p.blocks)-1].need = pick(random, Capabilities...)
		paths := []string{stretch(shared), round}
		if random.IntN(2) == 0 {
			slices.Reverse(paths)
		}
		if joined = strings.Join(paths, ", "); random.IntN(4) == 0 { // They meet at the very end.
			break
		}
		joined = follow(paths...)
	}
	for i := range 1 + random.IntN(3) {
		name, kind, list := fmt.Sprint("out", i), "output", &p.Outputs
		if random.IntN(3) == 0 {
			kind, list = "sink", &p.Sinks
		}
		*list = append(*list, name)
		p.add(fmt.Sprintf(`%s %q { from = [%s] }`, kind, name, joined))
		joined = pick(random, names...)
	}
	return p, p.decide(kinds)
}

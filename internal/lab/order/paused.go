package order

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/hearthnet/bodyline/component"
)

// DrawPaused is Draw for the shape in which a full Body pauses one source of some timers, and not the others.
// The values of a come out of a delay, and are enlarged for an output. Only sinks follow the timers, so nothing piles up there.
func DrawPaused(random *rand.Rand, kinds *component.Registry) (*Program, error) {
	p := &Program{random: random, Inputs: []string{"a", "b"}, Outputs: []string{"bulk"}}
	p.add(p.fill(`input "a" { type = int }
		input "b" { type = int }
		delay "held" { from = a; for = WAIT }
		map "wide" { from = held; to = { n = value, padding = "PADDING" } }
		map "far" { from = wide; to = value.n }
		output "bulk" { from = far }
		delay "other" { from = b; for = WAIT }`, "", p.Inputs))
	names := []string{"far", "other"}
	for i, count := 0, 1+random.IntN(3); i < count; i++ {
		name, text := fmt.Sprint("m", i+1), pick(random, waitingBlocks...)
		if i < count-1 && random.IntN(2) == 0 {
			text = pick(random, plainBlocks...)
		}
		if i == 0 {
			text = strings.NewReplacer("SOME", "far, other", "ONE", "[far, other]").Replace(text)
		}
		p.add(p.fill(text, name, names))
		names = append(names, name)
	}
	for i := range 1 + random.IntN(2) {
		p.Sinks = append(p.Sinks, fmt.Sprint("out", i))
		p.add(fmt.Sprintf(`sink %q { from = %s }`, p.Sinks[i], names[len(names)-1-i]))
	}
	for _, b := range p.blocks { // Most runs must have no absence.
		b.need = pick(random, "", "", "", b.need)
	}
	return p, p.decide(kinds)
}

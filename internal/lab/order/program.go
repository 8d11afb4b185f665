package order

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// Capabilities are what the blocks of a Program may need.
var Capabilities = []string{"attic", "cellar", "porch"}

// In these texts, NAME is the block's name, SOME lists connections, ONE is another, and WAIT is a duration. Every connection carries
// an int. MIX is a value that shows which block it has passed, and KEY is nothing or a key.
var (
	plainBlocks = []string{
		`map "NAME" { from = [SOME]; to = MIX }`,
		`map "NAME" { from = ONE; to = MIX }`,
		`merge "NAME" { from = [SOME] }`,
		`filter "NAME" { from = [SOME]; when = value % 3 > 0 }`,
		`route "NAME_" { from = [SOME]; ports = { even = value % 2 == 0, third = value % 3 == 0 }; all = true }
		 map "NAME" { from = [NAME_.other, NAME_.third, NAME_.even]; to = MIX }`,
		`fold "NAME" { from = [SOME]; start = 0; next = (state * 7 + value) % 1000003; KEY }`,
		`changed "NAME" { from = [SOME]; by = value % 2; KEY }`,
		`script "NAME" { from = [SOME]; start = 0; next = state + 1; send = state % 3 == 0 ? [value, value + 1] : [value] }`,
		`map "NAME" { from = ONE; to = (value + int(seconds(now - fromunix(1898596800)) * 1000) % 1000 + 1000) % 1000003 }`,
		`map "NAME_" { from = [SOME]; to = { n = value, padding = value % 4 == 0 ? "PADDING" : "" } }
		 map "NAME" { from = NAME_; to = value.n }`,
		`slow "NAME" { from = [SOME] }`,
	}
	comparingBlocks = []string{
		`gate "NAME" { from = [SOME]; by = ONE; when = latest % 4 > 0; emit = (value * 3 + latest) % 1000003 }`,
		`combine "NAME_" { from = { a = ONE, b = OTHER } }
		 map "NAME" { from = NAME_; to = (value.a * 3 + value.b) % 1000003 }`,
		`variable "NAME" { from = [SOME]; start = 1; get = ONE }`,
		`variable "NAME_" { from = ONE; start = 1 }
		 map "NAME" { from = [SOME]; to = (value * 3 + NAME_) % 1000003 }`,
	}
	waitingBlocks = []string{
		`delay "NAME" { from = [SOME]; for = WAIT }`,
		`delay "NAME" { from = [SOME]; for = WAIT }`,
		`debounce "NAME" { from = [SOME]; for = WAIT; KEY }`,
		`held "NAME_" { from = [SOME]; when = value % 4 > 0; for = WAIT; KEY }
		 map "NAME" { from = [NAME_, NAME_.ended]; to = MIX }`,
		`rate_limit "NAME" { from = [SOME]; every = WAIT; excess = "latest"; KEY }`,
		`rate_limit "NAME" { from = [SOME]; every = WAIT; count = 2 }`,
		`sequence "NAME" { from = [SOME]; steps = [{ emit = value }, { wait = WAIT, emit = value + 1 }, { wait = WAIT, emit = value + 2 }]; KEY }`,
		`watchdog "NAME_" { from = [SOME]; for = WAIT }
		 map "NAME" { from = NAME_; to = value ? 1 : 2 }`,
		`window "NAME_" { from = [SOME]; for = WAIT; count = 3; KEY }
		 map "NAME" { from = NAME_; to = (sum(value) * 3 + first(value)) % 1000003 }`,
		`script "NAME" { from = [SOME]; start = { n = 0, until = null }; next = { n = state.n + 1, until = now + WAIT }
		   deadline = state.until; timeout = { n = 0, until = null }; send = value == null ? [previous.n] : [] }`,
	}
	comparingWaits = []string{
		`sequence "NAME" { from = [SOME]; cancel = ONE; steps = [{ emit = value }, { wait = WAIT, emit = value + 1 }] }`,
		`map "NAME__" { from = ONE; to = value % 2 == 0 ? duration(WAIT) : duration("500ms") }
		 variable "NAME_" { from = NAME__; type = duration; start = "1s" }
		 debounce "NAME" { from = [SOME]; for = NAME_ }`,
	}
	// liveBlocks always see the present. The last is a loop in which one value becomes up to seven.
	liveBlocks = []string{
		`delay "NAME" { from = [SOME]; spacing = "100ms" }`,
		`interval "NAME_" { every = "2s" }
		 fold "NAME" { from = NAME_; start = 0; next = state + 1 }`,
		`filter "NAME" { from = [SOME, NAME__]; when = value % 4 > 0 }
		 delay "NAME_" { from = NAME; type = int; for = WAIT }
		 script "NAME__" { from = NAME_; start = 0; next = 0; send = [value - 1, value + 3] }`,
	}
)

// Program is a random one. Each block reads any of those before it.
type Program struct {
	// Clients send to its Inputs, and read its Outputs. Its Sinks are effects, whose values show their births.
	Inputs, Outputs, Sinks []string
	// Publishes is set if it has mqtt_outs.
	Publishes bool
	blocks    []*block
	random    *rand.Rand
}

type block struct {
	kind, name, attributes string
	need                   string
	ifStuck                shape.IfStuck
}

// Draw returns a program that check accepts. The kinds must have "slow", which passes values on, and the effect "sink".
func Draw(random *rand.Rand, kinds *component.Registry) (*Program, error) {
	p := &Program{random: random}
	var names []string
	for _, name := range []string{"a", "b", "c", "d"}[:1+random.IntN(2)+random.IntN(3)] {
		p.add(`input "` + name + `" { type = int }`)
		p.Inputs, names = append(p.Inputs, name), append(names, name)
	}
	palette := p.drawPalette()
	for i := range 1 + random.IntN(7) {
		name, at := fmt.Sprint("m", i+1), random.IntN(len(palette))
		text := palette[at]
		if slices.Contains(liveBlocks, text) {
			palette = slices.Delete(palette, at, at+1)
		}
		p.add(p.fill(text, name, names))
		names = append(names, name)
	}
	for i := range 1 + random.IntN(4) {
		name, text := fmt.Sprint("out", i), `output "NAME" { from = [SOME] }`
		if random.IntN(2) == 0 {
			p.Outputs = append(p.Outputs, name)
		} else {
			p.Sinks, text = append(p.Sinks, name), `sink "NAME" { from = [SOME] }`
		}
		p.add(p.fill(text, name, names))
	}
	if p.Publishes = random.IntN(4) == 0; p.Publishes {
		for i := range 2 {
			text := fmt.Sprintf(`mqtt_out "NAME" { from = [SOME]; topic = %q; payload = value * 10 + %d; qos = 2 }`, BrokerTopic, i)
			p.add(p.fill(text, fmt.Sprint("say", i), names))
		}
	}
	return p, p.decide(kinds)
}

// drawPalette leaves whole sorts of block out, since a gate puts all before it in order, and so hides much.
func (p *Program) drawPalette() []string {
	palette := slices.Clone(plainBlocks)
	compares, waits := p.random.IntN(2) == 0, p.random.IntN(3) > 0
	if compares {
		palette = slices.Concat(palette, comparingBlocks, comparingBlocks)
	}
	if waits {
		palette = slices.Concat(palette, waitingBlocks)
	}
	if compares && waits {
		palette = slices.Concat(palette, comparingWaits)
	}
	if waits && p.random.IntN(3) == 0 {
		palette = slices.Concat(palette, liveBlocks)
	}
	return palette
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (p *Program) fill(text, name string, before []string) string {
	drawn := slices.Clone(before)
	p.random.Shuffle(len(drawn), func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
	if last := slices.Index(drawn, before[len(before)-1]); p.random.IntN(2) == 0 { // so that paths grow long
		drawn[0], drawn[last] = drawn[last], drawn[0]
	}
	some := drawn[:min(len(drawn), 1+p.random.IntN(2)+p.random.IntN(4)/3)]
	return strings.NewReplacer(
		"NAME", name, "SOME", strings.Join(some, ", "), "ONE", drawn[len(drawn)-1], "OTHER", drawn[0],
		"MIX", fmt.Sprintf("(value * 5 + %d) %% 1000003", len(p.blocks)), "KEY", pick(p.random, "", "key = value % 2"),
		"WAIT", pick(p.random, `"300ms"`, `"1s"`, `"1s"`, `"2s"`), "PADDING", strings.Repeat("x", 600),
	).Replace(text)
}

// add takes blocks that each begin a line.
func (p *Program) add(text string) {
	for line := range strings.Lines(text) {
		if head, rest, begins := strings.Cut(strings.TrimSpace(line), `" { `); begins {
			kind, name, _ := strings.Cut(head, ` "`)
			p.blocks = append(p.blocks, &block{kind: kind, name: name, attributes: rest, need: p.drawNeed()})
		} else {
			p.blocks[len(p.blocks)-1].attributes += ";" + strings.TrimSpace(line)
		}
	}
}

func (p *Program) drawNeed() string {
	if p.random.IntN(3) > 0 {
		return ""
	}
	return pick(p.random, Capabilities...)
}

// decide tells a few joins to wait, and then gives a choice to each that needs one.
func (p *Program) decide(kinds *component.Registry) error {
	for _, b := range p.blocks {
		from, _, _ := strings.Cut(b.attributes, "]")
		if strings.HasPrefix(from, "from = [") && strings.Contains(from, ", ") && p.random.IntN(12) == 0 {
			b.ifStuck = shape.Wait
		}
	}
	kept := program.Dialect{Language: version.Newest, AsWritten: true, Kept: true}
	undecided, err := kept.Compile("order.hcl", []byte(p.Source()), kinds, nil)
	if err != nil {
		return fmt.Errorf("%w, in\n%s", err, p.Source())
	}
	joins := program.UndecidedJoins(undecided)
	for _, b := range p.blocks {
		if slices.Contains(joins, b.name) {
			b.ifStuck = pick(p.random, shape.Wait, shape.Pass)
		}
	}
	return nil
}

// Move changes what a few blocks need.
func (p *Program) Move() {
	for range 1 + p.random.IntN(3) {
		b := pick(p.random, p.blocks...)
		b.need = pick(p.random, "", pick(p.random, Capabilities...))
	}
}

// Source returns the program's text.
func (p *Program) Source() string {
	var text strings.Builder
	for _, b := range p.blocks {
		attributes := strings.TrimSuffix(b.attributes, "}")
		if b.need != "" {
			attributes += fmt.Sprintf("; needs = [%q]", b.need)
		}
		if b.ifStuck != "" {
			attributes += fmt.Sprintf("; if_stuck = %q", b.ifStuck)
		}
		fmt.Fprintf(&text, "%s %q {\n", b.kind, b.name)
		for attribute := range strings.SplitSeq(attributes, ";") {
			if attribute = strings.TrimSpace(attribute); attribute != "" {
				fmt.Fprintf(&text, "  %s\n", attribute)
			}
		}
		text.WriteString("}\n")
	}
	return text.String()
}

// String gives each block one line.
func (p *Program) String() string {
	return strings.NewReplacer("{\n  ", "{ ", "\n  ", "; ", "\n}", " }", strings.Repeat("x", 600), "xxx...").Replace(p.Source())
}

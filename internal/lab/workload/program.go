// Package workload generates programs and their inputs from a seed, and calculates in plain Go
// what every output must be. It shares no code with the language or the runtime.
//
// All connections carry one type, [Value]. A value names its sender, its number and the route it
// took, and every fold mixes it into a running hash, so a value that is lost, repeated or
// reordered anywhere changes what comes out.
//
// No filter that drops anything follows a fold. The order in which values leave an output is
// therefore the order in which they passed each fold before it, and an [Oracle] can replay it
// exactly, however the sources were interleaved.
package workload

import (
	"fmt"
	"slices"
	"strings"
)

// Kind is a component's kind, as the program spells it.
type Kind string

// The kinds that generated programs use.
const (
	Input  Kind = "input"
	Map    Kind = "map"
	Filter Kind = "filter"
	Fold   Kind = "fold"
	Merge  Kind = "merge"
	Output Kind = "output"
)

// Component is one node of a Program.
type Component struct {
	Name  string
	Kind  Kind
	Needs []string
	// From holds positions in Program.Components, all before this one.
	From []int
	rule
}

// rule is what a component does to values.
type rule struct {
	salt    int64 // what a map or fold mixes into the hash
	mark    int64 // what a map mixes into the route, if not zero
	every   int64 // a filter drops one number in this many, or none if zero
	keepPad bool  // a fold saves each key's last pad and emits the one before
}

// Program is a generated program. It is immutable, and safe to share.
type Program struct {
	Name       string
	Seed       uint64
	Components []Component
	// Inputs and Outputs hold positions in Components.
	Inputs, Outputs []int

	index      map[string]int
	inputs     popularity
	keys       popularity
	padBytes   int
	largeEvery uint64 // one value in this many has a pad of largeBytes
	largeBytes int
	// largeInputs, unless nil, holds the positions of the only inputs that get large values.
	largeInputs []int
	// passing names the joins that say that they let others pass.
	passing []string
	// mixed, unless nil, marks the joins at which one source may pass another whose paths meet further on, and all behind them.
	// meets marks the components where paths of one input meet.
	mixed, meets []bool
	// readers, unless nil, counts those of each component.
	readers []int
}

// Enlarged returns the same program, with a pad of so many bytes, at most 2 MiB, in one value out
// of every few. If any inputs are given, by position in Components, only they get such values.
func (p Program) Enlarged(every uint64, bytes int, inputs ...int) *Program {
	p.largeEvery, p.largeBytes, p.largeInputs = every, bytes, inputs
	return &p
}

// Index returns the position of the component with this name.
func (p *Program) Index(name string) (int, bool) {
	c, ok := p.index[name]
	return c, ok
}

// Capabilities lists everything that some component needs, sorted.
func (p *Program) Capabilities() []string {
	var all []string
	for _, c := range p.Components {
		all = append(all, c.Needs...)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// Pick turns a uniformly random number into the position of the input that gets the next value.
func (p *Program) Pick(random uint64) int { return p.Inputs[p.PickInput(random)] }

// PickInput is Pick, but gives the place in Inputs.
func (p *Program) PickInput(random uint64) int { return p.inputs.pick(random) }

// Source returns the program in HCL.
func (p *Program) Source() string {
	var b strings.Builder
	fmt.Fprintf(&b, "name = %q\n\n%s", p.Name, valueType)
	for i := range p.Components {
		p.write(&b, &p.Components[i])
	}
	return b.String()
}

// Revised returns the program with a branch added that differs for each revision and never
// holds data. Deploying it must change nothing that the other outputs deliver.
func (p *Program) Revised(revision int) string {
	from := p.Components[p.Inputs[revision%len(p.Inputs)]].Name
	return p.Source() + fmt.Sprintf(`
filter "never_%[1]d" {
  from = %[2]s
  when = value.n < 0
}

output "spare_%[1]d" {
  from = never_%[1]d
}
`, revision, from)
}

const valueType = `type "Item" {
  sender = int
  n      = int
  route  = int
  hash   = int
  key    = string
  pad    = string
}
`

func (p *Program) write(b *strings.Builder, c *Component) {
	fmt.Fprintf(b, "\n%s %q {\n", c.Kind, c.Name)
	line := func(name, format string, args ...any) {
		fmt.Fprintf(b, "  %-5s = %s\n", name, fmt.Sprintf(format, args...))
	}
	if c.Kind == Input {
		line("type", "Item")
	} else {
		line("from", "%s", p.sources(c))
	}
	if len(c.Needs) > 0 {
		line("needs", `["%s"]`, strings.Join(c.Needs, `", "`))
	}
	if slices.Contains(p.passing, c.Name) {
		line("if_stuck", "%q", "pass")
	}
	switch c.Kind {
	case Map:
		route := "value.route"
		if c.mark != 0 {
			route = mixed(route, c.mark)
		}
		line("to", "%s", item(route, mixed("value.hash", c.salt), "value.pad"))
	case Filter:
		if c.every == 0 {
			line("when", `value.hash >= 0 && value.key != ""`)
		} else {
			line("when", "(value.n + %d) %% %d != 0", c.salt, c.every)
		}
	case Fold:
		start, next, pad := "", "", "value.pad"
		if c.keepPad {
			start, next, pad = `, pad = ""`, ", pad = value.pad", "previous.pad"
		}
		line("key", "value.key")
		line("start", "{ count = 0, hash = %d%s }", c.salt, start)
		line("next", "{ count = state.count + 1, hash = %s%s }", mixed("state.hash", "value.hash"), next)
		line("emit", "%s", item("value.route", mixed("state.hash", "state.count"), pad))
	}
	b.WriteString("}\n")
}

func (p *Program) sources(c *Component) string {
	names := make([]string, len(c.From))
	for i, from := range c.From {
		names[i] = p.Components[from].Name
	}
	if len(names) == 1 && c.Kind != Merge {
		return names[0]
	}
	return "[" + strings.Join(names, ", ") + "]"
}

func item(route, hash, pad string) string {
	return fmt.Sprintf("{ sender = value.sender, n = value.n, route = %s, hash = %s, key = value.key, pad = %s }",
		route, hash, pad)
}

// The hash stays small enough that mixing never overflows, which would be an error in a program.
const (
	multiplier = 48271
	modulus    = 1<<31 - 1
)

// mix takes no negative numbers, so it can use the quicker unsigned remainder.
func mix(hash, in int64) int64 { return int64(uint64(hash*multiplier+in) % modulus) }

// mixed is mix as an expression.
func mixed(hash string, in any) string {
	return fmt.Sprintf("(%s * %d + %v) %% %d", hash, multiplier, in, modulus)
}

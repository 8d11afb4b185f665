package program

import (
	"fmt"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Where a join can keep only one of two promises, the program says which. See journal/join-choice.md.

const (
	choiceAttribute = "if_stuck"
	// choicesSince is the first language that has that attribute, and refuses a join which needs it and lacks it.
	choicesSince version.Number = 6
	// mostDilemmas bounds those that one check explains, since each takes a walk through the program.
	mostDilemmas = 20
)

// readChoice leaves the attribute out of the fingerprints, since it changes nothing that the block keeps or emits.
func (b *builder) readChoice() {
	if slices.Contains(b.known, choiceAttribute) { // a custom kind has taken the name
		return
	}
	t, found := b.find(choiceAttribute)
	if !found {
		return
	}
	if b.language < choicesSince {
		b.Fail(choiceAttribute, "%s needs version %d, which this Body has yet to reach; finish its upgrade first", choiceAttribute, choicesSince)
	}
	text, _ := b.constant(t, value.StringType)
	b.d.IfStuck = shape.IfStuck(text.Text())
	if b.d.IfStuck != shape.Wait && b.d.IfStuck != shape.Pass {
		b.Fail(choiceAttribute, "%s is %q or %q", choiceAttribute, shape.Wait, shape.Pass)
	}
}

// checkChoices refuses a join that needs a choice and has none, or has one that it cannot keep. The components include twins.
func (o *outline) checkChoices(components []shape.Component) error {
	declared := map[string]*declaration{}
	for _, d := range o.components {
		declared[d.Name] = d
	}
	for c, funnel := range shape.Funnels(components) {
		block := &components[c]
		hasTwin := c+1 < len(components) && components[c+1].Twin
		paired := len(block.From) > 0 && components[block.From[0].Component].Kind == PairKind
		if block.IfStuck == shape.Pass && (funnel == shape.PlainFunnel && !hasTwin || paired) {
			o.mistakes = append(o.mistakes, expr.Mistakef(declared[writtenName(block)].block.Body.Attributes[choiceAttribute].Range(),
				"%s always waits, since it reads a variable, judges one input by another or leads to a block that does; leave %s out", writtenName(block), choiceAttribute))
		}
	}
	undecided := shape.Undecided(components)
	for _, d := range shape.Dilemmas(components, undecided[:min(len(undecided), mostDilemmas)]) {
		o.mistakes = append(o.mistakes, expr.Mistakef(declared[writtenName(&components[d.Join])].block.DefRange(), "%s", explainDilemma(components, d)))
	}
	return o.mistakes.tidy()
}

// writtenName is that of the block which a component stands for.
func writtenName(c *shape.Component) string {
	if c.Twin {
		return strings.TrimSuffix(c.Name, twinSuffix)
	} else if c.Kind == PairKind {
		return strings.TrimSuffix(c.Name, "."+PairKind)
	}
	return c.Name
}

func explainDilemma(components []shape.Component, d shape.Dilemma) string {
	name := func(c int) string {
		if c >= len(components) {
			return "one MQTT topic"
		}
		return writtenName(&components[c])
	}
	return fmt.Sprintf("%[1]s reaches %[2]s both through %[3]s and by a path round it, so while its values are stuck, as on a host that is away, "+
		"%[3]s must either hold up its other sources or let the two paths change places; to avoid that, join the sources in one merge and let "+
		"both paths start from it, or else give %[3]s %[4]s = %[5]q (keeps the order) or %[4]s = %[6]q (keeps the others going)",
		name(d.Source), name(d.Meeting), name(d.Join), choiceAttribute, shape.Wait, shape.Pass)
}

// UndecidedJoins names the blocks that a check would refuse for want of a choice. Only an older program, or one that was rolled back to, can have any.
func UndecidedJoins(p *shape.Program) (names []string) {
	for _, c := range shape.Undecided(p.Components) {
		names = append(names, writtenName(&p.Components[c]))
	}
	return names
}

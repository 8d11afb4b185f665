package program

import (
	"slices"

	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const (
	// topicsSince is the first language in which outputs to the Body's broker meet there.
	topicsSince version.Number = 6
	// An expression with more than mostTopics alternatives may give any.
	mostTopics = 16
)

// describeTopics notes those that an output to the Body's broker may publish to. An announcement has its own to itself.
func (b *builder) describeTopics() {
	if b.d.Broker == nil || b.d.Edge != shape.Effect || b.deployed || b.language < topicsSince {
		return
	}
	if t, found := b.find("topic"); found && !slices.ContainsFunc(b.d.links, func(l link) bool { return l.from.Kind == "announcement" }) {
		b.d.Broker.Topics = b.textsOf(t)
	}
}

// textsOf returns what an expression's text may be.
func (b *builder) textsOf(t term) []shape.Topic {
	var texts []shape.Topic
	switch e := t.Expression.(type) {
	case *hclsyntax.ParenthesesExpr:
		return b.textsOf(term{e.Expression, t.scope})
	case *hclsyntax.TemplateWrapExpr:
		return b.textsOf(term{e.Wrapped, t.scope})
	case *hclsyntax.ConditionalExpr:
		texts = append(b.textsOf(term{e.TrueResult, t.scope}), b.textsOf(term{e.FalseResult, t.scope})...)
	case *hclsyntax.TemplateExpr:
		texts = []shape.Topic{{}}
		for _, part := range e.Parts {
			texts = continued(texts, b.textsOf(term{part, t.scope}))
		}
	default:
		if meant := b.follow(t); meant.Expression != t.Expression {
			return b.textsOf(meant)
		}
		texts = []shape.Topic{b.constantText(t)}
	}
	if len(texts) > mostTopics {
		return []shape.Topic{{Varies: true}}
	}
	return texts
}

// constantText returns any text for an expression that is no constant.
func (b *builder) constantText(t term) (text shape.Topic) {
	text.Varies = nil != expr.Catch(func() {
		v, _ := b.constant(term{&hclsyntax.TemplateExpr{Parts: []hclsyntax.Expression{t.Expression}, SrcRange: t.Range()}, t.scope}, value.StringType)
		text.Start = v.Text()
	})
	return text
}

// continued returns each of the texts followed by each of the rests.
func continued(texts, rests []shape.Topic) (all []shape.Topic) {
	if len(texts)*len(rests) > mostTopics {
		rests = []shape.Topic{{Varies: true}}
	}
	for _, text := range texts {
		for _, rest := range rests {
			switch {
			case !text.Varies:
				rest.Start = text.Start + rest.Start
			case rest.Varies:
				rest.Start = text.Start
			default:
				rest = shape.Topic{Start: text.Start, Varies: true, End: text.End + rest.Start}
			}
			all = append(all, rest)
		}
	}
	return all
}

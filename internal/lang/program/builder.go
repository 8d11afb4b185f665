package program

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// maxKeyBytes bounds a key, because keys are written with every change and name timers.
const maxKeyBytes = 1024

// builder is the component.Builder for one declaration.
type builder struct {
	*outline
	d        *declaration
	kind     component.Kind
	instance component.Instance
	known    []string // the attributes that the kind has asked about
	entries  map[string]map[string]hclsyntax.Expression
	config   *fingerprint // nil without fingerprints
	layout   strings.Builder
	start    strings.Builder // the trace of that attribute
	tracers  []func(attribute string) (trace, gist io.Writer)
	keyed    bool
	stated   stated
	// firstInbox and firstOutbox are from FirstTypes.
	firstInbox, firstOutbox string

	// from is set if that attribute gives the first links.
	from component.Links
	// reads has the variables that the block reads, by name. follows is set if a wait or a time does.
	reads   []reading
	follows bool
	// unvaried has the attributes that may read none.
	unvaried []string
}

func (o *outline) builderOf(d *declaration, kind component.Kind) *builder {
	b := &builder{outline: o, d: d, kind: kind}
	if o.fingerprints {
		b.config = newFingerprint()
	}
	return b
}

// build runs a declaration's kind, and fills in its shape and instance.
func (o *outline) build(d *declaration) {
	if d.pairs != nil {
		o.buildPair(d)
		return
	}
	kind, known := o.kindOf(d)
	if !known {
		reject(d.block.TypeRange, "unknown kind %q%s", d.Kind, expr.Suggest(d.Kind, append(append(o.kinds.Names(), "type", "group", "const", tileBlock), keysOf(o.groups)...)))
	}
	o.holdEntries(d.block.TypeRange, len(d.block.Body.Attributes))
	flat(d.block)
	b := o.builderOf(d, kind)
	d.Slow, d.Delays = kind.Slow, kind.Standard && kind.Feedback
	if b.Has("needs") {
		for _, need := range b.Constant("needs", value.ListOf(value.StringType)).Items() {
			b.Needs(need.Text())
		}
		if b.config != nil {
			b.config.gist.Reset()
		}
	}
	if need := kind.Need(); need != "" {
		b.Needs(need)
	}
	b.finish(b.runKind())
}

// runKind turns a panic in a kind into a mistake, so that one bad kind cannot stop a host.
func (b *builder) runKind() component.Processor {
	defer func() {
		switch caught := recover().(type) {
		case nil:
		case *expr.Mistake:
			panic(caught)
		default:
			reject(b.d.block.DefRange(), "the kind %q panicked: %v", b.d.Kind, caught)
		}
	}()
	return b.kind.Build(b)
}

func (b *builder) finish(processor component.Processor) {
	b.readEdits(processor)
	b.readChoice()
	b.readPreference()
	b.describeTopics()
	for _, name := range b.unread() {
		reject(b.d.block.Body.Attributes[name].NameRange, "%s has no attribute %q%s", b.d.Kind, name, expr.Suggest(name, b.known))
	}
	if processor == nil {
		b.Fail("", "the kind %q built no Processor", b.d.Kind)
	}
	b.describe(b.connectVariables(processor))
}

// describe completes the component's shape and instance.
func (b *builder) describe(processor component.Processor) {
	slices.Sort(b.d.Needs)
	b.d.Needs = slices.Compact(b.d.Needs)
	if _, sets := processor.(component.Waker); sets || b.instance.State != nil {
		b.d.layout = b.layout.String()
		b.d.State = stateDigest(b.d.layout)
	}
	b.describePresence(processor)
	if b.config != nil {
		sum := func(h hash.Hash, needs []string) string {
			_, _ = fmt.Fprintln(h, b.d.Kind, needs, b.d.Ports, cmp.Or(b.firstInbox, b.d.Inbox), cmp.Or(b.firstOutbox, b.d.Outbox), b.d.State) // a hash never fails
			return digest(h)
		}
		b.d.Config = sum(b.config.whole, b.d.Needs)
		anywhere := b.kind.Standard && (b.d.Edge == shape.Inner || b.d.Edge == shape.Input) // A device is another one on another host.
		if gist := sum(b.config.gist, nil); gist != b.d.Config && anywhere && b.language >= gistSince {
			b.d.Gist = gist
		}
		if publishes := b.d.Edge == shape.Effect && b.d.Broker != nil; (b.d.Edge == shape.Inner || publishes) && b.language >= senseSince {
			b.d.Sense = digest(b.config.sense)
		}
	}
	b.instance.Processor, b.instance.Unchecked = b.stated.around(processor), !b.kind.Standard
	if pacer, ok := processor.(interface{ Paces() bool }); ok {
		b.instance.Paced = pacer.Paces()
	}
	b.instance.Live = b.instance.Paced || !b.kind.Replays
	if sized, ok := processor.(interface{ MemoryBytes() int64 }); ok {
		b.instance.MemoryBytes = sized.MemoryBytes()
	}
	_, b.instance.LimitsItself = processor.(interface{ LimitsItself() })
	switch processor.(type) {
	case component.Forward, component.Relay:
	default:
		b.instance.Apart = b.kind.Unbounded || !b.kind.Standard
	}
	b.d.instance = b.instance
}

func digest(h hash.Hash) string { return hex.EncodeToString(h.Sum(nil)[:8]) }

// note adds to the fingerprint of the component's configuration.
func (b *builder) note(parts ...any) {
	if b.config != nil {
		_, _ = fmt.Fprintln(b.config, parts...) // a hash never fails
	}
}

func (b *builder) share(t *value.Type) (*value.Type, string) {
	b.budget.Hold(b.d.block.DefRange(), int64(t.Length())) // the shape spells it out each time
	shared, text, err := b.catalogue.add(t)
	if err != nil {
		b.Fail("", "%v", err)
	}
	return shared, text
}

func (b *builder) From() *value.Type {
	from := b.Link("from")
	if from.First == 0 {
		b.from = from
	}
	return from.Type
}

func (b *builder) Link(attribute string) component.Links {
	links := b.resolve(nil, b.require(attribute), 0)
	all := component.Links{First: len(b.d.links), Count: len(links)}
	if b.d.feedback = b.kind.Feedback && b.Has("type"); b.d.feedback {
		all.Type = b.Declared()
	}
	seen := map[string]bool{}
	for _, l := range links {
		if b.note(b.formerLink(l)); seen[l.String()] {
			reject(l.at, "%s is listed twice", l)
		}
		seen[l.String()] = true
		of := all.Type
		if !b.d.feedback {
			_, of = b.port(l)
			all.Type = widest(cmp.Or(all.Type, of), of, l, links[0])
		}
		b.d.links, b.instance.From = append(b.d.links, l), append(b.instance.From, of)
	}
	for input := all.First; input < len(b.d.links); input++ {
		if of := b.instance.From[input]; !of.Equal(all.Type) {
			b.stated.take(input, of, all.Type)
		}
	}
	return all
}

// widest returns the type that holds both a link's values and those of the links before it.
func widest(before, of *value.Type, l, first link) *value.Type {
	if of.Equal(before) {
		return before
	}
	both, ok := expr.Unify(before, of)
	if !ok {
		reject(l.at, "%s emits %s, but %s emits %s; the sources in a list must have one type", l, of, first, before)
	}
	return both
}

// restate returns the type that the block declares in place of t, and the conversion to it.
func (b *builder) restate(t *value.Type) (*value.Type, expr.Conversion) {
	declared := cmp.Or(b.Declared(), t)
	conversion, err := expr.Convert(t, declared)
	if err != nil {
		b.Fail("type", "%s emits %s, which does not fit this type: %v", b.d.Name, t, err)
	}
	return declared, conversion
}

func (b *builder) Port(name string, t *value.Type) int {
	number := len(b.d.Ports)
	if name == "" {
		b.stated.port = number
		t, b.stated.emitted = b.restate(t)
	} else {
		mustBeName(name, b.d.block.DefRange())
	}
	if _, taken := b.d.portNumbers[name]; taken {
		b.Fail("", "%s has two ports named %q", b.d.Name, name)
	}
	t, text := b.share(t)
	b.d.addPort(shape.Port{Name: name, Type: text})
	b.instance.Ports = append(b.instance.Ports, t)
	return number
}

func (b *builder) Needs(capabilities ...string) {
	for _, need := range capabilities {
		if need == "" || strings.ContainsFunc(need, func(r rune) bool { return r == ',' || unicode.IsSpace(r) || unicode.IsControl(r) }) {
			b.Fail("needs", `%q cannot be a capability; list each by itself, as in ["storage", "display"]`, need)
		}
	}
	b.d.Needs = append(b.d.Needs, capabilities...)
}

func (b *builder) State(t *value.Type, layout ...string) {
	var text string
	b.instance.State, text = b.share(t)
	fmt.Fprintf(&b.layout, "state %s %q\n", text, layout)
}

func (b *builder) Memo(t *value.Type) { b.instance.State, _ = b.share(t) }

var noKey = expr.Fixed(value.String(""), value.StringType)

func (b *builder) Key(vars ...expr.Var) *expr.Expr {
	if !b.Has("key") {
		return noKey
	}
	b.keyed = true
	t := b.require("key")
	key := b.compile(t, nil, expr.Env{Label: "key", Vars: vars, Trace: &b.layout})
	b.instance.KeyRecords = wholeRecords(t.Expression, vars)
	if b.kind.Standard { // another may name its state in any way
		b.instance.ZeroDigits = b.zeroDigits(t, key.Type())
	}
	of, text := b.share(key.Type())
	// Text is its own key, so a string that becomes an enum, or gains members, keeps its state.
	if of.Kind() != value.KindString && of.Kind() != value.KindEnum {
		b.layout.WriteString(text)
	}
	return key.AsKey(maxKeyBytes)
}

func (b *builder) edge(edge shape.Edge, inbox, outbox *value.Type) {
	if b.d.Edge != shape.Inner {
		b.Fail("", "the kind %q is more than one of input, output, source and effect", b.d.Kind)
	}
	if b.d.Edge = edge; inbox != nil {
		b.instance.Inbox, b.d.Inbox = b.share(inbox)
	}
	if outbox != nil {
		b.instance.Outbox, b.d.Outbox = b.share(outbox)
	}
}

func (b *builder) Input(t *value.Type) {
	b.edge(shape.Input, t, nil)
	b.instance.Zone = cmp.Or(b.zone, time.UTC)
}

func (b *builder) Output(t *value.Type) {
	t, b.stated.handed = b.restate(t)
	b.edge(shape.Output, nil, t)
}

func (b *builder) Source(source component.Source, t *value.Type) {
	b.edge(shape.Source, t, nil)
	b.instance.Source = source
}

func (b *builder) Effect(effect component.Effect, spec component.EffectSpec) {
	b.edge(shape.Effect, spec.Results, spec.Actions)
	b.instance.Effect, b.d.Repeatable = effect, spec.Repeatable
}

// UseBroker makes the block a source, if it has an inbox, or else an effect, which the Body's MQTT broker serves.
func (b *builder) UseBroker(use shape.BrokerUse, inbox, outbox *value.Type) {
	if b.d.Broker = &use; inbox != nil {
		b.edge(shape.Source, inbox, nil)
	} else {
		b.edge(shape.Effect, nil, outbox)
	}
}

// DeployedActions lets a standard effect keep the type of actions that its program was deployed with. It is empty in a check.
func (b *builder) DeployedActions() string { return b.d.deployedOutbox }

// FirstTypes lets a standard device name the types that its inbox and outbox had in the first language, or "".
// Its fingerprint is made from those, so that a new language alone does not count as an edit.
func (b *builder) FirstTypes(inbox, outbox string) { b.firstInbox, b.firstOutbox = inbox, outbox }

// Shape lets a standard device tell the core about its values.
func (b *builder) Shape() *shape.Component { return &b.d.Component }

func (b *builder) Retain(count uint64, age time.Duration) { b.d.KeepCount, b.d.KeepFor = count, age }

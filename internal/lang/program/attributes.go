package program

import (
	"cmp"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// This file is the half of component.Builder that reads a block.

func (b *builder) Name() string { return b.d.Name }

func (b *builder) Language() int { return int(b.language) }

func (b *builder) Zone() *time.Location {
	b.note(b.zone)
	b.noteSense(b.zone)
	return cmp.Or(b.zone, time.UTC)
}

// HasZone is asked by kinds that go by the time of day.
func (b *builder) HasZone() bool {
	b.d.Timely = true
	return b.zone != nil
}

func (b *builder) Fail(attribute, format string, args ...any) {
	reject(b.rangeOf(attribute), format, args...)
}

// rangeOf returns where an attribute's expression is, or the block if there is no such attribute.
func (b *builder) rangeOf(attribute string) hcl.Range {
	if t, found := b.find(attribute); found {
		return t.Range()
	}
	return b.d.block.DefRange()
}

// find returns the expression of an attribute, or of an entry in one.
func (b *builder) find(name string) (term, bool) {
	name, inner, nested := strings.Cut(name, ".")
	if name != "" && !slices.Contains(b.known, name) {
		b.known = append(b.known, name)
	}
	attribute := b.d.block.Body.Attributes[name]
	if attribute == nil {
		return term{}, false
	}
	t := b.follow(term{attribute.Expr, b.d.scope})
	if !nested {
		return t, true
	}
	if b.entries[name] == nil {
		b.Entries(name)
	}
	e, found := b.entries[name][inner]
	return b.follow(term{e, t.scope}), found
}

func (b *builder) require(name string) term {
	t, found := b.find(name)
	if found {
		b.note(name)
		return t
	}
	if typo, found := expr.Closest(name, b.unread()); found {
		reject(b.d.block.Body.Attributes[typo].NameRange, "unknown attribute %q; did you mean %q?", typo, name)
	}
	panic(expr.Mistakef(b.d.block.DefRange(), "%s %q needs the attribute %q", b.d.Kind, b.d.Name, name))
}

// unread returns the attributes that the kind has not asked about.
func (b *builder) unread() (names []string) {
	for _, attribute := range flat(b.d.block) {
		if !slices.Contains(b.known, attribute.Name) {
			names = append(names, attribute.Name)
		}
	}
	return names
}

func (b *builder) Has(attribute string) bool {
	_, found := b.find(attribute)
	return found
}

func (b *builder) Constant(attribute string, want *value.Type) value.Value {
	v, of := b.tracedConstant(b.require(attribute), want, b.traceOf(attribute))
	if b.config != nil && attribute != "needs" {
		_, _ = b.noteSense(attribute, of).Write(of.Append(nil, v)) // a hash never fails
	}
	b.budget.Keep(b.d.block.DefRange(), v) // a kind may well copy it
	return v
}

func (b *builder) Expr(attribute string, want *value.Type, vars ...expr.Var) *expr.Expr {
	return b.ExprWithFields(attribute, nil, want, vars...)
}

// ExprWithFields is Expr with the Fields of expr.Env.
func (b *builder) ExprWithFields(attribute string, fields map[string]*value.Type, want *value.Type, vars ...expr.Var) *expr.Expr {
	t := b.require(attribute)
	env := expr.Env{Label: attribute, Salt: b.d.Name, Vars: vars, Fields: fields, Trace: b.traceOf(attribute), Sense: b.noteSense(attribute)}
	if b.kind.Standard && b.from.Count > 0 && len(vars) > 0 && !slices.Contains(b.unvaried, attribute) {
		env.Named = b.named(t.scope)
	}
	if len(vars) > 0 {
		for _, tracer := range b.tracers {
			trace, gist := tracer(attribute)
			env.Trace, env.Gist = io.MultiWriter(cmp.Or(env.Trace, io.Discard), trace), io.MultiWriter(cmp.Or(env.Gist, io.Discard), gist)
		}
	}
	compiled := b.compile(t, want, env)
	b.d.Timely = b.d.Timely || b.fingerprints && readsNow(t.Expression)
	return compiled
}

// TraceExprs lets a standard effect fingerprint the expressions over variables that it compiles from now on.
func (b *builder) TraceExprs(to func(attribute string) (trace, gist io.Writer)) {
	b.tracers = append(b.tracers, to)
}

// traceOf returns where to describe an attribute, for the fingerprints.
func (b *builder) traceOf(attribute string) io.Writer {
	switch {
	case b.config == nil:
		return nil
	case attribute == "start" && b.d.Kind == "variable": // which has saved its own
		return io.MultiWriter(b.config.whole, &b.start)
	case attribute == "start":
		return io.MultiWriter(b.config, &b.start)
	}
	return b.config
}

// Type counts towards the block's Sense, since it can decide what a parse or a worker gives. A state's does not, nor one that is only Declared.
func (b *builder) Type(attribute string) *value.Type {
	t := b.writtenType(attribute)
	if attribute != "state" && b.config != nil {
		b.noteSense(attribute, t)
	}
	return t
}

func (b *builder) writtenType(attribute string) *value.Type {
	t, text := b.share(b.typeOf(b.require(attribute), 0))
	b.note(text)
	return t
}

func (b *builder) Declared() *value.Type {
	if !b.Has("type") {
		return nil
	}
	return b.writtenType("type")
}

func (b *builder) Entries(attribute string) (names []string) {
	object, ok := b.require(attribute).Expression.(*hclsyntax.ObjectConsExpr)
	if !ok {
		b.Fail(attribute, "expected %s = { name = ..., ... }", attribute)
	}
	b.holdEntries(object.Range(), len(object.Items))
	if b.entries == nil {
		b.entries = map[string]map[string]hclsyntax.Expression{}
	}
	b.entries[attribute] = map[string]hclsyntax.Expression{}
	for _, entry := range entriesOf(object) {
		names, b.entries[attribute][entry.name] = append(names, entry.name), entry.value
	}
	return names
}

func (b *builder) File(attribute string) []byte {
	name, err := b.bring(b.Constant(attribute, value.StringType).Text())
	if err != nil {
		b.Fail(attribute, "%v", err)
	}
	if b.budget.Spend(b.d.block.DefRange(), len(b.files[name])/8); b.config != nil {
		_, _ = io.MultiWriter(b.config, b.config.sense).Write(b.files[name]) // a hash never fails
	}
	return b.files[name]
}

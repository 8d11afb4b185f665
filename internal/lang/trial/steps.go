package trial

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/program"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// allow refuses any attribute but these.
func allow(body *hclsyntax.Body, names ...string) {
	for _, attribute := range program.Attributes(body) {
		if !slices.Contains(names, attribute.Name) {
			reject(attribute.NameRange, "unknown attribute %q%s", attribute.Name, expr.Suggest(attribute.Name, names))
		}
	}
}

// listed returns a step's values as one list: from values, from value, or else from all its
// attributes as the fields of a record.
func listed(step *hclsyntax.Block) hclsyntax.Expression {
	attributes := step.Body.Attributes
	var only hclsyntax.Expression
	switch {
	case len(attributes) == 0:
		reject(step.DefRange(), "give value = ..., or values = [...], which may be empty")
	case attributes["values"] != nil:
		allow(step.Body, "values")
		return attributes["values"].Expr
	case attributes["value"] != nil:
		allow(step.Body, "value")
		only = attributes["value"].Expr
	default:
		record := &hclsyntax.ObjectConsExpr{SrcRange: step.DefRange()}
		for name, attribute := range attributes {
			key := &hclsyntax.ScopeTraversalExpr{Traversal: hcl.Traversal{hcl.TraverseRoot{Name: name}}}
			record.Items = append(record.Items, hclsyntax.ObjectConsItem{KeyExpr: &hclsyntax.ObjectConsKeyExpr{Wrapped: key}, ValueExpr: attribute.Expr})
		}
		only = record
	}
	return &hclsyntax.TupleConsExpr{Exprs: []hclsyntax.Expression{only}, SrcRange: only.Range()}
}

// target is an inbox, outbox or port that a step may name.
type target struct {
	stream
	of string
}

func (s *script) find(step *hclsyntax.Block, targets map[string]target) (stream, *value.Type) {
	if len(step.Labels) != 1 {
		reject(step.TypeRange, `name a component, as in %s "name" { ... }`, step.Type)
	}
	found, known := targets[step.Labels[0]]
	if !known {
		var names []string
		for name := range targets {
			names = append(names, name)
		}
		reject(step.LabelRanges[0], "%s cannot use %q%s", step.Type, step.Labels[0], expr.Suggest(step.Labels[0], names))
	}
	of, err := value.ParseType(found.of)
	if err != nil {
		reject(step.LabelRanges[0], "%v", err)
	}
	return found.stream, of
}

// index lists what send and expect can name. An effect's own name means its outbox.
func (s *script) index() {
	s.inboxes, s.streams = map[string]target{}, map[string]target{}
	for c, described := range s.program.Components {
		if described.Inbox != "" {
			s.inboxes[described.Name] = target{stream{Component: c}, described.Inbox}
		}
		for p, port := range described.Ports {
			s.streams[strings.TrimSuffix(described.Name+"."+port.Name, ".")] = target{stream{Component: c, Port: p}, port.Type}
		}
		if described.LineField != "" {
			described.Outbox = "string"
		}
		if described.Outbox != "" {
			s.streams[described.Name] = target{stream{Component: c, Port: outbox}, described.Outbox}
		}
	}
}

func (s *script) send(step *hclsyntax.Block) func(*machine) error {
	to, of := s.find(step, s.inboxes)
	if given := step.Body.Attributes["value"]; given != nil && s.program.Components[to.Component].Edge == shape.Source {
		if _, raw := of.FieldIndex("payload"); raw && s.compile(given.Expr, nil).Type().Kind() != value.KindRecord {
			reject(given.NameRange, `%s takes what its device would send; write payload = "..." in place of value`, step.Labels[0])
		}
	}
	values := s.constant(listed(step), value.ListOf(of))
	return func(m *machine) error {
		for _, v := range values.Items() {
			if err := m.send(to.Component, v); err != nil {
				return err
			}
		}
		return nil
	}
}

// wait lets time pass. While the Body is down nothing runs, and other hosts take over afterwards.
func (s *script) wait(step *hclsyntax.Block) func(*machine) error {
	if allow(step.Body, "for", "until"); len(step.Body.Attributes) != 1 || len(step.Labels) > 0 {
		reject(step.DefRange(), `write %s { for = "2m" } or %[1]s { until = "2026-01-05T18:00:00+01:00" }`, step.Type)
	}
	var span, end value.Value
	if attribute := step.Body.Attributes["for"]; attribute != nil {
		span = s.constant(attribute.Expr, value.DurationType)
	} else {
		end = s.constant(step.Body.Attributes["until"].Expr, value.TimeType)
	}
	down := step.Type == "down"
	return func(m *machine) error {
		until := m.now.Add(span.Duration())
		if !end.IsNull() {
			until = end.Time()
		}
		if until.Before(m.now) || !value.TimeFits(until) {
			return fmt.Errorf("the clock cannot go from %s to %s", m.now.Format(time.RFC3339), until.Format(time.RFC3339))
		}
		if down && m.away != nil {
			return errAway
		} else if down {
			m.now = until
			if err := m.load(); err != nil {
				return err
			}
		}
		return m.advance(until)
	}
}

// expect returns the step, and the check that nothing more has come by the end of the case.
func (s *script) expect(step *hclsyntax.Block, c *trialCase) (run, rest func(*machine) error) {
	values := listed(step)
	if slices.Equal(step.Labels, []string{shape.Errors}) {
		return expectErrors(s.constant(values, value.ListOf(value.StringType)).Items()), expectErrors(nil)
	}
	on, of := s.find(step, s.streams)
	c.stage.watch(step.Labels[0])
	compared := of
	acts := s.program.Components[on.Component].Edge == shape.Effect
	if acts {
		compared = mentioned(of, s.compile(values, nil).Type().Elem())
	}
	name := step.Labels[0]
	return expectValues(name, on, acts, of, compared, s.constant(values, value.ListOf(compared))), expectValues(name, on, acts, of, of, value.List())
}

// mentioned keeps only those fields of an effect's actions that a case spells out.
func mentioned(actions, written *value.Type) *value.Type {
	if written == nil || len(written.Fields()) == 0 {
		return actions
	}
	var fields []value.Field
	for _, field := range written.Fields() {
		i, found := actions.FieldIndex(field.Name)
		if !found {
			return actions // so that the mistake lists the real fields
		}
		fields = append(fields, actions.Fields()[i])
	}
	return value.RecordOf(fields...)
}

func expectValues(name string, on stream, acts bool, of, compared *value.Type, want value.Value) func(*machine) error {
	return func(m *machine) error {
		project, err := expr.Project(value.ListOf(of), value.ListOf(compared))
		got := project.Apply(value.List(m.seen[on]...))
		if m.seen[on] = nil; err != nil || got.Equal(want) {
			return err
		}
		list := value.ListOf(compared)
		if acts && sameActions(list.AppendJSON(nil, got), list.AppendJSON(nil, want)) {
			return nil
		}
		return fmt.Errorf("by %s, %s gave\n  %.2000s\nbut the case expects\n  %.2000s", m.now.UTC().Format(time.RFC3339Nano), name, list.Format(got), list.Format(want))
	}
}

// expectErrors wants one error for each text, containing it.
func expectErrors(texts []value.Value) func(*machine) error {
	return func(m *machine) error {
		if !slices.EqualFunc(m.errors, texts, func(cause string, text value.Value) bool { return strings.Contains(cause, text.Text()) }) {
			return fmt.Errorf("there are %d errors, but the case expects %s", len(m.errors), value.ListOf(value.StringType).Format(value.List(texts...)))
		}
		m.errors = nil
		return nil
	}
}

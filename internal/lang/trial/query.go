package trial

import (
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/kinds/history"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// query checks what a history answers: all the values, or those fields of the points that the case spells out.
func (s *script) query(step *hclsyntax.Block) func(*machine) error {
	histories := map[string]target{}
	for c, described := range s.program.Components {
		if described.History {
			histories[described.Name] = target{stream{Component: c}, "null"}
		}
	}
	on, _ := s.find(step, histories)
	allow(step.Body, "since", "end", "step", "key", "field", "values", "points")
	attributes := step.Body.Attributes
	text := func(name string) string {
		if attributes[name] == nil {
			return ""
		}
		return s.constant(attributes[name].Expr, value.StringType).Text()
	}
	q := history.Query{History: step.Labels[0], Since: text("since"), End: text("end"), Step: text("step"), Field: text("field"), Limit: history.MaxLimit}
	if attributes["key"] != nil {
		q.Key = new(text("key"))
	}
	want := s.expectedPoints(step)
	return func(m *machine) error {
		search, err := q.Parse(m.now, m.instances[on.Component].Zone)
		if err != nil {
			return err
		}
		answer, points, err := search.Run(m.stateOf(on.Component))
		if err != nil {
			return err
		}
		answer.Points = points.List()
		var got any
		if err := json.Unmarshal(wire.MustJSON(answer.Points), &got); err != nil || resembles(got, want) {
			return err
		}
		return fmt.Errorf("%s has\n  %.2000s\nbut the case expects\n  %.2000s", q.History, wire.MustJSON(answer.Points), wire.MustJSON(want))
	}
}

func (s *script) expectedPoints(step *hclsyntax.Block) (points []any) {
	bare, listed := step.Body.Attributes["values"], step.Body.Attributes["points"]
	if (bare == nil) == (listed == nil) {
		reject(step.DefRange(), "give either values = [...] or points = [{ ... }]")
	} else if bare != nil {
		listed = bare
	}
	of := s.compile(listed.Expr, nil).Type()
	if json.Unmarshal(of.AppendJSON(nil, s.constant(listed.Expr, of)), &points) != nil {
		reject(listed.Expr.Range(), "%s is a list", listed.Name)
	}
	for i := 0; bare != nil && i < len(points); i++ {
		points[i] = map[string]any{"value": points[i]}
	}
	return points
}

// resembles compares JSON. It passes over fields that are not wanted, the rounding of sums, and the zones of times.
func resembles(got, want any) bool {
	switch want := want.(type) {
	case []any:
		items, is := got.([]any)
		return is && slices.EqualFunc(items, want, resembles)
	case map[string]any:
		fields, is := got.(map[string]any)
		for name := range want {
			is = is && resembles(fields[name], want[name])
		}
		return is
	case float64:
		number, is := got.(float64)
		return is && math.Abs(number-want) <= 1e-14*math.Abs(want)
	case string:
		text, _ := got.(string)
		at, _ := time.Parse(time.RFC3339, text)
		if wanted, err := time.Parse(time.RFC3339, want); err == nil {
			return at.Equal(wanted)
		}
	}
	return reflect.DeepEqual(got, want)
}

func (m *machine) stateOf(c int) history.State {
	var names []string
	for s := range m.state {
		if s.component == c {
			names = append(names, s.name)
		}
	}
	slices.Sort(names)
	return func(from, to string, visit func(string, []byte) bool) error {
		i, _ := slices.BinarySearch(names, from)
		for i < len(names) && names[i] < to && visit(names[i], m.state[slot{c, names[i]}]) {
			i++
		}
		return nil
	}
}

package handover

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/resident"
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/zone"
)

// Layout is a type that saved data once had, and how it became the next.
type Layout struct {
	Type string `json:"type"`
	// Migrate is an expression over state, or is empty where the next type is only wider.
	Migrate string `json:"migrate,omitempty"`
	// Time is that of the deploy, which Migrate sees as now, in Zone or else UTC.
	Time int64  `json:"time,omitempty"`
	Zone string `json:"zone,omitempty"`
	// ZoneRules are those of the deploy's shape.Edit. Before version 5, each host goes by its own.
	ZoneRules []byte `json:"zone_rules,omitempty" since:"5"`
	// Language is that of Migrate, which runs whenever such data is read, however many releases later.
	Language version.Number `json:"language,omitempty"`
}

// LayoutOf returns the layout that a deploy at a time leaves behind.
func LayoutOf(edit shape.StateEdit, at int64) Layout {
	return Layout{Type: edit.Type, Migrate: edit.Migrate, Time: at, Zone: edit.Zone, Language: edit.Language}
}

// Wider reports whether every value of one type is, or converts without loss to, one of the other.
func Wider(from, to string) bool {
	narrow, err := value.ParseType(from)
	if err != nil {
		return false
	}
	wide, err := value.ParseType(to)
	if err == nil {
		_, err = expr.Convert(narrow, wide)
	}
	return err == nil
}

// Check says why the layout's values cannot become ones of type to, if they cannot.
func (l Layout) Check(to *value.Type) error {
	_, err := l.compile(to)
	return err
}

// step turns values of one type into the next.
type step struct {
	from  *value.Type
	apply func(value.Value) (value.Value, error)
}

func (l Layout) compile(to *value.Type) (step, error) {
	from, err := value.ParseType(l.Type)
	if err != nil {
		return step{}, err
	}
	own, err := l.compileFrom(resident.Unguarded(from), resident.Unguarded(to))
	was, is := resident.IsGuarded(from), resident.IsGuarded(to)
	if err != nil || !was && !is {
		return own, err
	}
	return step{from, func(v value.Value) (value.Value, error) {
		var secrets []string // They stay listed until the next answer.
		if was {
			v, secrets = resident.Unguard(v)
		}
		v, err := own.apply(v)
		if is && err == nil {
			v = resident.Guard(v, secrets)
		}
		return v, err
	}}, nil
}

func (l Layout) compileFrom(from, to *value.Type) (step, error) {
	if l.Migrate == "" {
		widen, err := expr.Convert(from, to)
		return step{from, widen.Try}, err
	}
	source := []byte("(" + l.Migrate + "\n)")
	parsed, mistakes := hclsyntax.ParseExpression(source, "migrate", hcl.InitialPos)
	if mistakes.HasErrors() {
		return step{}, mistakes
	}
	in, err := zone.Load(cmp.Or(l.Zone, "UTC"))
	if l.ZoneRules != nil {
		in, err = time.LoadLocationFromTZData(l.Zone, l.ZoneRules)
	}
	if err != nil {
		return step{}, err
	}
	expr.KeepSpelling(parsed, source)
	compiled, mistake := expr.Compile(parsed, to, expr.Env{
		Label: "migrate", Source: source, Language: l.Language, Migrates: true, Zone: in, Vars: []expr.Var{{Name: "state", Type: from}},
	})
	if mistake != nil {
		return step{}, fmt.Errorf("%s", mistake.Message)
	}
	return step{from, func(v value.Value) (value.Value, error) { return compiled.Eval(time.Unix(0, l.Time), v) }}, nil
}

// Converter reads data that was saved in earlier layouts. Nothing is rewritten at a deploy, so a
// deploy takes no longer for large state.
type Converter struct {
	steps []step
	to    *value.Type
	// migratedBefore is the position after the last layout that has an expression.
	migratedBefore int
}

// NewConverter takes the earlier layouts of data that now has type to, oldest first.
func NewConverter(earlier []Layout, to *value.Type) (*Converter, error) {
	c := &Converter{steps: make([]step, len(earlier)), to: to}
	for i := len(earlier) - 1; i >= 0; i-- {
		var err error
		if c.steps[i], err = earlier[i].compile(to); err != nil {
			return nil, fmt.Errorf("saved data of type %s cannot be read: %w", earlier[i].Type, err)
		}
		if to = c.steps[i].from; earlier[i].Migrate != "" {
			c.migratedBefore = max(c.migratedBefore, i+1)
		}
	}
	return c, nil
}

// Decode reads a value that was saved in the layout at this position; the present one comes last.
func (c *Converter) Decode(layout int, data []byte) (value.Value, error) {
	if layout == len(c.steps) {
		return c.to.DecodeState(data)
	}
	v, err := c.steps[layout].from.DecodeState(data)
	for _, s := range c.steps[layout:] {
		if err != nil {
			break
		}
		before := v
		if v, err = s.apply(v); err != nil {
			err = fmt.Errorf("the saved state %s cannot be converted: %w", s.from.Excerpt(before, 1000), err)
		}
	}
	if err == nil {
		err = fits(c.to, v)
	}
	return v, err
}

// OnlyWidens reports whether Decode runs none of the owner's expressions for a layout.
func (c *Converter) OnlyWidens(layout int) bool {
	return layout >= c.migratedBefore && layout < len(c.steps)
}

// TypeOf returns the type of an earlier layout.
func (c *Converter) TypeOf(layout int) *value.Type { return c.steps[layout].from }

// fits fails for state that has grown past the limits on a value. No call could emit it, or store it again.
func fits(of *value.Type, v value.Value) error {
	err := v.CheckItems()
	if err == nil && v.Size() > shape.MaxValueBytes/4 && len(of.Append(nil, v)) > shape.MaxValueBytes {
		err = value.ErrTooWide
	}
	if err != nil {
		return fmt.Errorf("the saved state cannot be converted: %w", err)
	}
	return nil
}

// Mark starts the stored form of state that follows so many earlier layouts. It is never empty or zero.
func Mark(dst []byte, earlier int) []byte { return binary.AppendUvarint(dst, uint64(earlier)+1) }

// Unmark splits a stored form into the position of its layout and its value.
func Unmark(stored []byte) (layout int, data []byte) {
	mark, width := binary.Uvarint(stored)
	return int(mark) - 1, stored[width:]
}

// ReadState decodes one stored form of a component's state.
func ReadState(earlier []Layout, of *value.Type, stored []byte) (value.Value, error) {
	c, err := NewConverter(earlier, of)
	if err != nil {
		return value.Value{}, err
	}
	return c.Decode(Unmark(stored))
}

package program

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Deployed is a program that is running, with the components that Load built for it.
type Deployed struct {
	Components []shape.Component
	Instances  []component.Instance
}

// Edit works out what becomes of saved state when next replaces the deployed program. Going back to
// an earlier program ignores its migrate attributes, which were written for the one before it.
func (from Deployed) Edit(next *shape.Program, kinds *component.Registry, back bool) (*shape.Edit, error) {
	o := &outline{source: []byte(next.Source), kinds: kinds, readFile: Among(next.Files), files: map[string][]byte{}}
	// Most edits change no state's type, and so need no second reading of the text.
	declared := sync.OnceValue(func() map[string]*declaration {
		declared, err := o.restore(next)
		if err != nil {
			reject(startOf(next.Filename), "%v", err)
		}
		return declared
	})
	named := make(map[string]bool, len(next.Components))
	for _, c := range next.Components {
		named[c.Name] = true
	}
	edit := &shape.Edit{States: map[string]shape.StateEdit{}}
	was, stays := handover.Match(from.Components, next.Components), make([]bool, len(from.Components))
	for c, old := range was {
		if old == handover.None {
			continue
		}
		after := &next.Components[c]
		if stays[old] = true; from.Instances[old].State == nil {
			continue
		}
		e := editor{
			outline: o, declared: declared, before: &from.Components[old], after: after, saved: from.Instances[old].State,
			migrates: !back && after.Migrate != "" && after.Migrate != from.Components[old].Migrate,
			sources:  func() map[string]string { return from.slotSources(next.Components, was, c) },
		}
		o.attempt(func() {
			if state := e.state(); state != (shape.StateEdit{}) {
				edit.States[after.Name] = state
			}
		})
	}
	for old, instance := range from.Instances {
		if name := from.Components[old].Name; !stays[old] && instance.State != nil && !named[name] {
			edit.States[name] = shape.StateEdit{Type: instance.State.String()}
		}
	}
	return edit, o.mistakes.tidy()
}

// slotSources maps each slot of component c to the old slot that held the same connection.
func (from Deployed) slotSources(after []shape.Component, was []int, c int) map[string]string {
	old := was[c]
	slots, held := from.Instances[old].Slots, map[[2]string]string{}
	for input, slot := range slots {
		link := from.Components[old].From[input]
		source := &from.Components[link.Component]
		held[[2]string{source.Name, source.Ports[link.Port].Name}] = slot
	}
	sources := map[string]string{}
	for input, slot := range after[c].Slots {
		if link := after[c].From[input]; was[link.Component] != handover.None {
			if source := held[[2]string{from.Components[was[link.Component]].Name, after[link.Component].Ports[link.Port].Name}]; source != "" {
				sources[slot] = source
			}
		}
	}
	return sources
}

// editor compares one component with the one that it continues, which has state of type saved.
type editor struct {
	*outline
	declared      func() map[string]*declaration
	before, after *shape.Component
	saved         *value.Type
	migrates      bool
	sources       func() map[string]string
}

func (e editor) state() shape.StateEdit {
	edit := shape.StateEdit{Type: e.saved.String()}
	switch {
	case e.before.Kind != e.after.Kind:
		edit.Note = fmt.Sprintf("it was a %s", e.before.Kind)
		return edit
	case e.before.State == e.after.State && e.migrates:
		edit.Note = "migrate is not used, since the type of its state is the same"
		return edit
	case e.before.State == e.after.State && e.before.Start != e.after.Start && e.after.Start != "" && handover.Edited(e.before, e.after):
		edit.Note = "its present value stays, so start takes effect only where there is none"
		return edit
	case e.before.State == e.after.State:
		return shape.StateEdit{}
	}
	d := e.declared()[e.after.Name]
	fresh := d.again()
	e.build(fresh)
	to := fresh.instance.State
	if to == nil || stateDigest(strings.Replace(fresh.layout, "state "+to.String(), "state "+edit.Type, 1)) != e.before.State {
		edit.Note = "its key, or what its state means, has changed"
		return edit
	}
	switch {
	case e.migrates:
		edit.Migrate, edit.Note = e.after.Migrate, "migrate converts its state"
	case isSlotted(to, e.after.Slots):
		edit.Migrate, edit.Note = e.bySlot(to), "it keeps the latest value of each input that stays"
	default:
		edit.Note = fmt.Sprintf("its state widens from %.200s to %.200s", e.saved, to)
	}
	err := handover.Layout{Type: edit.Type, Migrate: edit.Migrate}.Check(to)
	if edit.Converted = err == nil; err != nil && e.migrates {
		reject(d.block.Body.Attributes["migrate"].Expr.Range(), "%v (the saved state is %.200s)", err, e.saved)
	} else if err != nil {
		edit.Migrate, edit.Note = "", fmt.Sprintf("its state was %.200s and is now %.200s; say how to convert it with migrate", e.saved, to)
	}
	return edit
}

// isSlotted reports whether a state is a record with a list for each slot.
func isSlotted(of *value.Type, slots []string) bool {
	return len(slots) > 1 && slices.Equal(of.FieldNames(), slices.Compact(slices.Sorted(slices.Values(slots)))) ||
		len(slots) == 1 && slices.Equal(of.FieldNames(), slots) && of.Fields()[0].Type.Kind() == value.KindList
}

// bySlot writes the migration in which a slot takes the value of the one that had its connection, or else its name.
func (e editor) bySlot(to *value.Type) string {
	var fields []string
	sources := e.sources()
	for _, field := range to.Fields() {
		source, connected := sources[field.Name]
		if !connected {
			source = field.Name
		}
		from := "[]"
		if i, found := e.saved.FieldIndex(source); found {
			if _, err := expr.Convert(e.saved.Fields()[i].Type, field.Type); err == nil {
				from = fmt.Sprintf("state[%s]", quoted(source))
			}
		}
		fields = append(fields, fmt.Sprintf("%s = %s", quoted(field.Name), from))
	}
	return "{ " + strings.Join(fields, ", ") + " }"
}

// quoted escapes every character, since HCL's own writer would put the name in normal form C.
func quoted(name string) []byte {
	text := []byte{'"'}
	for _, r := range name {
		text = fmt.Appendf(text, `\U%08x`, r)
	}
	return append(text, '"')
}

func stateDigest(layout string) string {
	h := sha256.New()
	h.Write([]byte(layout))
	return digest(h)
}

// readEdits reads the attributes that matter only to a deploy, unless the kind has its own by those names.
func (b *builder) readEdits(processor component.Processor) {
	if !slices.Contains(b.known, "renamed_from") && b.Has("renamed_from") {
		b.d.RenamedFrom = b.d.scope.formerly + b.formerName(b.d.block, b.d.scope)
	} else if b.d.scope.formerly != b.d.scope.prefix {
		b.d.RenamedFrom = b.d.scope.formerly + b.d.block.Labels[0]
	}
	if b.instance.State == nil {
		return
	}
	if !slices.Contains(b.known, "migrate") && b.Has("migrate") {
		t, _ := b.find("migrate")
		b.d.Migrate = string(t.Range().SliceBytes(b.source))
	}
	if _, dated := processor.(component.Dated); !dated && b.start.Len() > 0 {
		b.d.Start = stateDigest(b.start.String())
	}
}

// formerName returns the name that a block had under an earlier program.
func (o *outline) formerName(block *hclsyntax.Block, in *scope) string {
	attribute := block.Body.Attributes["renamed_from"]
	if attribute == nil {
		return block.Labels[0]
	}
	name, _ := o.constant(term{attribute.Expr, in}, value.StringType)
	return name.Text()
}

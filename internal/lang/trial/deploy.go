package trial

import (
	"container/heap"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/program"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// use makes the steps that follow refer to the program that body names, or else to the one under test.
func (s *script) use(body *hclsyntax.Body) *shape.Program {
	s.program = s.tested
	if attribute := body.Attributes["program"]; attribute != nil {
		s.program = s.version(s.constant(attribute.Expr, value.StringType).Text(), attribute.Expr.Range())
	}
	s.index()
	return s.program
}

func (s *script) version(name string, at hcl.Range) *shape.Program {
	if s.versions[name] == nil {
		p, err := program.CompileFile(filepath.Join(filepath.Dir(at.Filename), filepath.FromSlash(name)), s.kinds)
		if err != nil {
			reject(at, "%v", err)
		}
		s.versions[name] = p
	}
	return s.versions[name]
}

func (s *script) deploy(step *hclsyntax.Block, c *trialCase) func(*machine) error {
	if allow(step.Body, "program", "discard"); len(step.Labels) > 0 {
		reject(step.DefRange(), `write deploy { program = "other.hcl" }, or deploy {} for the program under test`)
	}
	var discard []string
	if attribute := step.Body.Attributes["discard"]; attribute != nil {
		for _, name := range s.constant(attribute.Expr, value.ListOf(value.StringType)).Items() {
			discard = append(discard, name.Text())
		}
	}
	return s.enter(step.Body, c, discard)
}

// deploy replaces the machine's program as a Body would, and watches these streams of the new one.
func (m *machine) deploy(p *shape.Program, discard []string, watched []stream) error {
	if m.away != nil {
		return errAway
	}
	m.endStays()
	old := *m
	*m = *newMachine(p, old.kinds, old.now)
	m.random = old.random
	for _, on := range watched {
		m.seen[on] = nil
	}
	edit, err := p.Edit, m.load()
	if edit == nil && err == nil {
		edit, err = program.Deployed{Components: old.program.Components, Instances: old.instances}.Edit(p, m.kinds, false)
	}
	if err != nil {
		return err
	}
	change := handover.Change{Before: old.program.Components, After: p.Components, Was: handover.Match(old.program.Components, p.Components, edit), Edit: edit}
	if err := m.inherit(&old, change, discard); err != nil {
		return err
	}
	primer := handover.Primer{Plan: change.Plan(), Components: p.Components, Instances: m.instances}
	keys := map[int][]string{}
	for _, at := range slices.SortedFunc(maps.Keys(m.state), func(a, b slot) int { return strings.Compare(a.name, b.name) }) {
		if part := primer.Plan[at.component]; part != nil && p.Components[at.component].Presents {
			part.Add(at.name, append(handover.Mark(nil, 0), m.state[at]...))
		}
		keys[at.component] = append(keys[at.component], at.name)
	}
	for c, part := range primer.Plan {
		part.Heard = m.heard[c]
	}
	for timer := range m.timers {
		if part := primer.Plan[timer.component]; part != nil {
			part.Timed = true
		}
	}
	m.inheritRetained(&old, change.Was)
	for c, was := range change.Was {
		if holding := edit.Of(p.Components[c].Name).Holding; holding.Waits() {
			m.call(c, func(ctx component.Context) error {
				handover.StartTimers(ctx, m.instances[c].Processor, holding, keys[c])
				return nil
			})
		}
		if primer.Plan.Due(c, 0) {
			m.call(c, func(ctx component.Context) error { return primer.Prime(ctx, c, true) })
		}
		beginner, begins := m.instances[c].Processor.(component.Beginner)
		if begins && (was == handover.None || handover.Edited(&change.Before[was], &change.After[c], edit)) {
			m.call(c, beginner.Begin)
		}
	}
	return m.advance(m.now)
}

// inherit takes over the state and timers that a deploy keeps. It may lose only those that discard names.
func (m *machine) inherit(old *machine, change handover.Change, discard []string) error {
	heirs := map[int]int{}
	for c, was := range change.Was {
		if was != handover.None && handover.KeepsState(&change.Before[was], &change.After[c], change.Edit) {
			heirs[was] = c
			if data := old.heard[was]; data != nil && handover.Wider(change.Before[was].Inbox, change.After[c].Inbox) {
				m.heard[c], _ = convert(handover.Layout{Type: change.Before[was].Inbox}, m.instances[c].Inbox, data) // widening cannot fail
			}
		}
	}
	var lost []string
	heirOf := func(at slot) (slot, bool) {
		c, kept := heirs[at.component]
		if kept {
			return slot{c, at.name}, true
		}
		heir := slices.Index(change.Was, at.component)
		void := change.Before[at.component].Copies || heir >= 0 && change.Edit.Of(change.After[heir].Name).Void
		if name := change.Before[at.component].Name; !void && !slices.Contains(discard, name) {
			lost = append(lost, name)
		}
		return at, false
	}
	for at, t := range old.timers {
		if at, kept := heirOf(at); kept {
			m.timers[at] = t
			heap.Push(&m.alarms, alarm{at, t.due})
		}
	}
	for at, data := range old.state {
		at, kept := heirOf(at)
		if !kept {
			continue
		}
		name := change.After[at.component].Name
		if edit := change.Edit.Of(name); edit.Converted {
			var err error
			if data, err = convert(handover.LayoutOf(edit, m.now.UnixNano()), m.instances[at.component].State, data); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		m.state[at] = data
	}
	if slices.Sort(lost); len(lost) > 0 {
		return fmt.Errorf("the deploy would discard saved data of %q; if that is meant, list them in discard = [...]", slices.Compact(lost))
	}
	return nil
}

func convert(from handover.Layout, to *value.Type, data []byte) ([]byte, error) {
	v, err := handover.ReadState([]handover.Layout{from}, to, append(handover.Mark(nil, 0), data...))
	if err != nil {
		return nil, err
	}
	return to.Append(nil, v), nil
}

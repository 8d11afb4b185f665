package trial

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// stage is the part of a case from one deploy to the next. An expect also sees what earlier stages gave.
// See journal/bugs/case-forgets-at-a-deploy.md.
type stage struct {
	program *shape.Program
	streams map[string]target
	// earlier is the stage before, if any, and renames has the names that components had there, if they differ.
	earlier *stage
	renames map[string]string
	// watched has the streams that its steps or later ones expect, each with its name in the stage before, or "".
	watched map[string]string
}

// enter begins a stage under the program that body names, and returns the step that deploys it.
func (s *script) enter(body *hclsyntax.Body, c *trialCase, discard []string) func(*machine) error {
	next := &stage{program: s.use(body), earlier: c.stage, watched: map[string]string{}}
	if next.streams, c.stage = s.streams, next; next.earlier != nil {
		next.renames = handover.Renames(next.earlier.program.Components, next.program.Components, false)
	}
	return func(m *machine) error {
		given, err := next.inherit(m)
		if err != nil {
			return err
		}
		if err := m.deploy(next.program, discard, slices.Collect(maps.Keys(given))); err != nil {
			return err
		}
		for on, values := range given {
			m.seen[on] = append(values, m.seen[on]...)
		}
		return nil
	}
}

// watch has a stream gathered, from the first stage that has it.
func (s *stage) watch(name string) {
	if _, is := s.watched[name]; is {
		return
	}
	s.watched[name] = ""
	former, owner := name, s.program.Components[s.streams[name].Component].Name
	if was, renamed := s.renames[owner]; renamed {
		former = was + strings.TrimPrefix(name, owner)
	}
	if s.earlier != nil && s.earlier.streams[former] != (target{}) {
		s.watched[name] = former
		s.earlier.watch(former)
	}
}

// inherit returns what each watched stream gave before the stage and no step has expected, in its new type.
func (s *stage) inherit(m *machine) (map[stream][]component.Value, error) {
	given := map[stream][]component.Value{}
	for _, name := range slices.Sorted(maps.Keys(s.watched)) {
		now := s.streams[name]
		if given[now.stream] = nil; s.watched[name] == "" {
			continue
		}
		then := s.earlier.streams[s.watched[name]]
		if len(m.seen[then.stream]) == 0 {
			continue
		}
		from, err := value.ParseType(then.of)
		if err != nil {
			return nil, err
		}
		to, err := value.ParseType(now.of)
		if err != nil {
			return nil, err
		}
		widen, err := expr.Convert(from, to)
		if err != nil {
			return nil, fmt.Errorf("%s has given values that its new type cannot hold; expect them before the deploy", s.watched[name])
		}
		for _, v := range m.seen[then.stream] {
			given[now.stream] = append(given[now.stream], widen.Apply(v))
		}
	}
	return given, nil
}

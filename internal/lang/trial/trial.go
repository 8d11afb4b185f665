package trial

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/program"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// defaultStart is a Monday, at noon in UTC.
var defaultStart = time.Date(2026, time.January, 5, 12, 0, 0, 0, time.UTC)

// Result is the outcome of one case.
type Result struct {
	Case   string `json:"case"`
	Passed bool   `json:"passed"`
	// Failure gives the position of the step that failed, and what happened.
	Failure string `json:"failure,omitempty"`
}

// CasesPath returns where the cases of the program at path are kept: NAME.test.hcl for NAME.hcl.
func CasesPath(path string) string { return strings.TrimSuffix(path, filepath.Ext(path)) + ".test.hcl" }

// RunFile runs the cases kept beside the program at path.
func RunFile(path string, kinds *component.Registry) ([]Result, error) {
	p, err := program.CompileFile(path, kinds)
	if err != nil {
		return nil, err
	}
	cases, err := os.ReadFile(CasesPath(path))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no cases; put them in %s", path, CasesPath(path))
	} else if err != nil {
		return nil, err
	}
	return Run(p, kinds, CasesPath(path), cases)
}

// Run runs each case in src on a fresh copy of the program. If the cases themselves are bad,
// none runs and the error is a program.Mistakes.
func Run(p *shape.Program, kinds *component.Registry, filename string, src []byte) ([]Result, error) {
	body, src, err := program.Parse(filename, src)
	if err != nil {
		return nil, err
	}
	r := &script{tested: p, kinds: kinds, versions: map[string]*shape.Program{}, source: src}
	var cases []*trialCase
	if mistake := expr.Catch(func() { cases = r.cases(body) }); mistake != nil {
		return nil, program.Mistakes{mistake}
	}
	results := make([]Result, len(cases))
	for i, c := range cases {
		results[i] = Result{Case: c.name, Passed: true}
		m := newMachine(&shape.Program{}, kinds, c.start)
		if failure := c.run(m); failure != nil {
			results[i] = Result{Case: c.name, Failure: failure.Error()}
		}
		m.endStays()
	}
	return results, nil
}

type trialCase struct {
	name  string
	at    hcl.Range
	start time.Time
	steps []step
	// stage is that of the step being read.
	stage *stage
}

type step struct {
	at  hcl.Range
	run func(*machine) error
}

func (c *trialCase) run(m *machine) *expr.Mistake {
	for _, s := range c.steps {
		if err := s.run(m); err != nil {
			message := err.Error()
			if len(m.errors) > 0 {
				message += "\n  the error stream has: " + strings.Join(m.errors[:min(len(m.errors), 5)], "\n  ")
			}
			return expr.Mistakef(s.at, "%s", message)
		}
	}
	return nil
}

// script reads a file of cases. It gives up by panicking with an *expr.Mistake.
type script struct {
	budget expr.Budget
	// program is the one that the step being read meets.
	program, tested  *shape.Program
	versions         map[string]*shape.Program
	kinds            *component.Registry
	source           []byte
	inboxes, streams map[string]target
}

func reject(at hcl.Range, format string, args ...any) { panic(expr.Mistakef(at, format, args...)) }

func (s *script) cases(body *hclsyntax.Body) (cases []*trialCase) {
	allow(body)
	for _, block := range body.Blocks {
		if block.Type != "case" || len(block.Labels) != 1 {
			reject(block.TypeRange, `expected case "what it shows" { ... }`)
		}
		cases = append(cases, s.oneCase(block))
	}
	if len(cases) == 0 {
		reject(body.SrcRange, "there are no cases")
	}
	return cases
}

func (s *script) oneCase(block *hclsyntax.Block) *trialCase {
	c := &trialCase{name: block.Labels[0], at: block.DefRange(), start: defaultStart}
	if allow(block.Body, "start", "program"); block.Body.Attributes["start"] != nil {
		c.start = s.constant(block.Body.Attributes["start"].Expr, value.TimeType).Time()
	}
	expects := false
	c.steps = []step{{c.at, s.enter(block.Body, c, nil)}}
	// What a case looks at once, it accounts for in full; and no error may go unmentioned.
	ending := []step{{block.CloseBraceRange, expectErrors(nil)}}
	for _, inner := range block.Body.Blocks {
		if len(inner.Body.Blocks) > 0 {
			reject(inner.Body.Blocks[0].TypeRange, "a step holds no blocks")
		}
		var run func(*machine) error
		switch inner.Type {
		case "send":
			run = s.send(inner)
		case "wait", "down":
			run = s.wait(inner)
		case "away":
			run = s.away(inner)
		case "deploy":
			for _, check := range ending {
				c.steps = append(c.steps, step{inner.DefRange(), check.run})
			}
			ending, run = ending[:1], s.deploy(inner, c)
		case "query":
			run, expects = s.query(inner), true
		case "expect":
			expects = true
			var rest func(*machine) error
			run, rest = s.expect(inner, c)
			ending = append(ending, step{block.CloseBraceRange, rest})
		default:
			reject(inner.TypeRange, "unknown step %q%s", inner.Type, expr.Suggest(inner.Type, []string{"send", "expect", "query", "wait", "down", "away", "deploy"}))
		}
		c.steps = append(c.steps, step{inner.DefRange(), run})
	}
	if !expects {
		reject(c.at, "the case expects nothing")
	}
	c.steps = append(c.steps, ending...)
	return c
}

func (s *script) compile(e hcl.Expression, want *value.Type) *expr.Expr {
	compiled, mistake := expr.Compile(e, want, expr.Env{Source: s.source, Language: version.Newest, Zone: time.UTC, Timeless: true, Budget: &s.budget})
	if mistake != nil {
		panic(mistake)
	}
	return compiled
}

func (s *script) constant(e hcl.Expression, want *value.Type) value.Value {
	v, err := s.compile(e, want).Eval(time.Time{})
	if err != nil {
		reject(e.Range(), "%v", err)
	}
	return v
}

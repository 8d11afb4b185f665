package sim

import (
	"fmt"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// edition is one version of a branch with state, which checks itself: a wrong number divides by zero.
type edition struct {
	// These count the edits of each sort so far.
	renames, migrations, widenings int
	// rooms gives the capability that each added room needs.
	rooms []string
}

const editedBranch = `
variable "armed" { start = true }
output "armings" { from = armed }
fold "TALLY" {
  renamed_from = "FORMER"
  from    = INPUT
  state   = { COUNT = int EXTRAS }
  start   = { COUNT = 0 }
  next    = { COUNT = state.COUNT + 1 }
  emit    = state.COUNT
  migrate = { COUNT = state.OLDCOUNT }
}
map "wide" {
  from  = TALLY
  type  = { n = int EXTRAS }
  to    = { n = value }
  needs = ["sensor"]
}
fold "fifths" {
  from    = wide
  key     = value.n % 5
  state   = { COUNT = int EXTRAS }
  start   = { COUNT = 0 }
  next    = { COUNT = state.COUNT + div(1, state.COUNT == div(value.n - 1, 5) ? 1 : 0) }
  migrate = { COUNT = state.OLDCOUNT }
  needs   = ["display"]
}
group "added" {
  param "on" {}
  map "disarmed" {
    from = armed
    to   = !value
  }
  gate "door" {
    from  = TALLY
    by    = disarmed
    start = true
    when  = div(1, latest ? 0 : 1) == 1
    needs = [param.on]
  }
  fold "late" {
    from  = TALLY
    start = -1
    next  = div(value, state < 0 || value == state + 1 ? 1 : 0)
    needs = [param.on]
  }
  output "armings" {
    from  = armed
    needs = [param.on]
  }
}
`

func (e edition) source(input string) string {
	var extras, rooms string
	for i := range e.widenings {
		extras += fmt.Sprintf(", a%d = optional(int)", i)
	}
	for i, capability := range e.rooms {
		rooms += fmt.Sprintf("added \"added%d\" { on = %q }\n", i, capability)
	}
	return strings.NewReplacer("INPUT", input, "EXTRAS", extras, "TALLY", fmt.Sprint("tally", e.renames+1), "FORMER", fmt.Sprint("tally", e.renames),
		"OLDCOUNT", fmt.Sprint("n", e.migrations), "COUNT", fmt.Sprint("n", e.migrations+1)).Replace(editedBranch) + rooms
}

// editor deploys one edition after another, and discards nothing.
type editor struct {
	*world
	edition
	deployed *shape.Program
	owed     int
}

func (e *editor) edit() {
	if e.owed++; e.owed == 1 {
		e.chores++
		e.deployNext()
	}
}

func (e *editor) deployNext() {
	for range 1 + e.random.IntN(2) {
		if e.oneIn(2) {
			e.widenings++
		} else {
			e.rooms = append(e.rooms, pick(&e.timeline, "sensor", "display"))
		}
	}
	e.renames, e.migrations = e.renames+e.random.IntN(2), e.migrations+e.random.IntN(2)
	next, err := e.extend(e.opening(), e.source(e.workload.Components[e.workload.Inputs[0]].Name))
	if err == nil {
		next.Edit, err = program.Deployed{Components: e.deployed.Components, Instances: e.load(e.deployed)}.Edit(next, e.kinds, false)
	}
	if e.must(err); err != nil {
		return
	}
	next.Edit.From, e.deployed = ident.Sum(graph.EncodeProgram(e.deployed)), next
	e.command(record.Command{Deploy: &record.Deploy{Program: next}}, func(record.Result) {
		if e.owed--; e.owed > 0 {
			e.deployNext()
		} else {
			e.chores--
		}
	})
}

// liveEdits renames, migrates, widens and adds to components with state, and strikes around each deploy.
func (w *world) liveEdits() {
	e := &editor{world: w, deployed: w.opening()}
	faults := append([]maker{(*world).handOver, (*world).withdraw, func(w *world, m *machine) heal { return w.pause(m, false) }}, blows...)
	for range 3 + w.random.IntN(3) {
		e.edit()
		w.linger()
		h := pick(&w.timeline, faults...)(w, w.victim())
		for w.linger(); w.oneIn(2); w.linger() {
			e.edit()
		}
		w.hold()
		if h(); w.harmed {
			w.settle()
		}
	}
	w.settle()
	counted := w.ask(body.Question{Traffic: true}).Traffic["fifths"].In
	for deadline := w.now + settleLimit; !e.caughtUp(counted); w.wait(500 * ms) {
		if w.now > deadline {
			w.fail("the edited branch is stuck")
		}
	}
}

// caughtUp checks the branch, and reports whether all of it has worked since it had counted so many.
func (e *editor) caughtUp(counted uint64) bool {
	traffic := e.ask(body.Question{Traffic: true}).Traffic
	done := traffic["fifths"].In > counted+5
	for _, c := range e.deployed.Components {
		flow := traffic[c.Name]
		switch {
		case c.Kind == "actuator": // which fails by design
		case flow.Failed > 0:
			e.fail("%s met %d wrong values after an edit", c.Name, flow.Failed)
		case strings.HasSuffix(c.Name, "armings") && flow.Out > 1:
			e.fail("%s got the one value of armed %d times", c.Name, flow.Out)
		case strings.HasSuffix(c.Name, "armings"):
			done = done && flow.Out == 1
		case strings.HasPrefix(c.Name, "added") && c.Kind != "map":
			done = done && flow.Out > 1
		}
	}
	return done
}

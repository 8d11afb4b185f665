package leader

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/briefing"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// See journal/bugs/join-and-bypass-swap.md.
func TestNothingEntersAtATimeThatABypassedJoinWasToldIsOver(t *testing.T) {
	askAndEnter(t, `merge "doors" {
			from     = [a, b]
			if_stuck = "pass"
		}
		output "panel" { from = [a, b, doors] }`)
}

// See journal/bugs/gates-disagree.md.
func TestNothingEntersAtATimeThatAGateWasToldIsOver(t *testing.T) {
	askAndEnter(t, `gate "alarm" {
		from = a
		by   = b
		when = latest > 0
	}`)
}

func askAndEnter(t *testing.T, join string) {
	compiled, err := program.Compile("test.hcl", []byte(`
		input "a" { type = int }
		input "b" { type = int }
		`+join), kinds.Builtin(), nil)
	if err != nil {
		t.Fatal(err)
	}
	l := solo(t)
	l.clock.Lead(l.speculative, 1)
	stamp := func(command record.Command) int64 {
		if _, rejection := l.append(l.speculative.Encode(command), waiter{}); rejection != nil {
			t.Fatal(rejection)
		}
		return l.speculative.Time
	}
	stamp(record.Command{Deploy: &record.Deploy{Program: compiled}})
	l.running = 1
	told := l.enteredThrough()
	if !l.linkTo(l.peers.Me).answerRunner(wire.AppendUints(nil, briefing.AboutValues, 2)) {
		t.Fatal("the question was not answered")
	}
	env, barrier := l.member.Env.(*coretest.Env), record.Command{Barrier: &struct{}{}}
	env.Clock += timing.StampTime / 2
	next := stamp(barrier)
	if next <= told {
		t.Errorf("the join was told that all has entered through %d, and then a record has %d", told, next)
	}
	if env.Clock += timing.StampTime / 2; stamp(barrier) != next {
		t.Error("one answer has moved the time twice")
	}
}

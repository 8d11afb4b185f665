package host

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

func TestABusyHostBuildsOnlyTheProgramsThatAreNeeded(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 3)
	bodies := form(t, hosts)
	for _, h := range hosts {
		h.builder.leisure <- struct{}{}
	}
	lone, err := program.Compile("lone.hcl", []byte(`input "numbers" { type = int }`), hosts[0].options.Registry, nil)
	must(t, err)
	submit(t, bodies[0], record.Command{Deploy: &record.Deploy{Program: lone}})

	var spare []*Body
	for _, b := range bodies {
		s := await(t, b, "the program is placed", func(s body.Status) bool { return len(s.View.Plan.Placement) == 1 })
		if s.View.Plan.Employs(s.Self) {
			eventually(t, "its host builds it", func() bool { return b.Program() != nil })
		} else {
			spare = append(spare, b)
		}
	}
	submit(t, bodies[0], barrier)
	if len(spare) != 2 || slices.ContainsFunc(spare, func(b *Body) bool { return b.Program() != nil }) {
		t.Fatalf("of %d hosts with nothing to run, one has built the program", len(spare))
	}
	spare[0].Hurry()
	eventually(t, "it is built for a client", func() bool { return spare[0].Program() != nil })
	<-spare[1].host.builder.leisure
	eventually(t, "it is built at leisure", func() bool { return spare[1].Program() != nil })
}

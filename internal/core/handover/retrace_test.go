package handover

import (
	"fmt"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

func TestALineageIsRetracedFromThePrograms(t *testing.T) {
	type program = []shape.Component
	first := program{{Name: "in"}, {Name: "warmest", State: "float"}, {Name: "same", State: "int"}}
	edited := program{{Name: "ticks", RenamedFrom: "in"}, {Name: "warmest", State: "int", Migrate: "round(state * 10)"}, first[2]}
	tidied := program{{Name: "ticks"}, {Name: "warmest", State: "int"}, first[2]}
	for _, c := range []struct {
		programs []program
		last     shape.Lineage
		want     string
	}{
		{[]program{first, edited, tidied}, shape.Lineage{}, "{map[in:ticks] [warmest]}"},
		{[]program{first, tidied, edited, tidied}, shape.Lineage{}, "{map[in:ticks] [warmest]}"},
		{[]program{first, edited, tidied}, shape.Lineage{Heirs: map[string]string{"ticks": "", "warmest": "top"}, Recast: []string{"same"}}, "{map[in: warmest:top] [same top]}"},
		{[]program{first, first[:2], first}, shape.Lineage{}, "{map[same:] []}"},
		{[]program{edited, tidied}, shape.Lineage{}, "{map[] []}"},
	} {
		if got := fmt.Sprint(*Retrace(c.programs, &c.last)); got != c.want {
			t.Errorf("%v: got %s, not %s", c.programs, got, c.want)
		}
	}
}

package kinds

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// See journal/bugs/mqtt-edit-doubles-at-old-broker.md.
func TestAnEditBetweenOverlappingTopicsIsRefusedUntilTheBodyCanAsk(t *testing.T) {
	edit := func(d program.Dialect, to string) (*shape.Edit, error) {
		compile := func(topic string) *shape.Program {
			const source = "mqtt_in \"m\" {\nbroker = \"mqtt://192.0.2.1\"\ntopic = %q\ntype = int\n}\noutput \"out\" { from = m }"
			p, err := d.Compile("m.hcl", fmt.Appendf(nil, source, topic), Builtin(), nil)
			if err != nil {
				t.Fatal(err)
			}
			return p
		}
		old := compile("home/meter")
		return program.Deployed{Components: old.Components, Instances: program.Load(old, Builtin())}.Edit(compile(to), Builtin(), false)
	}
	if _, err := edit(program.Dialect{Language: 5}, "home/+"); err == nil || !strings.Contains(err.Error(), "finish the upgrade") {
		t.Errorf("at version 5 it gave %v", err)
	}
	if _, err := edit(program.Dialect{Language: 5}, "hall/+"); err != nil {
		t.Errorf("a separate topic gave %v", err)
	}
	if e, err := edit(program.Dialect{Language: 6}, "home/+"); err != nil || len(e.Leftovers) != 1 {
		t.Errorf("at version 6 it gave %+v, %v", e, err)
	}
}

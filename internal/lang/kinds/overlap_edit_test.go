package kinds

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// editTopic deploys a topic over one that a program of some language has, and whose session may still have another.
func editTopic(t *testing.T, was, is version.Number, subscribed, from, to string) (*shape.Edit, error) {
	compile := func(language version.Number, topic string) *shape.Program {
		const source = "mqtt_in \"m\" {\nbroker = \"mqtt://192.0.2.1\"\ntopic = %q\ntype = int\n}\noutput \"out\" { from = m }"
		p, err := program.Dialect{Language: language}.Compile("m.hcl", fmt.Appendf(nil, source, topic), Builtin(), nil)
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	old, next := compile(was, from), compile(is, to)
	deployed := program.Deployed{Components: old.Components, Instances: program.Load(old, Builtin()), Bookmarks: map[string]string{}}
	for _, name := range deployed.Changers(next) {
		deployed.Bookmarks[name] = fmt.Sprintf(`{"Filters":[%q]}`, subscribed)
	}
	return deployed.Edit(next, Builtin(), false)
}

// See journal/bugs/mqtt-edit-doubles-at-old-broker.md.
func TestAnEditBetweenOverlappingTopicsIsRefusedUntilTheBodyCanAsk(t *testing.T) {
	if _, err := editTopic(t, 5, 5, "home/meter", "home/meter", "home/+"); err == nil || !strings.Contains(err.Error(), "finish the upgrade") {
		t.Errorf("at version 5 it gave %v", err)
	}
	if _, err := editTopic(t, 5, 5, "home/meter", "home/meter", "hall/+"); err != nil {
		t.Errorf("a separate topic gave %v", err)
	}
	if e, err := editTopic(t, 6, 6, "home/meter", "home/meter", "home/+"); err != nil || len(e.Leftovers) != 1 {
		t.Errorf("at version 6 it gave %+v, %v", e, err)
	}
}

func TestADeployAsksAboutATopicThatTheSessionStillHas(t *testing.T) {
	for name, c := range map[string]struct {
		was              version.Number
		subscribed, from string
		questions        int
	}{
		"after an edit that nobody confirmed": {5, "home/meter", "home/+", 1},
		"after one that was made":             {5, "home/+", "home/+", 0},
		"after one that was confirmed":        {6, "home/meter", "home/+", 0},
		"after one that never ran":            {6, "home/meter", "hall/+", 1},
	} {
		e, err := editTopic(t, c.was, 6, c.subscribed, c.from, "home/+")
		if err != nil || len(e.Leftovers) != c.questions {
			t.Errorf("%s it gave %+v, %v", name, e, err)
		}
	}
}

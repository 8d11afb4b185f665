package program

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
)

// withDial has a kind whose setting legacy is retired, or is not yet.
func withDial(t *testing.T, retired bool) *component.Registry {
	registry := kinds.Builtin()
	err := registry.Add(component.Kind{Name: "dial", Build: func(b component.Builder) component.Processor {
		if component.Optional(b, "legacy", false) && retired {
			b.Retire("legacy", "legacy is retired; delete that line")
		}
		b.Port("", b.From())
		b.State(component.IntType)
		return component.Forward{}
	}})
	if err != nil {
		t.Fatal(err)
	}
	return registry
}

func TestARetiredSettingStopsADeployAndOnlyItsOwnDeployedBlock(t *testing.T) {
	const edit = "p.hcl:4:10: legacy is retired; delete that line"
	source := "input \"in\" { type = int }\ndial \"it\" {\nfrom = in\nlegacy = true\n}\noutput \"out\" { from = it }"
	old, now := withDial(t, false), withDial(t, true)
	if _, err := Compile("p.hcl", []byte(source), now, nil); err == nil || err.Error() != edit {
		t.Errorf("a check gave %v", err)
	}
	deployed, err := Compile("p.hcl", []byte(source), old, nil)
	if err != nil {
		t.Fatal(err)
	}
	instances := Load(deployed, now)
	for c, instance := range instances {
		name, obstacle := deployed.Components[c].Name, instance.Err
		if (obstacle != nil) != (name == "it") || obstacle != nil && obstacle.Error() != edit {
			t.Errorf("%s has the obstacle %v", name, obstacle)
		}
	}
	if found := Retired("p.hcl", []byte(source), now, nil); len(found) != 1 || found[0].Error() != edit {
		t.Errorf("an upgrade finds %v", found)
	}
	if found := Retired("p.hcl", []byte(source), old, nil); len(found) != 0 {
		t.Errorf("before the retirement, an upgrade finds %v", found)
	}

	edited, err := Compile("p.hcl", []byte(strings.Replace(source, "legacy = true", "", 1)), now, nil)
	if err != nil {
		t.Fatal(err)
	}
	changes, err := Deployed{Components: deployed.Components, Instances: instances}.Edit(edited, now, false)
	if err != nil || changes.Of("it").Dropped || !instances[1].Built() {
		t.Errorf("the edit does not keep the block's state: %+v, %v", changes, err)
	}
}

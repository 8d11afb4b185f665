package discovery_test

import (
	"fmt"
	"strings"
	"testing"
)

// See journal/bugs/discovered-trigger-ignores-payload.md.
func TestATriggerFiresOnlyForItsDevicesPayloads(t *testing.T) {
	trigger := func(id, keys string) [2]string {
		return [2]string{"ha/device_automation/d/" + id + "/config", fmt.Sprintf(`{"atype":"trigger","t":"bridge","type":"press","stype":%q%s}`, id, keys)}
	}
	filtered := strings.NewReplacer(`send "d_press"`, `send "d_press_text"`).Replace
	for name, c := range map[string]struct {
		triggers [][2]string
		steps    string
		leftOut  []string
	}{
		"one":         {[][2]string{trigger("a", `,"pl":"A1"`)}, filtered(reads("press", `"A1"`, "C3", "A1")), nil},
		"two":         {[][2]string{trigger("a", `,"pl":"A1"`), trigger("b", `,"pl":5592405`)}, filtered(reads("press", `"5592405", "A1"`, "5592405", "C3", "A1")), nil},
		"any, first":  {[][2]string{trigger("a", ""), trigger("b", `,"pl":"A1"`)}, reads("press", `"C3"`, "C3"), nil},
		"any, second": {[][2]string{trigger("a", `,"pl":"A1"`), trigger("b", "")}, reads("press", `"C3"`, "C3"), nil},
		"in JSON": {[][2]string{trigger("a", `,"pl":"7","val_tpl":"{{ value_json.code }}"`)},
			filtered(reads("press", `"7"`, `{"code":8}`, `{"code":7}`)), nil},
		"a bool in JSON": {[][2]string{trigger("a", `,"pl":"True","val_tpl":"{{ value_json.down }}"`)},
			filtered(reads("press", `"true"`, `{"down":false}`, `{"down":true}`)), nil},
		"converted": {[][2]string{trigger("a", `,"pl":"7","val_tpl":"{{ value | int }}"`)}, reads("press", "8", "8"), []string{"the key pl"}},
	} {
		t.Run(name, func(t *testing.T) { feed(t, blocksFor(nil, c.triggers...), c.steps, c.leftOut...) })
	}
}

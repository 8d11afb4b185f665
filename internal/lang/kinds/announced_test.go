package kinds

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/program"
	"github.com/hearthnet/bodyline/internal/lang/trial"
)

func announcedVariable(of, start, entity string) []byte {
	return fmt.Appendf(nil, "variable \"v\" {\ntype = %s\nstart = %s\nannounce = { %s }\n}\n", of, start, entity)
}

func TestAVariableIsShownAndSetAsItWasAnnounced(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "hours.hcl"), announcedVariable("duration", `"2m"`, `unit = "h"`), 0o600); err != nil {
		t.Fatal(err)
	}
	describedIn := func(unit string) string {
		return `{ payload = jsonencode({
			name = "v", unique_id = "bodyline_home_v", state_topic = "bodyline/home/v", command_topic = "bodyline/home/v/set", qos = 1
			unit_of_measurement = "` + unit + `", device_class = "duration", min = -1000000000, max = 1000000000, mode = "box"
			origin = { name = "Bodyline" }, device = { identifiers = ["bodyline_home"], name = "home", manufacturer = "Bodyline" }
			}) }`
	}
	for name, c := range map[string]struct{ of, start, entity, published, then string }{
		"minutes": {"duration", `"2m"`, `unit = "min"`, `"5", "90s", "1e30"`, `expect "v" { values = ["2m", "5m", "90s"] }
			expect "errors" { value = "that long" }
			expect "v.state" { values = [` + describedIn("min") + `, { payload = "2" }, { payload = "5" }, { payload = "1.5" }] }
			deploy { program = "hours.hcl" }
			expect "v.state" { values = [` + describedIn("h") + `, { payload = "0.025" }] }`},
		"no hours": {"optional(duration)", "null", `unit = "h", max = 2`, `"0.5", "3", "None"`, `expect "v" { values = [null, "30m", null] }
			expect "errors" { value = "over the announced max of 2" }`},
		"bounds": {"float", "20", "min = 5, max = 30", `"95", "30", "4.9", "5"`, `expect "v" { values = [20, 30, 5] }
			expect "errors" { values = ["95 is over", "4.9 is under"] }`},
		"typed text": {"string", `""`, "max = 5", `" a ", "\"b\"", "", "too long"`, `expect "v" { values = ["", " a ", "\"b\"", ""] }
			expect "errors" { value = "length is over" }`},
		"record": {"{ n = int }", "{ n = 1 }", `unit = "kWh", device_class = "energy", icon = "mdi:flash"`, "", `expect "v.state" { values = [{ payload = jsonencode({
			name = "v n", unique_id = "bodyline_home_v-2en", state_topic = "bodyline/home/v", value_template = "{{ value_json[\"n\"] }}"
			unit_of_measurement = "kWh", device_class = "energy", state_class = "total", icon = "mdi:flash"
			origin = { name = "Bodyline" }, device = { identifiers = ["bodyline_home"], name = "home", manufacturer = "Bodyline" }
			}) }, { payload = "{\"n\":1}" }] }`},
	} {
		p, err := program.Compile("v.hcl", announcedVariable(c.of, c.start, c.entity), Builtin(), nil)
		if err != nil {
			t.Fatal(err)
		}
		if c.published != "" {
			c.then = `send "v.set" { values = [for text in [` + c.published + "] : { payload = text }] }\n" + c.then
		}
		if results, err := trial.Run(p, Builtin(), filepath.Join(dir, "v.test.hcl"), []byte("case \"c\" {\n"+c.then+"\n}")); err != nil || !results[0].Passed {
			t.Errorf("%s: %v %v", name, results, err)
		}
	}
}

func TestWhatCannotBeAnnouncedIsRefusedOnlyInNewPrograms(t *testing.T) {
	for _, c := range [][4]string{
		{"duration", `"1s"`, `unit = "weeks"`, "the unit of a duration"},
		{"duration", `"1s"`, `device_class = "power"`, `only be "duration"`},
		{"int", "1", "step = 0.5", "whole numbers"},
		{"float", "1", "min = 2e9", "both min and max"},
		{"bool", "true", `unit = "W"`, "no unit"},
		{"bool", "true", `device_class = "motion"`, "outlet"},
		{`enum("a")`, `"a"`, "max = 3", "no max"},
		{"string", `"a"`, "max = 300", "lengths"},
		{"list(int)", "[1]", "step = 1", "no step"},
		{"{ a = string }", `{ a = "" }`, `unit = "W"`, "no unit"},
	} {
		text := announcedVariable(c[0], c[1], c[2])
		if _, err := program.Compile("v.hcl", text, Builtin(), nil); err == nil || !strings.Contains(err.Error(), c[3]) {
			t.Errorf("%q: got %v", c, err)
		}
		if _, err := (program.Dialect{Language: 4, AsWritten: true}).Compile("v.hcl", text, Builtin(), nil); err != nil {
			t.Errorf("%q no longer runs in language 4: %v", c, err)
		}
	}
}

// If it were kept, the retained state would stay in seconds until the next value.
func TestTheFirstDeployInLanguage5EditsAnAnnouncement(t *testing.T) {
	fingerprint := func(d program.Dialect) any {
		p, err := d.Compile("v.hcl", announcedVariable("duration", `"2m"`, `unit = "min"`), Builtin(), nil)
		if err != nil {
			t.Fatal(err)
		}
		for _, c := range p.Components {
			if c.Name == "v.announcement" {
				return c.Config
			}
		}
		return nil
	}
	if fingerprint(program.Dialect{Language: 4, AsWritten: true}) == fingerprint(program.Dialect{Language: 5, AsWritten: true}) {
		t.Error("it is kept, and so publishes nothing anew")
	}
}

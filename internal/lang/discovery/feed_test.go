package discovery_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
	"github.com/hearthnet/bodyline/internal/lang/trial"
)

// reads has the device d send messages to a block, which must emit just these values.
func reads(feature, values string, messages ...string) (steps string) {
	for _, message := range messages {
		steps += fmt.Sprintf("send \"d_%s\" { payload = %q }\n", feature, message)
	}
	return steps + fmt.Sprintf("expect \"d_%s\" { values = [%s] }\n", feature, values)
}

// sends gives values to a command of the device d, which must get just these messages.
func sends(feature, values string, messages ...string) string {
	for i, message := range messages {
		messages[i] = fmt.Sprintf("{ payload = %q }", message)
	}
	return fmt.Sprintf("send \"d_set_%s\" { values = [%s] }\nexpect \"d_send_%[1]s\" { values = [%[3]s] }\n", feature, values, strings.Join(messages, ", "))
}

var edgeBlock = regexp.MustCompile(`(?m)^(?:mqtt_in|mqtt_out|input) ("\w+")`)

// feed runs steps, which must use every block, and wants just these things to be left out.
func feed(t *testing.T, text []byte, steps string, leftOut ...string) {
	t.Helper()
	for _, block := range edgeBlock.FindAllSubmatch(text, -1) {
		if !strings.Contains(steps, string(block[1])) {
			t.Errorf("no step uses %s in\n%s", block[1], text)
		}
	}
	said := regexp.MustCompile(`Left out: .*`).FindAllString(string(text), -1)
	for i := range max(len(said), len(leftOut)) {
		if len(said) != len(leftOut) || !strings.Contains(said[i], leftOut[i]) {
			t.Fatalf("it says %q, want %q", said, leftOut)
		}
	}
	if steps == "" {
		return
	}
	p, err := program.Compile("found.hcl", text, kinds.Builtin(), nil)
	if err != nil {
		t.Fatalf("%v\n%s", err, text)
	}
	if results, err := trial.Run(p, kinds.Builtin(), "found.test.hcl", []byte("case \"fed\" {\n"+steps+"}")); err != nil || !results[0].Passed {
		t.Fatalf("%v %v\n%s", results, err, text)
	}
}

func TestEachKeyIsFollowedOrNamed(t *testing.T) {
	const in, out, both = `"stat_t":"in",`, `"cmd_t":"out",`, `"stat_t":"in","cmd_t":"out",`
	onOff := reads("state", "true, false", "ON", "OFF") + sends("state", "true, false", "ON", "OFF")
	for name, c := range map[string]struct {
		platform, keys, steps string
		leftOut               []string
	}{
		"codes": {"switch", both + `"val_tpl":"{{ value_json.v }}","pl_on":5592405,"pl_off":18446744073709551615`,
			reads("state", "true, false", `{"v":5592405}`, `{"v":18446744073709551615}`) + sends("state", "true, false", "5592405", "18446744073709551615"), nil},
		"codes as options":      {"select", both + `"ops":[1315156,1.5]`, reads("state", `"1315156"`, "1315156") + sends("state", `"1315156"`, "1315156"), nil},
		"options that are JSON": {"select", both + `"ops":["[1]"]`, reads("state", `"[1]"`, "[1]") + sends("state", `"[1]"`, "[1]"), []string{"ops"}},
		"bools as words":        {"switch", both + `"pl_on":true,"pl_off":false`, reads("state", "true, false", "True", "false") + sends("state", "true", "True"), nil},
		"inverted":              {"binary_sensor", in + `"pl_on":0,"pl_off":1`, reads("state", "true, false", "0", "1"), nil},
		"JSON as words": {"binary_sensor", in + `"pl_on":"{\"on\": true}","pl_off":"{\"on\": false}"`,
			reads("state", "true, false", `{"on": true}`, `{"on": false}`, "jammed") + "expect \"errors\" { value = \"jammed\" }\n", nil},
		"quoted words":    {"binary_sensor", in + `"pl_on":"\"up\"","pl_off":"\"down\""`, reads("state", "true, false", `"up"`, `"down"`), nil},
		"empty off":       {"switch", both + `"pl_off":""`, reads("state", "true, false", "ON", "") + sends("state", "true, false", "ON", ""), nil},
		"one word":        {"switch", both + `"pl_on":"T","pl_off":"T"`, sends("state", "true", "T"), []string{"the same for on and off"}},
		"object as word":  {"switch", both + `"pl_on":{"a":1}`, "", []string{"payload_on"}},
		"encoding":        {"sensor", in + `"e":"utf-16"`, "", []string{"encoding"}},
		"empty press":     {"button", out + `"pl_prs":""`, sends("state", "true", ""), nil},
		"false is no tap": {"scene", out + `"pl_on":"go"`, sends("state", "false, true, false", "go"), nil},
		"retain": {"switch", out + `"ret":true,"qos":1,"ic":"mdi:valve","uniq_id":"v"`,
			"send \"d_set_state\" { value = true }\nexpect \"d_send_state\" { retain = true }\n", nil},
		"keys with no block": {"binary_sensor", in + `"off_dly":5,"expire_after":9,"avty_t":"lwt","qos":2,"novel":1`, reads("state", "true", "ON"),
			[]string{"avty_t", "expire_after", "novel", "off_dly", "qos"}},
		"sensors take no command": {"sensor", both + `"dev_cla":"timestamp"`, reads("state", `"2026-03-02T07:15:00Z"`, "2026-03-02T08:15:00+01:00"), []string{"cmd_t"}},
		"number":                  {"number", both + `"max":1e7,"cmd_tpl":" n={{ value }}\n"`, reads("state", "2.5", "2.5") + sends("state", "5592405", "n=5592405"), []string{"max"}},
		"text":                    {"text", both + `"cmd_tpl":"{# note #}{{ value }}"`, reads("state", `"hi"`, "hi"), []string{"setting state"}},
		"lock": {"lock", both + `"pl_unlk":"U","stat_locked":"L","pl_open":"O"`,
			reads("locked", "true, false", "L", "UNLOCKED") + sends("locked", "true, false", "LOCK", "U"), []string{"pl_open"}},
		"alarm": {"alarm_control_panel", both + `"pl_disarm":"D"`, reads("state", `"pending"`, "pending") + sends("state", `"D"`, "D"), []string{"pl_disarm"}},
		"trigger": {"device_automation", `"atype":"trigger","t":"in","type":"action","stype":"single","pl":"single"`,
			strings.ReplaceAll(reads("action", `"single"`, "double", "single"), `send "d_action"`, `send "d_action_text"`), nil},
		"light": {"light", both + `"bri_stat_t":"b","bri_cmd_t":"b/set","bri_scl":100,"clr_temp_cmd_t":"c","rgb_cmd_t":"rgb"`,
			onOff + reads("brightness", "7", "7") + sends("brightness", "9", "9") + sends("color_temperature", "300", "300"), []string{"rgb_cmd_t"}},
		"JSON light": {"light", both + `"schema":"json","sup_clrm":["xy"]`,
			reads("state", "true", `{"state":"ON"}`) + sends("state", "false", `{"state":"OFF"}`) +
				reads("brightness", "7", `{"brightness":7}`) + sends("brightness", "9", `{"brightness":9,"state":"ON"}`), []string{"sup_clrm"}},
		"fan of three speeds": {"fan", both + `"pct_stat_t":"p","pct_cmd_t":"p/set","spd_rng_max":3`,
			onOff + reads("percentage", "0, 33, 66, 100", "0", "1", "2", "3") + sends("percentage", "0, 1, 33, 66, 100", "0", "1", "1", "2", "3"), nil},
		"reversed cover": {"cover", `"pos_t":"p","set_pos_t":"p/set","pos_open":0,"pos_clsd":255`,
			reads("position", "100, 80, 0", "0", "51", "255") + sends("position", "100, 80, 0", "0", "51", "255"), nil},
		"cover told a percentage": {"cover", `"set_pos_t":"p","set_pos_tpl":"p{{ position }}","pos_open":255`, sends("position", "40", "p40"), nil},
		"cover without range":     {"cover", `"pos_t":"p","pos_open":0`, "", []string{"range is empty", "pos_t"}},
		"thermostat": {"climate", `"val_tpl":"{{ value_json.v }}","curr_temp_t":"a","temp_stat_t":"b","temp_cmd_t":"c","mode_stat_t":"m","mode_stat_tpl":"{{ value_json.m }}"`,
			reads("temperature", "21.5", `{"v":21.5}`) + reads("target", "20", `{"v":20}`) + sends("target", "19.5", "19.5") + reads("mode", `"heat"`, `{"v":1,"m":"heat"}`), nil},
		"boiler": {"water_heater", `"val_tpl":"{{ value_json.v }}","curr_temp_t":"a"`, reads("temperature", "60", `{"v":60}`), nil},
	} {
		t.Run(name, func(t *testing.T) {
			feed(t, blocksFor(nil, [2]string{"ha/" + c.platform + "/d/config", `{"name":null,` + c.keys + "}"}), c.steps, c.leftOut...)
		})
	}
}

func TestACoverThatCannotStopIsNotToldTo(t *testing.T) {
	text := blocksFor(nil, [2]string{"ha/cover/d/config", `{"name":null,"cmd_t":"out","pl_stop":null}`})
	if feed(t, text, sends("move", `"OPEN"`, "OPEN")); strings.Contains(string(text), "STOP") {
		t.Errorf("it printed\n%s", text)
	}
}

func TestEachFilterIsFollowedOrNamed(t *testing.T) {
	const number, text, truth = `sensor "unit_of_meas":"W"`, `sensor "ic":""`, `binary_sensor "pl_on":1,"pl_off":0`
	const tested, test = `binary_sensor "pl_on":"true","pl_off":"false"`, "{% if value_json.x %}true{% else %}false{% endif %}"
	computes := []string{"its template computes"}
	for _, c := range []struct {
		entity, template, steps string
		leftOut                 []string
	}{
		{number, "{{ value | int(base=16) }}", "", computes},
		{number, "{{ value | int(0, 16) }}", "", computes},
		{number, "{{ value | round(1, 'floor') }}", "", computes},
		{number, "{{ value_json.x | default(0) }}", "", computes},
		{number, "{{ value_json.x | default('', true) }}", "", computes},
		{number, "{% if 'a' in value_json %}{{ value_json.x }}{% endif %}", "", computes},
		{text, "{{ value | truncate(5) }}", "", computes},
		{text, "{% if value_json.x %}true{% else %}false{% endif %}", "", computes},
		{truth, "{{ value_json.x | default('0') }}", "", computes},
		{number, "{{ value | int }}", reads("state", "21, -1", "21.9", "-1.9"), nil},
		{number, "{{ value|float|round(1) }}", reads("state", "21.6", "21.56"), nil},
		{number, "{{ value | float(0) }}", reads("state", "2.5", "unknown", "2.5"), []string{"as 0 when"}},
		{number, "{% if value_json.x is defined %}{{ value_json.x | is_defined | default(None) }}{% endif %}", reads("state", "3", "{}", `{"x":3}`), nil},
		{text, "{{ value | int }}", reads("state", "150", "0150"), nil},
		{text, "{{ value_json.x | default('',True) | string | truncate(254, True, '', 0) }}", reads("state", `"a"`, `{"x":"a"}`), nil},
		{truth, "{{ value | int }}", reads("state", "true, false", "1.0", "0.4"), nil},
		{tested, test, "", computes},
		{tested, "{% if 'x' in value_json %}" + test + "{% endif %}", "", computes},
	} {
		t.Run(c.template, func(t *testing.T) {
			platform, keys, _ := strings.Cut(c.entity, " ")
			feed(t, blocksFor(nil, [2]string{"ha/" + platform + "/d/config", fmt.Sprintf(`{"name":null,"stat_t":"in","val_tpl":%q,%s}`, c.template, keys)}), c.steps, c.leftOut...)
		})
	}
}

func TestAZigbeeDeviceKeepsItsCodesAndAllItsActions(t *testing.T) {
	text := blocksFor(nil, [2]string{"z/bridge/devices", `[{"friendly_name":"d","definition":{"exposes":[
	 {"type":"enum","property":"action","access":1,"values":["on"]},{"type":"enum","property":"scene","access":1,"values":["on","recall_*"]},
	 {"type":"binary","property":"code","access":3,"value_on":5592405,"value_off":5592404},{"type":"binary","property":"half","access":3,"value_on":"ON"}]}}]`})
	filtered := strings.NewReplacer(`send "d_action"`, `send "d_action_text"`, `send "d_scene"`, `send "d_scene_text"`).Replace
	feed(t, text, filtered(reads("action", `"unlisted"`, `{"action":""}`, `{"action":null}`, `{"action":"unlisted"}`)+reads("scene", `"recall_3"`, `{"scene":"recall_3"}`))+
		reads("code", "true", `{"code":5592405}`)+sends("code", "false", `{"code":5592404}`), "half")
}

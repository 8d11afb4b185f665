package discovery_test

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/discovery"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
	"github.com/hearthnet/bodyline/internal/lang/trial"
)

var announcements = [][2]string{
	{"z2m/bridge/devices", `[{"friendly_name":"Coordinator","definition":null},
	 {"friendly_name":"Küche/Lampe ${1}","ieee_address":"0x1","definition":{"vendor":"Acme","model":"L1\ninput","exposes":[
	  {"type":"light","features":[{"type":"binary","property":"state","access":7,"value_on":"ON","value_off":"OFF"},{"type":"numeric","property":"brightness","access":7},
	   {"type":"composite","property":"color","access":7,"features":[{"type":"numeric","property":"x"},{"type":"numeric","property":"y"}]}]},
	  {"type":"binary","property":"contact","access":1,"value_on":false,"value_off":true},
	  {"type":"binary","property":"child_lock","access":3,"value_on":"LOCK","value_off":"UNLOCK","category":"config"},
	  {"type":"enum","property":"action","access":1,"values":["single","none"]},{"type":"novel","property":"odd","access":1}]}}]`},
	{"ha/light/0x1/light/config", `{"schema":"json","command_topic":"z2m/again","device":{"identifiers":["zigbee2mqtt_0x1"],"name":"again"}}`},
	{"ha/switch/plug/relay/config", `{"~":"plug","name":null,"stat_t":"~/tele","val_tpl":"{{value_json.POWER}}","cmd_t":"~/cmnd","pl_on":1,"pl_off":0,"stat_on":"ein","stat_off":"aus","dev":{"ids":"p1","name":"Plug"}}`},
	{"ha/sensor/plug/power/config", `{"name":"Power","stat_t":"plug/sensor","unit_of_meas":"W","val_tpl":"{% if 'ENERGY' in value_json %}{{ value_json['ENERGY'].Power[1] | float(0) }}{% endif %}","dev":{"ids":["p1"]}}`},
	{"ha/sensor/plug/kw/config", `{"name":"kW","stat_t":"plug/sensor","val_tpl":"{{ value_json.P / 1000 }}","dev":{"ids":["p1"]}}`},
	{"ha/sensor/plug/any/config", `{"name":"Any","stat_t":"plug/#","dev":{"ids":["p1"]}}`},
	{"ha/device/blind/config", `{"dev":{"ids":"b","name":"1 blind"},"stat_t":"blind","cmps":{
	  "c":{"p":"cover","name":null,"cmd_t":"blind/move","val_tpl":"{{ value_json.state }}","set_pos_t":"blind/set","set_pos_tpl":"{ \"position\": {{ position }} }"},
	  "t":{"p":"text","name":"Sign","cmd_t":"blind/set","cmd_tpl":"{\"sign\":\"{{ value }}\"}","val_tpl":"{{ value_json.sign }}"},
	  "b":{"p":"button","name":"Find","cmd_t":"blind/find","stat_t":""}}}`},
	{"ha/sensor/broken/config", `{`},
}

const cases = `case "they work" {
  send "kuche_lampe_1_state" { payload = "{\"state\":\"ON\"}" }
  send "kuche_lampe_1_state" { payload = "{\"brightness\":3}" }
  expect "kuche_lampe_1_state" { value = true }
  send "kuche_lampe_1_contact" { payload = "{\"contact\":true}" }
  expect "kuche_lampe_1_contact" { value = true }
  send "kuche_lampe_1_child_lock" { values = [for word in ["LOCK", "UNLOCK", "JAMMED"] : { payload = jsonencode({ child_lock = word }) }] }
  expect "kuche_lampe_1_child_lock" { values = [true, false] }
  expect "errors" { value = "JAMMED" }
  send "kuche_lampe_1_action_text" { values = [for word in ["", "none"] : { payload = jsonencode({ action = word }) }] }
  expect "kuche_lampe_1_action" { value = "none" }
  send "kuche_lampe_1_set_state" { value = false }
  expect "kuche_lampe_1_send_state" {
    topic   = "z2m/Küche/Lampe $${1}/set"
    payload = "{\"state\":\"OFF\"}"
  }
  send "kuche_lampe_1_set_color" { value = { x = 0.5, y = 1 } }
  expect "kuche_lampe_1_send_color" { payload = "{\"color\":{\"x\":0.5,\"y\":1}}" }

  send "plug_state" { payload = "{\"POWER\":\"ein\"}" }
  expect "plug_state" { value = true }
  send "plug_set_state" { value = true }
  expect "plug_send_state" {
    topic   = "plug/cmnd"
    payload = "1"
  }
  send "plug_power" { payload = "{\"ENERGY\":{\"Power\":[1,\"2.5\"]}}" }
  expect "plug_power" { value = 2.5 }

  send "device_1_blind_set_position" { value = 40 }
  expect "device_1_blind_send_position" { payload = "{\"position\":40}" }
  send "device_1_blind_set_move" { value = "STOP" }
  expect "device_1_blind_send_move" { payload = "STOP" }
  send "device_1_blind_set_sign" { value = "a\",\"b" }
  expect "device_1_blind_send_sign" { payload = jsonencode({ sign = "a\",\"b" }) }
  send "device_1_blind_set_find" { value = true }
  expect "device_1_blind_send_find" { payload = "PRESS" }
}`

func blocksFor(broker *discovery.Broker, announced ...[2]string) []byte {
	var messages []discovery.Message
	for _, m := range announced {
		messages = append(messages, discovery.Message{Topic: m[0], Payload: []byte(m[1])})
	}
	return discovery.Blocks(discovery.Read("ha", messages), broker)
}

func TestTheBlocksReadAndCommandTheirDevices(t *testing.T) {
	for _, broker := range []*discovery.Broker{nil, {URL: "mqtt://pi", Username: "me"}} {
		text := blocksFor(broker, announcements...)
		p, err := program.Compile("found.hcl", text, kinds.Builtin(), nil)
		if err != nil {
			t.Fatalf("%v\n%s", err, text)
		}
		if results, err := trial.Run(p, kinds.Builtin(), "found.test.hcl", []byte(cases)); err != nil || !results[0].Passed {
			t.Fatalf("%v %v\n%s", results, err, text)
		}
		for _, said := range []string{"Left out: odd", "Left out: reading kW: its template computes", `"plug/#" is not one plain topic`, "Left out: ha/sensor/broken"} {
			if !strings.Contains(string(text), said) {
				t.Errorf("it does not say %s", said)
			}
		}
		if strings.Contains(string(text), "again") {
			t.Error("a device that is announced in both formats comes twice")
		}
	}
}

func FuzzAnyAnnouncementGivesBlocksThatPassTheCheck(f *testing.F) {
	for _, m := range announcements {
		f.Add(m[0], m[1])
	}
	f.Fuzz(func(t *testing.T, topic, payload string) {
		text := append(blocksFor(nil, [2]string{topic, payload}), "\ninput \"other\" { type = int }\n"...)
		if _, err := program.Compile("found.hcl", text, kinds.Builtin(), nil); err != nil {
			t.Fatalf("%v\n%s", err, text)
		}
	})
}

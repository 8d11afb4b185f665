package program

import (
	"os"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
)

const mixedProgram = `
input "switch" { type = { action = enum("on", "off"), level = int } }
input "button" { type = { action = string, level = float } }
map "command" {
  from = [switch, button]
  to   = value.action == "on" ? { state = "ON", brightness = value.level * 2 } : { state = "OFF" }
}
output "out" { from = command }
`

func TestSourcesAndBranchesOfTypesThatWidenToOne(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	Succeed(t, "deploy", Write(t, "mixed.hcl", mixedProgram), "--yes", "--dir", dir)
	for _, c := range [][3]string{
		{"switch", `{"action":"on","level":100}`, `{"brightness":200,"state":"ON"}`},
		{"button", `{"action":"on","level":0.25}`, `{"brightness":0.5,"state":"ON"}`},
		{"switch", `{"action":"off","level":1}`, `{"brightness":null,"state":"OFF"}`},
	} {
		Expect(t, 0, "saved", c[1], "send", c[0], "--dir", dir)
		Expect(t, 0, c[2], "", "recv", "out", "--count", "1", "--dir", dir)
	}
	slip := strings.Replace(mixedProgram, `{ state = "OFF" }`, `{ stat = "OFF" }`, 1)
	Expect(t, 2, "stat", "", "check", Write(t, "slip.hcl", slip))
}

func TestACaseComparesJSONPayloadsAsJSON(t *testing.T) {
	t.Parallel()
	program := Write(t, "lamp.hcl", mixedProgram+`mqtt_out "lamp" {
  from   = command
  broker = "mqtt://localhost"
  topic  = "lamp/set"
}`)
	for brightness, status := range map[string]int{"2": 0, "3": 1} {
		cases := `case "on" {
  send "switch" { value = { action = "on", level = 1 } }
  expect "lamp" { payload = "{\"state\": \"ON\", \"brightness\": ` + brightness + `}" }
}`
		Must(t, os.WriteFile(strings.TrimSuffix(program, "hcl")+"test.hcl", []byte(cases), 0o600))
		Expect(t, status, "on", "", "test", program)
	}
}

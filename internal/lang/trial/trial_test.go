package trial

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

const subject = `
input "n" { type = int }
map "half" {
  from = n
  to   = 1 / value
}
output "out" { from = half }
mqtt_out "device" {
  from   = n
  broker = "mqtt://127.0.0.1:1883"
  topic  = "t"
}`

func TestWrongCasesFail(t *testing.T) {
	p, err := program.Compile("p.hcl", []byte(subject), kinds.Builtin(), nil)
	if err != nil {
		t.Fatal(err)
	}
	for steps, want := range map[string]string{
		`send "n" { value = 2 }; expect "out" { value = 0.25 }`:                 "t.hcl:3:2: by 2026-01-05T12:00:00Z, out gave\n  [0.5]\nbut the case expects\n  [0.25]",
		`send "n" { values = [1, 2] }; expect "out" { values = [0.5, 1] }`:      "out gave",
		`expect "out" { values = [] }; send "n" { value = 2 }`:                  "t.hcl:4:1: by",
		`send "n" { value = 0 }; expect "out" { values = [] }`:                  "half: to: division by zero",
		`expect "errors" { value = "division" }`:                                "there are 0 errors",
		`send "n" { value = 2 }; expect "device" { payload = "3" }`:             `[{"payload":"2"}]`,
		`wait { until = "2020-01-01T00:00:00Z" }; expect "out" { values = [] }`: "the clock cannot go",
		`expect "device" { paylod = "3" }`:                                      `did you mean "payload"?`,
		`send "n" { value = "2" }`:                                              "t.hcl:2:20: expected int, found string",
		`send "half" { value = 2 }`:                                             `send cannot use "half"`,
		`send "n" { value = 2 }`:                                                "the case expects nothing",
	} {
		results, err := Run(p, kinds.Builtin(), "t.hcl", []byte("case \"c\" {\n"+strings.ReplaceAll(steps, ";", "\n")+"\n}"))
		var got string
		if err != nil {
			got = err.Error()
		} else if !results[0].Passed {
			got = results[0].Failure
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s\n got %s\nwant %s", steps, got, want)
		}
	}
}

package main

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/call-repeats-after-rename.md.
func TestACallEntersOnceThoughItIsRepeatedUnderANewName(t *testing.T) {
	needCurl(t)
	if t.Parallel(); known.Bug(t, `"sold":4`) {
		return
	}
	const source = `input %[1]q {
  type = { call = string, seats = int }
  %[2]s
}
fold "sold" {
  from  = %[1]s
  start = 0
  next  = state + value.seats
  emit  = { call = value.call, sold = state }
}
output "tickets" {
  from = sold
  keep = "1h"
}`
	d := newDevice(t, "pi").found("storage")
	app := issue(t, d.dir, "use")
	for _, edit := range [][2]string{{"order", ""}, {"buy", `renamed_from = "order"`}} {
		d.deploy(fmt.Sprintf(source, edit[0], edit[1]))
		answer, err := exec.CommandContext(t.Context(), "curl", "-sk", "--noproxy", "*", "-H", "Authorization: Bearer "+app.token, "-H", "Idempotency-Key: a",
			"https://"+app.host.Addrs[0]+"/v1/call/"+edit[0], "--data-binary", `{"seats":2}`).Output()
		if must(t, err); !strings.Contains(string(answer), `"sold":2`) {
			t.Errorf("the call to %s gave %s", edit[0], answer)
		}
	}
}

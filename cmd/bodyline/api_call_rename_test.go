package main

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
)

// See journal/bugs/call-repeats-after-rename.md.
func TestACallEntersOnceThoughItIsRepeatedUnderANewName(t *testing.T) {
	needCurl(t)
	t.Parallel()
	const source = `input %q {
  type = { call = string, seats = int }
  %s
}
input %q { type = { call = string, seats = int } }
fold "sold" {
  from  = [%[1]s, %[3]s]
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
	post := func(route, token, key, content, want string) {
		t.Helper()
		answer, err := exec.CommandContext(t.Context(), "curl", "-sk", "--noproxy", "*", "-H", "Authorization: Bearer "+token, "-H", "Idempotency-Key: "+key,
			"https://"+app.host.Addrs[0]+"/v1/"+route, "--data-binary", content).Output()
		if must(t, err); !strings.Contains(string(answer), want) {
			t.Errorf("%s gave %s, not %s", route, answer, want)
		}
	}
	for _, edit := range [][3]string{{"order", "", "other"}, {"buy", `renamed_from = "order"`, "other"}, {"buy", "", "other"}, {"book", `renamed_from = "buy"`, "order"}} {
		input := edit[0]
		d.deploy(fmt.Sprintf(source, input, edit[1], edit[2]))
		post("call/"+input, app.token, "a", `{"seats":2}`, `"sold":2}`)
		if input != "buy" {
			hook := fetch[bodyline.Token](t, "token", "issue", input, "--role", "hook", "--dir", d.dir)
			post("hook/"+input, hook.Token, "b", `{"call":"","seats":10}`, "saved")
		}
	}
	for range 2 { // The input that has taken the first name has keys and answers of its own.
		post("call/order", app.token, "a", `{"seats":2}`, `"sold":14}`)
	}
}

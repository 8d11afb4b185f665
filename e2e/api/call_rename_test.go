package api

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/call-repeats-after-rename.md.
func TestACallEntersOnceThoughItIsRepeatedUnderANewName(t *testing.T) {
	NeedCurl(t)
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
	d := NewDevice(t, "pi").Found("storage")
	app := Issue(t, d.Dir, "use")
	post := func(route, token, key, content, want string) {
		t.Helper()
		answer, err := exec.CommandContext(t.Context(), "curl", "-sk", "--noproxy", "*", "-H", "Authorization: Bearer "+token, "-H", "Idempotency-Key: "+key,
			"https://"+app.Host.Addrs[0]+"/v1/"+route, "--data-binary", content).Output()
		if Must(t, err); !strings.Contains(string(answer), want) {
			t.Errorf("%s gave %s, not %s", route, answer, want)
		}
	}
	for _, edit := range [][4]string{{"order", "", "other"}, {"buy", `renamed_from = "order"`, "other", "order"}, {"buy", "", "other"}, {"book", `renamed_from = "buy"`, "order", "order"}} {
		input, hooked := edit[0], edit[3]
		deploy := []string{"deploy", Write(t, "program.hcl", fmt.Sprintf(source, input, edit[1], edit[2]))}
		if hooked != "" {
			if asked := Attempt(t, "", append(deploy, "--dir", d.Dir)...); asked.Status == 0 || strings.Count(asked.Stdout+asked.Stderr, "DISCARDS") != 1 {
				t.Fatalf("the deploy of %s must ask about a hook token alone: %+v", input, asked)
			}
			deploy = append(deploy, "--discard", hooked)
		}
		d.Do(deploy...)
		post("call/"+input, app.Token, "a", `{"seats":2}`, `"sold":2}`)
		if input != "buy" {
			hook := Fetch[bodyline.Token](t, "token", "issue", input, "--role", "hook", "--dir", d.Dir)
			post("hook/"+input, hook.Token, "b", `{"call":"","seats":10}`, "saved")
		}
	}
	for range 2 { // The input that has taken the first name has keys and answers of its own.
		post("call/order", app.Token, "a", `{"seats":2}`, `"sold":14}`)
	}
}

func TestAKeyedWebhookEntersOnceThoughANewInputTakesItsName(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, laptop := WithLaptop(t)
	hook := HookAt(laptop)
	pi.Impose("link", "300ms") // The laptop hears of the deploy only once it has the request.
	pi.Do("deploy", "--discard", "in", Write(t, "program.hcl", `input "back" {
  type         = int
  renamed_from = "in"
}
input "in" { type = int }
output "out" { from = back }
output "new" { from = in }`))
	if status, content := postKeyedSeven(t, hook); status != 401 && status < 500 { // Its token has ended.
		t.Errorf("the first try was answered %d: %s", status, content)
	}
	pi.Impose("link", "0ms")
	hook.Token = newHookToken(pi)
	Eventually(t, "the repeat is saved", func() bool { status, _ := postKeyedSeven(t, hook); return status == 200 })
	pi.Send("in", "9")
	Values(t, pi.Dir, "new", "7", "9")
}

// Unlike a hook token, this one outlasts the takeover, so the first try is not refused. See journal/bugs/newcomer-doubles-key.md.
func TestAKeyedCallEntersOnceThoughANewInputTakesItsName(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const shop = `input "in" { type = int }
output "out" { from = in }
input "order" { type = { call = string, seats = int } }
fold "sold" {
  from  = order
  start = 0
  next  = state + value.seats
  emit  = { call = value.call, sold = state }
}
output "tickets" {
  from = sold
  keep = "1h"
}
`
	pi, laptop := WithLaptop(t)
	pi.Deploy(shop)
	app := Issue(t, laptop.Dir, "use")
	order := func(key string, seats int) (status int, content string) {
		w, body := app.Dial(), fmt.Sprintf(`{"seats":%d}`, seats)
		_, err := fmt.Fprintf(w, "POST /v1/call/order HTTP/1.1\r\nHost: body\r\nAuthorization: Bearer %s\r\nIdempotency-Key: %s\r\nContent-Length: %d\r\n\r\n%s",
			app.Token, key, len(body), body)
		Must(t, err)
		return w.Answer()
	}
	answered := func(key string, seats int) (content string) {
		Eventually(t, "an answer", func() (ok bool) {
			var status int
			status, content = order(key, seats)
			return status == 200
		})
		return content
	}
	answered("first", 1)
	pi.Impose("link", "300ms") // The laptop hears of the deploy only once it has the request.
	pi.Deploy(shop + `input "back" {
  type         = { call = string, seats = int }
  renamed_from = "order"
}
output "aside" { from = back }`)
	if status, content := order("a", 20); status != 200 && status < 500 {
		t.Errorf("the first try was answered %d: %s", status, content)
	}
	pi.Impose("link", "0ms")
	answered("a", 20)
	if content := answered("last", 300); !strings.Contains(content, `"sold":321}`) {
		t.Errorf("the call did not enter once: %s", content)
	}
}

// See journal/bugs/returning-input-forgets-keys.md.
func TestARenamedInputThatReturnsBesideItsFirstNameKeepsItsKeys(t *testing.T) {
	t.Parallel()
	const first, out = "input \"first\" { type = int }\noutput \"other\" { from = first }\n", "\noutput \"out\" { from = in }"
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(first)
	pi.Deploy("input \"in\" {\n type = int\n renamed_from = \"first\"\n}" + out)
	hook := HookAt(pi)
	postKeyedSeven(t, hook)
	Values(t, pi.Dir, "out", "7")
	pi.Do("deploy", Write(t, "program.hcl", `input "unrelated" { type = int }`), "--discard", "in") // Or the next would count as a rename back.
	pi.Deploy(first)
	pi.Deploy(first + `input "in" { type = int }` + out)
	hook.Token = newHookToken(pi)
	if status, content := postKeyedSeven(t, hook); status != 200 {
		t.Errorf("the repeat was answered %d: %s", status, content)
	}
	pi.Send("in", "9")
	if strings.TrimSpace(pi.Do("recv", "out", "--count", "1")) == "7" {
		t.Error("the repeat entered again")
	}
}

func postKeyedSeven(t *testing.T, hook Caller) (status int, content string) {
	w := hook.Dial()
	_, err := fmt.Fprintf(w, "POST /v1/hook/in?value=7&token=%s HTTP/1.1\r\nHost: body\r\nIdempotency-Key: a\r\n\r\n", hook.Token)
	Must(t, err)
	return w.Answer()
}

func newHookToken(d *Device) string {
	return Fetch[bodyline.Token](d.T, "token", "issue", "in", "--role", "hook", "--dir", d.Dir).Token
}

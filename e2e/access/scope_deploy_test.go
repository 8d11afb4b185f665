package access

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// See journal/bugs/token-outlives-its-name.md.

const (
	asking  = "input \"ask\" { type = int }\n"
	telling = asking + "output \"told\" { from = ask }\n"
	private = "input \"private\" { type = int }\noutput \"told\" { from = private }\n"
	moved   = asking + "output \"heard\" {\nfrom = ask\nrenamed_from = \"told\"\n}\n"
)

func TestATokenDoesNotCoverWhatLaterTakesItsName(t *testing.T) {
	t.Parallel()
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(telling)
	app, viewer := d.Confined("app", "--input", "ask", "--output", "told"), d.Confined("viewer", "--role", "watch", "--output", "told")
	refusal := refusalsOf(app)
	Expect(t, 1, "the right of the token app to use it", "", "deploy", Write(t, "p.hcl", asking), "--dir", d.Dir)
	d.Do("deploy", Write(t, "p.hcl", asking), "--discard", "told")
	d.Deploy(asking + private)
	d.Send("private", "77")

	app.Expect("POST /v1/recv/told?count=1", "", 403, "that it names")
	app.Expect("POST /v1/send/ask", "1", 200, "saved")
	viewer.Expect("GET /v1/watch/told?after=0&count=1", "", 401, "denied")
	// This connection was open throughout.
	refusal(api.Forbidden, func(out *protocol.Buffer) {
		out.JSON(protocol.KindCall, 1, protocol.Call{OpenReader: &record.OpenReader{Output: "told", Reader: 1}})
	})
	if listed := d.Do("token", "list"); strings.Contains(listed, "told") || strings.Contains(listed, "viewer") {
		t.Errorf("the tokens are %s", listed)
	}
}

func TestATokenWorksAgainOnceARenameIsUndoneUnlessAnotherTookTheName(t *testing.T) {
	t.Parallel()
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(telling)
	app := d.Confined("app", "--input", "ask", "--output", "told")
	d.Send("ask", "1")
	d.Deploy(moved)
	d.Deploy(telling)
	app.Expect("GET /v1/watch/told?after=0&count=1", "", 200, `"value":1`)

	d.Deploy(moved)
	if said := d.Deploy(moved + private); !strings.Contains(said, "does not cover it") {
		t.Errorf("the deploy said %s", said)
	}
	d.Send("private", "77")
	app.Expect("GET /v1/watch/told?after=0&count=1", "", 403, "that it names")
}

func TestAHostThatIsBehindLetsNoTokenSendToANewcomer(t *testing.T) {
	t.Parallel()
	pi, laptop := WithLaptop(t)
	const both = "input %q {\ntype = int\n%s\n}\ninput \"other\" { type = int }\n"
	pi.Do("deploy", Write(t, "p.hcl", fmt.Sprintf(both, "ask", "")), "--yes")
	app := laptop.Confined("app", "--input", "ask", "--input", "other")
	pi.Impose("link", "300ms") // The laptop hears of the deploy only once it has the request.
	pi.Do("deploy", Write(t, "p.hcl", fmt.Sprintf(both, "back", `renamed_from = "ask"`)+telling), "--yes")
	response, err := app.Try("POST /v1/send/ask", "7")
	Must(t, err)
	Must(t, response.Body.Close())
	if response.StatusCode == 200 {
		t.Error("the token has opened a sender for the newcomer")
	}
}

// See journal/bugs/sender-outlives-its-right.md.
func TestASenderThatStaysOpenDoesNotReachANewcomer(t *testing.T) {
	t.Parallel()
	d := NewDevice(t, "pi").Found("storage")
	const other = `input "other" { type = int }` + "\n"
	d.Deploy(asking + other)
	token := Fetch[api.Token](t, "token", "issue", "app", "--input", "ask", "--input", "other", "--dir", d.Dir)
	app, err := client.Connect(client.Options{Addr: token.Hosts[0].Addrs[0], Token: token.Token})
	Must(t, err)
	defer app.Close()
	fates := make(chan client.Fate, 2)
	sender, err := app.Sender(t.Context(), "ask", client.SenderOptions{OnOutcome: func(o client.Outcome) { fates <- o.Outcome }})
	Must(t, err)
	if sender.Send(1); <-fates != client.Saved {
		t.Fatal("the first value was not saved")
	}
	d.Do("deploy", Write(t, "p.hcl", other), "--yes")
	d.Deploy(telling + other)
	if sender.Send(99); <-fates == client.Saved {
		t.Error("the new input took a value from a token that has no right to it")
	}
}

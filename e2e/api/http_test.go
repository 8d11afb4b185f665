package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/host/transport"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestNothingIsOpenByDefault(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	watch, use, owner := Issue(t, dir, "watch"), Issue(t, dir, "use"), Issue(t, dir, "owner")
	other := Fetch[bodyline.Membership](t, "init", "--another", "--dir", dir, "--name", "one")
	private, err := transport.NewPrivateKey()
	Must(t, err)
	certificate, _, err := transport.Certificate(private)
	Must(t, err)
	nobody, stranger := Caller{T: t, Host: use.Host}, Caller{T: t, Host: use.Host, Certificate: &certificate}

	if got := nobody.Expect("GET /healthz", "", 200, ""); got != "{\"healthy\":true}\n" {
		t.Errorf("without a credential, health is %s", got)
	}
	for _, route := range []string{"GET /v1/status", "GET /v1/stream", "POST /v1/send/numbers", "GET /v1/backup", "POST /v1/join", "GET /v1/host/bodies"} {
		nobody.Expect(route, "", 401, "denied")
		stranger.Expect(route, "", 401, "denied")
	}
	watch.Expect("GET /v1/status", "", 200, `"majority":true`)
	watch.Expect("POST /v1/send/numbers", "1", 403, "forbidden")
	watch.Expect("POST /v1/recv/screen", "", 403, "forbidden")
	Expect(t, 1, "role is watch", "1\n", "send", "numbers", "--addr", watch.Host.Addrs[0], "--token", watch.Token)
	use.Expect("POST /v1/invite", "", 403, "forbidden")
	use.Expect("GET /v1/backup", "", 403, "forbidden")
	owner.Expect("POST /v1/invite", "", 200, "bli1_")
	owner.Expect("GET /v1/host/secrets", "", 401, "denied")
	owner.Expect("GET /v1/status?body="+other.Body, "", 401, "denied")
	Expect(t, 1, "not the one expected", "", "status", "--addr", use.Host.Addrs[0], "--token", use.Token, "--key", other.Body)

	stream := watch.Open("GET /v1/watch/screen", "")
	recv := Start(t, "recv", "screen", "--addr", use.Host.Addrs[0], "--token", use.Token)
	use.Expect("POST /v1/send/numbers", "1", 200, "saved")
	recv.Line()
	owner.Expect("POST /v1/tokens/revoke", `{"name":"wach"}`, 400, "no token is named")
	owner.Expect("POST /v1/tokens/revoke", `{"name":"watch"}`, 200, "")
	owner.Expect("POST /v1/tokens/revoke", `{"name":"use"}`, 200, "")
	watch.Finish(stream, 200, "denied")
	if recv.Wait() != 1 {
		t.Error("recv outlived its token")
	}
}

func TestStreamsOverPlainHTTP(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	c := Issue(t, dir, "owner")
	c.Expect("POST /v1/send/nothing", "1", 400, "no input named")
	c.Expect("POST /v1/send/numbers?timeout=soon", "1", 400, "timeout must be")
	c.Expect("POST /v1/deploy", `{"source":"nonsense"}`, 422, "program.hcl:1:")
	c.Expect("POST /v1/deploy", `{"sorce":""}`, 400, "unknown field")
	c.Expect("POST /v1/deploy?dry_run=true", "", 400, "unknown parameter")
	c.Expect("POST /v1/send/numbers?sendr=meter", "1", 400, "takes sender, timeout")
	c.Expect("POST /v1/offer", `{"name":"one"}`, 400, "offers is missing")
	for range 2 {
		c.Expect("POST /v1/send/numbers?sender=meter", Numbers(1, 5000)+"x\n", 200, `{"n":5001,"outcome":"refused"`)
	}
	receive := func(query string, first int) {
		t.Helper()
		for i, d := range Decode[bodyline.Delivery](t, c.Expect("POST /v1/recv/screen?count=2&"+query, "", 200, "seq")) {
			CheckSum(t, d, first+i)
		}
	}
	if got := c.Expect("POST /v1/recv/screen?count=0&ack=true", "", 200, ""); got != "" {
		t.Errorf("count=0 gave %.100s", got)
	}
	receive("", 1)
	receive("ack=true", 1)
	receive("", 3)
	receive("after=10", 11)
	response := c.Open("POST /v1/recv/screen?count=5", "")
	c.Finish(response, 200, `"seq":15`)
	c.Expect("POST /v1/ack", fmt.Sprintf(`{"output":"screen","reader":%q,"seq":15}`, response.Header.Get("Bodyline-Reader")), 200, "")
	ReceiveSums(t, dir, 16, 5000)
}

// A host reads two large lines at a time. Each must give up its turn, whatever becomes of it.
func TestLargeLinesTakeTurns(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	c, space := Issue(t, dir, "use"), strings.Repeat(" ", 1<<20)
	lines := strings.Repeat(space+"\n"+space+"x\n"+space+"1\n", 3)
	for range 2 {
		if got := c.Expect("POST /v1/send/numbers", lines, 200, `{"n":9,"outcome":"saved"`); strings.Count(got, "\n") != 6 {
			t.Errorf("three lines should be refused and three saved:\n%.2000s", got)
		}
	}
}

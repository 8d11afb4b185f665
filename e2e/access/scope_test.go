package access

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/host/transport"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAConfinedTokenReachesOnlyWhatItNames(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(TwoApps)
	d.Send("private_in", "77")
	for flags, saying := range map[string]string{
		"--input told": "no input named", "--output ask": "no output named", "--role owner --input ask": "only a use or watch",
		"--role hook --input ask": "only a use or watch", "--role watch --input ask": "cannot send",
	} {
		Expect(t, 1, saying, "", append([]string{"token", "issue", "bad", "--dir", d.Dir}, strings.Fields(flags)...)...)
	}
	Issue(t, d.Dir, "owner").Expect("POST /v1/tokens", `{"name":"bad","inputs":[]}`, 400, "from 1 to")
	app := d.Confined("app", "--input", "ask", "--output", "told")
	Expect(t, 0, "use of ask, told", "", "token", "list", "--dir", d.Dir)

	app.Expect("POST /v1/send/ask", "1", 200, "saved")
	app.Expect("GET /v1/watch/told?after=0&count=1", "", 200, `"value":1`)
	app.Expect("POST /v1/recv/told?count=1", "", 200, `"value":1`)
	app.Expect("POST /v1/ack", `{"output":"told","seq":1}`, 200, "")
	as := []string{"--addr", app.Host.Addrs[0], "--token", app.Token}
	Expect(t, 0, "saved", "2\n", append([]string{"send", "ask"}, as...)...)
	Expect(t, 0, "2", "", append([]string{"recv", "told", "--count", "1"}, as...)...)

	for _, route := range []string{
		"POST /v1/send/private_in", "POST /v1/send/absent", "POST /v1/recv/private_out", "POST /v1/recv/errors", "GET /v1/watch/private_out", "GET /v1/watch/errors",
		"GET /v1/tap/ask/told", "GET /v1/status", "GET /v1/plan", "GET /v1/history", "GET /v1/losses", "GET /v1/traffic", "GET /v1/settings", "GET /v1/labels",
		"GET /v1/programs", "GET /v1/programs/1", "GET /v1/values", "GET /v1/values/told", "GET /v1/why/told", "GET /v1/mqtt/clients", "GET /v1/relays", "GET /v1/tokens",
		"GET /v1/backup", "POST /v1/tokens", "POST /v1/deploy", "POST /v1/hook/ask", "POST /v1/page/link", "POST /v1/page/logout",
	} {
		app.Expect(route, "", 403, "that it names")
	}
	app.Expect("POST /v1/ack", `{"output":"private_out","seq":1}`, 403, "that it names")
	app.Expect("GET /v1/bodies", "", 401, "denied")
	viewer := d.Confined("viewer", "--role", "watch", "--output", "told")
	viewer.Expect("POST /v1/recv/told?count=0", "", 403, "role is watch")

	refusal := refusalsOf(app)
	for _, call := range []protocol.Call{
		{Watch: new("private_out")}, {Tap: &protocol.Tap{From: "ask", To: "told"}}, {OpenSender: &record.OpenSender{Input: "private_in", Nonce: 1}},
		{OpenReader: &record.OpenReader{Output: "private_out", Reader: 1}}, {Ack: &protocol.Ack{Output: "private_out", Seq: 1}},
		{Tap: &protocol.Tap{From: "private_in", To: "private_out"}, OpenSender: &record.OpenSender{Input: "ask", Nonce: 1}},
	} {
		refusal(api.Forbidden, func(out *protocol.Buffer) { out.JSON(protocol.KindCall, 1, call) })
	}
	for _, follow := range []body.Follow{{Component: "private_out", Outbox: true}, {Component: "errors", Outbox: true}, {Component: "private_in"}, {Component: "told"}} {
		follow.Next, follow.Type = 1, "int"
		refusal(api.Forbidden, func(out *protocol.Buffer) { out.JSON(protocol.KindFollow, 1, follow) })
	}
	var private uint64
	_, err := fmt.Sscanf(Fetch[bodyline.Delivery](t, "recv", "private_out", "--watch", "--after", "0", "--count", "1", "--dir", d.Dir).Stream[9:], "%d", &private)
	Must(t, err)
	refusal(body.Closed, func(out *protocol.Buffer) {
		out.JSON(protocol.KindFollow, 1, body.Follow{Component: "told", Outbox: true, Next: 1, Type: "int", Stream: private})
	})
	refusal(api.Forbidden, func(out *protocol.Buffer) {
		out.Bytes(protocol.KindAcks, 1, record.Acks(nil).Add("told", 1, 1).Add("private_out", 1, 1))
	})

	watching := app.Open("GET /v1/watch/told", "")
	d.Deploy(strings.NewReplacer(`"ask" {`, "\"private_ask\" {\nrenamed_from = \"ask\"\n", `"told" { from = ask`, "\"private_told\" {\nrenamed_from = \"told\"\nfrom = private_ask", " }", "\n}", "{ ", "{\n").Replace(TwoApps))
	d.Send("private_ask", "3")
	said := app.Finish(watching, 200, `"closed"`) + app.Expect("POST /v1/send/ask", "4", 400, "no input named") +
		app.Expect("POST /v1/recv/told", "", 400, "no output named") + app.Expect("GET /v1/watch/told", "", 400, "told")
	if strings.Contains(said, "private") {
		t.Errorf("after a rename, the token learns of other names:\n%s", said)
	}
	app.Expect("POST /v1/send/private_ask", "4", 403, "that it names")
	app.Expect("GET /v1/watch/private_told", "", 403, "that it names")
	Values(t, d.Dir, "private_out", "77")
}

// refusalsOf opens a stream connection. Its result writes a frame there, and checks how that is refused.
func refusalsOf(c Caller) func(body.Code, func(*protocol.Buffer)) {
	t := c.T
	conn, err := tls.Dial("tcp", c.Host.Addrs[0], transport.ClientConfig(nil, func(key ident.Key) bool { return key == c.Host.Key }))
	Must(t, err)
	t.Cleanup(func() { conn.Close() })
	Must(t, conn.SetDeadline(time.Now().Add(Patience)))
	fmt.Fprintf(conn, "GET /v1/stream HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", c.Token, protocol.Upgrade)
	in := bufio.NewReader(conn)
	response, err := http.ReadResponse(in, nil)
	Must(t, err)
	Must(t, response.Body.Close())
	return func(want body.Code, write func(*protocol.Buffer)) {
		t.Helper()
		var out protocol.Buffer
		write(&out)
		Must(t, out.Flush(conn))
		for {
			frame, err := protocol.ReadFrame(in)
			Must(t, err)
			var reply protocol.Reply
			switch frame.Kind {
			case protocol.KindReply:
				Must(t, json.Unmarshal(frame.Payload, &reply))
			case protocol.KindFailed:
				Must(t, json.Unmarshal(frame.Payload, &reply.Err))
			case protocol.KindChunks:
			default:
				continue
			}
			if reply.Err == nil || reply.Err.Code != want {
				t.Fatalf("got %q, want the refusal %s", frame.Payload, want)
			}
			return
		}
	}
}

package access

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/component"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/version"
	encoding "github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/transport"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// changes has a request for each route that changes a Body, as withLaptop makes it.
func changes(invite string) [][2]string {
	return [][2]string{
		{"POST /v1/deploy", `{"source": ` + Quote(PassOn(9)) + `}`},
		{"POST /v1/settings", `{"limit_bytes": 2000000}`},
		{"POST /v1/offer", `{"name": "pi", "offers": ["storage", "stale"]}`},
		{"POST /v1/labels", `{"room": "stale"}`},
		{"POST /v1/invite", `{}`},
		{"POST /v1/invites/revoke", `{"id": "` + invite + `"}`},
		{"POST /v1/tokens", `{"name": "stale"}`},
		{"POST /v1/tokens/revoke", `{"name": "watch"}`},
		{"POST /v1/operators", `{"name": "stale", "key": "` + ident.Sum(nil).String() + `"}`},
		{"POST /v1/remove", `{"name": "laptop", "shrink": true}`},
		{"POST /v1/dismiss", `{}`},
		{"POST /v1/settle", `{"component": "out", "first": 1, "verdict": "drop"}`},
		{"POST /v1/release", `{}`},
		{"POST /v1/send/in", "-1\n"},
		{"POST /v1/send/in?sender=meter", "-2\n"},
		{"POST /v1/recv/out?after=1&count=0", ""},
	}
}

func TestARevokedTokenChangesNothingThroughAMemberThatSlept(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, laptop := WithLaptop(t)
	pi.Send("in", "1")
	Issue(t, pi.Dir, "watch")
	requests := changes(Fetch[api.Invitation](t, "invite", "--dir", pi.Dir).ID)
	thief, hook := Issue(t, laptop.Dir, "owner"), Issue(t, laptop.Dir, "use")
	hook.Token = Fetch[bodyline.Token](t, "token", "issue", "in", "--role", "hook", "--dir", laptop.Dir).Token
	reader := thief.Open("POST /v1/recv/out?count=1", "")
	thief.Finish(reader, 200, `"seq":1`)
	requests = append(requests, [2]string{"POST /v1/ack", fmt.Sprintf(`{"output":"out","reader":%q,"seq":1}`, reader.Header.Get("Bodyline-Reader"))},
		[2]string{"GET /v1/backup", ""}, [2]string{"GET /v1/programs/running", ""})
	wires := []Wire{hook.Dial()}
	for range requests {
		wires = append(wires, thief.Dial())
	}
	link := thief.Expect("POST /v1/page/link", "{}", 200, "#")
	browser := thief
	browser.Token = strings.SplitN(link[strings.Index(link, "#")+1:], `"`, 2)[0]
	login, vouch := browser.Dial(), thief.Dial()
	stream := thief.Dial().Begin("POST /v1/send/in", len("2\n3\n"))
	fmt.Fprintln(stream, 2)
	Eventually(t, "the stream is open", func() bool { return pi.Traffic().Components["out"].Unacknowledged == 2 })

	laptop.Signal(syscall.SIGSTOP)
	pi.AwaitAway("laptop")
	pi.Do("token", "revoke", "owner")
	pi.Do("token", "revoke", "in")
	before := pi.Owned()
	fmt.Fprintln(stream, 3)
	wires[0].Ask("GET /v1/hook/in?value=-3", "")
	for i, request := range requests {
		wires[i+1].Ask(request[0], request[1])
	}
	login.Ask("POST /v1/page/login", "")
	vouch.Ask("POST /v1/vouch", "")
	woke := time.Now()
	laptop.Signal(syscall.SIGCONT)
	// A vouch is for a host without a leader, so it waits only so long for one.
	if status, content := vouch.Answer(); status != 401 && time.Since(woke) < 5*time.Second {
		t.Errorf("a revoked token's vouch was answered %d: %s", status, content)
	}
	login.Answer()
	stream.Answer()
	for _, w := range wires {
		if status, content := w.Answer(); status == 200 && !strings.Contains(content, `"refused"`) && !strings.Contains(content, `"unknown"`) && !strings.Contains(content, `"error"`) {
			t.Errorf("a revoked token was answered %.200q", content)
		}
	}
	laptop.AwaitUp("pi")
	if after := pi.Owned(); after != before {
		t.Errorf("revoked tokens made\n%s\nof\n%s", after, before)
	}
}

// framesOf opens a stream with a sender for "in". It returns what sends a number there, and the rest of the host's frames.
func framesOf(c Caller) (send func(n int64), rest *bufio.Reader) {
	w := c.Dial().AskForStream()
	rest = bufio.NewReader(w)
	_, err := http.ReadResponse(rest, nil)
	Must(c.T, err)
	var out protocol.Buffer
	out.JSON(protocol.KindCall, 1, protocol.Call{OpenSender: &record.OpenSender{Input: "in", Nonce: 1}})
	Must(c.T, out.Flush(w))
	var reply protocol.Reply
	for reply.Sender == nil {
		frame, err := protocol.ReadFrame(rest)
		if Must(c.T, err); frame.Kind == protocol.KindReply {
			Must(c.T, json.Unmarshal(frame.Payload, &reply))
		}
	}
	out.Bytes(protocol.KindType, 0, []byte(reply.Type))
	return func(n int64) {
		values := encoding.AppendBytes(nil, component.IntType.Append(nil, component.Int(n)))
		batch := record.Send{Sender: reply.Sender.ID, TypeTag: graph.TypeTag(reply.Type), First: uint64(n), Count: 1, Values: values}
		out.Bytes(protocol.KindSend, uint64(n+1), encoding.AppendBytes(nil, batch.Append(nil)))
		Must(c.T, out.Flush(w))
	}, rest
}

// A stream, a link and a join each lead to something else that changes the Body.
func TestWhatWasRevokedOpensNoWayInThroughAMemberThatSlept(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, laptop := WithLaptop(t)
	thief := Issue(t, laptop.Dir, "owner")
	send, frames := framesOf(thief)
	send(1)
	Eventually(t, "the stream works", func() bool { return pi.Traffic().Components["out"].Unacknowledged == 1 })
	invitation := Fetch[api.Invitation](t, "invite", "--dir", laptop.Dir)
	invite, err := api.ParseInvite(invitation.Code)
	Must(t, err)
	private, err := transport.NewPrivateKey()
	Must(t, err)
	certificate, _, err := transport.Certificate(private)
	Must(t, err)
	join, link, stream := Caller{T: t, Host: thief.Host, Certificate: &certificate}.Dial(), thief.Dial(), thief.Dial()

	laptop.Signal(syscall.SIGSTOP)
	pi.AwaitAway("laptop")
	pi.Do("token", "revoke", "owner")
	pi.Do("invite", "revoke", invitation.ID)
	before := pi.Owned()
	send(2)
	join.Ask("POST /v1/join", string(encoding.MustJSON(api.Application{Version: version.Newest, Secret: invite.Secret, Name: "stale"})))
	link.Ask("POST /v1/page/link", "{}")
	stream.AskForStream()
	laptop.Signal(syscall.SIGCONT)

	if status, content := link.Answer(); status == 200 { // the member had not heard yet
		browser := thief
		_, browser.Token, _ = strings.Cut(Decode[api.PageLink](t, content)[0].URLs[0], "#")
		browser.Dial().Ask("POST /v1/page/login", "").Answer()
	}
	if status, content := join.Answer(); status == 200 {
		t.Errorf("a revoked invite was answered %.200q", content)
	}
	// A stream ends once the member has heard, and one that was refused has no frames.
	late := bufio.NewReader(stream)
	response, err := http.ReadResponse(late, nil)
	Must(t, err)
	defer response.Body.Close()
	open := []io.Reader{frames}
	if response.StatusCode == http.StatusSwitchingProtocols {
		open = append(open, late)
	}
	for _, rest := range open {
		if _, err := io.Copy(io.Discard, rest); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error("a revoked token's stream stays open")
		}
	}
	laptop.AwaitUp("pi")
	if after := pi.Owned(); after != before {
		t.Errorf("what was revoked made\n%s\nof\n%s", after, before)
	}
}

func TestARequestThatBeganBeforeItsTokenWasRevokedIsDenied(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	thief, content := Issue(t, dir, "owner"), `{"source": `+Quote(PassOn(9))+`}`
	// The host asks for the content only once it has let the request in.
	w := thief.Dial()
	fmt.Fprintf(w, "POST /v1/deploy HTTP/1.1\r\nHost: body\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", w.Token, len(content))
	w.Answer()
	Succeed(t, "token", "revoke", "owner", "--dir", dir)
	fmt.Fprint(w, content)
	if status, answer := w.Answer(); status != 401 {
		t.Errorf("the deploy was answered %d: %s", status, answer)
	}
}

func TestAnAbandonedRequestDoesNotUndoALaterOne(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, laptop := WithLaptop(t)
	pi.Send("in", "1")
	Issue(t, pi.Dir, "watch")
	requests := changes(Fetch[api.Invitation](t, "invite", "--dir", pi.Dir).ID)
	owner := Issue(t, laptop.Dir, "owner")
	var wires []Wire
	for range requests {
		wires = append(wires, owner.Dial())
	}
	laptop.Signal(syscall.SIGSTOP)
	for i, request := range requests {
		wires[i].Ask(request[0], request[1]).HangUp()
	}
	pi.AwaitAway("laptop")
	pi.Do("set", "limit", "8GiB")
	reader, sender := Start(t, "recv", "out", "--after", "0", "--dir", pi.Dir), Start(t, "send", "in", "--sender", "meter", "--dir", pi.Dir)
	pass := func(n int) {
		fmt.Fprintln(sender.Stdin, n)
		if outcome := sender.Line(); !strings.HasSuffix(outcome, " saved") {
			t.Fatalf("the named sender got %q", outcome)
		}
		reader.LineWith(fmt.Sprint(n))
	}
	pass(100)
	before := pi.Owned()
	laptop.Signal(syscall.SIGCONT)
	for _, w := range wires {
		_, _ = io.Copy(io.Discard, w)
	}
	laptop.AwaitUp("pi")
	if after := pi.Owned(); after != before {
		t.Errorf("abandoned requests made\n%s\nof\n%s", after, before)
	}
	pass(200)
}

func TestAHostThatIsBehindBuildsOnTheBodysPresentState(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, laptop := WithLaptop(t)
	laptop.Deploy(PassOn(2))
	laptop.Do("offer", "--member", "pi", "--add", "sensor")
	laptop.Await("a copy", func(s bodyline.Status) bool { return slices.Contains(s.Standbys, "laptop") })
	owner := Issue(t, laptop.Dir, "owner")
	laptop.Impose("deaf", []string{"*"})
	laptop.Impose("cut", []string{"*"})
	pi.AwaitAway("laptop")
	laptop.Await("no majority", func(s bodyline.Status) bool { return !s.Majority })
	pi.Deploy(PassOn(3))
	pi.Deploy(PassOn(4))
	pi.Do("offer", "--drop", "sensor", "--add", "display")

	laptop.Do("rollback")
	if running := pi.Do("program"); running != PassOn(3) {
		t.Errorf("a rollback from v4 deployed %s", running)
	}
	if offers := laptop.Do("offer", "--member", "pi", "--add", "speaker"); !strings.Contains(offers, "offers storage, display, speaker.") {
		t.Error(offers)
	}
	Expect(t, 0, "another program may have been deployed", "", "program", "--dir", laptop.Dir)

	w := owner.Dial()
	laptop.Signal(syscall.SIGSTOP)
	pi.Do("set", "limit", "8GiB")
	const change = `{"trust_reboots": false}`
	w.Ask("POST /v1/settings", change)
	laptop.Impose("deaf", nil)
	laptop.Impose("cut", nil)
	laptop.Signal(syscall.SIGCONT)
	for status, _ := w.Answer(); status != 200; status, _ = w.Answer() {
		w.Ask("POST /v1/settings", change)
	}
	if settings := Fetch[api.Settings](t, "set", "--dir", pi.Dir); settings.LimitBytes != 8<<30 {
		t.Errorf("setting another put the limit back to %d", settings.LimitBytes)
	}
}

func TestATokenCannotOfferExecAgainAfterAnotherMemberDroppedIt(t *testing.T) {
	t.Parallel()
	pi, laptop := WithLaptop(t)
	laptop.Do("offer", "--add", "exec")
	owner := Issue(t, pi.Dir, "owner")
	owner.Expect("POST /v1/offer", `{"name": "laptop", "offers": ["storage", "exec", "lamp"]}`, 200, "")
	pi.Do("offer", "--member", "laptop", "--drop", "exec")
	owner.Expect("POST /v1/offer", `{"name": "laptop", "offers": ["storage", "exec"]}`, 403, "only the operator of laptop")
}

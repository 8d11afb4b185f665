package api

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/transport"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// switchboard stands for the Body's one address. It passes each connection to the member in target, while open is not locked.
func switchboard(t *testing.T, target *atomic.Pointer[string], open *sync.RWMutex) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Must(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go func() {
				defer near.Close()
				open.RLock()
				far, err := net.Dial("tcp", *target.Load())
				open.RUnlock()
				if err == nil {
					go func() { _, _ = io.Copy(far, near); far.Close() }()
					_, _ = io.Copy(near, far)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func TestAnEventSourceResumesAtAnotherMember(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	if exec.Command("node", "--experimental-eventsource", "-e", "EventSource").Run() != nil {
		t.Skip("this needs node 20.18 or later, for its EventSource")
	}
	a := NewDevice(t, "a").Found("storage")
	b, c := NewDevice(t, "b").Join(a, "storage"), NewDevice(t, "c").Join(a, "storage")
	a.HeldBy("a", "b", "c")
	a.Deploy(TwoApps)
	a.Send("ask", "0")
	viewer := a.Confined("viewer", "--role", "watch", "--output", "told")
	atB := b.Confined("other", "--output", "told").Host.Addrs[0]
	var target atomic.Pointer[string]
	var open sync.RWMutex
	target.Store(&viewer.Host.Addrs[0])

	ctx, cancel := context.WithTimeout(t.Context(), 2*Patience)
	defer cancel()
	node := exec.CommandContext(ctx, "node", "--experimental-eventsource", "../testdata/events.mjs", "https://"+switchboard(t, &target, &open)+"/v1/watch/told?token="+viewer.Token)
	node.Env = append(os.Environ(), "NODE_TLS_REJECT_UNAUTHORIZED=0")
	_, err := node.StdinPipe()
	Must(t, err)
	stdout, err := node.StdoutPipe()
	Must(t, err)
	Must(t, node.Start())
	defer func() { cancel(); _ = node.Wait() }()
	lines := bufio.NewScanner(stdout)
	hear := func(want string) {
		t.Helper()
		for lines.Scan() && lines.Text() == "start" && want != "start" {
		}
		if lines.Text() != want {
			t.Fatalf("the EventSource gave %q, want %q", lines.Text(), want)
		}
	}
	// Values are saved while it has no connection. The first time, it has had none yet.
	lose := func(lost *Device, next *string, first, last int) {
		func() {
			open.Lock()
			defer open.Unlock()
			lost.Kill()
			c.AwaitAway(lost.Name)
			target.Store(next)
			Expect(t, 0, "saved", Numbers(first, last), "send", "ask", "--sender", fmt.Sprint(first), "--timeout", "1m", "--dir", c.Dir)
		}()
		for n := first; n <= last; n++ {
			hear(fmt.Sprint("value ", n))
		}
	}
	hear("start")
	lose(a, &atB, 1, 200)
	a.Run()
	c.AwaitUp("a", "b", "c")
	c.HeldBy("a", "b", "c")
	lose(b, &viewer.Host.Addrs[0], 201, 400)
	c.Do("token", "revoke", "viewer")
	hear("closed")
}

func TestEventsAndTokensInAddresses(t *testing.T) {
	t.Parallel()
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(TwoApps)
	d.Send("ask", "5", "6")
	watch := Issue(t, d.Dir, "watch")
	nobody := Caller{T: t, Host: watch.Host}
	for _, strong := range []Caller{watch, d.Confined("app", "--output", "told")} {
		nobody.Expect("GET /v1/watch/told?count=0&token="+strong.Token, "", 403, "an address may hold only")
	}
	viewer := d.Confined("viewer", "--role", "watch", "--output", "told")
	nobody.Expect("GET /v1/watch/private_out?count=0&token="+viewer.Token, "", 403, "that it names")
	nobody.Expect("GET /v1/status?token="+viewer.Token, "", 401, "denied")

	pinned := transport.ClientConfig(nil, func(key ident.Key) bool { return key == watch.Host.Key })
	events := func(path, lastID string) *http.Response {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+watch.Host.Addrs[0]+path, nil)
		Must(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + watch.Token}, "Accept": {"text/event-stream"}, "Last-Event-Id": {lastID}}
		response, err := (&http.Client{Timeout: Patience, Transport: &http.Transport{TLSClientConfig: pinned}}).Do(request)
		Must(t, err)
		return response
	}
	first := watch.Finish(events("/v1/watch/told?after=0&count=1", ""), 200, `"value":5`)
	id, _, _ := strings.Cut(first[strings.LastIndex(first, "id: ")+4:], "\n")
	watch.Finish(events("/v1/watch/told?after=0&count=1", id), 200, `"value":6`)
	watch.Finish(events("/v1/watch/private_out", id), 410, "another stream")
	watch.Finish(events("/v1/watch/told", "7"), 400, "Last-Event-ID")

	tapping := events("/v1/tap/ask/told?count=1", "")
	d.Send("ask", "7")
	watch.Finish(tapping, 200, "\"value\":7}\n\n")
	watching := events("/v1/watch/told", "")
	d.Host.Stop()
	watch.Finish(watching, 200, "event: problem\ndata: {\"error\":{\"code\":\"unavailable\"")
}

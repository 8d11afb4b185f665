package relay

import (
	"encoding/json"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// accessFile issues a token, and writes it with only the address that choose makes of its host's.
func accessFile(d *Device, choose func(addrs []string) string) string {
	token := Fetch[api.Token](d.T, "token", "issue", "script", "--dir", d.Dir)
	token.Hosts[0].Addrs = []string{choose(token.Hosts[0].Addrs)}
	text, err := json.Marshal(token)
	Must(d.T, err)
	return Write(d.T, "access.json", string(text))
}

// See journal/bugs/example-clients-far-from-home.md, also for the next.
func TestTheExampleClientsGoThroughARelay(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hub := newRelayedHome(t).hub
	hub.Deploy(RelayProgram)
	access := accessFile(hub, func(addrs []string) string { return addrs[slices.IndexFunc(addrs, relay.IsAddr)] })
	for _, program := range []string{"node", "python3"} {
		Script(t, program, ExampleClient(t, program), access, "send", "in", `"`+program+`"`)
	}
	Values(t, hub.Dir, "out", `"node"`, `"python3"`)
}

func TestTheJavaScriptClientFinishesAnUploadThatOutlastsItsPatience(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hub := NewDevice(t, "hub").Found("storage")
	hub.Deploy(RelayProgram)
	// The value has 33 MB as JSON, so the kernel's buffers hide only a few of its 29 s.
	access := accessFile(hub, func(addrs []string) string { return throttled(t, addrs[0]) })
	Script(t, "node", "--input-type=module", "--eval", strings.NewReplacer("CLIENT", ExampleClient(t, "node"), "ACCESS", access).Replace(`
		import { readFileSync } from "node:fs";
		import { Body } from "CLIENT";
		await new Body(JSON.parse(readFileSync("ACCESS", "utf8"))).sendJSON("in", [JSON.stringify("\x01".repeat(5_500_000))]);`))
}

// throttled returns an address that leads to another at up to 1.15 MB a second.
func throttled(t *testing.T, to string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Must(t, err)
	t.Cleanup(func() { listener.Close() })
	pass := func(near, far net.Conn) {
		defer far.Close()
		go func() {
			_, _ = io.Copy(near, far)
			near.Close()
		}()
		for range time.Tick(100 * time.Millisecond) {
			if _, err := io.CopyN(far, near, 115_000); err != nil {
				return
			}
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", to); err == nil {
				go pass(near, far)
			}
		}
	}()
	return listener.Addr().String()
}

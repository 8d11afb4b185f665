package api

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// accessTo issues a token, and lists some hosts ahead of the Body's own.
func accessTo(t *testing.T, dir string, ahead ...api.Contact) string {
	token := Fetch[api.Token](t, "token", "issue", "script", "--role", "use", "--dir", dir)
	token.Hosts = append(ahead, token.Hosts...)
	text, err := json.Marshal(token)
	Must(t, err)
	return Write(t, "access.json", string(text))
}

func TestTheExampleClientsMoveOnFromAnyOneMember(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	// A host of another Body denies the token, as a member does that has yet to hear of it.
	stranger, _ := Alone(t)
	access := accessTo(t, dir, Fetch[api.Token](t, "token", "issue", "other", "--dir", stranger).Hosts...)
	for i, program := range []string{"python3", "node"} {
		Script(t, program, ExampleClient(t, program), access, "send", "numbers", fmt.Sprint(i+1))
		CheckSum(t, Decode[bodyline.Delivery](t, Script(t, program, ExampleClient(t, program), access, "watch", "screen", "1"))[0], 1)
	}
	ReceiveSums(t, dir, 1, 2)
	Succeed(t, "token", "revoke", "script", "--dir", dir)
	for program := range ExampleClients {
		out, err := exec.CommandContext(t.Context(), program, ExampleClient(t, program), access, "watch", "screen").CombinedOutput()
		if err == nil || !strings.Contains(string(out), "revoked") {
			t.Errorf("with a revoked token, %s gave %v: %s", program, err, out)
		}
	}
}

func TestTheJavaScriptClientMovesOnWithManyCallsAtOnce(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	// This member lets both calls fail together, as a sleeping one does.
	sleeper, err := net.Listen("tcp", "127.0.0.1:0")
	Must(t, err)
	defer sleeper.Close()
	go func() {
		for first, err := sleeper.Accept(); err == nil; first, err = sleeper.Accept() {
			if second, err := sleeper.Accept(); err == nil {
				second.Close()
			}
			first.Close()
		}
	}()
	Script(t, "node", "--input-type=module", "-e", fmt.Sprintf(`
		import { readFileSync } from "node:fs";
		import { Body } from %q;
		const access = JSON.parse(readFileSync(%q));
		access.hosts[1].addrs.length = 1;
		const body = new Body(access, %d);
		await Promise.all([body.send("numbers", 1), body.send("numbers", 1)]);`,
		ExampleClient(t, "node"), accessTo(t, dir, api.Contact{Addrs: []string{sleeper.Addr().String()}}), Patience/2/time.Millisecond))
	if in := Fetch[api.Values](t, "show", "numbers", "--dir", dir).Components[0].Flow; in.In+in.Waiting != 2 {
		t.Errorf("the input has had %+v", in)
	}
}

func TestTheExampleClientsChangeNoValue(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const record = `{"n":9007199254740993,"text":"\" 9007199254740993 \\","x":1e+300}`
	for program := range ExampleClients {
		dir, _ := Alone(t)
		Redeploy(t, dir, "input \"in\" { type = { n = int, text = string, x = float } }\noutput \"out\" { from = in }")
		access, linked := accessTo(t, dir), filepath.Join(t.TempDir(), ExampleClients[program])
		Must(t, os.Symlink(ExampleClient(t, program), linked))
		Script(t, program, linked, access, "send", "in", record, strings.Replace(record, "993,", "993.0,\n", 1))
		deliveries := Decode[bodyline.Delivery](t, Script(t, program, linked, access, "watch", "out", "2"))
		if len(deliveries) != 2 {
			t.Fatalf("%s gave %d values", program, len(deliveries))
		}
		for _, d := range deliveries {
			if got, _ := json.Marshal(d.Value); string(got) != record {
				t.Errorf("%s gave %s", program, got)
			}
		}
	}
}

func TestThePythonClientSendsMoreThanASocketHolds(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	Redeploy(t, dir, `input "in" { type = string }`)
	Script(t, "python3", "-c", fmt.Sprintf(`import bodyline, json; bodyline.Body(json.load(open(%q))).send("in", *["x" * 30] * 600_000)`, accessTo(t, dir)))
	if in := Fetch[api.Values](t, "show", "in", "--dir", dir).Components[0].Flow; in.In+in.Waiting != 600_000 {
		t.Errorf("the input has had %+v", in)
	}
}

func TestAHookTokenComesWithAHintThatWorks(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	dir, _ := Alone(t)
	issued := Attempt(t, "", "token", "issue", "numbers", "--role", "hook", "--dir", dir)
	_, hint, _ := strings.Cut(issued.Stderr, "\n")
	Script(t, "sh", "-c", "BODYLINE_TOKEN="+strings.TrimSpace(issued.Stdout)+"\n"+strings.Replace(hint, "JSON", "1 --fail --noproxy '*'", 1))
	ReceiveSums(t, dir, 1, 1)
}

package api

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestTheExampleClientsOutliveTheirMember(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for program, script := range map[string]string{"python3": "bodyline.py", "node": "bodyline.mjs"} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			k := Up(t, t.TempDir(), Sums)
			first, last := k.Hosts[0], k.Hosts[len(k.Hosts)-1]
			Await(t, last.Dir, "a settled Body", Settled)
			issued := Succeed(t, "token", "issue", "script", "--role", "use", "--json", "--dir", last.Dir)
			run := func(access string, args ...string) (string, error) {
				args = append([]string{filepath.Join("../../examples/clients", script), Write(t, "access.json", access)}, args...)
				out, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput()
				return string(out), err
			}
			if out, err := run(issued, "send", "numbers", "1", "2"); err != nil {
				t.Fatal(out, err)
			}
			k.Signal(syscall.SIGKILL, first.Name)
			if out, err := run(issued, "send", "numbers", "3"); err != nil {
				t.Fatal(out, err)
			}
			out, err := run(issued, "watch", "screen", "3")
			deliveries := Decode[bodyline.Delivery](t, out)
			if err != nil || len(deliveries) != 3 {
				t.Fatal(out, err)
			}
			for i, d := range deliveries {
				CheckSum(t, d, i+1)
			}
			if out, err := run(issued, "send", "numbers", `"four"`); err == nil || !strings.Contains(out, "expected int") {
				t.Errorf("a wrong value gave %v: %s", err, out)
			}
		})
	}
}

func TestWebhooksAndPagesFromElsewhere(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, plain := filepath.Join(t.TempDir(), "host"), VacantAddr(t)
	Succeed(t, "init", "--dir", dir, "--offer", "storage,sensor,display", "--listen", "127.0.0.1:0")
	Start(t, "run", "--dir", dir, "--webhooks", plain, "--json", "--tethered").Line()
	Succeed(t, "deploy", Sums, "--dir", dir)
	token := func(name, role string) string {
		return Fetch[struct{ Token string }](t, "token", "issue", name, "--role", role, "--dir", dir).Token
	}
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	call := func(want int, method, url, content string) http.Header {
		t.Helper()
		request, err := http.NewRequest(method, url, strings.NewReader(content))
		Must(t, err)
		request.Header.Set("Origin", "https://elsewhere.example")
		response, err := web.Do(request)
		Must(t, err)
		if response.Body.Close(); response.StatusCode != want {
			t.Errorf("%s %s gave %s, not %d", method, url, response.Status, want)
		}
		return response.Header
	}
	secure := "https://" + Await(t, dir, "a settled Body", Settled).Members[0].Addrs[0]
	narrow := token("numbers", "hook")
	hook := "/v1/hook/numbers?token=" + narrow
	for _, args := range [][]string{{"status"}, {"recv", "screen"}, {"send", "numbers"}, {"tap", "numbers", "checked"}} {
		Expect(t, 1, "role is hook", "9", append(args, "--addr", strings.TrimPrefix(secure, "https://"), "--token", narrow)...)
	}
	call(200, "GET", "http://"+plain+hook+"&value=1", "")
	call(200, "POST", "http://"+plain+hook, "\n 2 \n")
	call(400, "GET", "http://"+plain+hook+"&text=three", "")
	call(400, "GET", "http://"+plain+hook, "")
	call(400, "POST", "http://"+plain+hook, "21,5")
	call(400, "POST", "http://"+plain+hook, "7\n8\n")
	call(400, "GET", "http://"+plain+hook+"&value=7&value=8", "")
	call(400, "GET", "http://"+plain+hook+"&value=7&text=8", "")
	call(400, "HEAD", "http://"+plain+hook+"&value=9", "")
	call(401, "GET", "http://"+plain+"/v1/hook/numbers?value=9", "")
	for _, role := range []string{"owner", "use", "watch", "hook"} {
		call(403, "GET", fmt.Sprintf("http://%s/v1/hook/numbers?value=9&token=%s", plain, token("other-"+role, role)), "")
	}
	call(404, "GET", "http://"+plain+"/v1/status", "")
	call(200, "GET", secure+hook+"&value=3", "")
	ReceiveSums(t, dir, 1, 3)
	// A sender gives up on 4xx, so a sound value that the Body cannot take now must not get one.
	Succeed(t, "deploy", Write(t, "pile.hcl", Read(t, Sums)+Frames), "--dir", dir)
	Succeed(t, "set", "limit", "1MiB", "--dir", dir)
	Await(t, dir, "a full Body", func(bodyline.Status) bool { return Attempt(t, Frame(1), "send", "frames", "--dir", dir).Status != 0 })
	call(503, "GET", "http://"+plain+"/v1/hook/frames?text=ring&token="+token("frames", "hook"), "")

	allowed := call(204, "OPTIONS", secure+"/v1/send/numbers", "")
	if allowed.Get("Access-Control-Allow-Origin") != "*" || allowed.Get("Access-Control-Allow-Credentials") != "" {
		t.Errorf("a preflight gave %v", allowed)
	}
	if own := call(401, "GET", secure+"/v1/host/bodies", ""); own.Get("Access-Control-Allow-Origin") != "" {
		t.Error("other pages may read the host's own routes")
	}
}

func TestABodyWhoseAddressesAllChangedResumesOnceOneHostIsTold(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	k := Up(t, t.TempDir(), Sums, "--hosts", "3")
	home := k.Hosts[0].Dir
	Await(t, home, "a settled Body", Settled)
	SendNumbers(t, home, 1, 5)
	k.Stop()
	addrs := map[string]string{}
	for _, h := range k.Hosts {
		addrs[h.Name] = VacantAddr(t)
		Start(t, "run", "--dir", h.Dir, "--listen", addrs[h.Name], "--mdns=false", "--json", "--tethered").Line()
	}
	Await(t, home, "the remedy", func(s bodyline.Status) bool {
		return !s.Majority && strings.Contains(s.Advice, "bodyline locate") && strings.Contains(s.Members[1].Problem, "refused")
	})
	Expect(t, 0, "Tried "+k.Hosts[1].Name+" at 127.0.0.1:", "", "status", "--dir", home)
	Expect(t, 1, "no Body of this host", "", "locate", "nobody", "127.0.0.1:1", "--dir", home)
	for _, h := range k.Hosts[1:] {
		Succeed(t, "locate", h.Name, addrs[h.Name], "--dir", home)
	}
	Await(t, k.Hosts[2].Dir, "a settled Body", Settled)
	SendNumbers(t, home, 6, 10)
	ReceiveSums(t, home, 1, 10)
}

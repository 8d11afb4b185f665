package coop

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/client/ashost"
	"github.com/hearthnet/bodyline/internal/client/coop"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var coopBodies = flag.Int("coop-bodies", 12, "how many Bodies TestCoop looks after; it logs each command's time")

// foundMany puts Body i on four hosts running, from host i on, and names it home-i.
func foundMany(t *testing.T, dirs []string, bodies int) {
	var founding errgroup.Group
	founding.SetLimit(16)
	enrolment := func(h int) api.Enrolment {
		return api.Enrolment{Name: filepath.Base(dirs[h%len(dirs)]), Offers: []string{"storage", "sensor", "display"}}
	}
	var hosts []*client.Client
	var doors []func(body string) *client.Client
	for _, dir := range dirs {
		identity, err := hostdir.Require(dir)
		Must(t, err)
		door := func(body string) *client.Client {
			return ashost.Connect(identity, body)
		}
		hosts, doors = append(hosts, door("")), append(doors, door)
	}
	for i := range bodies {
		founding.Go(func() error {
			made, err := hosts[i%len(dirs)].Found(t.Context(), enrolment(i))
			if err != nil {
				return err
			}
			owner := doors[i%len(dirs)](made.Body)
			_, err = owner.Label(t.Context(), map[string]string{"name": fmt.Sprintf("home-%04d", i), "half": fmt.Sprint(i % 2)})
			for h := i + 1; h < i+4 && err == nil; h++ {
				var invite *api.Invitation
				if invite, err = owner.Invite(t.Context(), 0); err == nil {
					joiner := enrolment(h)
					joiner.Code = invite.Code
					_, err = hosts[h%len(dirs)].Join(t.Context(), joiner)
				}
			}
			return err
		})
	}
	Must(t, founding.Wait())
}

func TestCoop(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	n, root := *coopBodies, t.TempDir()
	var dirs []string
	var hosts []*Process
	for i := range 1 + max(8, n/15) {
		dirs = append(dirs, filepath.Join(root, fmt.Sprint("h", i)))
		hosts = append(hosts, Start(t, "run", "--dir", dirs[i], "--listen", "127.0.0.1:0", "--json", "--tethered"))
		hosts[i].Line()
	}
	spare, dirs := dirs[len(dirs)-1], dirs[:len(dirs)-1]
	foundMany(t, dirs, n)

	operator := filepath.Join(root, "operator")
	run := func(status int, saying string, args ...string) string {
		t.Helper()
		began := time.Now()
		out := Expect(t, status, saying, "", append([]string{"coop", "--operator", operator, "--json"}, args...)...)
		if args[0] != "admit" {
			t.Logf("%.40s: %v", strings.Join(args, " "), time.Since(began).Round(time.Millisecond))
		}
		return out
	}
	count := func(out string, outcome coop.Outcome) int {
		return strings.Count(out, fmt.Sprintf(`"outcome":%q`, outcome))
	}
	key := Decode[struct{ Key string }](t, run(0, "", "init"))[0].Key
	first := Decode[struct{ Addr, Key string }](t, run(0, "", "admit", key, "--dir", dirs[0], "--body", "home-0000"))[0]
	run(0, `"bodies":1}`, "add", first.Addr, first.Key)
	for _, dir := range dirs {
		run(0, "", "admit", key, "--all", "--dir", dir)
	}
	if listed := Decode[coop.Body](t, run(0, "", "list")); len(listed) != n || listed[1].Name() != "home-0001" || len(listed[1].Versions) != 4 {
		t.Fatalf("the list has %d Bodies: %+v", len(listed), listed[:2])
	}

	// A program that no host can run gets no further than the first wave, however often it is tried.
	bad := Write(t, "bad.hcl", strings.Replace(Read(t, Sums), `"display"`, `"lasers"`, 1))
	for _, want := range []int{2, 0} {
		if out := run(1, "is in trouble", "deploy", bad, "--all", "--first", "2", "--soak", "1s"); count(out, coop.Done) != want {
			t.Fatalf("%d Bodies got it, not %d", count(out, coop.Done), want)
		}
	}
	exporter := Start(t, "coop", "metrics", "--operator", operator, "--listen", "127.0.0.1:0", "--json")
	began := time.Now()
	response, err := http.Get("http://" + Decode[struct{ Listen string }](t, exporter.Line())[0].Listen + "/metrics")
	Must(t, err)
	scraped, _ := io.ReadAll(response.Body)
	response.Body.Close()
	t.Logf("a scrape: %v", time.Since(began).Round(time.Millisecond))
	for _, want := range []string{`healthy\{body="\w+",name="home-0001"\} 0`, `healthy\{body="\w+",name="home-0002"\} 1`} {
		if !regexp.MustCompile(want).Match(scraped) {
			t.Errorf("the metrics lack %s", want)
		}
	}
	exporter.Stop()
	half := run(0, "", "deploy", Sums, "--select", "half=1", "--despite-trouble", "--soak", "1s")
	rest := run(0, "", "deploy", Sums, "--all", "--despite-trouble", "--soak", "1s")
	if count(half, coop.Done) != n/2 || count(rest, coop.Unchanged) != n/2 || count(rest, coop.Done) != n-n/2 {
		t.Fatalf("the rollouts gave\n%s\n%s", half, rest)
	}
	Expect(t, 0, "saved", Numbers(1, 5), "send", "numbers", "--dir", dirs[1], "--body", "home-0000")

	// The host that admitted the operator is stolen, and another breaks.
	Succeed(t, "token", "issue", "thief", "--dir", dirs[0], "--body", "home-0000")
	run(0, "home-0000", "revoke", "h0")
	if tokens := Succeed(t, "token", "list", "--dir", dirs[1], "--body", "home-0000"); strings.Contains(tokens, "thief") || !strings.Contains(tokens, "operator") {
		t.Errorf("the tokens left are %s", tokens)
	}
	invitees := map[string]bool{}
	for _, b := range Decode[coop.Body](t, run(1, "unconfirmed", "list")) {
		for _, m := range b.Members {
			invitees[m.Name] = true
		}
	}
	for name := range invitees {
		run(0, "home-", "keep", name)
	}
	Succeed(t, "token", "issue", "finder", "--dir", dirs[1], "--body", "home-0000")
	Must(t, hosts[1].Cmd.Process.Signal(syscall.SIGKILL))
	run(0, "home-0000", "replace", "h1", "fresh", "--keep-tokens=false", "--dir", spare)
	if tokens := Succeed(t, "token", "list", "--dir", spare, "--body", "home-0000"); strings.Contains(tokens, "finder") {
		t.Errorf("a replaced host's token is left in %s", tokens)
	}
	for _, b := range Decode[coop.Body](t, run(0, "", "list")) {
		for _, m := range b.Members {
			if m.Name == "h0" || m.Name == "h1" {
				t.Errorf("%s still has %s", b.Name(), m.Name)
			}
		}
	}
	for i, d := range Decode[bodyline.Delivery](t, Succeed(t, "recv", "screen", "--count", "5", "--json", "--dir", spare, "--body", "home-0000")) {
		CheckSum(t, d, i+1)
	}

	for _, h := range hosts[2:6] {
		Must(t, h.Cmd.Process.Signal(syscall.SIGKILL))
		h.Wait()
	}
	if out := run(1, "1 unreached", "deploy", Sums, "--select", "name=home-0002"); count(out, coop.Unreached) != 1 {
		t.Errorf("a Body with no host gave %s", out)
	}
}

func TestAddingAHostGivesTheTrueCauseOfAFailure(t *testing.T) {
	t.Parallel()
	pi, operator := NewDevice(t, "pi").Found("storage"), filepath.Join(t.TempDir(), "operator")
	host := Issue(t, pi.Dir, "watch").Host
	Succeed(t, "coop", "--operator", operator, "init")
	add := func(key, saying string) {
		t.Helper()
		Expect(t, 1, saying, "", "coop", "--operator", operator, "add", host.Addrs[0], key)
	}
	add(host.Key.String(), "has no Body that admits this operator")
	add(ident.Key{1}.String(), "key")
	pi.Host.Stop()
	add(host.Key.String(), "connection refused")
}

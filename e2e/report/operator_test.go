package report

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/prometheus/common/expfmt"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// scrape parses a host's metrics as Prometheus would. A series' key is its name and the values of its labels.
func scrape(t testing.TB, dir string) map[string]float64 {
	t.Helper()
	text := Succeed(t, "metrics", "--dir", dir)
	if problems, err := promlint.New(strings.NewReader(text)).Lint(); len(problems) > 0 || err != nil {
		t.Fatalf("promtool would say: %v %v", problems, err)
	}
	families, err := new(expfmt.TextParser).TextToMetricFamilies(strings.NewReader(text))
	Must(t, err)
	values := map[string]float64{}
	for name, family := range families {
		if len(family.Metric) != 1 && name != "bodyline_trouble" {
			t.Fatalf("%s has %d series", name, len(family.Metric))
		}
		for _, series := range family.Metric {
			key := name
			for _, label := range series.Label {
				key += " " + label.GetValue()
			}
			values[key] = series.GetGauge().GetValue() + series.GetCounter().GetValue()
		}
	}
	return values
}

func TestTroubledBodiesAreCountedAndListed(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	k := Up(t, t.TempDir(), Sums, "--hosts", "3")
	dir := k.Dir("host1")
	c := Issue(t, dir, "owner")
	AwaitHealth(t, dir, 0, "2 of 2 connected")
	few := scrape(t, dir)
	for range 5 {
		Succeed(t, "init", "--another", "--dir", dir, "--name", "alone")
	}
	Eventually(t, "six Bodies", func() bool { return scrape(t, dir)["bodyline_bodies_fragile"] == 5 })
	if many := scrape(t, dir); len(many) != len(few) || many["bodyline_bodies"] != 6 || many["bodyline_store_syncs_total"] <= few["bodyline_store_syncs_total"] {
		t.Errorf("with one Body: %v\nwith six: %v", few, many)
	}

	k.Signal(syscall.SIGKILL, "host2")
	AwaitHealth(t, dir, 1, "1 refused: it needs display, and the leader has no answer from host2")
	Eventually(t, "the metrics name the Body", func() bool { return scrape(t, dir)["bodyline_trouble "+k.Body+" refused sums"] == 1 })
	// The leader's plan can come before this host's own connection closes.
	Eventually(t, "the metrics miss the peer", func() bool { return scrape(t, dir)["bodyline_peers_up"] == 1 })
	if m := scrape(t, dir); m["bodyline_bodies_with_refusals"] != 1 || m["bodyline_components_refused"] != 1 || m["bodyline_peers_up"] != 1 {
		t.Errorf("with a refusal: %v", m)
	}
	k.Signal(syscall.SIGKILL, "host3")
	AwaitHealth(t, dir, 1, "bring back host2 or host3")
	survey := Decode[api.Survey](t, Expect(t, 1, "1 of 6 Bodies", "", "health", "--json", "--dir", dir))[0]
	if len(survey.Troubled) != 1 || survey.Troubled[0].Body != k.Body || survey.Troubled[0].Majority || scrape(t, dir)["bodyline_bodies_without_majority"] != 1 {
		t.Errorf("without a majority: %+v", survey)
	}
	// Restarting this host would not help, so it is not called unhealthy.
	c.Expect("GET /healthz", "", 200, "true")
	Expect(t, 1, "", "", "health", "--dir", k.Dir("host2"))

	RunHost(t, k.Dir("host2"))
	RunHost(t, k.Dir("host3"))
	AwaitHealth(t, dir, 0, "0 need attention")
}

func TestMetricsTakeTheirOwnToken(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	owner := Issue(t, dir, "owner")
	newToken := func() Caller {
		return Caller{T: t, Host: owner.Host, Token: strings.TrimSpace(Succeed(t, "metrics", "--new-token", "--dir", dir))}
	}
	nobody := Caller{T: t, Host: owner.Host}
	nobody.Expect("GET /metrics", "", 401, "denied")
	replaced, scraper := newToken(), newToken()
	for _, route := range []string{"GET /metrics", "GET /v1/host/health"} {
		for _, c := range []Caller{nobody, owner, replaced} {
			c.Expect(route, "", 401, "denied")
		}
		scraper.Expect(route, "", 200, "healthy")
	}
	for _, route := range []string{"GET /v1/status", "GET /v1/page/pulse", "GET /v1/host/secrets"} {
		scraper.Expect(route, "", 401, "denied")
	}
	addr := Await(t, dir, "a status", Settled).Members[0].Addrs[0]
	Expect(t, 0, "0 need attention", "", "health", "--addr", addr, "--token", scraper.Token)
	Expect(t, 0, "bodyline_healthy 1", "", "metrics", "--addr", addr, "--token", scraper.Token)
	Succeed(t, "metrics", "--revoke-token", "--dir", dir)
	scraper.Expect("GET /metrics", "", 401, "denied")
}

func TestABrokenDiskIsNotHealthy(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	conditions := Write(t, "conditions.json", "{}")
	dir, running := Alone(t, "env", host.ConditionsVariable+"="+conditions)
	c := Issue(t, dir, "watch")
	for _, fault := range []string{`{"disk_stalled":true}`, `{"disk_full":true}`} {
		for _, step := range []struct {
			conditions string
			status     int
		}{{fault, 503}, {"{}", 200}} {
			Must(t, os.WriteFile(conditions, []byte(step.conditions), 0o600))
			Must(t, running.Cmd.Process.Signal(syscall.SIGUSR1))
			Eventually(t, "health follow "+step.conditions+" of "+fault, func() bool {
				Attempt(t, "1\n", "send", "numbers", "--timeout", "200ms", "--dir", dir) // An idle host writes nothing.
				response := c.Open("GET /healthz", "")
				defer response.Body.Close()
				return response.StatusCode == step.status
			})
		}
	}
}

func TestARollingRestartLosesNothing(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	k := Up(t, t.TempDir(), Sums)
	send := Start(t, "send", "numbers", "--dir", k.Root)
	stop, total := make(chan struct{}), make(chan int)
	go func() {
		for n := 1; ; n++ {
			_, _ = send.Stdin.Write([]byte(Numbers(n, n))) // A failure shows as missing sums.
			select {
			case <-stop:
				total <- n
				return
			case <-time.After(2 * time.Millisecond):
			}
		}
	}()
	send.Line()
	for _, h := range k.Hosts {
		k.Signal(syscall.SIGTERM, h.Name)
		Eventually(t, h.Name+" stop", func() bool { return !host.Running(h.Dir) })
		RunHost(t, h.Dir)
		Await(t, h.Dir, "a full Body", func(s bodyline.Status) bool {
			return s.Settled && s.Survives == 1 && !slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return !m.Up })
		})
		AwaitHealth(t, h.Dir, 0, "healthy")
	}
	close(stop)
	sent := <-total
	Must(t, send.Stdin.Close())
	if send.Wait() != 0 {
		t.Fatal("not every value was saved")
	}
	ReceiveSums(t, k.Root, 1, sent)
}

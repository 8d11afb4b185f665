package report

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// showsEverywhere waits for status, health and the metrics of every host to have a trouble.
func showsEverywhere(k *Cluster, kind record.TroubleKind, count float64, saying string) {
	k.T.Helper()
	for _, h := range k.Hosts {
		status := Await(k.T, h.Dir, saying, func(s bodyline.Status) bool {
			return slices.ContainsFunc(s.Troubles, func(t bodyline.Trouble) bool { return t.Kind == kind && strings.Contains(t.Summary, saying) })
		})
		Expect(k.T, 0, saying, "", "status", "--dir", h.Dir)
		Expect(k.T, 1, saying, "", "health", "--dir", h.Dir)
		series := fmt.Sprint("bodyline_trouble ", k.Body, " ", kind, " ", status.Program)
		Eventually(k.T, series, func() bool { return scrape(k.T, h.Dir)[series] == count })
	}
}

func healthyEverywhere(k *Cluster) {
	k.T.Helper()
	for _, h := range k.Hosts {
		AwaitHealth(k.T, h.Dir, 0, "0 need attention")
	}
}

func TestStuckAndDoubtfulActionsShowUntilTheyAreSettled(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	done := make(chan string, 10)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch text, _ := io.ReadAll(r.Body); string(text) {
		case "2":
			w.WriteHeader(http.StatusTooManyRequests)
		case "4":
			w.WriteHeader(http.StatusInternalServerError)
		default:
			done <- string(text)
		}
	}))
	defer server.Close()
	k := Up(t, t.TempDir(), Write(t, "bell.hcl", fmt.Sprintf(`
name = "bell"
input "numbers" { type = int }
http "bell" {
  from = numbers
  url  = %q
}`, server.URL)))
	dir := k.Dir("host5")
	b.Open(Link(t, dir))
	SendNumbers(t, dir, 1, 3)
	showsEverywhere(k, record.Stuck, 1, "bell is stuck on value 2, and later values wait")
	b.Sees("#verdict.bad", "1 effect is stuck")
	b.Sees("#attention", "429")
	b.Sees(".chip.troubled[title=bell] .backlog", "2 waiting")
	b.Look("stuck")

	Expect(t, 0, "Dismissed 0", "", "dismiss", "--dir", dir)
	Expect(t, 1, "no such value", "", "settle", "bell", "3", "drop", "--dir", dir)
	Expect(t, 1, "still trying", "", "settle", "bell", "2", "retry", "--dir", dir)
	Succeed(t, "settle", "bell", "2", "drop", "--dir", dir)
	Succeed(t, "health", "--dir", dir)
	Eventually(t, "the later value go out", func() bool { return len(done) == 2 })
	if got := <-done + <-done; got != "13" {
		t.Errorf("the server took %s", got)
	}
	b.Sees("#verdict.good", "Everything is running")

	SendNumbers(t, dir, 4, 4)
	showsEverywhere(k, record.InDoubt, 1, "bell may or may not have acted on 1 value")
	b.Sees("#verdict.warn", "1 action is in doubt")
	Expect(t, 0, "Dismissed 0", "", "dismiss", "--dir", dir)
	Expect(t, 1, "may or may not", "", "health", "--dir", dir)
	Succeed(t, "settle", "bell", "4", "done", "--dir", dir)
	healthyEverywhere(k)
}

func TestFailedValuesShowUntilTheyAreDismissed(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	k := Up(t, t.TempDir(), Sums)
	dir := k.Dir("host1")
	SendNumbers(t, dir, 1, 1)
	for range 10 {
		Expect(t, 0, "saved", strings.Repeat("0\n", 10_005), "send", "numbers", "--dir", dir)
	}
	showsEverywhere(k, record.Failed, 100_050, "checked failed on 100,050 values, most recently")
	Expect(t, 0, "Nothing is lost", "", "losses", "--dir", dir)
	Expect(t, 1, "an age such as 24h", "", "set", "errors-keep", "0", "--dir", dir)
	Expect(t, 0, "100000", "", "set", "errors-keep", "100000", "--dir", dir)
	showsEverywhere(k, record.Dropped, 50, "dropped 50 failed values")
	Expect(t, 0, "50 failed values", "", "losses", "--dir", dir)
	b.Open(Link(t, dir))
	b.Sees("#verdict.warn", "100,050 values have failed")
	b.Click(".chip.troubled[title=checked]")
	b.Sees("#detail", "Handled1Failed100,050")
	b.Look("failed")

	// Another leader has them too, and so does a holder that is left alone.
	status := Await(t, dir, "a plan", Settled)
	survivors := slices.DeleteFunc(slices.Clone(status.Holders), func(name string) bool { return name == status.Leader })
	dir = k.Dir(survivors[0])
	k.Signal(syscall.SIGKILL, status.Leader)
	Await(t, dir, "another leader's list", func(s bodyline.Status) bool {
		return s.Majority && s.Leader != status.Leader && slices.ContainsFunc(s.Troubles, func(t bodyline.Trouble) bool { return t.Count == 100_050 })
	})
	k.Signal(syscall.SIGKILL, survivors[1])
	Await(t, dir, "no majority", func(s bodyline.Status) bool { return s.Leader == "" })
	Expect(t, 1, "failed on 100,050", "", "health", "--dir", dir)
	RunHost(t, k.Dir(status.Leader))
	RunHost(t, k.Dir(survivors[1]))
	Await(t, dir, "a majority", Settled)

	Issue(t, dir, "use").Expect("POST /v1/dismiss", "", 403, "forbidden")
	Expect(t, 0, "checked failed on 100,050", "", "dismiss", "--dir", dir)
	healthyEverywhere(k)
	Expect(t, 0, "Nothing is lost", "", "losses", "--dir", dir)
}

func TestALargeFailedValueIsKeptWhole(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	source := `input "texts" { type = string }` + "\n"
	for i := range 3 {
		source += fmt.Sprintf("map \"number%d\" {\n  from = texts\n  to = div(1, length(value) * 0)\n}\n", i)
	}
	dir := Up(t, t.TempDir(), Write(t, "large.hcl", source), "--hosts", "3").Dir("host2")
	sizes := []int{2 << 20, 15 << 20}
	if testkit.Short() {
		sizes = sizes[:1] // the race detector makes a reader of 60 MiB of JSON too slow
	}
	for _, size := range sizes {
		text := Quote(strings.Repeat("x", size))
		Expect(t, 0, "saved", text, "send", "texts", "--dir", dir)
		failures := Decode[record.Failure](t, Succeed(t, "recv", "errors", "--count", "3", "--dir", dir))
		for _, failure := range failures {
			if string(failure.Value) != text || failure.Packed != nil {
				t.Errorf("%s: %q has %d of the value's %d bytes", failure.Component, failure.Cause, len(failure.Value), len(text))
			}
		}
	}
}

func TestAFullBodySaysSo(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	k := Up(t, t.TempDir(), Write(t, "heap.hcl", `
name = "heap"
input "texts" { type = string }
output "heap" { from = texts }`), "--hosts", "3")
	dir := k.Dir("host3")
	Succeed(t, "set", "limit", "1MiB", "--dir", dir)
	Expect(t, 0, "saved", Quote(strings.Repeat("x", 2<<20)), "send", "texts", "--dir", dir)
	showsEverywhere(k, record.AtLimit, 1, "new values for texts are refused: the Body is at its limit of 1 MiB")
	b.Open(Link(t, dir))
	b.Sees("#verdict.bad", "The Body is full")
	Succeed(t, "recv", "heap", "--count", "1", "--dir", dir)
	healthyEverywhere(k)
	b.Sees("#verdict.good", "Everything is running")
}

func TestPossibleLossesTakeOneLineAndNoHistory(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	source := func(every string) string {
		var text strings.Builder
		for i := range 25 {
			fmt.Fprintf(&text, "sensor \"s%d\" {\n  every = %q\n  simulate = n\n}\n", i, every)
		}
		return Write(t, "sensors.hcl", text.String())
	}
	dir, running := Alone(t)
	Succeed(t, "deploy", "--dir", dir, source("1h"))
	Must(t, running.Cmd.Process.Kill())
	running.Wait()
	RunHost(t, dir)
	Await(t, dir, "a plan", Settled)
	Succeed(t, "deploy", "--dir", dir, source("2h"))
	Eventually(t, "the edited sources count their readings", func() bool {
		return len(Fetch[bodyline.Losses](t, "losses", "--dir", dir).Cleared) == 25
	})
	if text := Expect(t, 0, "25 times", "", "losses", "--dir", dir); strings.Count(text, "\n") != 1 {
		t.Errorf("losses says:\n%s", text)
	}
	if text := Succeed(t, "losses", "--all", "--dir", dir); strings.Count(text, "possible") != 25 {
		t.Errorf("losses --all says:\n%s", text)
	}
	if slices.ContainsFunc(Fetch[bodyline.History](t, "history", "--dir", dir).Records, func(r bodyline.Record) bool { return r.Kind == "loss" }) {
		t.Error("the history has records of losses")
	}
	Succeed(t, "health", "--dir", dir)
	Succeed(t, "dismiss", "--dir", dir)
	Expect(t, 0, "Nothing is lost", "", "losses", "--dir", dir)
}

func TestARemovedMemberKeepsItsNameAndIsNoPeer(t *testing.T) {
	t.Parallel()
	k := Up(t, t.TempDir(), Sums)
	gone := Await(t, k.Dir("host1"), "a plan", Settled).Placement["screen"]
	dir := k.Dir(map[bool]string{true: "host2", false: "host1"}[gone == "host1"])
	SendNumbers(t, dir, 1, 1)
	Eventually(t, "the sum", func() bool { return Fetch[bodyline.Traffic](t, "traffic", "--dir", dir).Components["screen"].Out == 1 })
	Succeed(t, "remove", gone, "--shrink", "--dir", dir)
	k.Signal(syscall.SIGKILL, gone)
	Eventually(t, "three peers", func() bool {
		return strings.Contains(Attempt(t, "", "health", "--dir", dir).Stdout, "3 of 3 connected")
	})
	if d := Fetch[bodyline.Delivery](t, "recv", "screen", "--count", "1", "--dir", dir); d.Host != gone {
		t.Errorf("the delivery is from %q, want %s", d.Host, gone)
	}
}

func TestTheDemoPrintsFrost(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	Succeed(t, "deploy", "../../internal/cli/demo.hcl", "--dir", dir)
	Expect(t, 0, "saved", `{"room":"porch","tenths":-55}`, "send", "readings", "--dir", dir)
	Expect(t, 0, "porch averages -5.5 °C", "", "recv", "screen", "--count", "1", "--dir", dir)
}

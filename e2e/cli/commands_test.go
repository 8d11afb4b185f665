package cli

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestMistakesChangeNothing(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "host")
	bad := Write(t, "bad.hcl", "input \"a\" {\n  type = integer\n}\n")
	for _, c := range []struct {
		status int
		saying string
		args   []string
	}{
		{2, "unknown command", []string{"stauts"}},
		{2, "unknown flag", []string{"init", "--ofer", "storage"}},
		{2, "usage: bodyline send INPUT", []string{"send"}},
		{2, "--timeout", []string{"send", "a", "--timeout", "0"}},
		{2, "takes one of", []string{"token", "mint"}},
		{2, "cannot listen", []string{"init", "--listen", "7447"}},
		{2, "no invite code", []string{"join", "hello"}},
		{2, "cut short", []string{"join", "bli1_AAAAAAAAAA"}},
		{2, "from 1 to 16", []string{"up", "--hosts", "17"}},
		{2, "bad.hcl:2:10", []string{"check", bad}},
		{2, "bad.hcl:2:10", []string{"deploy", bad}},
		{2, "bad.hcl:2:10", []string{"up", bad}},
		{2, "no such file", []string{"check", "absent.hcl"}},
		{2, "no token", []string{"status", "--addr", "127.0.0.1:1", "--token", "x"}},
		{1, "not a host's folder", []string{"run"}},
		{1, "not a host's folder", []string{"status"}},
		{1, "not a Bodyline backup", []string{"recover", bad}},
	} {
		Expect(t, c.status, c.saying, "", append(c.args, "--dir", dir)...)
		if _, err := os.Stat(dir); err == nil {
			t.Fatalf("%v made the folder", c.args)
		}
	}
}

func TestCheckAndFormat(t *testing.T) {
	t.Parallel()
	tidy := Read(t, Sums)
	path := Write(t, "untidy.hcl", strings.ReplaceAll(tidy, "  ", " "))
	Expect(t, 0, "4 components", "", "check", Write(t, "windows.hcl", "\ufeff"+strings.ReplaceAll(tidy, "\n", "\r\n")))
	Expect(t, 1, "not tidy", "", "fmt", "--check", path)
	Succeed(t, "fmt", path)
	if got := Read(t, path); got != tidy {
		t.Errorf("fmt wrote:\n%s", got)
	}
	Expect(t, 0, "bodyline", "", "completion", "bash")
}

func TestANamedSenderIsNotToldThatOtherLinesAreSaved(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	send := func(lines string) string {
		var fates []byte
		for _, o := range Decode[bodyline.Outcome](t, Expect(t, 1, "", lines, "send", "numbers", "--dir", dir, "--sender", "file", "--json")) {
			fates = append(fates, o.Outcome[0])
		}
		return string(fates)
	}
	for _, run := range []struct {
		lines, fates string
	}{
		{"1\n{\n2\n3\n4\n5\n6\n", "srsssss"},
		{"100\n", "u"},
		{"1\n{\n2\n3\n40\n5\n6\n7\n", "srssuuur"},
		{"1\n{\n{\n", "sru"},
		{"1\n9\n2\n3\n4\n", "slssu"},
		{"1\n{\n2\n3\n4\n5\n6\n7\n", "srssssss"},
	} {
		if fates := send(run.lines); fates != run.fates {
			t.Errorf("%q gave %s, want %s", run.lines, fates, run.fates)
		}
	}
	ReceiveSums(t, dir, 1, 7)

	retyped := Write(t, "retyped.hcl", `input "numbers" { type = float }`)
	Succeed(t, "deploy", retyped, "--dir", dir, "--yes")
	for lines, want := range map[string]string{"1\n{\n2\n3\n4\n5\n6\n70\n8\n": "srssuuuur", "1\n{\n2\n3\n4\n5\n6\n7\n": "srssssss"} {
		if fates := send(lines); fates != want {
			t.Errorf("after a change of type, %q gave %s", lines, fates)
		}
	}
}

func TestSendAndReceive(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	Expect(t, 1, "it has numbers", "1\n", "send", "numbres", "--dir", dir)
	Expect(t, 1, "it has screen", "", "recv", "scren", "--dir", dir)
	Expect(t, 1, "does not read from", "", "tap", "numbers", "screen", "--dir", dir)

	lines := "\ufeff1\r\n\r\n\"two\"\n2\n{\n" + strings.Repeat("9", 33<<20) + "\n3"
	var fates []bodyline.Fate
	var places []uint64
	for _, o := range Decode[bodyline.Outcome](t, Expect(t, 1, "16 MiB", lines, "send", "numbers", "--dir", dir, "--json")) {
		fates, places = append(fates, o.Outcome), append(places, o.N)
	}
	if !slices.Equal(fates, []bodyline.Fate{"saved", "refused", "saved", "refused", "refused", "saved"}) || !slices.Equal(places, []uint64{1, 3, 4, 5, 6, 7}) {
		t.Fatalf("lines %v were %v", places, fates)
	}
	for _, last := range []int{5, 5, 9} {
		Expect(t, 0, "saved", Numbers(4, last), "send", "numbers", "--dir", dir, "--sender", "meter")
	}
	Expect(t, 0, "already saved 1 line,", "4\n", "send", "numbers", "--dir", dir, "--sender", "meter")
	ReceiveSums(t, dir, 1, 2)
	ReceiveSums(t, dir, 3, 4)
	Expect(t, 0, "28\n", "", "recv", "screen", "--dir", dir, "--after", "6", "--count", "1")

	first := Start(t, "recv", "screen", "--dir", dir)
	first.LineWith("45")
	second := Start(t, "recv", "screen", "--dir", dir)
	if first.Wait() != 1 {
		t.Error("the first recv did not fail when the second took over")
	}
	SendNumbers(t, dir, 10, 10)
	second.LineWith("55")
	if second.Stop() != 0 {
		t.Error("recv failed at SIGTERM")
	}

	SendNumbers(t, dir, 0, 0)
	Expect(t, 0, `"component":"checked"`, "", "recv", "errors", "--dir", dir, "--count", "1")

	tap := Start(t, "tap", "checked", "total", "--dir", dir, "--count", "1", "--json")
	for len(tap.Lines) == 0 && !tap.HasEnded() {
		SendNumbers(t, dir, 7, 7)
	}
	if d := Decode[bodyline.Delivery](t, tap.Line())[0]; d.Seq <= 10 || string(d.Value) != "7" || d.Connection != "checked->total" {
		t.Errorf("tapped %+v", d)
	}
}

func TestReportsAndSettings(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, host := Alone(t)
	SendNumbers(t, dir, 1, 3)
	Expect(t, 0, "add 2 more members", "", "status", "--dir", dir)
	Expect(t, 0, "its host offers storage", "", "plan", "--dir", dir)
	Expect(t, 0, "Nothing is lost", "", "losses", "--dir", dir)
	Expect(t, 0, "numbers", "", "__complete", "send", "--dir", dir, "")
	if traffic := Fetch[bodyline.Traffic](t, "traffic", "--dir", dir); traffic.Components["numbers"].In != 3 {
		t.Errorf("traffic is %+v", traffic)
	}
	if history := Fetch[bodyline.History](t, "history", "--dir", dir); !history.Verified || history.Records[0].Hash != history.Body {
		t.Errorf("history is %+v", history)
	}
	Expect(t, 0, "8.0 GiB", "", "set", "limit", "8GiB", "--dir", dir)
	Expect(t, 2, "not \"lots\"", "", "set", "limit", "lots", "--dir", dir)
	Expect(t, 1, "no such value in doubt", "", "settle", "screen", "1", "done", "--dir", dir)
	Expect(t, 1, "", "", "vouch", "--dir", dir)

	Expect(t, 0, "one offers storage, sensor.", "", "offer", "--drop", "display", "--dir", dir)
	Await(t, dir, "the screen refused", func(s bodyline.Status) bool { return s.Refused["screen"] != "" })

	Expect(t, 0, "Stored", "hunter2\r\n", "secret", "set", "mqtt", "--dir", dir)
	if got := Succeed(t, "secret", "list", "--dir", dir); got != "mqtt\n" {
		t.Errorf("the secrets are %q", got)
	}
	offered := t.TempDir()
	Expect(t, 0, offered, "", "folder", "add", offered, "--dir", dir)
	Expect(t, 0, `"folders":[]`, "", "folder", "remove", offered, "--dir", dir, "--json")

	Expect(t, 1, "already belongs to Body", "", "init", "--dir", dir)
	second := Fetch[bodyline.Membership](t, "init", "--another", "--dir", dir, "--name", "one")
	Expect(t, 1, "--body", "", "status", "--dir", dir)
	Expect(t, 0, second.Body, "", "status", "--dir", dir, "--body", second.Body[:8], "--json")
	if host.Stop() != 0 {
		t.Error("run failed at SIGTERM")
	}
	Expect(t, 1, "is `bodyline run` running?", "", "status", "--dir", dir, "--body", second.Body)
}

func TestDeployAsksBeforeItDiscards(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	SendNumbers(t, dir, 1, 3)
	Expect(t, 0, "checked", "", "deploy", Write(t, "edited.hcl", strings.Replace(Read(t, Sums), "0 * div(1, value)", "0", 1)), "--dir", dir)
	SendNumbers(t, dir, 4, 4)
	ReceiveSums(t, dir, 1, 4)

	renamed := Write(t, "renamed.hcl", strings.ReplaceAll(Read(t, Sums), "total", "sum"))
	Expect(t, 0, "total, which DISCARDS", "", "deploy", renamed, "--dir", dir, "--dry-run")
	Expect(t, 1, "--discard total", "y\n", "deploy", renamed, "--dir", dir)
	SendNumbers(t, dir, 5, 5)
	ReceiveSums(t, dir, 5, 5)
	Succeed(t, "deploy", renamed, "--dir", dir, "--discard", "total")
	SendNumbers(t, dir, 6, 6)
	if got := Succeed(t, "recv", "screen", "--dir", dir, "--count", "1"); got != "6\n" {
		t.Errorf("after the state was discarded, the sum is %q", got)
	}
}

func TestJoiningAndRemoval(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	one, _ := Alone(t)
	two, three := filepath.Join(t.TempDir(), "two"), filepath.Join(t.TempDir(), "three")
	invite := func(args ...string) string {
		return strings.TrimSpace(Succeed(t, append([]string{"invite", "--dir", one}, args...)...))
	}
	code := invite()
	Expect(t, 1, "already named", "", "join", code, "--dir", two, "--name", "one", "--listen", "127.0.0.1:0")
	Succeed(t, "join", code, "--dir", two, "--name", "two")
	RunHost(t, two)

	Start(t, "run", "--dir", three, "--listen", "127.0.0.1:0", "--tethered").Line()
	Expect(t, 1, "used, expired", "", "join", code, "--dir", three, "--name", "three")
	Expect(t, 1, "used, expired", "", "join", invite("--ttl", "1ns"), "--dir", three, "--name", "three")
	Succeed(t, "join", invite(), "--dir", three, "--name", "three", "--offer", "storage, display")
	Await(t, one, "three holders", func(s bodyline.Status) bool { return s.Settled && len(s.Holders) == 3 })

	recv := Start(t, "recv", "screen", "--dir", three)
	SendNumbers(t, three, 1, 1)
	recv.Line()
	Expect(t, 1, "--shrink", "", "remove", "three", "--dir", one)
	Succeed(t, "remove", "three", "--dir", one, "--shrink")
	if status := Fetch[bodyline.Status](t, "status", "--dir", one); len(status.Members) != 2 {
		t.Errorf("after the removal: %+v", status.Members)
	}
	if recv.Wait() != 1 {
		t.Error("the removed member's recv did not fail")
	}
	Expect(t, 1, "", "2\n", "send", "numbers", "--dir", three)
	SendNumbers(t, two, 2, 2)
}

func TestTheLargestValuePassesAndALargerOneIsRefused(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	Succeed(t, "deploy", Write(t, "texts.hcl", "input \"in\" { type = string }\noutput \"out\" { from = in }\n"), "--dir", dir, "--yes")
	text := func(size int) string { return `"` + strings.Repeat("x", size) + "\"\n" }
	largest := text(16 << 20)
	Expect(t, 1, "1 refused: a value may be at most 16 MiB\n2 saved\n3 saved\n", text(16<<20+1)+largest+text(1),
		"send", "in", "--timeout", Patience.String(), "--dir", dir)
	if got := Succeed(t, "recv", "out", "--dir", dir, "--count", "2"); got != largest+text(1) {
		t.Fatalf("received %d bytes", len(got))
	}
}

package cli

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestShowTakesAnyKey(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy("input \"in\" { type = string }\nfold \"f\" {\n from = in\n key = value\n start = 41\n next = state + 1\n}\noutput \"out\" { from = f }")
	for _, key := range []string{"/home/temp", "a//b", ".", "..", "a/../b", "50% ?#"} {
		pi.Send("in", strconv.Quote(key))
		pi.Do("recv", "out", "--count", "1")
		if shown := pi.Do("show", "f", key); !strings.Contains(shown, "42") {
			t.Errorf("key %q: %s", key, shown)
		}
	}
}

func TestAProgramGoesToAFileAsItWasWritten(t *testing.T) {
	t.Parallel()
	const source = "input \"in\" { type = int }\nmap \"m\" {\n from = in\n to = <<EOT\nשלום\u200f\nEOT\n}\n"
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(source)
	file, err := os.Create(filepath.Join(t.TempDir(), "program.hcl"))
	Must(t, err)
	defer file.Close()
	cmd := Command(t, "program", "--dir", pi.Dir)
	cmd.Stdout = file
	if Must(t, cmd.Run()); Read(t, file.Name()) != source {
		t.Errorf("the file has %q", Read(t, file.Name()))
	}
	if piped := Attempt(t, "", "program", "--dir", pi.Dir); strings.Contains(piped.Stdout, "\u200f") || !strings.Contains(piped.Stderr, "escaped") {
		t.Errorf("a pipe got %+v", piped)
	}
}

func TestAWebhookTakesAFileWithAByteOrderMark(t *testing.T) {
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(PassOn(1))
	if status, content := HookAt(pi).Dial().Ask("POST /v1/hook/in", "\ufeff1\r\n").Answer(); status != 200 {
		t.Errorf("answered %d: %s", status, content)
	}
}

func TestADurationLeavesTheZeroTimeAsItIs(t *testing.T) {
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(`input "in" { type = time }
		map "m" {
		  from = in
		  to   = "${value + "1h"} ${year(duration("1h") + value)} ${year(value - duration("1h"))} ${value + "1h" < now}"
		}
		output "out" { from = m }`)
	pi.Send("in", `"0001-01-01T00:00:00Z"`, `"2020-01-01T00:00:00Z"`)
	Values(t, pi.Dir, "out", `"0001-01-01T00:00:00Z 1 1 true"`, `"2020-01-01T01:00:00Z 2020 2019 true"`)
}

func TestTheZeroTimeIsInTheYearOne(t *testing.T) {
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy("input \"in\" { type = time }\nmap \"m\" {\n from = in\n to = \"${year(value)} ${date(value)} ${unix(value)} ${formattime(\"2006\", value)}\"\n}\noutput \"out\" { from = m }")
	pi.Send("in", `"0001-01-01T00:00:00Z"`)
	if got := pi.Do("recv", "out", "--count", "1"); !strings.Contains(got, `"1 0001-01-01 -62135596800 0001"`) {
		t.Error(got)
	}
}

package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

func TestRecvAcknowledgesOnlyWhatItsCommandHasHandled(t *testing.T) {
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(PassOn(1))
	pi.Send("in", "10", "20", "30", "40")
	const script = `read value; [ $value != 30 ] && echo $BODYLINE_SEQ:$value`
	got := Attempt(t, "", "recv", "out", "--dir", pi.Dir, "--", "sh", "-c", script)
	if got.Status != 1 || got.Stdout != "1:10\n2:20\n" || !strings.Contains(got.Stderr, "failed on value 3") {
		t.Errorf("recv gave %+v", got)
	}
	Expect(t, 0, `"seq":3`, "", "recv", "out", "--json", "--count", "1", "--dir", pi.Dir, "--", "cat")
	if got := Attempt(t, "", "recv", "out", "--dir", pi.Dir, "--", "no-such-command"); got.Status == 0 || !strings.Contains(got.Stderr, "not found") {
		t.Errorf("recv with an unknown command gave %+v", got)
	}
	Values(t, pi.Dir, "out", "40")
}

func TestAckLetsValuesGoAndLeavesTheReaderInPlace(t *testing.T) {
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(PassOn(1))
	pi.Send("in", "10", "20")
	Expect(t, 1, "has had a reader", "", "ack", "out", "1", "--dir", pi.Dir)
	reader := Start(t, "recv", "out", "--after", "0", "--dir", pi.Dir)
	reader.LineWith("20")
	pi.Do("ack", "out", "1")
	Expect(t, 1, "cannot acknowledge", "", "ack", "out", "3", "--dir", pi.Dir)
	pi.Send("in", "30")
	reader.LineWith("30")
	reader.Stop()
	Values(t, pi.Dir, "out", "20", "30")
}

func TestRecvKeepsWhatItCouldNotSyncToItsFile(t *testing.T) {
	t.Parallel()
	// A process's own name is a regular file that takes writes, but cannot be synced.
	const unsyncable = "/proc/self/comm"
	if _, err := os.Stat(unsyncable); err != nil {
		t.Skip("this needs Linux's /proc:", err)
	}
	pi := NewDevice(t, "pi").Found("storage")
	recvInto := func(path string) string {
		recv := Command(t, "recv", "out", "--count", "1", "--dir", pi.Dir)
		recv.Path, recv.Args = "/bin/sh", append([]string{"sh", "-c", `exec "$@" >"$0"`, path}, recv.Args...)
		complaint, _ := recv.CombinedOutput()
		return string(complaint)
	}
	pi.Deploy(PassOn(1))
	pi.Send("in", "1", "2", "3")
	if complaint := recvInto(unsyncable); !strings.Contains(complaint, "may not be on the disk") {
		t.Errorf("recv into a file that cannot be synced said %q", complaint)
	}
	sound := filepath.Join(t.TempDir(), "values")
	if complaint := recvInto(sound); complaint != "" || Read(t, sound) != "1\n" {
		t.Fatalf("the next recv wrote %q, and said %q", Read(t, sound), complaint)
	}
	Values(t, pi.Dir, "out", "2", "3")
}

func TestAReadersNumberSkipsNothingOfAnOutputThatWasRemovedAndBroughtBack(t *testing.T) {
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(PassOn(1))
	pi.Send("in", "1", "2")
	Values(t, pi.Dir, "out", "1", "2")
	pi.Deploy(`input "in" { type = int }`)
	pi.Do("rollback")
	pi.Send("in", "101", "102", "103")
	for i, d := range Decode[bodyline.Delivery](t, pi.Do("recv", "out", "--json", "--after", "2", "--count", "3")) {
		if d.Missed != 0 || d.Seq != uint64(3+i) || string(d.Value) != fmt.Sprint(101+i) {
			t.Errorf("delivery %d is number %d, %s, with %d missed", i, d.Seq, d.Value, d.Missed)
		}
	}
	Values(t, pi.Dir, "out", "101", "102", "103") // Printing them after a number has acknowledged none.
}

func TestARecvThatIsKilledRepeatsOnlyTheCommandUnderWay(t *testing.T) {
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(PassOn(1))
	pi.Send("in", "1", "2", "3", "4")
	Attempt(t, "", "recv", "out", "--dir", pi.Dir, "--", "sh", "-c", `[ $BODYLINE_SEQ != 3 ] || kill -9 $PPID`)
	Values(t, pi.Dir, "out", "3", "4")
}

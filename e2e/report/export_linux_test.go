package report

import (
	"bufio"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// breaksOff reads a history value by value, does something after the first, and checks how the answer ends.
func breaksOff(t *testing.T, d *Device, meanwhile func(), saying string) {
	client, err := bodyline.Connect(bodyline.Options{Dir: d.Dir})
	Must(t, err)
	defer client.Close()
	parts := 0
	for _, err = range client.QueryAll(t.Context(), bodyline.Query{History: "kept", Limit: 1}, Patience) {
		if parts++; parts == 1 {
			Must(t, err)
			meanwhile()
		}
	}
	if err == nil || !strings.Contains(err.Error(), saying) {
		t.Errorf("the answer ended after %d parts, with %v", parts, err)
	}
}

// journal/bugs/history-answers-look-whole.md
func TestAnExportFailsIfItsRestIsDroppedMeanwhile(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d, fill := withHistory(NewDevice(t, "pi"), "1MiB")
	fill(3, "")
	breaksOff(t, d, func() { fill(5, "still kept") }, "dropped")
}

func TestAnExportFailsIfItsRestIsStale(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a, fill := withHistory(NewDevice(t, "a"), "1MiB")
	b, c := NewDevice(t, "b").Join(a, "storage"), NewDevice(t, "c").Join(a, "storage")
	a.HeldBy("a", "b", "c")
	fill(2, "")
	breaksOff(t, a, func() {
		b.Kill()
		c.Kill()
		a.Await("no majority", func(s bodyline.Status) bool { return !s.Majority })
	}, "no majority")
}

func TestADownloadBreaksIfItsRestIsDroppedMeanwhile(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d, fill := withHistory(NewDevice(t, "pi"), "32MiB")
	fill(50, "") // more than a connection's buffers take
	download := Issue(t, d.Dir, "watch").Open("GET /v1/query/kept?format=csv&limit=1", "")
	defer download.Body.Close()
	d.Do("deploy", Write(t, "small.hcl", "input \"in\" { type = string }\nhistory \"kept\" {\n from = in\n quota = \"1MiB\"\n}\n"), "--discard", "kept")
	Eventually(t, "the old values gone", func() bool { return d.Traffic().Components["kept"].StateBytes <= 1<<20 })
	if n, err := io.Copy(io.Discard, download.Body); err == nil {
		t.Errorf("%d bytes passed for the whole", n)
	}
}

func TestCSVCannotCommandATerminal(t *testing.T) {
	t.Parallel()
	d, _ := withHistory(NewDevice(t, "pi"), "1MiB")
	d.Send("in", `"\u001b[2J!"`)
	Eventually(t, "the value kept", func() bool { return d.Traffic().Components["kept"].In == 1 })
	screen, query := testkit.NewPort(t), Command(t, "query", "kept", "--csv", "--dir", d.Dir)
	terminal, err := os.OpenFile(screen.Path, os.O_WRONLY|syscall.O_NOCTTY, 0)
	Must(t, err)
	defer terminal.Close()
	query.Stdout = terminal
	Must(t, query.Run())
	if text, err := bufio.NewReader(screen.File).ReadString('!'); err != nil || !strings.HasSuffix(text, `\u001b[2J!`) {
		t.Errorf("the terminal got %q, %v", text, err)
	}
}

// An answer has the age of its question, for the sake of expiry. That is not its time.
func TestAHistoryDatesAnAnswerByWhenItCame(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d := NewDevice(t, "pi").Found("storage,exec")
	d.Deploy(`
input "in" { type = int }
exec "look" {
  from    = in
  command = ["sh", "-c", "sleep 1.5; echo 2"]
  payload = int
  emit    = value
}
history "asked" { from = in }
history "answered" { from = look }`)
	d.Send("in", "1")
	Eventually(t, "the answer kept", func() bool { return d.Traffic().Components["answered"].In == 1 })
	asked, answered := Decode[bodyline.Point](t, d.Do("query", "asked", "--json")), Decode[bodyline.Point](t, d.Do("query", "answered", "--json"))
	if took := answered[0].Time.Sub(asked[0].Time); took.Seconds() < 1 {
		t.Errorf("the answer is kept %v after its question", took)
	}
}

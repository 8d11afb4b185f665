package main

import (
	"bufio"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// breaksOff reads a history value by value, does something after the first, and checks how the answer ends.
func breaksOff(t *testing.T, d *device, meanwhile func(), saying string) {
	client, err := bodyline.Connect(bodyline.Options{Dir: d.dir})
	must(t, err)
	defer client.Close()
	parts := 0
	for _, err = range client.QueryAll(t.Context(), bodyline.Query{History: "kept", Limit: 1}, patience) {
		if parts++; parts == 1 {
			must(t, err)
			meanwhile()
		}
	}
	if err == nil || !strings.Contains(err.Error(), saying) {
		t.Errorf("the answer ended after %d parts, with %v", parts, err)
	}
}

// journal/bugs/history-answers-look-whole.md
func TestAnExportFailsIfItsRestIsDroppedMeanwhile(t *testing.T) {
	t.Parallel()
	d, fill := withHistory(newDevice(t, "pi"), "1MiB")
	fill(3, "")
	breaksOff(t, d, func() { fill(5, "still kept") }, "dropped")
}

func TestAnExportFailsIfItsRestIsStale(t *testing.T) {
	t.Parallel()
	a, fill := withHistory(newDevice(t, "a"), "1MiB")
	b, c := newDevice(t, "b").join(a, "storage"), newDevice(t, "c").join(a, "storage")
	a.heldBy("a", "b", "c")
	fill(2, "")
	breaksOff(t, a, func() {
		b.kill()
		c.kill()
		a.await("no majority", func(s bodyline.Status) bool { return !s.Majority })
	}, "no majority")
}

func TestADownloadBreaksIfItsRestIsDroppedMeanwhile(t *testing.T) {
	t.Parallel()
	d, fill := withHistory(newDevice(t, "pi"), "32MiB")
	fill(50, "") // more than a connection's buffers take
	download := issue(t, d.dir, "watch").open("GET /v1/query/kept?format=csv&limit=1", "")
	defer download.Body.Close()
	d.do("deploy", write(t, "small.hcl", "input \"in\" { type = string }\nhistory \"kept\" {\n from = in\n quota = \"1MiB\"\n}\n"), "--discard", "kept")
	eventually(t, "the old values gone", func() bool { return d.traffic().Components["kept"].StateBytes <= 1<<20 })
	if n, err := io.Copy(io.Discard, download.Body); err == nil {
		t.Errorf("%d bytes passed for the whole", n)
	}
}

func TestCSVCannotCommandATerminal(t *testing.T) {
	t.Parallel()
	d, _ := withHistory(newDevice(t, "pi"), "1MiB")
	d.send("in", `"\u001b[2J!"`)
	eventually(t, "the value kept", func() bool { return d.traffic().Components["kept"].In == 1 })
	screen, query := testkit.NewPort(t), command(t, "query", "kept", "--csv", "--dir", d.dir)
	terminal, err := os.OpenFile(screen.Path, os.O_WRONLY|syscall.O_NOCTTY, 0)
	must(t, err)
	defer terminal.Close()
	query.Stdout = terminal
	must(t, query.Run())
	if text, err := bufio.NewReader(screen.File).ReadString('!'); err != nil || !strings.HasSuffix(text, `\u001b[2J!`) {
		t.Errorf("the terminal got %q, %v", text, err)
	}
}

// An answer has the age of its question, for the sake of expiry. That is not its time.
func TestAHistoryDatesAnAnswerByWhenItCame(t *testing.T) {
	t.Parallel()
	d := newDevice(t, "pi").found("storage,exec")
	d.deploy(`
input "in" { type = int }
exec "look" {
  from    = in
  command = ["sh", "-c", "sleep 1.5; echo 2"]
  payload = int
  emit    = value
}
history "asked" { from = in }
history "answered" { from = look }`)
	d.send("in", "1")
	eventually(t, "the answer kept", func() bool { return d.traffic().Components["answered"].In == 1 })
	asked, answered := decode[bodyline.Point](t, d.do("query", "asked", "--json")), decode[bodyline.Point](t, d.do("query", "answered", "--json"))
	if took := answered[0].Time.Sub(asked[0].Time); took.Seconds() < 1 {
		t.Errorf("the answer is kept %v after its question", took)
	}
}

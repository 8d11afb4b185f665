package api

import (
	"path/filepath"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// takenName has a watcher see three values of screen, and then another output, with so many, take the name.
func takenName(t *testing.T, sent int) (d *Device, stream string) {
	const inputs = "input \"a\" { type = int }\ninput \"b\" { type = int }\n"
	d = NewDevice(t, "pi").Found("storage")
	d.Deploy(inputs + "output \"screen\" { from = a }\noutput \"next\" { from = b }")
	Expect(t, 0, "saved", Numbers(1, 3), "send", "a", "--dir", d.Dir)
	Expect(t, 0, "saved", Numbers(1, sent), "send", "b", "--dir", d.Dir)
	stream = Fetch[bodyline.Delivery](t, watchAfter(d, "0")...).Stream
	Values(t, d.Dir, "screen", "1", "2", "3")
	d.Deploy(inputs + "output \"next\" { from = b }")
	d.Deploy(inputs + "output \"screen\" {\nfrom = b\nrenamed_from = \"next\"\n}")
	return d, stream
}

func watchAfter(d *Device, seq string, more ...string) []string {
	return append([]string{"recv", "screen", "--watch", "--after", seq, "--count", "1", "--dir", d.Dir}, more...)
}

func TestAWatcherCannotResumePastAnOutputsEnd(t *testing.T) {
	t.Parallel()
	d, _ := takenName(t, 1)
	Expect(t, 1, "another stream", "", watchAfter(d, "3")...)
	Expect(t, 1, "has had only", "", watchAfter(d, "3", "--stream", Fetch[bodyline.Delivery](t, watchAfter(d, "0")...).Stream)...)
}

func TestAWatcherCannotResumeWithAnotherOutputsNumber(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d, old := takenName(t, 5)
	Expect(t, 1, "another stream", "", watchAfter(d, "3")...)
	watcher, present := Issue(t, d.Dir, "watch"), Fetch[bodyline.Delivery](t, watchAfter(d, "0")...).Stream
	watcher.Expect("GET /v1/watch/screen?after=3&count=1&stream="+present, "", 200, `"seq":4`)
	d.Do("recv", "screen", "--after", "0", "--count", "0")
	Expect(t, 1, "another stream", "", watchAfter(d, "3", "--stream", old)...)
	watcher.Expect("GET /v1/watch/screen?after=3&count=1&stream="+old, "", 410, "another stream")
}

func TestABareNumberIsStillRefusedOnceAReaderHasResumed(t *testing.T) {
	t.Parallel()
	d, _ := takenName(t, 5)
	d.Do("recv", "screen", "--after", "0", "--count", "0")
	Expect(t, 1, "another stream", "", watchAfter(d, "3")...)
}

func TestAWatchersNumberFromBeforeARecoveryIsRefused(t *testing.T) {
	t.Parallel()
	old, heir := NewDevice(t, "old").Found("storage"), NewDevice(t, "heir")
	old.Deploy("input \"in\" { type = int }\noutput \"screen\" { from = in }")
	old.Send("in", "1", "2")
	backup := filepath.Join(t.TempDir(), "backup")
	old.Do("backup", backup)
	old.Send("in", "3")
	stream := Fetch[bodyline.Delivery](t, watchAfter(old, "0")...).Stream
	old.Host.Stop()

	heir.Do("recover", backup, "--name", heir.Name, "--offer", "storage", "--listen", heir.Listen)
	heir.Run().Send("in", "103", "104")
	heir.Do("recv", "screen", "--after", "2", "--count", "0")
	Expect(t, 1, "another stream", "", watchAfter(heir, "3")...)
	Expect(t, 1, "another stream", "", watchAfter(heir, "3", "--stream", stream)...)
	Expect(t, 1, "another stream", "", "tap", "in", "screen", "--after", "3", "--count", "0", "--dir", heir.Dir)
}

package main

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/lab"
)

var releases = flag.String("releases", "", "write testdata/formats/holders with these binaries of formats 1 and 2, separated by a comma")

const holderArchives = "testdata/formats/holders"

// household has state on each holder, a timer, large values, and a command that is in doubt about 3.
var household = `input "numbers" { type = int }
exec "act" {
  from    = numbers
  command = ["sh", "-c", "test $1 != 3 || sleep 9; printf $1", "script"]
  args    = ["${value}"]
  timeout = "3s"
}
output "acted" { from = act }
` + heldBack + frames + counters

// counters counts the numbers on each holder.
var counters = onEach(`
fold "count_%[1]s" {
  from  = numbers
  needs = ["%[1]s"]
  start = 0
  next  = state + 1
}
output "counted_%[1]s" { from = count_%[1]s }
`)

var holderNames = []string{"a", "b", "c"}

func onEach(format string) (text string) {
	for _, name := range holderNames {
		text += fmt.Sprintf(format, name)
	}
	return text
}

func sendFile(d *device, last int) {
	d.t.Helper()
	expect(d.t, 0, "saved", numbers(1, last), "send", "numbers", "--sender", "file", "--dir", d.dir)
}

func receiveCounts(d *device, first, last int) {
	d.t.Helper()
	for _, name := range holderNames {
		values(d.t, d.dir, "counted_"+name, strings.Fields(numbers(first, last))...)
	}
}

// copied returns the holders of an archive, at new addresses and not yet running.
func copied(t *testing.T, archive string) (root string, holders []*device) {
	root = unpack(t, filepath.Join(holderArchives, archive+".zip"))
	for _, name := range holderNames {
		holders = append(holders, &device{t: t, name: name, dir: filepath.Join(root, name), listen: vacantAddr(t)})
	}
	return root, holders
}

// vouchForCopy runs a holder that has been copied, and so needs the owner's word.
func (d *device) vouchForCopy() {
	d.t.Helper()
	d.run("--listen", d.listen, "--mdns=false").await("doubt about the copy", func(s bodyline.Status) bool { return s.Vouchable })
	d.do("vouch")
}

// reopen runs the holders of an archive.
func reopen(t *testing.T, archive string) (root string, holders []*device) {
	root, holders = copied(t, archive)
	for _, d := range holders {
		d.vouchForCopy()
	}
	return root, holders
}

func introduce(holders ...*device) {
	for i, d := range holders {
		for _, other := range holders[i+1:] {
			d.do("locate", other.name, other.listen)
		}
	}
}

func whole(s bodyline.Status) bool { return s.Settled && s.Survives == 1 }

// handLeadTo leaves one holder with the longest log, by a plan that the third misses.
func handLeadTo(heir *device, holders []*device) {
	others := slices.DeleteFunc(slices.Clone(holders), func(d *device) bool { return d == heir })
	others[0].host.stop()
	heir.do("label", "heir="+heir.name)
	others[1].kill()
	others[0].run("--mdns=false")
	heir.await("the lead", func(s bodyline.Status) bool { return s.Majority && s.Leader == heir.name })
	others[1].run("--mdns=false")
}

// The released versions wrote these, with each holder's checkpoint at another place, and were killed.
// In "split", format 2 has run on the folders of format 1, which left two holders rejecting every step.
func TestHoldersOfEveryReleaseAgreeAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	for archive, sent := range map[string]int{"1": 20, "2": 20, "split": 25} {
		t.Run(archive, func(t *testing.T) {
			t.Parallel()
			root, holders := reopen(t, archive)
			introduce(holders...)
			a := holders[0]
			for _, d := range holders {
				d.await("three sound holders", whole)
			}
			if said := attempt(t, "", "health", "--dir", a.dir).stdout; strings.Contains(said, "differed before the upgrade") != (archive == "split") {
				t.Errorf("health says:\n%s", said)
			}
			receiveCounts(a, 6, sent)
			for _, heir := range holders {
				handLeadTo(heir, holders)
				sent++
				sendFile(heir, sent)
				receiveCounts(heir, sent, sent)
				values(t, heir.dir, "acted", actedUpTo(heir == a, sent)...)
				heir.await("three sound holders", whole)
			}
			receiveWhatWasLeft(a)

			heir := newDevice(t, "heir")
			heir.do("recover", filepath.Join(root, "backup"), "--offer", "storage,a,b,c", "--listen", heir.listen)
			sendFile(heir.run(), 30)
			receiveCounts(heir, 6, 30)
			receiveFrames(t, heir.dir, 2)
		})
	}
}

// The power goes while the folders are first opened, and then again and again while the holders compare and change their rules.
func TestHoldersAgreeAfterPowerCutsDuringTheUpgrade(t *testing.T) {
	t.Parallel()
	for archive, sent := range map[string]int{"1": 20, "2": 20, "split": 25} {
		t.Run(archive, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(archive[0]), 1))
			pause := func(most time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(most)))) }
			_, holders := copied(t, archive)
			for _, d := range holders {
				launchers.Store(d.dir, []string{"env", "BODYLINE_CONDITIONS=" + lab.ConditionsFile(d.dir), os.Args[0]})
				d.conditions = map[string]any{"link": "20ms"} // which draws the upgrade out
				d.onBoard("")
				d.host = start(t, "run", "--dir", d.dir, "--tethered", "--listen", d.listen, "--mdns=false")
				pause(80 * time.Millisecond)
				d.kill()
				d.onBoard("").vouchForCopy()
			}
			for most := 50 * time.Millisecond; most < time.Second; most += most / 2 {
				introduce(holders...)
				time.Sleep(most / 2)
				pause(most / 2)
				killTogether(holders...)
				for _, d := range holders {
					d.onBoard("").run("--mdns=false")
				}
			}
			introduce(holders...)
			for _, d := range holders {
				d.await("three sound holders", whole)
			}
			a := holders[0]
			sendFile(a, sent+1)
			receiveCounts(a, 6, sent+1)
			values(t, a.dir, "acted", actedUpTo(true, sent+1)...)
			receiveWhatWasLeft(a)
		})
	}
}

// receiveWhatWasLeft needs the household's large values, its timer and its doubt.
func receiveWhatWasLeft(d *device) {
	d.t.Helper()
	receiveFrames(d.t, d.dir, 2)
	expect(d.t, 0, `"timers":1`, "", "traffic", "--json", "--dir", d.dir)
	if doubts := fetch[protocol.Losses](d.t, "losses", "--dir", d.dir).Doubts; len(doubts) != 1 || doubts[0].Seq != 3 {
		d.t.Errorf("the doubts are %+v", doubts)
	}
}

// actedUpTo lists the command's answers that have not been read.
func actedUpTo(first bool, last int) (answers []string) {
	for n := 1; n <= last; n++ {
		if n == last || first && n != 3 {
			answers = append(answers, quote(fmt.Sprint(n)))
		}
	}
	return answers
}

func TestTheUpgradeWaitsForAHolderThatMayHaveComeFurther(t *testing.T) {
	t.Parallel()
	_, holders := reopen(t, "2")
	a, b := holders[0], holders[1]
	introduce(a, b)
	for _, d := range []*device{a, b} {
		d.await("the wait", func(s bodyline.Status) bool {
			return !s.Majority && s.Vouchable && strings.Contains(s.Reason, "the upgrade waits for c,")
		})
	}
	b.do("vouch")
	a.await("a majority", hasMajority)
	introduce(holders...)
	holders[2].await("three sound holders", whole)
	receiveCounts(a, 6, 20)
}

func TestTheUpgradeCanGoOnWithoutARunningHolderWhoseFolderWasCopied(t *testing.T) {
	t.Parallel()
	_, holders := reopen(t, "2")
	a, c := holders[0], holders[2]
	c.await("the end of the doubt", func(s bodyline.Status) bool { return s.Disk == "" })
	c.host.stop()
	must(t, os.CopyFS(c.dir+"2", os.DirFS(c.dir)))
	c.dir += "2"
	c.run("--mdns=false")
	introduce(holders...)
	a.await("the wait", func(s bodyline.Status) bool {
		return strings.Contains(s.Reason, "the upgrade waits for c,") && strings.Contains(s.Advice, "`bodyline vouch` here")
	})
	a.do("vouch")
	c.await("three sound holders", whole)
	receiveCounts(a, 6, 20)
}

// In "torn", a reader has acknowledged values on one holder, and another has then led and made more.
func TestHoldersThatEachLackSomethingStopUntilOneIsRecovered(t *testing.T) {
	t.Parallel()
	_, holders := reopen(t, "torn")
	introduce(holders...)
	for _, d := range holders {
		d.await("the stop", func(s bodyline.Status) bool {
			return !s.Majority && strings.Contains(s.Reason, "none has all") && strings.Contains(s.Advice, "bodyline recover")
		})
	}
	for _, d := range holders {
		d.host.stop()
	}
	for _, d := range holders {
		d.do("recover", "--yes")
		d.run("--mdns=false").do("offer", "--add", "a", "--add", "b", "--add", "c")
		sendFile(d, 30)
		counts := decode[bodyline.Delivery](t, d.do("recv", "counted_"+d.name, "--json", "--count", "1"))
		first := int(counts[0].Seq)
		if string(counts[0].Value) != fmt.Sprint(first) {
			t.Fatalf("value %d on %s is %s", first, d.name, counts[0].Value)
		}
		values(t, d.dir, "counted_"+d.name, strings.Fields(numbers(first+1, 30))...)
	}
}

// Run it as: go test ./cmd/bodyline -run TestWriteHolders -releases ONE,TWO
func TestWriteHolders(t *testing.T) {
	one, two, found := strings.Cut(*releases, ",")
	if !found {
		t.Skip("only with -releases")
	}
	root, holders := liveIn(t, two)
	archiveHolders(t, root, holders, "2")
	root, holders = liveIn(t, one)
	archiveHolders(t, root, holders, "1")

	rerun := func() *device {
		for _, d := range holders {
			launchers.Store(d.dir, []string{two})
			d.run("--mdns=false")
		}
		for _, d := range holders {
			d.await("three holders", whole)
		}
		leader := holders[0].await("a leader", whole).Leader
		return holders[slices.Index(holderNames, leader)]
	}
	leader := rerun()
	sendFile(leader, 25)
	awaitActions(leader, 25)
	archiveHolders(t, root, holders, "split")

	root, holders = liveIn(t, one)
	killTogether(holders...)
	leader = rerun()
	sendFile(leader, 25)
	receiveCounts(leader, 6, 25)
	awaitActions(leader, 25)
	leader.kill()
	holders = slices.DeleteFunc(holders, func(d *device) bool { return d == leader })
	holders[0].await("another leader", func(s bodyline.Status) bool { return s.Majority && s.Leader != leader.name })
	sendFrames(t, holders[0].dir, 4)
	sendFile(holders[0], 29)
	receiveFrames(t, holders[0].dir, 3)
	archiveHolders(t, root, holders, "torn")
}

func awaitActions(d *device, count uint64) {
	d.await("the actions", func(bodyline.Status) bool {
		act := d.traffic().Components["act"]
		return act.In >= 2*count-1 && act.Unacknowledged == 0
	})
}

// liveIn runs a Body on a released version. A backup makes the holder that writes it take a checkpoint.
func liveIn(t *testing.T, binary string) (root string, holders []*device) {
	root = t.TempDir()
	for _, name := range holderNames {
		d := &device{t: t, name: name, dir: filepath.Join(root, name), listen: vacantAddr(t)}
		if launchers.Store(d.dir, []string{binary}); name == "a" {
			d.found("storage,exec,a", "--mdns=false")
		} else {
			d.join(holders[0], "storage,"+name, "--mdns=false")
		}
		holders = append(holders, d)
	}
	a := holders[0]
	a.await("three holders", whole)
	a.deploy(household)
	sendFile(a, 10)
	sendFrames(t, a.dir, 2)
	receiveCounts(a, 1, 5)
	awaitActions(a, 10)
	a.do("backup", filepath.Join(root, "backup"))
	sendFile(a, 15)
	awaitActions(a, 15)
	holders[1].do("backup", filepath.Join(t.TempDir(), "backup"))
	sendFile(a, 20)
	awaitActions(a, 20)
	return root, holders
}

func archiveHolders(t *testing.T, root string, running []*device, name string) {
	killTogether(running...)
	must(t, os.MkdirAll(holderArchives, 0o755))
	zipFolder(t, root, filepath.Join(holderArchives, name+".zip"))
}

func zipFolder(t *testing.T, root, path string) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	must(t, err)
	archive := zip.NewWriter(file)
	must(t, errors.Join(archive.AddFS(os.DirFS(root)), archive.Close(), file.Close()))
}

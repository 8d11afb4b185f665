package upgrade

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
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var releases = flag.String("releases", "", "write testdata/formats/holders with these binaries of formats 1 and 2, separated by a comma")

const holderArchives = "../testdata/formats/holders"

// household has state on each holder, a timer, large values, and a command that is in doubt about 3.
var household = `input "numbers" { type = int }
exec "act" {
  from    = numbers
  command = ["sh", "-c", "test $1 != 3 || sleep 9; printf $1", "script"]
  args    = ["${value}"]
  timeout = "3s"
}
output "acted" { from = act }
` + heldBack + Frames + counters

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

func sendFile(d *Device, last int) {
	d.T.Helper()
	Expect(d.T, 0, "saved", Numbers(1, last), "send", "numbers", "--sender", "file", "--dir", d.Dir)
}

func receiveCounts(d *Device, first, last int) {
	d.T.Helper()
	for _, name := range holderNames {
		Values(d.T, d.Dir, "counted_"+name, strings.Fields(Numbers(first, last))...)
	}
}

// copied returns the holders of an archive, at new addresses and not yet running.
func copied(t *testing.T, archive string) (root string, holders []*Device) {
	root = Unpack(t, filepath.Join(holderArchives, archive+".zip"))
	for _, name := range holderNames {
		holders = append(holders, &Device{T: t, Name: name, Dir: filepath.Join(root, name), Listen: VacantAddr(t)})
	}
	return root, holders
}

// vouchForCopy runs a holder that has been copied, and so needs the owner's word.
func vouchForCopy(d *Device) {
	d.T.Helper()
	d.Run("--listen", d.Listen, "--mdns=false").Await("doubt about the copy", func(s bodyline.Status) bool { return s.Vouchable })
	d.Do("vouch")
}

// reopen runs the holders of an archive.
func reopen(t *testing.T, archive string) (root string, holders []*Device) {
	root, holders = copied(t, archive)
	for _, d := range holders {
		vouchForCopy(d)
	}
	return root, holders
}

func introduce(holders ...*Device) {
	for i, d := range holders {
		for _, other := range holders[i+1:] {
			d.Do("locate", other.Name, other.Listen)
		}
	}
}

// handLeadTo leaves one holder with the longest log, by a plan that the third misses.
func handLeadTo(heir *Device, holders []*Device) {
	others := slices.DeleteFunc(slices.Clone(holders), func(d *Device) bool { return d == heir })
	others[0].Host.Stop()
	heir.Do("label", "heir="+heir.Name)
	others[1].Kill()
	others[0].Run("--mdns=false")
	heir.Await("the lead", func(s bodyline.Status) bool { return s.Majority && s.Leader == heir.Name })
	others[1].Run("--mdns=false")
}

// The released versions wrote these, with each holder's checkpoint at another place, and were killed.
// In "split", format 2 has run on the folders of format 1, which left two holders rejecting every step.
func TestHoldersOfEveryReleaseAgreeAfterTheUpgrade(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for archive, sent := range map[string]int{"1": 20, "2": 20, "split": 25} {
		t.Run(archive, func(t *testing.T) {
			t.Parallel()
			root, holders := reopen(t, archive)
			introduce(holders...)
			a := holders[0]
			for _, d := range holders {
				d.Await("three sound holders", Whole)
			}
			if said := Attempt(t, "", "health", "--dir", a.Dir).Stdout; strings.Contains(said, "differed before the upgrade") != (archive == "split") {
				t.Errorf("health says:\n%s", said)
			}
			receiveCounts(a, 6, sent)
			for _, heir := range holders {
				handLeadTo(heir, holders)
				sent++
				sendFile(heir, sent)
				receiveCounts(heir, sent, sent)
				Values(t, heir.Dir, "acted", actedUpTo(heir == a, sent)...)
				heir.Await("three sound holders", Whole)
			}
			receiveWhatWasLeft(a)

			heir := NewDevice(t, "heir")
			heir.Do("recover", filepath.Join(root, "backup"), "--offer", "storage,a,b,c", "--listen", heir.Listen)
			sendFile(heir.Run(), 30)
			receiveCounts(heir, 6, 30)
			ReceiveFrames(t, heir.Dir, 2)
		})
	}
}

// The power goes while the folders are first opened, and then again and again while the holders compare and change their rules.
func TestHoldersAgreeAfterPowerCutsDuringTheUpgrade(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for archive, sent := range map[string]int{"1": 20, "2": 20, "split": 25} {
		t.Run(archive, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(archive[0]), 1))
			pause := func(most time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(most)))) }
			_, holders := copied(t, archive)
			for _, d := range holders {
				Launchers.Store(d.Dir, []string{"env", "BODYLINE_CONDITIONS=" + lab.ConditionsFile(d.Dir), os.Args[0]})
				d.Conditions = map[string]any{"unpacked": true, "link": "20ms"} // The link draws the upgrade out
				d.OnBoard("")
				d.Host = Start(t, "run", "--dir", d.Dir, "--tethered", "--listen", d.Listen, "--mdns=false")
				pause(80 * time.Millisecond)
				d.Kill()
				vouchForCopy(d.OnBoard(""))
			}
			for most := 50 * time.Millisecond; most < time.Second; most += most / 2 {
				introduce(holders...)
				time.Sleep(most / 2)
				pause(most / 2)
				KillTogether(holders...)
				for _, d := range holders {
					d.OnBoard("").Run("--mdns=false")
				}
			}
			introduce(holders...)
			for _, d := range holders {
				d.Await("three sound holders", Whole)
			}
			a := holders[0]
			sendFile(a, sent+1)
			receiveCounts(a, 6, sent+1)
			Values(t, a.Dir, "acted", actedUpTo(true, sent+1)...)
			receiveWhatWasLeft(a)
		})
	}
}

// receiveWhatWasLeft needs the household's large values, its timer and its doubt.
func receiveWhatWasLeft(d *Device) {
	d.T.Helper()
	ReceiveFrames(d.T, d.Dir, 2)
	Expect(d.T, 0, `"timers":1`, "", "traffic", "--json", "--dir", d.Dir)
	if doubts := Fetch[api.Losses](d.T, "losses", "--dir", d.Dir).Doubts; len(doubts) != 1 || doubts[0].Seq != 3 {
		d.T.Errorf("the doubts are %+v", doubts)
	}
}

// actedUpTo lists the command's answers that have not been read.
func actedUpTo(first bool, last int) (answers []string) {
	for n := 1; n <= last; n++ {
		if n == last || first && n != 3 {
			answers = append(answers, Quote(fmt.Sprint(n)))
		}
	}
	return answers
}

func TestTheUpgradeWaitsForAHolderThatMayHaveComeFurther(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	_, holders := reopen(t, "2")
	a, b := holders[0], holders[1]
	introduce(a, b)
	for _, d := range []*Device{a, b} {
		d.Await("the wait", func(s bodyline.Status) bool {
			return !s.Majority && s.Vouchable && strings.Contains(s.Reason, "the upgrade waits for c,")
		})
	}
	b.Do("vouch")
	a.Await("a majority", HasMajority)
	introduce(holders...)
	holders[2].Await("three sound holders", Whole)
	receiveCounts(a, 6, 20)
}

func TestTheUpgradeCanGoOnWithoutARunningHolderWhoseFolderWasCopied(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	_, holders := reopen(t, "2")
	a, c := holders[0], holders[2]
	c.Await("the end of the doubt", func(s bodyline.Status) bool { return s.Disk == "" })
	c.Host.Stop()
	Must(t, os.CopyFS(c.Dir+"2", os.DirFS(c.Dir)))
	c.Dir += "2"
	c.Run("--mdns=false")
	introduce(holders...)
	a.Await("the wait", func(s bodyline.Status) bool {
		return strings.Contains(s.Reason, "the upgrade waits for c,") && strings.Contains(s.Advice, "`bodyline vouch` here")
	})
	a.Do("vouch")
	c.Await("three sound holders", Whole)
	receiveCounts(a, 6, 20)
}

// In "torn", a reader has acknowledged values on one holder, and another has then led and made more.
func TestHoldersThatEachLackSomethingStopUntilOneIsRecovered(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	_, holders := reopen(t, "torn")
	introduce(holders...)
	for _, d := range holders {
		d.Await("the stop", func(s bodyline.Status) bool {
			return !s.Majority && strings.Contains(s.Reason, "none has all") && strings.Contains(s.Advice, "bodyline recover")
		})
	}
	for _, d := range holders {
		d.Host.Stop()
	}
	for _, d := range holders {
		d.Do("recover", "--yes")
		d.Run("--mdns=false").Do("offer", "--add", "a", "--add", "b", "--add", "c")
		sendFile(d, 30)
		counts := Decode[bodyline.Delivery](t, d.Do("recv", "counted_"+d.Name, "--json", "--count", "1"))
		first := int(counts[0].Seq)
		if string(counts[0].Value) != fmt.Sprint(first) {
			t.Fatalf("value %d on %s is %s", first, d.Name, counts[0].Value)
		}
		Values(t, d.Dir, "counted_"+d.Name, strings.Fields(Numbers(first+1, 30))...)
	}
}

// Run it as: go test ./e2e/upgrade -run TestWriteHolders -releases ONE,TWO
func TestWriteHolders(t *testing.T) {
	one, two, found := strings.Cut(*releases, ",")
	if !found {
		t.Skip("only with -releases")
	}
	root, holders := liveIn(t, two)
	archiveHolders(t, root, holders, "2")
	root, holders = liveIn(t, one)
	archiveHolders(t, root, holders, "1")

	rerun := func() *Device {
		for _, d := range holders {
			Launchers.Store(d.Dir, []string{two})
			d.Run("--mdns=false")
		}
		for _, d := range holders {
			d.Await("three holders", Whole)
		}
		leader := holders[0].Await("a leader", Whole).Leader
		return holders[slices.Index(holderNames, leader)]
	}
	leader := rerun()
	sendFile(leader, 25)
	awaitActions(leader, 25)
	archiveHolders(t, root, holders, "split")

	root, holders = liveIn(t, one)
	KillTogether(holders...)
	leader = rerun()
	sendFile(leader, 25)
	receiveCounts(leader, 6, 25)
	awaitActions(leader, 25)
	leader.Kill()
	holders = slices.DeleteFunc(holders, func(d *Device) bool { return d == leader })
	holders[0].Await("another leader", func(s bodyline.Status) bool { return s.Majority && s.Leader != leader.Name })
	SendFrames(t, holders[0].Dir, 4)
	sendFile(holders[0], 29)
	ReceiveFrames(t, holders[0].Dir, 3)
	archiveHolders(t, root, holders, "torn")
}

func awaitActions(d *Device, count uint64) {
	d.Await("the actions", func(bodyline.Status) bool {
		act := d.Traffic().Components["act"]
		return act.In >= 2*count-1 && act.Unacknowledged == 0
	})
}

// liveIn runs a Body on a released version. A backup makes the holder that writes it take a checkpoint.
func liveIn(t *testing.T, binary string) (root string, holders []*Device) {
	root = t.TempDir()
	for _, name := range holderNames {
		d := &Device{T: t, Name: name, Dir: filepath.Join(root, name), Listen: VacantAddr(t)}
		if Launchers.Store(d.Dir, []string{binary}); name == "a" {
			d.Found("storage,exec,a", "--mdns=false")
		} else {
			d.Join(holders[0], "storage,"+name, "--mdns=false")
		}
		holders = append(holders, d)
	}
	a := holders[0]
	a.Await("three holders", Whole)
	a.Deploy(household)
	sendFile(a, 10)
	SendFrames(t, a.Dir, 2)
	receiveCounts(a, 1, 5)
	awaitActions(a, 10)
	a.Do("backup", filepath.Join(root, "backup"))
	sendFile(a, 15)
	awaitActions(a, 15)
	holders[1].Do("backup", filepath.Join(t.TempDir(), "backup"))
	sendFile(a, 20)
	awaitActions(a, 20)
	return root, holders
}

func archiveHolders(t *testing.T, root string, running []*Device, name string) {
	KillTogether(running...)
	Must(t, os.MkdirAll(holderArchives, 0o755))
	zipFolder(t, root, filepath.Join(holderArchives, name+".zip"))
}

func zipFolder(t *testing.T, root, path string) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	Must(t, err)
	archive := zip.NewWriter(file)
	Must(t, errors.Join(archive.AddFS(os.DirFS(root)), archive.Close(), file.Close()))
}

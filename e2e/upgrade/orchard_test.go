package upgrade

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/host/backup/archive"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// orchardArchives has a folder for each format since 3. Each archive in it has the folders of a Body's holders and a backup,
// as a released binary wrote them. The Body runs testdata/orchard.hcl, and orchard_write_test.go says what happened to it.
// The archives are never rewritten.
const orchardArchives = "../testdata/formats/orchard"

// orchard is the Body of one such archive.
type orchard struct {
	t       *testing.T
	root    string
	holders []*Device
}

func eachOrchard(t *testing.T, archive string, test func(t *testing.T, o *orchard)) {
	t.Parallel()
	paths, _ := filepath.Glob(filepath.Join(orchardArchives, "*", archive+".zip"))
	if len(paths) == 0 {
		t.Fatal("there are no archives")
	}
	for _, path := range paths {
		t.Run("format "+filepath.Base(filepath.Dir(path)), func(t *testing.T) {
			o := &orchard{t: t, root: Unpack(t, path)}
			for _, name := range []string{"a", "b", "c", "d"} {
				if _, err := os.Stat(filepath.Join(o.root, name)); err == nil {
					o.holders = append(o.holders, &Device{T: t, Name: name, Dir: filepath.Join(o.root, name), Listen: VacantAddr(t)})
				}
			}
			test(t, o)
		})
	}
}

// runApart runs the holders, which do not yet know each other's addresses, and returns where their logs end.
func (o *orchard) runApart() (ends []api.LogEnd) {
	for _, d := range o.holders {
		vouchForCopy(d)
		d.Await("the end of its log", func(s bodyline.Status) bool {
			for _, m := range s.Members {
				if m.Name == d.Name && m.Log != nil {
					ends = append(ends, *m.Log)
					return true
				}
			}
			return false
		})
	}
	return ends
}

// Only a has the last entry, and c lacks saved values. If a takes part in the election, its old entry is saved now.
func TestAnOldUnsavedTailCanBeSavedAfterTheUpgrade(t *testing.T) {
	testkit.Long(t)
	eachOrchard(t, "unequal", func(t *testing.T, o *orchard) {
		if ends := o.runApart(); ends[0].Index <= ends[1].Index || ends[1].Index <= ends[2].Index {
			t.Fatalf("the logs end at %+v", ends)
		}
		a, c := o.holders[0], o.holders[2]
		introduce(a, c)
		c.Await("a majority", HasMajority)
		introduce(o.holders...)
		o.carryOn(2)
	})
}

func TestAnOldUnsavedTailCanBeOverwrittenAfterTheUpgrade(t *testing.T) {
	testkit.Long(t)
	eachOrchard(t, "unequal", func(_ *testing.T, o *orchard) {
		o.runApart()
		b, c := o.holders[1], o.holders[2]
		introduce(b, c)
		c.Await("a majority", HasMajority)
		c.Do("label", "without=a")
		introduce(o.holders...)
		o.carryOn(1)
	})
}

// The tail of a has a value that a later leader of the old version had already replaced.
func TestATailThatWasOverwrittenBeforeTheUpgradeStaysOut(t *testing.T) {
	testkit.Long(t)
	eachOrchard(t, "overwritten", func(t *testing.T, o *orchard) {
		if ends := o.runApart(); ends[0].Term >= ends[1].Term || ends[0].Term >= ends[2].Term {
			t.Fatalf("the logs end at %+v", ends)
		}
		introduce(o.holders...)
		o.carryOn(1)
	})
}

func TestAChangeOfHoldersEndsAfterTheUpgrade(t *testing.T) {
	testkit.Long(t)
	eachOrchard(t, "joint", func(_ *testing.T, o *orchard) {
		o.runApart()
		a := o.holders[0]
		a.Await("both sets of holders", func(s bodyline.Status) bool { return slices.Contains(s.Outgoing, "c") })
		for _, i := range []int{2, 1, 3} { // c first, while it is a member
			introduce(a, o.holders[i])
		}
		a.Await("the end of the change", func(s bodyline.Status) bool { return Whole(s) && len(s.Members) == 3 })
		o.holders = slices.Delete(o.holders, 2, 3)
		o.carryOn(1)
	})
}

// The backup was taken after number 15.
func TestAnOldBackupIsRecoveredWhole(t *testing.T) {
	testkit.Long(t)
	eachOrchard(t, "unequal", func(t *testing.T, o *orchard) {
		heir := NewDevice(t, "heir")
		heir.Do("recover", filepath.Join(o.root, "backup"), "--offer", "storage,a,b,c", "--listen", heir.Listen)
		o.carryOnRecovered(heir.Run(), 0)
	})
}

// A recovery keeps even the unsaved tail of the survivor's log, since it cannot know what was saved.
func TestAnOldFolderIsRecoveredWithItsTail(t *testing.T) {
	testkit.Long(t)
	eachOrchard(t, "overwritten", func(_ *testing.T, o *orchard) {
		a := o.holders[0]
		a.Do("recover", "--yes")
		a.Run("--listen", a.Listen, "--mdns=false").Do("offer", "--add", "a,b,c")
		o.carryOnRecovered(a, 2)
	})
}

// The deploy widens all that waits. The rollback then goes to a program that the old version stored.
func TestAnOldProgramIsDeployedAgainWithNoChangeAndRolledBack(t *testing.T) {
	testkit.Long(t)
	eachOrchard(t, "overwritten", func(t *testing.T, o *orchard) {
		o.runApart()
		introduce(o.holders...)
		o.compareHolders()
		a := o.holders[0]
		for _, args := range [][]string{{"deploy", Write(t, "same.hcl", a.Do("program"))}, {"rollback"}} {
			done := Fetch[api.Deployment](t, append(args, "--dir", a.Dir)...)
			if !done.Deployed || len(done.Changes) > 0 {
				t.Errorf("%s gave %+v", args[0], done)
			}
		}
		o.carryOn(1)
	})
}

// carryOn checks all that the old version left, and that the holders agree under each one's lead.
func (o *orchard) carryOn(visitsOfCy int) {
	a, sent := o.holders[0], 25
	o.compareHolders()
	receiveCounts(a, 6, sent)
	o.checkCredentials(a)
	for _, heir := range o.holders {
		handLeadTo(heir, o.holders)
		sent++
		sendFile(heir, sent)
		receiveCounts(heir, sent, sent)
		o.compareHolders()
	}
	o.checkReports(a)
	o.checkState(a, sent, visitsOfCy)
	o.checkPayloads(a)

	a.Do("offer", "--add", "tools")
	a.Do("settle", "act", "2", "retry")
	Values(o.t, a.Dir, "acted", "[1,1]", "[4,4]", "[3,3]", "[5,5]", "[2,2]")
	o.awaitFailure(a, "stale", "expired")
	o.editWhatWaits(a)
	o.awaitFailure(a, "redone", `\"old-8181\" is from before an edit`)
	o.compareHolders()
}

func (o *orchard) carryOnRecovered(heir *Device, visitsOfCy int) {
	sendFile(heir, 28)
	receiveCounts(heir, 6, 28)
	o.checkState(heir, 28, visitsOfCy)
	o.checkPayloads(heir)
	o.editWhatWaits(heir)
	heir.Do("offer", "--add", "tools")
	heir.Await("the release", func(bodyline.Status) bool { return Attempt(o.t, "", "release", "--yes", "--dir", heir.Dir).Status == 0 })
	heir.Await("a doubt for each action that waited", func(bodyline.Status) bool {
		return slices.Equal(o.doubts(heir), []string{"act 2", "act 4", "act 5", "act 6", "act 7", "redone 1", "redone 2", "slow 1", "stale 1", "stale 2"})
	})
}

func (o *orchard) doubts(d *Device) (doubts []string) {
	for _, doubt := range Fetch[api.Losses](o.t, "losses", "--dir", d.Dir).Doubts {
		doubts = append(doubts, fmt.Sprint(doubt.Component, " ", doubt.Seq))
	}
	slices.Sort(doubts)
	return doubts
}

func (o *orchard) checkCredentials(d *Device) {
	t := o.t
	Expect(t, 0, "saved", Numbers(1, 25), "send", "numbers", "--sender", "file", "--addr", d.Listen, "--token", Read(t, filepath.Join(o.root, "user.token")))
	Expect(t, 1, "token", "", "status", "--addr", d.Listen, "--token", Read(t, filepath.Join(o.root, "revoked.token")))
	Expect(t, 0, "elm", "", "label", "--dir", d.Dir)
	Expect(t, 0, fmt.Sprint(int64(3<<30)), "", "set", "--json", "--dir", d.Dir)
	Expect(t, 0, "porch", "", "history", "--dir", d.Dir)
}

func (o *orchard) checkReports(d *Device) {
	if doubts := o.doubts(d); !slices.Equal(doubts, []string{"act 2", "act 4", "redone 1", "slow 1", "stale 1"}) {
		o.t.Errorf("the doubts are %q", doubts)
	}
	losses := Fetch[api.Losses](o.t, "losses", "--dir", d.Dir).Losses
	for component, host := range map[string]string{"meter": "shed", "gauge": "shed", "idle": "a"} {
		if !slices.ContainsFunc(losses, func(l api.Loss) bool { return l.Component == component && l.Host == host }) {
			o.t.Errorf("no loss is reported of %s on %s: %+v", component, host, losses)
		}
	}
}

// checkState needs the keyed state, windows, timers, backlogs, large values, senders and the pending migration.
func (o *orchard) checkState(d *Device, sent, visitsOfCy int) {
	t := o.t
	var sums, pairs []string
	var thirds [3]int
	for n := 1; n <= sent; n++ {
		thirds[n%3] += n
		sums, pairs = append(sums, fmt.Sprint(thirds[n%3])), append(pairs, fmt.Sprintf("[%d,%d]", n-2, n))
	}
	pairs[0], pairs[1] = "[1]", "[2]"
	Values(t, d.Dir, "sums", sums...)
	Values(t, d.Dir, "pairs", pairs...)
	Values(t, d.Dir, "dozens", "[1,2,3,4,5,6,7,8,9,10,11,12,13]", "[14,15,16,17,18,19,20,21,22,23,24,25,26]")
	d.Do("offer", "--add", "spare,exec,sensor")
	Values(t, d.Dir, "unparked", sums...)
	if flows := d.Traffic().Components; flows["later"].Timers != 1 || flows["dozen"].Timers != 1 || flows["later"].Out != 0 {
		t.Errorf("the delay is at %+v, and the window at %+v", flows["later"], flows["dozen"])
	}
	o.awaitFailure(d, "inverse", "zero")

	SendFrames(t, d.Dir, 3)
	ReceiveFrames(t, d.Dir, 3)
	if r := Attempt(t, Numbers(2, sent+1), "send", "numbers", "--sender", "file", "--dir", d.Dir); r.Status == 0 {
		t.Errorf("other lines under the sender's name pass for saved:\n%s", r.Stdout)
	}
	Expect(t, 0, "saved", `"bob"`, "send", "guests", "--sender", "~once", "--dir", d.Dir)
	d.Send("guests", `"ann"`, `"bob"`, `"cy"`)
	visits := slices.Concat([]string{"1", "2", "1", "11"}, strings.Fields(Numbers(1, visitsOfCy)), []string{"21", "12", fmt.Sprint(visitsOfCy + 1)})
	Values(t, d.Dir, "visited", visits...)
}

// checkPayloads gives a host to the components whose saved answer and readings have not been read.
func (o *orchard) checkPayloads(d *Device) {
	d.Do("offer", "--add", "shed")
	Values(o.t, d.Dir, "answers", "[6,42]")
	Values(o.t, d.Dir, "metered", "21")
}

// editWhatWaits deploys edits that must know which block took a waiting payload, and from which value an action was made.
func (o *orchard) editWhatWaits(d *Device) {
	edited := strings.NewReplacer("old-", "new-", "value + 1000", "value + 2000").Replace(d.Do("program"))
	edited = regexp.MustCompile(`mqtt://[^"]*`).ReplaceAllString(edited, testbroker.Start(o.t).URL)
	d.Do("deploy", "--discard", "redone", Write(o.t, "edited.hcl", edited)) // whose action has waited through a deploy that noted no maker
	d.Do("offer", "--add", "cellar,porch,edited")
	Values(o.t, d.Dir, "doors", `"open"`)
	o.awaitFailure(d, "gauge", "3131")
	d.Await("the notices read", func(bodyline.Status) bool { return d.Traffic().Components["bell"].In > 0 })
	for name, want := range map[string]uint64{"gauge": 0, "door": 1, "bell": 0} {
		if flow := d.Traffic().Components[name]; flow.Out != want {
			o.t.Errorf("%s has emitted %d values, want %d", name, flow.Out, want)
		}
	}
}

// awaitFailure reads the error stream from its start, until a component's failure says something.
func (o *orchard) awaitFailure(d *Device, component, saying string) {
	o.t.Helper()
	reader := Start(o.t, "recv", "errors", "--after", "0", "--dir", d.Dir)
	defer reader.Stop()
	for found := false; !found; {
		found = strings.Contains(reader.LineWith(`"component":`+Quote(component)), saying)
	}
}

// compareHolders checks that all holders come to rest with the same state, and that none got it by being refilled.
func (o *orchard) compareHolders() {
	o.t.Helper()
	for _, d := range o.holders {
		d.Await("three sound holders", Whole)
	}
	for deadline := time.Now().Add(Patience); ; {
		difference := o.difference()
		if difference == "" {
			return
		}
		if time.Now().After(deadline) {
			o.t.Fatal(difference)
		}
	}
}

// difference compares the holders' backups, since each makes one from its own replica.
func (o *orchard) difference() string {
	old := readBackup(o.t, filepath.Join(o.root, "backup"))
	var states []savedState
	for _, d := range o.holders {
		path := filepath.Join(o.t.TempDir(), "backup")
		d.Do("backup", path)
		state := readBackup(o.t, path)
		if id, held := old.replicas[d.Name]; held && state.replicas[d.Name] != id {
			o.t.Fatalf("%s has given up its replica", d.Name)
		}
		states = append(states, state)
	}
	for i, state := range states {
		j := (i + 1) % len(states)
		for key, value := range state.keys {
			if other := states[j].keys[key]; !bytes.Equal(value, other) {
				return fmt.Sprintf("under the key %q, %s has\n%.20000q\nand %s has\n%.20000q", key, o.holders[i].Name, value, o.holders[j].Name, other)
			}
		}
	}
	return ""
}

// savedState is the part of a backup that must be the same on every holder.
type savedState struct {
	keys     map[string][]byte
	replicas map[string]uint64 // by member
}

func readBackup(t *testing.T, path string) savedState {
	file, err := archive.Open(t.Context(), path, archive.Keys{})
	Must(t, err)
	defer file.Close()
	stored, state := testkit.Memory{}, savedState{keys: map[string][]byte{}, replicas: map[string]uint64{}}
	Must(t, file.Each(func(key, value []byte) bool {
		stored["\x00"+string(key)] = value
		// How waiting values are cut into chunks (c), and the record of that (b), depend on when checkpoints were taken.
		// So does whether a component's state (s) is one page (g).
		switch key[0] {
		case 'b', 'c':
		case 'g':
			for name, value := range record.EachWrite(value) {
				state.keys["s"+string(key[1:])+string(name)] = value
			}
		default:
			state.keys[string(key)] = value
		}
		return true
	}))
	l, err := ledger.Open(stored, 0)
	Must(t, err)
	l.Time = 0 // Each backup adds an entry to the log.
	state.keys["metadata"], err = json.Marshal(&l.Metadata)
	Must(t, err)
	for _, m := range l.View.Members {
		state.replicas[m.Name] = m.ReplicaID
	}
	return state
}

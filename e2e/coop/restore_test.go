package coop

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// burn destroys a home of pair, once the co-op has the numbers 1 to 4.
func burn(server, pi *Device) {
	server.T.Helper()
	server.Await("a margin", Whole)
	pi.Kill()
	server.AwaitAway("pi")
	SendNumbers(server.T, server.Dir, 4, 4)
	server.Kill()
}

func (o *office) requireRestore(body, key string) {
	o.T.Helper()
	file, heir := filepath.Join(o.T.TempDir(), "sealed"), Mains(o.T, "heir")
	Succeed(o.T, "backup", file, "--body", body, "--dir", o.Dir)
	Expect(o.T, 0, "It has what was saved until", "", recovering(heir, file, "--identity", key)...)
	ReceiveSums(o.T, heir.Run().Dir, 1, 4)
}

func bodyOf(d *Device) string { return Fetch[bodyline.Status](d.T, "status", "--dir", d.Dir).Body }

// See journal/bugs/moved-disk-gives-no-sealed-copy.md.
func TestACopyOfTheCoopsFolderGivesTheSealedCopy(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	server, pi := pair(t)
	key, body := o.enrol("maple", server), bodyOf(server)
	burn(server, pi)
	o.moveDisk()
	o.requireRestore(body, key)
}

// The refill's base must replace the log that the disk has kept.
func TestACopyOfTheCoopsFolderIsRefilledWhileTheHomeLives(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	server, pi := pair(t)
	key, body := o.enrol("maple", server), bodyOf(server)
	server.Await("a margin", Whole)
	o.moveDisk()
	burn(server, pi)
	o.Host.Stop()
	o.Run()
	o.requireRestore(body, key)
}

func (o *office) moveDisk() {
	o.Host.Stop()
	data := filepath.Join(o.Dir, "data")
	Must(o.T, os.Rename(data, data+".old"))
	Must(o.T, os.CopyFS(data, os.DirFS(data+".old")))
	o.Reboot()
}

// flipLargest changes one bit in the largest of some files of the co-op's store.
func (o *office) flipLargest(pattern string) {
	paths, err := filepath.Glob(filepath.Join(o.Dir, "data/current", pattern))
	Must(o.T, err)
	var largest string
	var contents []byte
	for _, path := range paths {
		if data := []byte(Read(o.T, path)); len(data) > len(contents) {
			largest, contents = path, data
		}
	}
	contents[len(bytes.TrimRight(contents, "\x00"))/2] ^= 4
	Must(o.T, os.WriteFile(largest, contents, 0o600))
}

// See journal/bugs/sealed-copy-rots-unseen.md and one-flip-hides-every-home.md.
func TestTheCoopMendsOneHomesDamageAndKeepsTheCopyOfAnotherThatIsGone(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	server, pi := pair(t)
	server.Deploy(keeping(t, ""))
	var texts strings.Builder
	for range 100 {
		texts.WriteString(Noise(30_000))
	}
	sendText(server, texts.String())
	key, body := o.enrol("elm", server), bodyOf(server)
	server.Await("a margin", Whole)
	gone, itsPi := pair(t)
	goneKey, goneBody := o.enrol("oak", gone), bodyOf(gone)
	burn(gone, itsPi)

	o.Host.Stop()
	o.flipLargest("state/*.blob")
	o.Run()
	Eventually(t, "the damage to be found", func() bool {
		aside, _ := filepath.Glob(filepath.Join(o.Dir, "data/damaged-*"))
		return len(aside) > 0
	})
	Eventually(t, "the refill", func() bool {
		return Attempt(t, "", "backup", filepath.Join(t.TempDir(), "sealed"), "--body", body, "--dir", o.Dir).Status == 0
	})
	o.requireRestore(goneBody, goneKey)
	burn(server, pi)
	o.requireRestore(body, key)
}

// See journal/bugs/recover-ignores-the-sealed-copy.md.
func TestRecoverNamesTheSealedCopyThatHasMore(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	server, pi := pair(t)
	o.enrol("maple", server)
	body := bodyOf(server)
	burn(server, pi)
	remedy, recovery := "bodyline backup FILE --body "+body, []string{"recover", "--yes", "--dir", pi.Dir}
	Expect(t, 1, remedy, "", recovery...)

	pi.Reboot()
	Eventually(t, "the survivors to compare their logs", func() bool {
		pi.Await("the co-op", func(s bodyline.Status) bool { return len(s.Members) == 3 && s.Members[2].Up })
		pi.Host.Stop()
		r := Attempt(t, "", recovery...)
		if r.Status != 1 || !strings.Contains(r.Stderr, remedy) {
			t.Fatalf("recover gave %+v", r)
		}
		pi.Run()
		return strings.Contains(r.Stderr, "has less than coop")
	})
	pi.Host.Stop()
	Succeed(t, append(recovery, "--without", "coop")...)
	ReceiveSums(t, pi.Run().Dir, 1, 3)
}

// holding sends the first three letters of each text once the next has come.
const holding = `
input "texts" { type = string }
script "hold" {
  from  = texts
  start = ""
  next  = value
  send  = [substr(previous, 0, 3)]
}
filter "said" {
  from = hold
  when = value != ""
}
output "kept" { from = said }
output "taken" { from = hold }
`

// burnWithoutLargeState destroys a home whose script took these texts and then a large one, after which came the numbers 4 and 5.
// It returns the arguments that restore the co-op's copy, which has no large value.
func burnWithoutLargeState(t *testing.T, earlier ...string) (file string, flags []string) {
	return burnWithoutLargeValues(t, func(server *Device) { server.Deploy(Read(t, Sums) + holding) }, func(server *Device) {
		for _, text := range earlier {
			sendText(server, Quote(text)+"\n")
		}
		sendText(server, largeText)
		server.Do("recv", "taken", "--count", strconv.Itoa(len(earlier)+1)) // The large state is saved with the last.
		SendNumbers(t, server.Dir, 4, 5)
	})
}

var largeText = Quote("big"+strings.Repeat("g", 400_000)) + "\n"

// burnWithoutLargeValues is that for a home which does one thing before it enrols, and another after.
func burnWithoutLargeValues(t *testing.T, before, after func(server *Device)) (file string, flags []string) {
	o := newOffice(t)
	server, pi := pair(t)
	before(server)
	key, body := o.enrol("maple", server), bodyOf(server)
	server.Await("a margin", Whole)
	pi.Kill() // so that nothing is saved without the co-op
	server.AwaitAway("pi")
	after(server)
	server.Kill()
	o.Host.Stop()
	for _, path := range BlobFiles(o.Dir) {
		Must(t, os.Remove(path))
	}
	o.Run()
	file = filepath.Join(t.TempDir(), "sealed")
	Succeed(t, "backup", file, "--body", body, "--dir", o.Dir)
	return file, []string{"--identity", key}
}

func requireReports(d *Device, count int, wanted ...string) {
	d.T.Helper()
	reports := d.Do("recv", "errors", "--count", strconv.Itoa(count))
	for _, want := range wanted {
		if !strings.Contains(reports, want) {
			d.T.Errorf("the reports lack %q: %s", want, reports)
		}
	}
}

// See journal/bugs/restored-state-emits-twice.md and missing-key-rewinds-the-restore.md.
func TestACopyWithAStateFromBeforeItsLastValuesGivesTheOneThatItsOwnerPrefers(t *testing.T) {
	testkit.Long(t)
	file, flags := burnWithoutLargeState(t, "one", "two")
	heir := Mains(t, "heir")
	Expect(t, 1, "drops 1 large key of state, such as that of hold", "", recovering(heir, file, flags...)...)
	Expect(t, 2, "state or values", "", recovering(heir, file, append(flags, "--prefer", "both")...)...)
	Succeed(t, recovering(heir, file, append(flags, "--prefer", "state")...)...)
	heir.Run()
	sendText(heir, Quote("six")+"\n"+Quote("end")+"\n")
	receiveText(heir, Quote("one")+"\n"+Quote("two")+"\n"+Quote("six")+"\n")
	requireReports(heir, 2, "is left out", "lacks 2 values", "--prefer values")

	other := Mains(t, "other")
	Succeed(t, recovering(other, file, append(flags, "--prefer", "values")...)...)
	ReceiveSums(t, other.Run().Dir, 1, 5)
	sendText(other, Quote("six")+"\n"+Quote("end")+"\n")
	receiveText(other, Quote("one")+"\n"+Quote("two")+"\n"+Quote("six")+"\n")
	requireReports(other, 2, "1 large keys of its state", "--prefer state")
}

// See journal/bugs/missing-key-rewinds-the-restore.md.
func TestAKeyThatTheCopyHasInNoFormCostsNoOtherValue(t *testing.T) {
	testkit.Long(t)
	file, flags := burnWithoutLargeState(t)
	heir := Mains(t, "heir")
	Expect(t, 1, "--prefer values", "", recovering(heir, file, flags...)...)
	Succeed(t, recovering(heir, file, append(flags, "--prefer", "values")...)...)
	requireReports(heir.Run(), 2, "1 large keys of its state", "--prefer state")
	ReceiveSums(t, heir.Dir, 1, 5)
}

// A history gathers its values under new keys. See journal/bugs/moved-state-is-dropped-unasked.md.
func TestAStateThatHasMovedToAMissingKeyIsNotDroppedUnasked(t *testing.T) {
	testkit.Long(t)
	query := func(d *Device) string { return d.Do("query", "past", "--since", "1h", "--json") }
	file, flags := burnWithoutLargeValues(t, func(server *Device) {
		server.Deploy(Read(t, Sums) + "input \"texts\" { type = string }\nhistory \"past\" { from = texts }\n")
	}, func(server *Device) {
		sendText(server, strings.Repeat(Quote("small")+"\n", 20))
		Eventually(t, "the small texts", func() bool { return strings.Count(query(server), "small") == 20 })
		sendText(server, Noise(700_000))
		Eventually(t, "the large text", func() bool { return len(query(server)) > 700_000 })
	})
	heir := Mains(t, "heir")
	Expect(t, 1, "such as that of past", "", recovering(heir, file, flags...)...)
	Succeed(t, recovering(heir, file, append(flags, "--prefer", "state")...)...)
	if count := strings.Count(query(heir.Run()), "small"); count != 20 {
		t.Errorf("the history has %d of its 20 small texts", count)
	}
}

// The first large state is in the base, so every position lacks it. See journal/sealed-positions.md#the-restore.
func TestACopyWithNoWholePositionGivesTheOneThatLacksLeast(t *testing.T) {
	testkit.Long(t)
	const second = `
input "more" { type = string }
fold "last" {
  from  = more
  start = ""
  next  = value
  emit  = length(state)
}
output "size" { from = last }
`
	restore := func(t *testing.T, twice bool) {
		file, flags := burnWithoutLargeValues(t, func(server *Device) {
			server.Deploy(Read(t, Sums) + holding + second)
			sendText(server, largeText)
			server.Do("recv", "taken", "--count", "1")
		}, func(server *Device) {
			if SendNumbers(t, server.Dir, 4, 5); twice {
				Expect(t, 0, "saved", largeText, "send", "more", "--dir", server.Dir)
				server.Do("recv", "size", "--count", "1")
				SendNumbers(t, server.Dir, 6, 7)
			}
		})
		heir, reports := Mains(t, "heir"), []string{"1 large keys of its state"}
		if twice {
			Expect(t, 1, "drops 2 large keys", "", recovering(heir, file, flags...)...)
			flags, reports = append(flags, "--prefer", "state"), append(reports, "is left out", "lacks 2 values")
		}
		Succeed(t, recovering(heir, file, flags...)...)
		requireReports(heir.Run(), len(reports), reports...)
		ReceiveSums(t, heir.Dir, 1, 5)
	}
	t.Run("the end", func(t *testing.T) { restore(t, false) })
	t.Run("an earlier one", func(t *testing.T) { restore(t, true) })
}

// See journal/bugs/restore-miscounts-a-renamed-input.md.
func TestARestoreCountsWhatItLeavesOutOfInputsThatWereThenRenamedOrRemoved(t *testing.T) {
	testkit.Long(t)
	program := func(input, more string) string {
		return fmt.Sprintf("%s# %s\ninput %q {\n type = string\n %s\n}\noutput \"kept\" { from = %[3]s }\n", Read(t, Sums), Noise(400_000), input, more)
	}
	file, flags := burnWithoutLargeValues(t, func(server *Device) { server.Deploy(keeping(t, "")) }, func(server *Device) {
		sendText(server, strings.Repeat(Quote("kept")+"\n", 10))
		server.Deploy(program("texts", ""))
		sendText(server, strings.Repeat(Quote("lost")+"\n", 3))
		server.Deploy(program("notes", `renamed_from = "texts"`))
		Expect(t, 0, "saved", strings.Repeat(Quote("lost")+"\n", 2), "send", "notes", "--dir", server.Dir)
		server.Do("deploy", Write(t, "less.hcl", Read(t, Sums)+"# "+Noise(400_000)), "--yes")
	})
	heir := Mains(t, "heir")
	Succeed(t, recovering(heir, file, flags...)...)
	requireReports(heir.Run(), 2, "including a deploy", `"texts"`, "lacks 5 values")
}

// See journal/bugs/backup-hides-a-damaged-file.md.
func TestABackupOfASealedCopySaysThatItLeavesOutADamagedFile(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	server, pi := pair(t)
	server.Deploy(keeping(t, ""))
	key, body := o.enrol("maple", server), bodyOf(server)
	sendText(server, Noise(600_000))
	burn(server, pi)
	backup := []string{"backup", filepath.Join(t.TempDir(), "sealed"), "--force", "--body", body, "--dir", o.Dir}
	if said := Attempt(t, "", backup...); said.Status != 0 || strings.Contains(said.Stderr, "large value") {
		t.Fatalf("a sound copy gave %+v", said)
	}
	o.flipLargest("blobs/*/*")
	Expect(t, 0, "lacks 1 large value", "", backup...)
	o.moveDisk()
	Expect(t, 0, "lacks 1 large value", "", backup...)
	o.requireRestore(body, key)
}

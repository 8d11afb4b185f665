package access

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/history-drops-for-room.md.

func TestAMessageThatManyInputsReadStaysWithinAShareOfDisk(t *testing.T) {
	if t.Parallel(); known.Bug(t, "a share of 1 MiB holds") {
		return
	}
	program := `input "in" { type = string }; mqtt_out "copy" {; from = in; topic = "picture"; }`
	const readers = 12
	for n := range readers {
		program += fmt.Sprintf(`; mqtt_in "in%[1]d" {; topic = "picture"; type = string; }; output "out%[1]d" { from = in%[1]d }`, n)
	}
	h := OpenBrokerHosts(t, 1)[0]
	h.Deploy(strings.ReplaceAll(program, ";", "\n"))
	setShare(h.Device, 1).Send("in", strings.TrimSpace(Noise(200_000)))
	Eventually(t, "the copies", func() bool {
		return h.Traffic().Components["copy"].Unacknowledged == 0 && h.Traffic().Components["copy"].In == 1
	})
	if stored := h.Traffic().StoredBytes; stored > 1<<20 {
		t.Errorf("a share of 1 MiB holds %d bytes", stored)
	}
}

func TestARuleGoesOnThoughAHistoryOfItsInputHasReachedAShareOfDisk(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the rule's input is refused") {
		return
	}
	a := withShare(t, 1, strings.ReplaceAll(`input "in" { type = string }; history "past" {; from = in; keep = "1d"; quota = "16MiB"; }
filter "rule" {; from = in; when = value == "smoke"; }; output "siren" { from = rule }`, ";", "\n"))
	for saved := range uint64(64) {
		if got := Attempt(t, Noise(50_000), "send", "in", "--timeout", "3s", "--dir", a.Dir); got.Status != 0 {
			t.Fatalf("the rule's input is refused: %+v", got)
		}
		Eventually(t, "the value taken", func() bool { return a.Traffic().Components["rule"].In > saved })
	}
}

// See journal/bugs/large-record-tile-never-shows.md.
func TestAKeptValueThatFillsAShareOfDiskCanBeReplaced(t *testing.T) {
	if t.Parallel(); known.Bug(t, "its replacement is refused") {
		return
	}
	a := NewDevice(t, "pi").Found("storage")
	a.Deploy("input \"in\" { type = string }\noutput \"last\" {\nfrom = in\nkeep = 1\n}")
	a.Send("in", Noise(2<<20))
	Eventually(t, "it is kept", func() bool { return a.Traffic().Components["last"].Unacknowledged == 1 })
	setShare(a, 1)
	Await(t, a.Dir, "a full Body", func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Troubles, func(trouble bodyline.Trouble) bool { return trouble.Kind == "full" })
	})
	if got := Attempt(t, `"small"`, "send", "in", "--timeout", "3s", "--dir", a.Dir); got.Status != 0 {
		t.Errorf("its replacement is refused: %+v", got)
	}
}

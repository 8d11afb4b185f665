package access

import (
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/history-drops-for-room.md#why-the-rule-must-stop-too
func TestARuleBesideAFullHistoryMissesNoSavedValueAndGoesOnWithRoom(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := withShare(t, 1, strings.ReplaceAll(`input "in" { type = string }; history "past" {; from = in; keep = "1d"; quota = "16MiB"; }
filter "rule" {; from = in; when = value == "smoke"; }; output "siren" { from = rule }`, ";", "\n"))
	send := func(value string) Result { return Attempt(t, value, "send", "in", "--timeout", "3s", "--dir", a.Dir) }
	saved := uint64(0)
	got := send(Noise(50_000))
	for ; got.Status == 0 && saved < 64; got = send(Noise(50_000)) {
		saved++
		Eventually(t, "the value taken", func() bool { return a.Traffic().Components["rule"].In == saved })
	}
	if !strings.Contains(got.Stdout, "`bodyline allow disk` on a") || !strings.Contains(got.Stdout, "at past") {
		t.Fatalf("after %d values, the sender is told %+v", saved, got)
	}
	a.Do("allow", "disk", "64MiB")
	Eventually(t, "room", func() bool { return send(`"smoke"`).Status == 0 })
	Expect(t, 0, "smoke", "", "recv", "siren", "--count", "1", "--dir", a.Dir)
	if kept := uint64(strings.Count(a.Do("query", "past", "--json"), "\n")); kept != saved+1 {
		t.Errorf("the history has %d of %d saved values", kept, saved+1)
	}
}

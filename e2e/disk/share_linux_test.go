package disk

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// sendUntilRefused offers values of 100 kB one by one, and returns the refusal.
func sendUntilRefused(t *testing.T, d *Device, most int, after func()) string {
	t.Helper()
	for range most {
		if r := Attempt(t, Noise(100_000), "send", "in", "--dir", d.Dir, "--timeout", "3s"); strings.Contains(r.Stdout, "limit") {
			return r.Stdout
		}
		after()
	}
	t.Fatalf("%d values were taken, and the Body stores %d bytes", most, d.Traffic().StoredBytes)
	return ""
}

func TestValuesInDoubtCountTowardTheLimit(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) }))
	defer server.Close()
	d := NewDevice(t, "pi").Found("storage")
	d.Do("set", "limit", "1MiB")
	d.Deploy(fmt.Sprintf("input \"in\" { type = string }\nhttp \"upload\" {\nfrom = in\nurl = %q\n}", server.URL))
	sendUntilRefused(t, d, 30, func() {
		Eventually(t, "the value is in doubt", func() bool { return d.Traffic().Components["upload"].Unacknowledged == 0 })
	})
	d.Host.Stop()
	d.Run().Await("a Body", Settled)
	sendUntilRefused(t, d, 1, func() {})
	d.Do("settle", "upload", "1-30", "drop")
	Eventually(t, "room", func() bool { return d.Traffic().Components["upload"].StateBytes == 0 })
	Eventually(t, "a value is taken", func() bool {
		return strings.Contains(Attempt(t, Noise(10), "send", "in", "--dir", d.Dir).Stdout, "saved")
	})
}

func TestAShareHoldsWhileItsHostIsAway(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	NewDevice(t, "b").Join(a, "storage")
	c := NewDevice(t, "c").Join(a, "storage")
	a.Deploy(RelayProgram)
	a.Await("three holders", func(s bodyline.Status) bool { return s.Settled && len(s.Holders) == 3 })
	c.Do("allow", "disk", "1MiB")
	sendUntilRefused(t, a, 60, func() {})
	c.Host.Stop()
	a.Await("c's absence", func(s bodyline.Status) bool { return s.Settled && !s.Members[2].Up })
	if refusal := sendUntilRefused(t, a, 3, func() {}); !strings.Contains(refusal, "`bodyline allow disk` on c") {
		t.Errorf("the refusal is: %s", refusal)
	}
}

func TestAProgramMustFitAHoldersShare(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	a.Do("allow", "disk", "1MiB")
	large := Write(t, "large.hcl", RelayProgram+"\n# "+strings.Repeat("x", 2<<20)+"\n")
	Eventually(t, "the deploy is refused", func() bool {
		return strings.Contains(Attempt(t, "", "deploy", large, "--dry-run", "--dir", a.Dir).Stderr, "`bodyline allow disk` on a")
	})
	Expect(t, 1, "`bodyline allow disk` on a", "", "deploy", large, "--dir", a.Dir)
	a.Deploy(RelayProgram)
}

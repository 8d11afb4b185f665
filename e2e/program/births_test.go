package program

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/old-command-passes-a-sequence.md
func TestACommandThatALookupMadeLateExpiresBehindASequence(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	unlocked := make(chan string, 2)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, looksUp := strings.CutPrefix(r.URL.Path, "/lookup/")
		if !looksUp {
			unlocked <- r.URL.Path
		} else if name == "slow" {
			time.Sleep(4 * time.Second)
		}
		_, _ = io.WriteString(w, name)
	}))
	defer server.Close()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(strings.ReplaceAll(fmt.Sprintf(`input "badge" { type = string }
		request "known" {; from = badge; url = %q; url_path = ["lookup", value]; }
		sequence "open" {; from = known; steps = [{ wait = "100ms", emit = value }]; }
		http "lock" {; from = open; url = %[1]q; url_path = ["unlock", value]; expiry = "3s"; }`, server.URL), ";", "\n"))
	pi.Send("badge", `"slow"`)
	Eventually(t, "the first command at the lock", func() bool { return pi.Traffic().Components["lock"].In == 1 })
	pi.Send("badge", `"quick"`)
	Eventually(t, "the lock open", func() bool { return len(unlocked) > 0 })
	if first := <-unlocked; first != "/unlock/quick" {
		t.Fatalf("the lock got %s", first)
	}
	Expect(t, 0, "expired", "", "recv", "errors", "--count", "1", "--dir", pi.Dir)
}

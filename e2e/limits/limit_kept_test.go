package limits

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/large-record-tile-never-shows.md
func TestAKeptValueThatFillsTheBodyCanBeReplaced(t *testing.T) {
	if t.Parallel(); known.Bug(t, "MiB of it at last") {
		return
	}
	dir, _ := Alone(t)
	Succeed(t, "set", "limit", "8MiB", "--dir", dir)
	Redeploy(t, dir, "input \"in\" { type = string }\noutput \"last\" {\nfrom = in\nkeep = 1\n}")
	Expect(t, 0, "saved", strconv.Quote(strings.Repeat("x", 9<<20)), "send", "in", "--dir", dir)
	Eventually(t, "the value is kept", func() bool {
		return Fetch[bodyline.Traffic](t, "traffic", "--dir", dir).Components["last"].Unacknowledged == 1
	})
	time.Sleep(2 * time.Second) // The leader measures the Body again meanwhile.
	Expect(t, 0, "saved", `"small"`, "send", "in", "--timeout", "3s", "--dir", dir)
}

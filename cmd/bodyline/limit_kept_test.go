package main

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/large-record-tile-never-shows.md
func TestAKeptValueThatFillsTheBodyCanBeReplaced(t *testing.T) {
	if t.Parallel(); known.Bug(t, "MiB of it at last") {
		return
	}
	dir, _ := alone(t)
	succeed(t, "set", "limit", "8MiB", "--dir", dir)
	redeploy(t, dir, "input \"in\" { type = string }\noutput \"last\" {\nfrom = in\nkeep = 1\n}")
	expect(t, 0, "saved", strconv.Quote(strings.Repeat("x", 9<<20)), "send", "in", "--dir", dir)
	eventually(t, "the value is kept", func() bool {
		return fetch[bodyline.Traffic](t, "traffic", "--dir", dir).Components["last"].Unacknowledged == 1
	})
	time.Sleep(2 * time.Second) // The leader measures the Body again meanwhile.
	expect(t, 0, "saved", `"small"`, "send", "in", "--timeout", "3s", "--dir", dir)
}

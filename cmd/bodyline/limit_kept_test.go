package main

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
)

// journal/bugs/large-record-tile-never-shows.md
func TestAKeptValueThatFillsTheBodyCanBeReplaced(t *testing.T) {
	t.Parallel()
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

func TestKeptValuesThatFillTheBodyAreReplacedByTheirLikeButNotByLarger(t *testing.T) {
	t.Parallel()
	dir, _ := alone(t)
	redeploy(t, dir, "input \"in\" { type = string }\noutput \"last\" {\nfrom = in\nkeep = 3\n}")
	picture := func(bytes int) string { return strconv.Quote(strings.Repeat("x", bytes)) }
	for i := range 3 {
		expect(t, 0, "saved", picture(1<<20+i), "send", "in", "--dir", dir)
	}
	succeed(t, "set", "limit", "2MiB", "--dir", dir)
	for i := range 6 {
		expect(t, 0, "saved", picture(1<<20+1000*(i+1)), "send", "in", "--timeout", "20s", "--dir", dir)
	}
	if got := attempt(t, picture(4<<20), "send", "in", "--timeout", "1s", "--dir", dir); !strings.Contains(got.stderr, "limit of 2 MiB") {
		t.Errorf("a larger value was not refused: %+v", got)
	}
	expect(t, 0, "saved", `"small"`, "send", "in", "--timeout", "20s", "--dir", dir)
}

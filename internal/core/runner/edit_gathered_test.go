package runner

import (
	"strings"
	"testing"
	"time"
)

func TestAnEditedWindowEmitsWhatItHasGatheredWithinItsCount(t *testing.T) {
	window := func(attributes string) string {
		return `input "in" { type = int }; window "w" {; from = in; for = "1m";` + attributes + `;}; output "out" { from = w }`
	}
	for _, c := range []struct{ edit, then, want string }{
		{"count = 10; sliding = true", "", "[1,2,3,4]"},
		{"count = 10; sliding = true", "5 6", "[1,2,3,4,5] [1,2,3,4,5,6]"},
		{"count = 4; sliding = true", "5 6", "[1,2,3,4] [5] [5,6]"},
		{"count = 3", "", "[1,2,3] [4]"},
		{"count = 2", "5 6 7", "[1,2] [3,4] [5,6] [7]"},
	} {
		o := newOwner(t, window("count = 10"))
		o.tell("in", "1", "2", "3", "4")
		if o.later(window(c.edit)); c.then != "" {
			o.tell("in", strings.Fields(c.then)...)
		}
		if o.live(o.now + int64(time.Hour)); o.printed("out") != c.want || o.saved.Traffic()["w"].StateBytes != 0 {
			t.Errorf("after %q and %q it gave %s, not %s, and has %+v", c.edit, c.then, o.printed("out"), c.want, o.saved.Traffic()["w"])
		}
	}
}

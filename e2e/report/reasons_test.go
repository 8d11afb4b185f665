package report

import (
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
)

// See journal/bugs/why-gives-false-reasons.md.
func TestWhyGivesOnlyReasonsThatHold(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	Redeploy(t, dir, strings.ReplaceAll(`
input "i" { type = int }
debounce "calm" {; from = i; key = value; for = "1h";}
changed "news" {; from = i; first = false;}
changed "tens" {; from = i; by = value > 9;}
sequence "never" {; from = i; when = value > 9; steps = [{ emit = 1 }];}
sequence "slow" {; from = i; restart = false; steps = [{ wait = "1h" }, { emit = 1 }];}
input "text" { type = string }
combine "both" { from = { a = i, b = text } }`, ";", "\n"))
	Expect(t, 0, "", "1\n", "send", "i", "--dir", dir)
	Explains(t, dir, "calm", "calm: it holds 1 value until its `for` is over")
	Explains(t, dir, "news", "news: it did not pass 1 value, because `first` is false, and none differed from one before it")
	Expect(t, 0, "", "1\n2\n", "send", "i", "--dir", dir)
	Explains(t, dir, "calm", "calm: it holds 2 values until its `for` is over; it did not pass 1 value, because a newer one came within its `for`")
	Explains(t, dir, "tens", "tens: it did not pass 2 values, because its `by` showed no change")
	Explains(t, dir, "never", "never: it did not pass 3 values, because they started no run, or one that has emitted nothing")
	Explains(t, dir, "slow", "slow: it waits between its steps; it did not pass 2 values, because they started no run, or one that has emitted nothing")
	Expect(t, 0, "", `"`+strings.Repeat("x", 100_000)+"\"\n", "send", "text", "--dir", dir)
	Explains(t, dir, "both")
}

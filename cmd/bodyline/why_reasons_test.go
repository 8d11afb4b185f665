package main

import (
	"strings"
	"testing"
)

// See journal/bugs/why-gives-false-reasons.md.
func TestWhyGivesOnlyReasonsThatHold(t *testing.T) {
	t.Parallel()
	dir, _ := alone(t)
	redeploy(t, dir, strings.ReplaceAll(`
input "i" { type = int }
debounce "calm" {; from = i; key = value; for = "1h";}
changed "news" {; from = i; first = false;}
changed "tens" {; from = i; by = value > 9;}
sequence "never" {; from = i; when = value > 9; steps = [{ emit = 1 }];}
sequence "slow" {; from = i; restart = false; steps = [{ wait = "1h" }, { emit = 1 }];}
input "text" { type = string }
combine "both" { from = { a = i, b = text } }`, ";", "\n"))
	expect(t, 0, "", "1\n", "send", "i", "--dir", dir)
	explains(t, dir, "calm", "calm: it holds 1 value until its `for` is over")
	explains(t, dir, "news", "news: it did not pass 1 value, because `first` is false, and none differed from one before it")
	expect(t, 0, "", "1\n2\n", "send", "i", "--dir", dir)
	explains(t, dir, "calm", "calm: it holds 2 values until its `for` is over; it did not pass 1 value, because a newer one came within its `for`")
	explains(t, dir, "tens", "tens: it did not pass 2 values, because its `by` showed no change")
	explains(t, dir, "never", "never: it did not pass 3 values, because they started no run, or one that has emitted nothing")
	explains(t, dir, "slow", "slow: it waits between its steps; it did not pass 2 values, because they started no run, or one that has emitted nothing")
	expect(t, 0, "", `"`+strings.Repeat("x", 100_000)+"\"\n", "send", "text", "--dir", dir)
	explains(t, dir, "both")
}

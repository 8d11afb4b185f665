package api

import (
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/read-failure-leaves-call-unknown.md.
func TestARepeatedCallLearnsOfALargeFailureThatHasBeenRead(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the call gave 504, and its repeat 504") {
		return
	}
	failAfterATimeout(t, "order = value, call = value.call, rest = range(0, 90000)")
}

// See journal/bugs/call-told-of-anothers-failure.md.
func TestACallLearnsOfAFailureWhoseIDAFunctionHasMoved(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the call gave 504, and its repeat 504") {
		return
	}
	failAfterATimeout(t, "order = { call = lower(value.call), seats = value.seats }")
}

// See journal/bugs/call-told-of-anothers-failure.md.
func TestACallLearnsOfAFailureWhoseIDAnIndexHasMoved(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the call gave 504, and its repeat 504") {
		return
	}
	failAfterATimeout(t, `order = { call = value["call"], seats = value.seats }`)
}

// See journal/bugs/call-told-of-anothers-failure.md.
func TestACallLearnsOfAFailureBehindAJoinWithASourceWithoutCalls(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the call gave 504") {
		return
	}
	testkit.Long(t)
	NeedCurl(t)
	const source = `input "order" { type = { call = string, seats = int } }
input "walk_in" { type = int }
map "wrapped" {; from = order; to = { order = value };}
map "other" {; from = walk_in; to = { order = { call = "", seats = value } };}
map "priced" {; from = [wrapped, other]; to = { call = value.order.call, seats = 1 % value.order.seats };}
output "news" {; from = priced; keep = 1;}`
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(strings.ReplaceAll(source, ";", "\n"))
	if status, _ := Issue(t, d.Dir, "use").CurlCallWithin("3s", "key", 0); status != 422 {
		t.Errorf("the call gave %d", status)
	}
}

package runner

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/many-waits-ignore-their-variable.md.
func TestAShorterWaitEndsTheWaitsOfLargeValues(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `variable "linger" {; type = duration; start = "1h";}; input "in" { type = int };
		map "picture" {; from = in; to = { camera = value, data = "`+strings.Repeat("x", 300_000)+`" };};
		debounce "still" {; from = picture; key = value.camera; for = linger;}; map "seen" {; from = still; to = 1;}; output "out" { from = seen }`)
	for camera := range 100 {
		o.tellLater("in", fmt.Sprint(camera))
	}
	o.live(o.now + int64(time.Minute))
	o.tellLater("linger", `"1s"`)
	o.live(o.now + int64(time.Second))
	o.shows("out", strings.TrimSpace(strings.Repeat("1 ", 100)))
}

func TestAShorterWaitMovesMoreTimersThanOneCallMaySet(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	o := manyWaits(t)
	o.tellLater("linger", `"1s"`)
	o.live(o.now + int64(time.Second))
	o.shows("out", "1 999")
}

// manyWaits has waited for a minute. Of its keys, 1 is moved by the first call, and 999 by the second.
func manyWaits(t *testing.T) *owner {
	o := newOwner(t, `variable "linger" {; type = duration; start = "1h";}; input "in" { type = int };
		debounce "still" {; from = in; key = "${value}`+strings.Repeat("x", 1000)+`"; for = linger;};
		filter "some" {; from = still; when = value == 1 || value == 999;}; output "out" { from = some }`)
	keys := make([]string, 26_000)
	for key := range keys {
		keys[key] = fmt.Sprint(key)
	}
	o.tellLater("in", keys...)
	o.live(o.now + int64(time.Minute))
	return o
}

func TestEachOfManyTimersMovesOnceThoughAPlanAndAValueComeBetweenTheCalls(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	o := manyWaits(t)
	c, _ := o.saved.Graph.Index("still")
	sites, changed := o.sites, o.now
	o.sites = nil // so that the values are only saved
	o.tellLater("linger", `"10m"`)
	o.tellLater("in", "999")
	o.sites = sites
	for rounds := 0; o.speculative.Accounts[c].Timers == 26_000; rounds++ {
		if o.advance(o.sites[0]); rounds > 100_000 {
			t.Fatal("no call has left a sequel")
		}
	}
	o.replan(1)
	for i, want := range []string{"", "1", "1 999"} {
		o.live(changed + int64(time.Duration(8+i)*time.Minute+30*time.Second))
		o.shows("out", want)
	}
}

func TestAShorterWaitReleasesLargeValuesOldestFirst(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `variable "linger" {; type = duration; start = "1h";}; input "in" { type = int };
		map "picture" {; from = in; to = { camera = value, data = "`+strings.Repeat("x", 300_000)+`" };};
		debounce "still" {; from = picture; key = value.camera; for = linger;}; map "seen" {; from = still; to = value.camera;}; output "out" { from = seen }`)
	var cameras []string
	for camera := 40; camera > 10; camera-- {
		cameras = append(cameras, fmt.Sprint(camera))
		o.tellLater("in", fmt.Sprint(camera))
	}
	o.live(o.now + int64(time.Minute))
	o.tellLater("linger", `"1s"`)
	o.live(o.now + int64(time.Second))
	o.shows("out", strings.Join(cameras, " "))
}

package runner

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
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
	t.Parallel()
	if known.Bug(t, "out has , not 1") {
		return
	}
	o := newOwner(t, `variable "linger" {; type = duration; start = "1h";}; input "in" { type = int };
		debounce "still" {; from = in; key = "${value}`+strings.Repeat("x", 4000)+`"; for = linger;};
		filter "one" {; from = still; when = value == 1;}; output "out" { from = one }`)
	for key := range 6400 {
		o.tellLater("in", fmt.Sprint(key))
	}
	o.live(o.now + int64(time.Minute))
	o.tellLater("linger", `"1s"`)
	o.live(o.now + int64(time.Second))
	o.shows("out", "1")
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

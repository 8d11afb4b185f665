package edge

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestOfPollsThatHavePiledUpOnlyTheLastIsMade(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	awake := make(chan struct{})
	wake := sync.OnceFunc(func() { close(awake) })
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-awake }))
	defer server.Close()
	defer wake()
	h := up(t, 1, `
input "in" { type = int }
interval "tick" { every = "100ms" }
output "ticks" { from = tick }

gate "wanted" {
  from  = tick
  by    = in
  start = 1
  when  = latest > 0
}
map "press" {
  from = in
  to   = now
}

group "asks" {
  param "from" {}
  param "repeatable" { default = true }
  request "ask" {
    from       = param.from
    url        = %q
    timeout    = "1h"
    emit       = request
    repeatable = param.repeatable
  }
  output "out" { from = ask }
}
asks "polls" { from = wanted }
asks "doses" {
  from       = tick
  repeatable = false
}
delay "later" {
  from = tick
  for  = "50ms"
}
asks "pulses" { from = [tick, later] }
asks "delayed" { from = later }
asks "commands" { from = [tick, press] }`, server.URL)
	const asleep = 40
	ticks := h.recv("ticks", asleep)
	wake()
	equal(t, h.recv("commands.out", asleep), ticks...)
	equal(t, h.recv("delayed.out", asleep), ticks...)
	if pulses := h.recv("pulses.out", asleep/2); slices.ContainsFunc(pulses, func(tick string) bool { return !slices.Contains(ticks[:asleep/2], tick) }) {
		t.Fatalf("the ticks %v gave the pulses %v", ticks, pulses)
	}
	// The first was under way. After it, only those of the last half second may be left.
	if polls := h.recv("polls.out", 2); slices.Contains(ticks[:asleep/2], polls[1]) {
		t.Fatalf("the poll of %s was made after the tick of %s", polls[1], ticks[asleep-1])
	}
	equal(t, h.recv("doses.out", asleep), ticks...)
	if unseen := ask[bodyline.Losses](h, "losses").Unseen; len(unseen) > 0 {
		t.Fatalf("the possible losses are %v", unseen)
	}
	h.on("", "", "health")
}

func TestEqualCommandsThatHavePiledUpAreAllCarriedOut(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const asleep = 20
	url, requests := receiver(t)
	h := up(t, 1, `
interval "tick" { every = "100ms" }
output "ticks" { from = tick }
http "dose" {
  from    = tick
  url     = %q
  body    = "1"
  timeout = "1h"
}`, url)
	first := expect(t, requests, 1)
	h.recv("ticks", asleep)
	first.release()
	expect(t, requests, 1).release()
	expect(t, requests, 1)
	if flow := ask[bodyline.Traffic](h, "traffic").Components["dose"]; flow.Out-flow.Unacknowledged > 2 {
		t.Fatalf("after two doses, %d count as done", flow.Out-flow.Unacknowledged)
	}
}

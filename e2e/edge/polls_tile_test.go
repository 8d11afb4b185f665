package edge

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestATileMakesNoPollsOfActions(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const asleep = 20
	var doses atomic.Uint64
	awake := make(chan struct{})
	wake := sync.OnceFunc(func() { close(awake) })
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-awake; doses.Add(1) }))
	defer server.Close()
	defer wake()
	h := up(t, 1, `
interval "tick" { every = "100ms" }
output "ticks" { from = tick }
request "dose" {
  from    = tick
  url     = %q
  timeout = "1h"
}
tile "dose" {}`, server.URL)
	h.recv("ticks", asleep)
	wake()
	h.eventually("the backlog to be gone", func() bool { return ask[bodyline.Traffic](h, "traffic").Components["dose"].Unacknowledged == 0 })
	if unseen := h.losses().Unseen; doses.Load() < asleep || len(unseen) > 0 {
		t.Fatalf("%d doses were given, with the possible losses %v", doses.Load(), unseen)
	}
}

package edge

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestEveryPollHasItsTurnBehindOneThatOutlastsTheTick(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, first := range map[string]func(http.ResponseWriter){
		"slow":    func(http.ResponseWriter) { time.Sleep(time.Second) },
		"failing": func(w http.ResponseWriter) { w.WriteHeader(http.StatusServiceUnavailable) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var last atomic.Int32
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch r.URL.Path {
				case "/first":
					first(w)
				case "/last":
					last.Add(1)
				}
			}))
			defer server.Close()
			h := up(t, 1, `
interval "tick" { every = "600ms" }
script "rooms" {
  from  = tick
  start = 0
  next  = 0
  send  = ["first", "second", "last"]
}
request "ask" {
  from       = rooms
  url        = %q
  url_path   = [value]
  repeatable = true
}
output "out" { from = ask }`, server.URL)
			h.eventually("the last room is asked again and again", func() bool { return last.Load() >= 2 })
		})
	}
}

package device

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

// See journal/bugs/repeats-after-repeatable-is-off.md.
func TestAnUnsureActionIsNotRepeatedOnceRepeatableIsOff(t *testing.T) {
	t.Parallel()
	var before, after atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/after" {
			after.Add(1)
			return
		}
		before.Add(1)
		w.WriteHeader(http.StatusInternalServerError)
	}))
	t.Cleanup(server.Close)
	const source = "input \"doses\" { type = int }\nhttp \"pump\" {\n from = doses\n url = %q\n repeatable = %v\n}\n"
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(fmt.Sprintf(source, server.URL+"/before", true))
	d.Send("doses", "1")
	d.Send("doses", "2")
	Eventually(t, "a repeat", func() bool { return before.Load() > 1 })
	d.Deploy(fmt.Sprintf(source, server.URL+"/after", false))
	doubts := func() int { return len(Fetch[bodyline.Losses](t, "losses", "--dir", d.Dir).Doubts) }
	Eventually(t, "two outcomes", func() bool { return doubts()+int(after.Load()) == 2 })
	if after.Load() != 1 {
		t.Fatalf("the edited block made %d requests, though only one value was untried", after.Load())
	}
	d.Do("settle", "pump", "1", "retry")
	Eventually(t, "the owner's retry", func() bool { return after.Load() == 2 })
}

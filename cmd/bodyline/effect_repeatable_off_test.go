package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/hearthnet/bodyline"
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
	d := newDevice(t, "pi").found("storage")
	d.deploy(fmt.Sprintf(source, server.URL+"/before", true))
	d.send("doses", "1")
	d.send("doses", "2")
	eventually(t, "a repeat", func() bool { return before.Load() > 1 })
	d.deploy(fmt.Sprintf(source, server.URL+"/after", false))
	doubts := func() int { return len(fetch[bodyline.Losses](t, "losses", "--dir", d.dir).Doubts) }
	eventually(t, "two outcomes", func() bool { return doubts()+int(after.Load()) == 2 })
	if after.Load() != 1 {
		t.Fatalf("the edited block made %d requests, though only one value was untried", after.Load())
	}
	d.do("settle", "pump", "1", "retry")
	eventually(t, "the owner's retry", func() bool { return after.Load() == 2 })
}

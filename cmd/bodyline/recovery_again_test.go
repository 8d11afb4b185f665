package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/hearthnet/bodyline"
)

func TestAnActionKeepsItsKeyThroughAnyNumberOfRecoveries(t *testing.T) {
	t.Parallel()
	keys := make(chan string, 8)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		keys <- r.Header.Get("Idempotency-Key")
		<-t.Context().Done()
	}))
	t.Cleanup(server.Close)
	nextKey := func() string {
		eventually(t, "a call", func() bool { return len(keys) > 0 })
		return <-keys
	}
	d := newDevice(t, "home").found("storage")
	d.deploy(fmt.Sprintf("input \"orders\" { type = int }\nhttp \"shop\" {\n from = orders\n url = %q\n timeout = \"10m\"\n repeatable = true\n}\n", server.URL))
	d.send("orders", "1")
	first := nextKey()
	for n := 1; n <= 3; n++ {
		heir := d.recoverElsewhere()
		d.kill()
		d = heir
		d.do("release", "--yes")
		d.do("settle", "shop", strconv.FormatUint(fetch[bodyline.Losses](t, "losses", "--dir", d.dir).Doubts[0].Seq, 10), "retry")
		if key := nextKey(); key != first || key == "" {
			t.Fatalf("after %d recoveries the key is %q, and was %q", n, key, first)
		}
	}
}

func TestAnUnconfirmedMemberDoesNotRecoverALiveBody(t *testing.T) {
	t.Parallel()
	founder := newDevice(t, "founder").found("storage")
	a, b := newDevice(t, "a").join(founder, "storage"), newDevice(t, "b").join(founder, "storage")
	newDevice(t, "c").join(founder, "storage")
	a.do("remove", "founder")
	a.heldBy("a", "b", "c")
	b.host.stop()
	expect(t, 1, "may be alive", "", "recover", "--yes", "--dir", b.dir)
}

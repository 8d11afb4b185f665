package recovery

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAnActionKeepsItsKeyThroughAnyNumberOfRecoveries(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	keys := make(chan string, 8)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		keys <- r.Header.Get("Idempotency-Key")
		<-t.Context().Done()
	}))
	t.Cleanup(server.Close)
	nextKey := func() string {
		Eventually(t, "a call", func() bool { return len(keys) > 0 })
		return <-keys
	}
	d := NewDevice(t, "home").Found("storage")
	d.Deploy(fmt.Sprintf("input \"orders\" { type = int }\nhttp \"shop\" {\n from = orders\n url = %q\n timeout = \"10m\"\n repeatable = true\n}\n", server.URL))
	d.Send("orders", "1")
	first := nextKey()
	for n := 1; n <= 3; n++ {
		heir := recoverElsewhere(d)
		d.Kill()
		d = heir
		d.Do("release", "--yes")
		d.Do("settle", "shop", strconv.FormatUint(Fetch[bodyline.Losses](t, "losses", "--dir", d.Dir).Doubts[0].Seq, 10), "retry")
		if key := nextKey(); key != first || key == "" {
			t.Fatalf("after %d recoveries the key is %q, and was %q", n, key, first)
		}
	}
}

func TestAnUnconfirmedMemberDoesNotRecoverALiveBody(t *testing.T) {
	t.Parallel()
	founder := NewDevice(t, "founder").Found("storage")
	a, b := NewDevice(t, "a").Join(founder, "storage"), NewDevice(t, "b").Join(founder, "storage")
	NewDevice(t, "c").Join(founder, "storage")
	a.Await("three holders", Whole) // A Body does not grow by unconfirmed members.
	a.Do("remove", "founder")
	a.HeldBy("a", "b", "c")
	b.Host.Stop()
	Expect(t, 1, "may be alive", "", "recover", "--yes", "--dir", b.Dir)
}

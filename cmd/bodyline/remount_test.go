package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/hearthnet/bodyline"
)

func TestAnActionOutlastsAStoreThatFailsAndComesBack(t *testing.T) {
	t.Parallel()
	for name, others := range map[string][]string{"alone": nil, "one of three": {"a", "b"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var begun atomic.Int32
			release := make(chan struct{})
			valve := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				text, _ := io.ReadAll(r.Body)
				if begun.Add(1) == 1 {
					select {
					case <-release:
					case <-r.Context().Done():
					}
				}
				_, _ = w.Write(text)
			}))
			t.Cleanup(valve.Close)

			pi := labDevice(t, "pi", 0).found("storage,net")
			var rest []*device
			for _, name := range others {
				rest = append(rest, newDevice(t, name).join(pi, "storage"))
			}
			pi.heldBy(append([]string{"pi"}, others...)...)
			pi.deploy(fmt.Sprintf(`input "in" { type = int }
input "pad" { type = int }
request "water" {
  from    = in
  needs   = ["net"]
  url     = %q
  method  = "POST"
  type    = int
  timeout = "5m"
}
output "out" { from = water }
output "pads" { from = pad }
`, valve.URL))
			pi.send("in", "1", "2")
			eventually(t, "the action has begun", func() bool { return begun.Load() > 0 })
			for _, d := range rest {
				d.do("offer", "--add", "net")
			}

			saves := func() bool {
				return attempt(t, "0\n", "send", "pad", "--timeout", "1s", "--dir", pi.dir).status == 0
			}
			failed := func(s bodyline.Status) bool {
				return slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Name == "pi" && m.Disk != "" })
			}
			pi.impose("disk_full", true)
			if rest == nil {
				eventually(t, "the store fails", func() bool { return !saves() })
			} else {
				eventually(t, "the Body saves without that disk", saves)
				pi.await("the failed disk", failed)
				eventually(t, "the Body saves through that host", saves)
			}
			pi.impose("disk_full", false)
			pi.await("the disk", func(s bodyline.Status) bool { return s.Majority && !failed(s) })
			eventually(t, "the Body saves again", saves)

			if begun.Load() > 1 {
				t.Fatal("the next action has overtaken the first")
			}
			close(release)
			values(t, pi.dir, "out", "1", "2")
			if losses := fetch[bodyline.Losses](t, "losses", "--dir", pi.dir); len(losses.Doubts) > 0 || begun.Load() != 2 {
				t.Fatalf("%d actions, and in doubt: %+v", begun.Load(), losses.Doubts)
			}
		})
	}
}

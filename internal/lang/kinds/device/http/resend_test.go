package http_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

// See journal/bugs/hidden-resend-hides-action.md.
func TestARefusalAfterAHangUpOnAKeptConnectionLeavesTheActionUnsure(t *testing.T) {
	for status, fates := range map[int][]string{http.StatusTooManyRequests: {"unsure", "not done"}, http.StatusConflict: {"failed", "failed"}} {
		var requests atomic.Int32
		server := rig.Serve(t, func(w http.ResponseWriter, _ *http.Request) {
			if n := requests.Add(1); n == 2 {
				panic(http.ErrAbortHandler)
			} else if n > 2 {
				w.WriteHeader(status)
			}
		})
		r := rig.New(t, `http "it" { ; from = in ; url = %q ; repeatable = true ; }`, server.URL)
		rig.Equal(t, []string{rig.Fate(r.Act("a"))}, "done")
		err := r.Act("b")
		rig.Mentions(t, err, "may have taken effect")
		rig.Equal(t, []string{rig.Fate(err), rig.Fate(r.Act("c"))}, fates...)
	}
}

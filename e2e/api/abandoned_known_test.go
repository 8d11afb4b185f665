package api

import (
	"io"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/request-outlasts-a-pause.md.
func TestARequestWhoseHangUpIsLostDoesNotUndoALaterOne(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the request that was given up made") {
		return
	}
	const content = `{"limit_bytes": 2000000}`
	pi, laptop := WithLaptop(t)
	// The cut holds back the end of the request, and loses the hang-up. The client says nothing more.
	w := Issue(t, laptop.Dir, "owner").Dial().Begin("POST /v1/settings", len(content))
	pi.Do("set", "limit", "8GiB")
	before := pi.Do("set")
	_, err := io.WriteString(w, content)
	Must(t, err)
	if w.Answer(); pi.Do("set") != before {
		t.Errorf("the request that was given up made\n%s\nof\n%s", pi.Do("set"), before)
	}
}

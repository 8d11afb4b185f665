package main

import (
	"io"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/request-outlasts-a-pause.md.
func TestARequestWhoseHangUpIsLostDoesNotUndoALaterOne(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the request that was given up made") {
		return
	}
	const content = `{"limit_bytes": 2000000}`
	pi, laptop := withLaptop(t)
	// The cut holds back the end of the request, and loses the hang-up. The client says nothing more.
	w := issue(t, laptop.dir, "owner").dial().begin("POST /v1/settings", len(content))
	pi.do("set", "limit", "8GiB")
	before := pi.do("set")
	_, err := io.WriteString(w, content)
	must(t, err)
	if w.answer(); pi.do("set") != before {
		t.Errorf("the request that was given up made\n%s\nof\n%s", pi.do("set"), before)
	}
}

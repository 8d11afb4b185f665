package main

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/late-answer-shown-raw.md
func TestAFailedActionIsReportedWithItsValue(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the entry does not show the value") {
		return
	}
	a := newDevice(t, "a").found("storage,exec")
	a.deploy("input \"in\" { type = string }\nexec \"it\" {\nfrom = in\ncommand = [\"false\"]\n}")
	a.send("in", `"the porch"`)
	if entry := a.do("recv", "errors", "--count", "1"); !strings.Contains(entry, "exit status 1") {
		t.Errorf("another failure: %s", entry)
	} else if !strings.Contains(entry, "the porch") {
		t.Errorf("the entry does not show the value: %s", entry)
	}
}

package main

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// An old image looks the same, so the owner must choose between this and a loss; see journal/disk-rules.md.
func TestAMajorityServesAfterAPowerCutWithoutTheThird(t *testing.T) {
	if t.Parallel(); known.Bug(t, "waits for c") {
		return
	}
	a, b, c := sumsOnThree(t)
	killTogether(a, b, c)
	a.reboot()
	b.reboot()
	if said := attempt(t, "4", "send", "numbers", "--timeout", "5s", "--dir", a.dir); said.status != 0 {
		t.Errorf("%+v", said)
	}
}

package main

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/members-outlive-their-inviter.md.
func TestAnUnconfirmedMemberRunsNoComponent(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the unconfirmed member runs") {
		return
	}
	pi := newDevice(t, "pi").found("storage")
	laptop := newDevice(t, "laptop").join(pi, "", "--hold=false")
	laptop.awaitUp("pi")
	newDevice(t, "stranger").join(laptop, "display", "--hold=false").awaitUp("pi")
	laptop.kill()
	pi.do("remove", "laptop", "--shrink")
	pi.do("deploy", write(t, "program.hcl", "input \"in\" { type = int }\nlog \"shown\" {\nfrom = in\nneeds = [\"display\"]\n}\n"))
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(50 * time.Millisecond) {
		for _, placed := range fetch[bodyline.Plan](t, "plan", "--dir", pi.dir).Components {
			if placed.Host == "stranger" {
				t.Fatalf("the unconfirmed member runs %s", placed.Name)
			}
		}
	}
}

func TestAProgramAndItsValuesFitOneShareOfDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("it parses megabytes")
	}
	t.Parallel()
	fitsOneShare(t, 3<<10, 24)
}

// See journal/bugs/program-passes-share.md.
func TestAProgramThatFillsItsShareLeavesNoRoomForValues(t *testing.T) {
	if testing.Short() {
		t.Skip("it parses megabytes")
	}
	if t.Parallel(); !known.Bug(t, "a share of 4 MiB holds") {
		fitsOneShare(t, 4<<10-1, 4)
	}
}

func fitsOneShare(t *testing.T, programKiB, values int) {
	large := func(kib int) string {
		return write(t, "large.hcl", "input \"in\" { type = string }\noutput \"out\" { from = in }\n# "+strings.Repeat("x", kib<<10)+"\n")
	}
	a := newDevice(t, "a").found("storage")
	a.do("allow", "disk", "4MiB")
	tooLarge := large(5 << 10)
	eventually(t, "the share is in force", func() bool {
		return strings.Contains(attempt(t, "", "deploy", tooLarge, "--dry-run", "--dir", a.dir).stderr, "`bodyline allow disk` on a")
	})
	a.do("deploy", large(programKiB))
	if sent := attempt(t, strings.Repeat(`"`+strings.Repeat("x", 64<<10)+"\"\n", values), "send", "in", "--dir", a.dir); sent.status == 0 {
		t.Errorf("a share of 4 MiB holds %d KiB of program and %d KiB of values", programKiB, 64*values)
	}
}

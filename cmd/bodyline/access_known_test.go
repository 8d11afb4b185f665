package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client/protocol"
)

// See journal/bugs/members-outlive-their-inviter.md.
func TestAnUnconfirmedMemberRunsNoComponent(t *testing.T) {
	t.Parallel()
	pi := newDevice(t, "pi").found("storage")
	laptop := newDevice(t, "laptop").join(pi, "", "--hold=false")
	laptop.awaitUp("pi")
	newDevice(t, "stranger").join(laptop, "display", "--hold=false").awaitUp("pi")
	const program = "input \"in\" { type = int }\nlog %q {\nfrom = in\nneeds = [\"display\"]\n}\n"
	employed := func() bool {
		return slices.ContainsFunc(fetch[bodyline.Plan](t, "plan", "--dir", pi.dir).Components, func(c protocol.Placed) bool { return c.Host == "stranger" })
	}
	pi.deploy(fmt.Sprintf(program, "before"))
	eventually(t, "the stranger runs it", employed)
	laptop.kill()
	pi.do("remove", "laptop", "--shrink")
	pi.awaitRefusal("before", "bodyline keep stranger")
	attempt(t, "", "deploy", write(t, "program.hcl", fmt.Sprintf(program, "after")), "--dir", pi.dir)
	if pi.awaitRefusal("after", "bodyline keep stranger"); employed() {
		t.Fatal("the unconfirmed member runs a component")
	}
	pi.do("keep", "stranger")
	eventually(t, "the kept member runs it", employed)
}

func TestUnconfirmedMembersRunTheProgramIfTheirDeciderDies(t *testing.T) {
	t.Parallel()
	founder := newDevice(t, "founder").found("storage")
	a, b := newDevice(t, "a").join(founder, "storage"), newDevice(t, "b").join(founder, "storage")
	newDevice(t, "c").join(founder, "storage").awaitUp("a", "b")
	a.awaitUp("b", "c")
	a.deploy("input \"in\" { type = int }\noutput \"out\" { from = in }\n")
	a.do("remove", "founder")
	b.heldBy("a", "b", "c")
	a.send("in", "1")
	a.kill()
	eventually(t, "b has its rights back", func() bool { return attempt(t, "", "label", "works=yes", "--dir", b.dir).status == 0 })
	b.send("in", "2")
	values(t, b.dir, "out", "1", "2")
}

func TestAProgramAndItsValuesFitOneShareOfDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("it parses megabytes")
	}
	t.Parallel()
	fitsOneShare(t, 3<<10, 24)
}

// See journal/bugs/program-passes-share.md.
func TestProgramsMustLeaveAnEighthOfAShareForValues(t *testing.T) {
	t.Parallel()
	a := newDevice(t, "a").found("storage")
	a.do("allow", "disk", "1MiB")
	refused := func(kib int, flags ...string) bool {
		return strings.Contains(attempt(t, "", append([]string{"deploy", programOf(t, kib), "--dir", a.dir}, flags...)...).stderr, "`bodyline allow disk` on a")
	}
	eventually(t, "the share is in force", func() bool { return refused(1025, "--dry-run") })
	if !refused(1023) {
		t.Fatal("a program may take the room that values are sure of")
	}
	for _, kib := range []int{890, 891, 200} { // The first two are too large to be kept.
		a.do("deploy", programOf(t, kib))
	}
	if !refused(890) {
		t.Fatal("a program and a kept one may take the room that values are sure of")
	}
	a.do("deploy", programOf(t, 690))
}

func programOf(t *testing.T, kib int) string {
	return write(t, "large.hcl", "input \"in\" { type = string }\noutput \"out\" { from = in }\n# "+strings.Repeat("x", kib<<10)+"\n")
}

func fitsOneShare(t *testing.T, programKiB, values int) {
	a := newDevice(t, "a").found("storage")
	a.do("allow", "disk", "4MiB")
	tooLarge := programOf(t, 5<<10)
	eventually(t, "the share is in force", func() bool {
		return strings.Contains(attempt(t, "", "deploy", tooLarge, "--dry-run", "--dir", a.dir).stderr, "`bodyline allow disk` on a")
	})
	a.do("deploy", programOf(t, programKiB))
	if sent := attempt(t, strings.Repeat(`"`+strings.Repeat("x", 64<<10)+"\"\n", values), "send", "in", "--dir", a.dir); sent.status == 0 {
		t.Errorf("a share of 4 MiB holds %d KiB of program and %d KiB of values", programKiB, 64*values)
	}
}

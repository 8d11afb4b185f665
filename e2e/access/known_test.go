package access

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/members-outlive-their-inviter.md.
func TestAnUnconfirmedMemberRunsNoComponent(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	laptop := NewDevice(t, "laptop").Join(pi, "", "--hold=false")
	laptop.AwaitUp("pi")
	NewDevice(t, "stranger").Join(laptop, "display", "--hold=false").AwaitUp("pi")
	const program = "input \"in\" { type = int }\nlog %q {\nfrom = in\nneeds = [\"display\"]\n}\n"
	employed := func() bool {
		return slices.ContainsFunc(Fetch[bodyline.Plan](t, "plan", "--dir", pi.Dir).Components, func(c api.Placed) bool { return c.Host == "stranger" })
	}
	pi.Deploy(fmt.Sprintf(program, "before"))
	Eventually(t, "the stranger runs it", employed)
	laptop.Kill()
	pi.Do("remove", "laptop", "--shrink")
	pi.AwaitRefusal("before", "bodyline keep stranger")
	Attempt(t, "", "deploy", Write(t, "program.hcl", fmt.Sprintf(program, "after")), "--dir", pi.Dir)
	if pi.AwaitRefusal("after", "bodyline keep stranger"); employed() {
		t.Fatal("the unconfirmed member runs a component")
	}
	pi.Do("keep", "stranger")
	Eventually(t, "the kept member runs it", employed)
}

func TestUnconfirmedMembersRunTheProgramIfTheirDeciderDies(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	founder := NewDevice(t, "founder").Found("storage")
	a, b := NewDevice(t, "a").Join(founder, "storage"), NewDevice(t, "b").Join(founder, "storage")
	NewDevice(t, "c").Join(founder, "storage").AwaitUp("a", "b")
	a.AwaitUp("b", "c")
	a.Deploy("input \"in\" { type = int }\noutput \"out\" { from = in }\n")
	a.Do("remove", "founder")
	b.HeldBy("a", "b", "c")
	a.Send("in", "1")
	a.Kill()
	Eventually(t, "b has its rights back", func() bool { return Attempt(t, "", "label", "works=yes", "--dir", b.Dir).Status == 0 })
	b.Send("in", "2")
	Values(t, b.Dir, "out", "1", "2")
}

func TestAProgramAndItsValuesFitOneShareOfDisk(t *testing.T) {
	testkit.Long(t)
	if testkit.Short() {
		t.Skip("it parses megabytes")
	}
	t.Parallel()
	fitsOneShare(t, 3<<10, 24)
}

// See journal/bugs/program-passes-share.md.
func TestProgramsMustLeaveAnEighthOfAShareForValues(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	a.Do("allow", "disk", "1MiB")
	refused := func(kib int, flags ...string) bool {
		return strings.Contains(Attempt(t, "", append([]string{"deploy", programOf(t, kib), "--dir", a.Dir}, flags...)...).Stderr, "`bodyline allow disk` on a")
	}
	Eventually(t, "the share is in force", func() bool { return refused(1025, "--dry-run") })
	if !refused(1023) {
		t.Fatal("a program may take the room that values are sure of")
	}
	for _, kib := range []int{890, 891, 200} { // The first two are too large to be kept.
		a.Do("deploy", programOf(t, kib))
	}
	if !refused(890) {
		t.Fatal("a program and a kept one may take the room that values are sure of")
	}
	a.Do("deploy", programOf(t, 690))
}

func programOf(t *testing.T, kib int) string {
	return Write(t, "large.hcl", "input \"in\" { type = string }\noutput \"out\" { from = in }\n# "+strings.Repeat("x", kib<<10)+"\n")
}

func fitsOneShare(t *testing.T, programKiB, values int) {
	a := NewDevice(t, "a").Found("storage")
	a.Do("allow", "disk", "4MiB")
	tooLarge := programOf(t, 5<<10)
	Eventually(t, "the share is in force", func() bool {
		return strings.Contains(Attempt(t, "", "deploy", tooLarge, "--dry-run", "--dir", a.Dir).Stderr, "`bodyline allow disk` on a")
	})
	a.Do("deploy", programOf(t, programKiB))
	if sent := Attempt(t, strings.Repeat(`"`+strings.Repeat("x", 64<<10)+"\"\n", values), "send", "in", "--dir", a.Dir); sent.Status == 0 {
		t.Errorf("a share of 4 MiB holds %d KiB of program and %d KiB of values", programKiB, 64*values)
	}
}

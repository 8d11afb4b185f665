package holders

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// joining is a join that makes no choice of holders.
func joining(d *Device, code, offers string, flags ...string) []string {
	return append([]string{"join", code, "--dir", d.Dir, "--name", d.Name, "--offer", offers, "--listen", d.Listen}, flags...)
}

func requireChoice(t *testing.T, args []string) {
	t.Helper()
	r := Attempt(t, "one\n", args...) // A pipe is no person.
	for _, want := range []string{"bodyline set holders one", "bodyline set holders three", "disk dies", "old image", "stops"} {
		if r.Status != 1 || !strings.Contains(r.Stderr, want) {
			t.Fatalf("the join does not say %q: %+v", want, r)
		}
	}
}

func chosen(d *Device) string { return Fetch[bodyline.Settings](d.T, "set", "--dir", d.Dir).Holders }

func TestALaptopJoinsALoneServerOnlyWithTheOwnersChoice(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server := Mains(t, "server").Found("storage,sensor,display")
	server.Do("deploy", Sums)
	laptop, code := Portable(t, "laptop"), server.Invite()
	requireChoice(t, joining(laptop, code, "storage"))
	if s := server.HeldBy("server"); len(s.Members) != 1 {
		t.Fatalf("a refused join left %d members", len(s.Members))
	}
	Expect(t, 1, "one or three", "", "set", "holders", "two", "--dir", server.Dir)
	server.Do("set", "holders", "one")
	if said := Succeed(t, joining(laptop, code, "storage")...); strings.Contains(said, "depends on") {
		t.Errorf("the join says:\n%s", said)
	}
	laptop.Run()
	phone := Portable(t, "phone").Join(server, "storage") // Its --holders three answers no question.
	SendNumbers(t, server.Dir, 1, 3)
	server.Await("two standbys", func(s bodyline.Status) bool {
		return s.Settled && len(s.Standbys) == 2 && slices.Equal(s.Holders, []string{"server"}) && strings.Contains(s.DiskRisk, "is current")
	})

	KillTogether(laptop, phone)
	server.Await("the night", func(s bodyline.Status) bool { return strings.Contains(s.DiskRisk, "at least") })
	server.Kill()
	began := time.Now()
	SendNumbers(t, server.Reboot().Dir, 4, 6)
	ReceiveSums(t, server.Dir, 1, 6)
	if took := time.Since(began); took > 10*time.Second {
		t.Errorf("a reboot at night served after %v", took)
	}
	status := server.Do("status")
	for _, want := range []string{"server holds alone", "if its disk dies", "its copy is at least", "set holders three"} {
		if !strings.Contains(status, want) {
			t.Errorf("status does not say %q:\n%s", want, status)
		}
	}

	Mains(t, "pi").Join(server, "sensor")
	Mains(t, "board").Join(server, "sensor")
	if s := server.HeldBy("server", "pi", "board"); s.DiskRisk != "" {
		t.Errorf("with three holders, the risk is still: %s", s.DiskRisk)
	}
}

func TestOnlyAJoinThatWouldSeatOrAwaitASleeperAsks(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server := Mains(t, "server").Found("storage")
	Succeed(t, joining(Portable(t, "reader"), server.Invite(), "storage", "--hold=false")...)
	screen := Portable(t, "screen")
	Succeed(t, joining(screen, server.Invite(), "display")...)
	laptop, code := Portable(t, "laptop"), server.Invite()
	requireChoice(t, joining(laptop, code, "display"))
	Expect(t, 2, "one or three", "", joining(laptop, code, "display", "--holders", "2")...)
	if chosen(server) != "" {
		t.Fatalf("the choice is %s already", chosen(server))
	}
	Succeed(t, joining(laptop, code, "display", "--holders", "three")...)
	screen.Run()
	laptop.Run().HeldBy("server", "screen", "laptop")
	if chosen(server) != "three" {
		t.Fatalf("the choice is %q", chosen(server))
	}
	laptop.Do("set", "holders", "one")
	server.HeldBy("server")
}

func TestAStandbyThatWakesToADeadServerSaysWhereItsCopyEnds(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server := Mains(t, "server").Found("storage,sensor,display")
	server.Do("deploy", Sums)
	server.Do("set", "holders", "one")
	laptop := Portable(t, "laptop").Join(server, "storage")
	laptop.Await("its copy", func(s bodyline.Status) bool { return s.Settled && strings.Contains(s.DiskRisk, "is current") })
	laptop.Freeze()
	server.AwaitAway("laptop")
	SendNumbers(t, server.Dir, 1, 3)
	server.Kill()
	laptop.Signal(syscall.SIGCONT)
	s := laptop.Await("no majority", func(s bodyline.Status) bool { return !s.Majority })
	if strings.Contains(s.DiskRisk, "current") || !strings.Contains(s.DiskRisk, "its last record is from") {
		t.Errorf("status says: %s", s.DiskRisk)
	}
}

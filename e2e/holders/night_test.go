package holders

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestACleanRebootAtNightWaitsForNobody(t *testing.T) {
	testkit.Long(t)
	server, pi, _ := Nightfall(t)
	for i, d := range []*Device{pi, server, pi} {
		d.ShutDown()
		d.Reboot().Await("a majority", LedBy("server", "pi"))
		SendNumbers(t, d.Dir, 4+i, 4+i)
	}
	ReceiveSums(t, server.Dir, 1, 6)
}

func TestALossOrAPowerCutAtNightWaitsForTheLaptop(t *testing.T) {
	testkit.Long(t)
	server, pi, laptop := Nightfall(t)
	KillTogether(server, pi)
	server.Reboot()
	pi.Reboot().Await("a wait", WaitsFor("laptop"))
	laptop.Run().Await("a majority", LedBy("server", "pi"))
	SendNumbers(t, pi.Dir, 4, 6)

	laptop.Host.Stop()
	pi.Kill()
	server.Await("no majority", func(s bodyline.Status) bool { return !s.Majority })
	laptop.Run().Await("a majority", LedBy("server"))
	ReceiveSums(t, server.Dir, 1, 6)
}

func TestAThirdHostThatStaysOnOutlivesTheWholeNight(t *testing.T) {
	testkit.Long(t)
	server, pi, _ := Nightfall(t)
	if risk := server.Do("status"); !strings.Contains(risk, "only server and pi stay on") || !strings.Contains(risk, "add a third member that stays on") {
		t.Errorf("status does not tell of the risk:\n%s", risk)
	}
	board := Mains(t, "board").Join(server, "storage")
	if s := board.HeldBy("server", "pi", "board"); s.SleepRisk != "" {
		t.Errorf("the risk is still: %s", s.SleepRisk)
	}
	pi.ShutDown()
	server.Await("a majority without pi", LedBy("server", "board"))
	SendNumbers(t, server.Dir, 4, 4)
	pi.Reboot().Await("its return", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 })
	KillTogether(server, pi, board)
	for _, d := range []*Device{server, pi, board} {
		d.Reboot()
	}
	for _, d := range []*Device{server, pi, board} {
		d.Await("the end of the power cut", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 })
	}
	SendNumbers(t, server.Dir, 5, 5)
	server.Outlive(pi)
	SendNumbers(t, server.Dir, 6, 6)
	ReceiveSums(t, server.Dir, 1, 6)
}

func TestLaptopsLeaveTheSeatsAndTheWorkToHostsThatStayOn(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	laptop1 := Portable(t, "laptop1").Found("storage,sensor,display")
	laptop1.Do("deploy", Sums)
	server := Mains(t, "server").Join(laptop1, "storage,sensor")
	server.HeldBy("server")
	laptop2 := Portable(t, "laptop2")
	said := laptop2.Do("join", server.Invite(), "--name", "laptop2", "--offer", "storage", "--listen", laptop2.Listen, "--holders", "three")
	if !strings.Contains(said, "only server stays on, so the Body stops while laptop1 and laptop2 sleep; add a member that stays on") {
		t.Errorf("the join says:\n%s", said)
	}
	laptop2.Run().HeldBy("laptop1", "server", "laptop2")
	Mains(t, "board1").Join(server, "sensor")
	Mains(t, "board2").Join(server, "sensor")
	s := server.HeldBy("server", "board1", "board2")
	for component, host := range s.Placement {
		if (host == "laptop1") != (component == "screen") {
			t.Errorf("%s runs on %s", component, host)
		}
	}
	KillTogether(laptop1, laptop2)
	server.Await("a plan without them", func(next bodyline.Status) bool { return next.Majority && next.Epoch > s.Epoch })
	SendNumbers(t, server.Dir, 1, 3)
	laptop1.Run()
	ReceiveSums(t, server.Dir, 1, 3)
}

func TestAVouchPastAKeeperNeedsTheOwnersWordThatItIsOff(t *testing.T) {
	testkit.Long(t)
	server, pi, laptop := Nightfall(t)
	pi.ShutDown()
	restore := pi.TakeImage()
	server.Signal(syscall.SIGSTOP)
	pi.Reboot()
	laptop.Run().Await("a wait", WaitsFor("server"))
	for _, d := range []*Device{pi, laptop} {
		Expect(t, 1, "vouch with --off server", "", "vouch", "--dir", d.Dir)
	}
	Expect(t, 1, "vouch with --off server", "", "vouch", "--off", "laptop", "--dir", pi.Dir)
	server.Kill()
	laptop.Do("vouch", "--off", "server")
	pi.Await("a majority", LedBy("pi"))
	SendNumbers(t, pi.Dir, 4, 6)

	laptop.Kill()
	restore()
	pi.Reboot()
	requireNoMajority(server.Reboot(), pi)
	laptop.Run().Await("a majority", HasMajority)
	ReceiveSums(t, laptop.Dir, 1, 6)
}

// requireNoMajority waits until an old image has met a holder, which may or may not have seen through it.
func requireNoMajority(holder, image *Device) {
	holder.Await("the image", func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Name == image.Name && m.Up })
	})
	if r := Attempt(holder.T, "99\n", "send", "numbers", "--dir", holder.Dir, "--timeout", "2s"); r.Status == 0 {
		holder.T.Fatalf("an old image made a majority: %s", r.Stdout)
	}
}

func TestAnImageOfAFarewellLosesNothing(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for _, restarts := range []int{0, 40} { // so many make the image's chain forget the boots that would give it away
		t.Run(fmt.Sprint(restarts, " restarts"), func(t *testing.T) {
			if restarts > 0 && testkit.Short() {
				t.Skip("the full run has it")
			}
			server, pi, laptop := Nightfall(t)
			pi.ShutDown()
			restore := pi.TakeImage()
			pi.Reboot().Await("a majority", HasMajority)
			server.Signal(syscall.SIGSTOP)
			laptop.Run().Await("a majority without the server", LedBy("pi"))
			SendNumbers(t, pi.Dir, 4, 6)

			laptop.Kill()
			restore()
			pi.Reboot()
			for range restarts {
				pi.Await("its disk in use", func(s bodyline.Status) bool { return s.Disk == "" })
				pi.Kill()
				pi.Run()
			}
			server.Signal(syscall.SIGCONT)
			requireNoMajority(server, pi)
			laptop.Run().Await("a majority", HasMajority)
			ReceiveSums(t, laptop.Dir, 1, 6)
		})
	}
}

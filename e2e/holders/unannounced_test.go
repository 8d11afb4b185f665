package holders

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/reboot-at-night.md
func TestARebootAfterAPlainStopWaitsForNoSleeper(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server := Mains(t, "server").Found("storage,sensor,display")
	pi := Mains(t, "pi").Join(server, "storage,sensor,display")
	laptop := Mains(t, "laptop").Join(server, "storage") // Nothing marks it as a sleeper.
	server.Do("deploy", Sums)
	pi.HeldBy("server", "pi", "laptop")
	laptop.Host.Stop()
	pi.Await("the night", func(s bodyline.Status) bool { return s.Settled && !s.Members[2].Up })
	SendNumbers(t, server.Dir, 1, 3)
	time.Sleep(timing.SwapAfter + time.Second)
	pi.Host.Stop()
	pi.Reboot().Await("a majority", LedBy("server", "pi"))
	SendNumbers(t, pi.Dir, 4, 6)
	ReceiveSums(t, server.Dir, 1, 6)
}

func TestARestartOfBothProcessesAtNightWaitsForNobody(t *testing.T) {
	testkit.Long(t)
	server, pi, _ := Nightfall(t)
	pi.Host.Stop()
	server.Host.Stop() // and with it goes pi's farewell
	server.Run()
	pi.Run().Await("a majority", LedBy("server", "pi"))
	SendNumbers(t, pi.Dir, 4, 6)
	ReceiveSums(t, server.Dir, 1, 6)
}

// journal/bugs/sigterm-leaves-a-farewell.md
func TestAPlainStopBesideTwoHoldersLeavesNoFarewell(t *testing.T) {
	testkit.Long(t)
	server, pi, _ := WithRemote(t)
	time.Sleep(timing.SwapAfter) // for which a holder must have been missed
	pi.Host.Stop()
	SendNumbers(t, server.Dir, 4, 6)
	server.Kill()
	pi.Run().Await("a majority", HasMajority)
	ReceiveSums(t, pi.Dir, 1, 6)
}

// Nobody has said that these sleep. See journal/bugs/laptops-take-the-majority.md.
func TestBoardsStandInForLaptopsThatNothingMarksAsSleepers(t *testing.T) {
	if t.Parallel(); testkit.Short() {
		t.Skip("the full run has it")
	}
	const stopped = "the laptops have taken the majority with them"
	if known.Bug(t, stopped) {
		return
	}
	server := Mains(t, "server").Found("storage,sensor,display")
	laptop1, laptop2 := Mains(t, "laptop1").Join(server, "storage"), Mains(t, "laptop2").Join(server, "storage")
	Mains(t, "board1").Join(server, "sensor")
	Mains(t, "board2").Join(server, "sensor")
	server.Do("deploy", Sums)
	server.HeldBy("server", "laptop1", "laptop2")
	SendNumbers(t, server.Dir, 1, 3)
	laptop1.Host.Stop()
	time.Sleep(30 * time.Second)
	laptop2.Host.Stop()
	time.Sleep(5 * time.Second) // as long as a recovery may take
	if s := server.Await("an answer", func(bodyline.Status) bool { return true }); !s.Majority {
		t.Fatalf("%s: %s", stopped, s.Reason)
	}
	SendNumbers(t, server.Dir, 4, 6)
	ReceiveSums(t, server.Dir, 1, 6)
}

// journal/bugs/swap-spoils-clean-reboot.md
func TestAShutdownAmidASwapLeavesAFarewell(t *testing.T) {
	testkit.Long(t)
	server, pi, _ := Nightfall(t)
	Portable(t, "laptop2").Join(server, "storage")
	follower := pi
	if server.Await("a standby", func(s bodyline.Status) bool { return len(s.Standbys) == 1 }).Leader == "pi" {
		follower = server
	}
	for _, d := range []*Device{server, pi} {
		d.Impose("link", "100ms")
	}
	Eventually(t, "the swap is proposed", func() bool {
		return strings.Contains(server.Host.Stderr.String()+pi.Host.Stderr.String(), "to server, pi, laptop2")
	})
	follower.ShutDown()
	follower.Reboot().Await("a majority", HasMajority)
	SendNumbers(t, pi.Dir, 4, 6)
	ReceiveSums(t, server.Dir, 1, 6)
}

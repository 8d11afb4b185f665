package main

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/reboot-at-night.md
func TestARebootAfterAPlainStopWaitsForNoSleeper(t *testing.T) {
	t.Parallel()
	server := mains(t, "server").found("storage,sensor,display")
	pi := mains(t, "pi").join(server, "storage,sensor,display")
	laptop := mains(t, "laptop").join(server, "storage") // Nothing marks it as a sleeper.
	server.do("deploy", sums)
	pi.heldBy("server", "pi", "laptop")
	laptop.host.stop()
	pi.await("the night", func(s bodyline.Status) bool { return s.Settled && !s.Members[2].Up })
	sendNumbers(t, server.dir, 1, 3)
	time.Sleep(timing.SwapAfter + time.Second)
	pi.host.stop()
	pi.reboot().await("a majority", ledBy("server", "pi"))
	sendNumbers(t, pi.dir, 4, 6)
	receiveSums(t, server.dir, 1, 6)
}

func TestARestartOfBothProcessesAtNightWaitsForNobody(t *testing.T) {
	server, pi, _ := nightfall(t)
	pi.host.stop()
	server.host.stop() // and with it goes pi's farewell
	server.run()
	pi.run().await("a majority", ledBy("server", "pi"))
	sendNumbers(t, pi.dir, 4, 6)
	receiveSums(t, server.dir, 1, 6)
}

func TestAProcessThatWasStoppedAtNightServesBesideTheSleeperAlone(t *testing.T) {
	if known.Bug(t, "waits for server") {
		return
	}
	server, pi, laptop := nightfall(t)
	pi.host.stop()
	server.kill()
	laptop.run()
	pi.run().await("the laptop", func(s bodyline.Status) bool { return s.Members[2].Up })
	if s := pi.await("a majority, or a wait", func(s bodyline.Status) bool { return s.Majority || waitsFor("server")(s) }); !s.Majority {
		t.Error(s.Reason)
	}
}

// journal/bugs/laptops-take-the-majority.md
func TestBoardsStandInForLaptopsThatNothingMarksAsSleepers(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("the full run has it")
	}
	const stopped = "the laptops have taken the majority with them"
	if known.Bug(t, stopped) {
		return
	}
	server := mains(t, "server").found("storage,sensor,display")
	laptop1, laptop2 := mains(t, "laptop1").join(server, "storage"), mains(t, "laptop2").join(server, "storage")
	mains(t, "board1").join(server, "sensor")
	mains(t, "board2").join(server, "sensor")
	server.do("deploy", sums)
	server.heldBy("server", "laptop1", "laptop2")
	sendNumbers(t, server.dir, 1, 3)
	laptop1.host.stop()
	time.Sleep(30 * time.Second)
	laptop2.host.stop()
	time.Sleep(5 * time.Second) // as long as a recovery may take
	if s := server.await("an answer", func(bodyline.Status) bool { return true }); !s.Majority {
		t.Fatalf("%s: %s", stopped, s.Reason)
	}
	sendNumbers(t, server.dir, 4, 6)
	receiveSums(t, server.dir, 1, 6)
}

// journal/bugs/swap-spoils-clean-reboot.md
func TestAShutdownAmidASwapLeavesAFarewell(t *testing.T) {
	server, pi, _ := nightfall(t)
	portable(t, "laptop2").join(server, "storage")
	follower := pi
	if server.await("a standby", func(s bodyline.Status) bool { return len(s.Standbys) == 1 }).Leader == "pi" {
		follower = server
	}
	for _, d := range []*device{server, pi} {
		d.impose("link", "100ms")
	}
	eventually(t, "the swap is proposed", func() bool {
		return strings.Contains(server.host.stderr.String()+pi.host.stderr.String(), "to server, pi, laptop2")
	})
	follower.shutDown()
	follower.reboot().await("a majority", hasMajority)
	sendNumbers(t, pi.dir, 4, 6)
	receiveSums(t, server.dir, 1, 6)
}

package year

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestTheModelAgreesWithRealHosts(t *testing.T) {
	testkit.Long(t)
	for _, story := range Stories() {
		if got, err := Tell(story.Home, story.Steps); err != nil || got != story.Answers {
			t.Errorf("%s: the model says %q (%v), and real hosts said %q", story.Name, got, err, story.Answers)
		}
	}
}

func TestBoardsKeepAHomeUpWhileItsLaptopsSleep(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	if got := Live("board1 board2 board3 laptop1 laptop2", Year, 1, Options{}); got.Down > 0.05 {
		t.Errorf("it is down %.3f%% of the time", got.Down)
	}
}

func TestFarewellsSpareAHomeMostOfItsWaiting(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const home = "server pi laptop1"
	with, without := Live(home, 10*Year, 1, Options{}), Live(home, 10*Year, 1, Options{Unannounced: true})
	if with.Waiting == 0 || with.Waiting > without.Waiting/2 {
		t.Errorf("it waits %.2f%% of the time with farewells, and %.2f%% without", with.Waiting, without.Waiting)
	}
}

func TestTheOwnersChoiceOfOneHolderKeepsALoneServerUp(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const home = "server laptop1 laptop2"
	three, one := Live(home, Year, 1, Options{}), Live(home, Year, 1, Options{OneSeat: true})
	if three.Down < 50 || one.Down > 1 || one.Waiting > 0 {
		t.Errorf("it is down %+v with three holders, and %+v with one", three, one)
	}
}

func TestAHolderThatWakesFetchesTheRemoteHoldersLog(t *testing.T) {
	steps := []string{"sleep laptop1", "60", "vanish server", "?", "wake laptop1", "1", "?", "3", "?"}
	if got, err := Tell("server laptop1 coop", steps); err != nil || got != "--+" {
		t.Errorf("the model says %q, %v", got, err)
	}
}

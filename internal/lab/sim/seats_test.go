package sim

import (
	"flag"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var seatSeeds = flag.Uint64("seat-seeds", 2, "how many seeds each story of the choice of holders plays")

func playSeats(t *testing.T, hosts, storers int, play func(*world), prepare ...func(*world)) {
	t.Parallel()
	adjust := func(w *world) {
		w.lax, w.light = false, true
		for _, f := range prepare {
			f(w)
		}
	}
	for seed := range *seatSeeds {
		result := runStory(Config{Seed: seed, adjust: adjust}, func(*world) story { return story{"seats", hosts, storers, play} })
		if result.Failure != "" {
			t.Errorf("seed %d: %s", seed, result.Failure)
		}
	}
}

// refusesLaptop requires that a laptop with storage cannot join before the owner has chosen.
func (w *world) refusesLaptop() {
	secret, answered := ident.Sum([]byte("a laptop")), false
	join := record.Join{Secret: secret, Sleeps: true, Member: view.Member{Name: "laptop", Key: secret, Offers: []string{view.Storage}}}
	w.command(record.Command{Invite: &view.Invite{Secret: secret, Expires: math.MaxInt64}}, func(record.Result) {
		w.attempt(record.Command{Join: &join}, func(_ record.Result, err *body.Error) {
			if answered = true; err == nil || !strings.Contains(err.Reason, record.ChooseSeats) {
				w.fail("a laptop's join gave %v", err)
			}
		})
	})
	w.await("the refusal", settleLimit, func() bool { return answered })
}

func (w *world) joinLaptop() *machine {
	m := w.newMachine([]string{view.Storage})
	m.battery = true
	w.admit(m, func() {})
	return m
}

func (w *world) requireHolders(want ...*machine) {
	if w.settle(); !slices.Equal(w.holders(), want) {
		w.fail("the holders are %v", view.Names(w.newest.Roster().Holders))
	}
}

// rebootsAtNight requires that the holder needs none of the others after a power cut.
func (w *world) rebootsAtNight(server *machine, others ...*machine) {
	wake := w.powerCut(others...)
	w.wait(history.RecoveryLimit)
	for range 2 {
		w.flurry()
		on := w.powerCut(server)
		w.linger()
		on()
		w.requireRecovery()
	}
	wake()
}

func (w *world) aServerAndLaptops() {
	server := w.machines[0]
	w.refusesLaptop()
	w.choose(view.Settings{Holders: view.OneSeat})
	laptops := []*machine{w.joinLaptop(), w.joinLaptop()}
	w.requireHolders(server)
	w.rebootsAtNight(server, laptops...)
	pi := w.join(nil, func() {})
	w.requireHolders(server)
	w.requireHolders(server, pi, w.join(nil, func() {}))
}

func TestWithOneSeatAServerNeedsNoLaptopUntilThreeStayOn(t *testing.T) {
	playSeats(t, 1, 1, (*world).aServerAndLaptops)
}

func TestWithOneSeatALaptopsStorageDoesNotWinItTheSeat(t *testing.T) {
	playSeats(t, 1, noStorers, (*world).aServerAndLaptops)
}

// shrinkToServer makes laptops of two of three holders, and chooses one seat while any of the three is off.
func (w *world) shrinkToServer() (server *machine, laptops []*machine) {
	holders := shuffled(&w.timeline, w.holders())
	for _, m := range holders[1:] {
		m.battery = true
		w.kill(m)()
		w.settle()
	}
	w.requireHolders(w.machines...)
	on := w.kill(pick(&w.timeline, holders...))
	w.command(record.Command{Settings: &view.Settings{Holders: view.OneSeat}}, func(record.Result) {})
	w.wait(history.RecoveryLimit)
	if now := w.holders(); !slices.Contains(now, holders[0]) {
		w.fail("the only seat went to %s", now[0].name)
	}
	on()
	w.requireHolders(holders[0])
	return holders[0], holders[1:]
}

func TestTheChoiceOfHoldersCanBeChangedBothWays(t *testing.T) {
	testkit.Long(t)
	playSeats(t, 3, 3, func(w *world) {
		server, laptops := w.shrinkToServer()
		w.rebootsAtNight(server, laptops...)
		w.choose(view.Settings{Holders: view.ThreeSeats})
		w.requireHolders(w.machines...)
	})
}

func TestWithOneSeatARemoteHolderIsAStandby(t *testing.T) {
	testkit.Long(t)
	playSeats(t, 3, 3, func(w *world) {
		server, laptops := w.shrinkToServer()
		remote := w.joinRemote()
		w.requireHolders(server)
		w.rebootsAtNight(server, append(laptops, remote)...)
		w.requireHolders(server, remote, w.join(nil, func() {}))
	}, (*world).expectRemote)
}

func TestOneSeatOutlastsChaos(t *testing.T) {
	playSeats(t, 3, 3, func(w *world) {
		w.shrinkToServer()
		w.moreFaults = append(w.moreFaults, (*world).sleep)
		w.chaos()
	})
}

package address

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

var setting = view.Address{IP: "192.0.2.50/24", Name: "home.local"}

// rig is member 1, which leads and can hold, beside members 2 and 3.
type rig struct {
	*Keeper
	facts  Facts
	duties []Duty
	// saves says whether a majority confirms what it is asked to.
	saves bool
}

func (r *rig) Do(duty Duty) { r.duties = append(r.duties, duty) }

func newRig() *rig {
	r := &rig{saves: true, facts: Facts{Round: &timing.Round{Now: time.Hour}, Setting: setting, Self: view.Host{Member: 1}, Majority: true, Leads: 1, Led: 1}}
	r.Keeper = New(func() time.Duration { return r.facts.Round.Now })
	r.Attach(r)
	r.Fit(Fitness{For: setting, Hardware: "1", Ports: Ports{MQTT: "1883"}})
	r.facts.Members = []Candidate{{Host: r.facts.Self, Offer: r.Offer()}}
	for i, hardware := range []string{"2", "3"} {
		offer := &Offer{Fitness: Fitness{For: setting, Hardware: hardware, Ports: Ports{MQTT: "1883"}}}
		r.facts.Members = append(r.facts.Members, Candidate{Host: view.Host{Member: view.MemberID(i + 2)}, Offer: offer})
	}
	return r
}

// pass polls only when the Keeper has asked for that, and sums up its duties.
func (r *rig) pass(span time.Duration) (sum Duty) {
	round := r.facts.Round
	r.duties = nil
	for end := round.Now + span; round.Now < end; round.Now = min(max(round.Next, round.Now+time.Millisecond), end) {
		round.Begin(round.Now)
		wants := r.Poll(&r.facts)
		if wants.Router != "" {
			r.facts.Saved = append([]view.Member{{ID: r.facts.Self.Member, Router: wants.Router}}, r.facts.Saved...)
		}
		if wants.Confirm {
			r.Confirmed(r.saves)
			round.WakeAt(round.Now)
		}
	}
	for _, d := range r.duties {
		sum = Duty{Holds: d.Holds, Renew: sum.Renew || d.Renew, Announce: sum.Announce || d.Announce, Reset: sum.Reset || d.Reset}
	}
	return sum
}

func TestAHostThatNeedsARelayIsOutsideOnlyIfItHasLeftTheHome(t *testing.T) {
	wasHome := func(r *rig) {
		r.fitness.Router = "home"
		r.pass(2 * time.Second)
	}
	alone := func(r *rig) { r.facts.Members = r.facts.Members[:1] }
	for name, c := range map[string]struct {
		arrange func(*rig)
		holds   bool
	}{
		"its neighbour is lost":           {wasHome, true},
		"it is carried to another router": {func(r *rig) { wasHome(r); r.fitness.Router = "cafe" }, false},
		"it starts far from the others":   {func(*rig) {}, false},
		"a server starts with the co-op":  {alone, true},
		"a server starts with phones":     {func(r *rig) { r.facts.Members[1].Sleeps, r.facts.Members[2].Sleeps = true, true }, true},
		"a laptop starts with the co-op":  {func(r *rig) { alone(r); r.facts.Members[0].Sleeps = true }, false},
	} {
		r := newRig()
		c.arrange(r)
		r.facts.Relayed = true
		if r.pass(2 * time.Second); r.Offer().Holds != c.holds {
			t.Errorf("%s: it has the address: %v", name, !c.holds)
		}
	}
}

// See journal/bugs/address-leaves-the-home.md.
func TestAServerThatRestartsWhileItsNeighbourIsLostKnowsThatItIsHome(t *testing.T) {
	for router, holds := range map[string]bool{"home": true, "cafe": false, "": false} {
		before, after := newRig(), newRig()
		before.fitness.Router, after.fitness.Router = "home", router
		before.pass(2 * time.Second)
		after.facts.Relayed, after.facts.Saved = true, before.facts.Saved
		if after.pass(2 * time.Second); !before.Offer().Holds || after.Offer().Holds != holds {
			t.Errorf("behind %q, it has the address: %v", router, !holds)
		}
	}
}

func TestTheChoiceOfAnOwner(t *testing.T) {
	for name, c := range map[string]struct {
		arrange func(r *rig, m []Candidate)
		want    view.MemberID
	}{
		"the leader saves hops":    {func(*rig, []Candidate) {}, 1},
		"not one outside the home": {func(r *rig, _ []Candidate) { r.facts.Relayed = true }, 2},
		"a host that is off counts for its house": {func(r *rig, m []Candidate) {
			r.fitness.Router, m[1].Offer.Router, m[2].Offer.Unable = "cottage", "home", "no"
			r.facts.Saved = []view.Member{{ID: 4, Router: "home"}}
		}, 2},
		"not one that sleeps":            {func(_ *rig, m []Candidate) { m[0].Sleeps, m[1].Shaky = true, true }, 3},
		"an owner outlasts an election":  {func(_ *rig, m []Candidate) { m[2].Offer.Holds, m[2].Sleeps = true, true }, 3},
		"the address before only a name": {func(r *rig, m []Candidate) { r.fitness.Unable, m[1].Offer.Unable, m[2].Sleeps = "no", "no", true }, 3},
		"not before all have looked": {func(r *rig, m []Candidate) {
			m[0].Sleeps, m[1].Offer.For, m[2].Offer.For = true, view.Address{}, view.Address{}
			r.pass(offerPatience / 2)
			m[1].Offer.For = setting
		}, 2},
		"no move without cause": {func(r *rig, m []Candidate) {
			m[0].Sleeps, m[1].Offer.Unable, m[2].Offer.Unable = true, "no", "no"
			r.pass(time.Second)
			m[1].Offer.Unable = ""
		}, 1},
		"an heir with the same port": {func(r *rig, m []Candidate) {
			m[1].Offer.Holds, r.fitness.Ports.MQTT = true, "1884"
			r.pass(time.Second)
			m[1].Offer.Holds, m[1].Offer.Leaving = false, true
		}, 3},
	} {
		r := newRig()
		c.arrange(r, r.facts.Members)
		if r.pass(2 * time.Second); r.Appointed().Member != c.want {
			t.Errorf("%s: member %d was chosen", name, r.Appointed().Member)
		}
	}
}

func TestOnlyAMajorityLetsAHostSpeakForTheAddress(t *testing.T) {
	r := newRig()
	expect := func(when string, span time.Duration, want Duty) {
		t.Helper()
		if got := r.pass(span); got != want {
			t.Fatalf("%s: %+v", when, got)
		}
	}
	all := Duty{Holds: true, Renew: true, Announce: true, Reset: true}
	r.saves = false
	expect("unconfirmed", time.Minute, Duty{})
	r.saves = true
	expect("confirmed", 2*time.Second, all)
	r.pass(5 * time.Minute)
	expect("at rest", time.Minute, Duty{Holds: true, Renew: true})

	r.Claimed("2")
	expect("against a former owner", 100*time.Millisecond, all)
	r.facts.Leads, r.facts.Led = 0, 0
	if r.pass(time.Second); !r.Offer().Holds {
		t.Fatal("an election cost the address")
	}
	expect("without a leader", Lifetime, Duty{})
	r.facts.Leads, r.facts.Led = 2, 2
	expect("soon after an owner", 2*shortSpan, all)

	r.saves = false
	r.Claimed("2")
	expect("against a rival, unconfirmed", Lifetime+time.Second, Duty{})
	r.saves = true
	expect("confirmed again", 4*time.Second, all)
	r.Claimed("stranger")
	expect("beside a stranger", strangerWait+longSpan/2, Duty{})
	expect("once it has gone", longSpan, all)

	r.facts.Members[1].Offer.Fitness = Fitness{For: setting, Unable: "its machine has that address", Own: true}
	r.pass(time.Millisecond)
	r.Claimed("2")
	expect("beside a member's own address", strangerWait, Duty{})
}

// The member wakes with its lease still good, and has not heard yet that another has the address.
func TestAnOwnerThatWasPausedAnnouncesNothingOnAnOldWord(t *testing.T) {
	for pausedAt := 100 * time.Millisecond; pausedAt < time.Second; pausedAt += time.Millisecond {
		r := newRig()
		r.pass(longSpan + pausedAt)
		r.facts.Round.Now += 300 * time.Millisecond
		r.saves = false
		if got := r.pass(100 * time.Millisecond); got.Announce || !r.Offer().Holds {
			t.Fatalf("paused %v into its tenure: %+v", pausedAt, got)
		}
		if r.saves = true; !r.pass(100 * time.Millisecond).Announce {
			t.Fatalf("paused %v into its tenure and confirmed, it stays silent", pausedAt)
		}
	}
}

// See journal/bugs/address-of-a-former-member.md.
func TestTheAddressIsLeftToAFormerMembersMachine(t *testing.T) {
	for _, removed := range []bool{false, true} {
		r := newRig()
		r.facts.Saved = []view.Member{{ID: 1}, {ID: 2}, {ID: 3}}
		r.pass(2 * time.Second)
		if r.facts.Members = r.facts.Members[:2]; removed {
			r.facts.Saved = r.facts.Saved[:2]
		}
		r.pass(time.Second)
		if r.Claimed("3"); r.Offer().Holds == removed {
			t.Errorf("with the other member removed: %v, it keeps the address: %[1]v", removed)
		}
	}
}

// See journal/bugs/quiet-stranger-shares-the-address.md.
func TestAnOwnerAsksAgainWhetherAnotherAnswersForTheAddress(t *testing.T) {
	if known.Bug(t, "never asks again") {
		return
	}
	r := newRig()
	r.pass(10 * time.Second)
	r.pass(5 * time.Minute)
	if !slices.ContainsFunc(r.duties, func(d Duty) bool { return d.Probe }) {
		t.Error("the owner never asks again, and a stranger's answers go only to the devices")
	}
}

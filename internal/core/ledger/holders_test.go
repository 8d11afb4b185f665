package ledger

import (
	"bytes"
	"math"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// addStandby admits a member without storage, and makes it a standby.
func (r *rig) addStandby(name string) uint64 {
	key := ident.Sum([]byte(name))
	r.must(Command{Invite: &Invite{Secret: key, Expires: math.MaxInt64}})
	r.must(Command{Join: &Join{Secret: key, Member: Member{Name: name, Key: key}}})
	return r.reconfigurationFor(name)
}

func (r *rig) reconfigurationFor(name string) uint64 {
	replicaID, holders := r.View.Height+1, r.View.Holders
	holders.Learners = append(holders.Learners[:len(holders.Learners):len(holders.Learners)], replicaID)
	r.must(Command{Reconfiguration: &Reconfiguration{Holders: holders, For: Host{Member: r.View.MemberByName(name).ID}, ReplicaID: replicaID}})
	return replicaID
}

func (r *rig) planFor(holders Holders) *Plan {
	return &Plan{
		Epoch: r.View.Plan.Epoch + 1, Term: r.term, Program: r.View.Program, Roster: r.View.Name(holders),
		Hosts: []Host{r.host}, Placement: bytes.Repeat([]byte{1}, len(r.Graph.Nodes)),
	}
}

func TestAnEpochHasOneSetOfHolders(t *testing.T) {
	r := newRig(t)
	r.must(Command{Plan: r.planFor(r.View.Holders)})
	three := Holders{Voters: []uint64{FirstReplicaID, r.addStandby("b"), r.addStandby("c")}}
	joint := Holders{Voters: three.Voters, Outgoing: []uint64{FirstReplicaID}}
	for what, c := range map[string]Command{
		"a change without a plan":        {Reconfiguration: &Reconfiguration{Holders: joint}},
		"a plan without its change":      {Plan: r.planFor(joint)},
		"a change with another's roster": {Reconfiguration: &Reconfiguration{Holders: joint}, Plan: r.planFor(three)},
	} {
		if _, rejection := r.command(c); rejection == nil {
			t.Fatalf("%s was accepted", what)
		}
	}
	r.must(Command{Reconfiguration: &Reconfiguration{Holders: joint}, Plan: r.planFor(joint)})
	r.must(Command{Reconfiguration: &Reconfiguration{Holders: three}})
	want(t, Names(r.View.Roster().Outgoing), "a")
	r.must(Command{Reconfiguration: &Reconfiguration{Confirms: true}, Plan: r.planFor(three)})
	want(t, Names(r.View.Roster().Outgoing))

	r.reconfigurationFor("b") // as after a wipe
	want(t, Names(r.View.Roster().Holders), "a", "b", "c")
}

func TestAMemberIsKeptWhileItsDiskIsNeeded(t *testing.T) {
	r := newRig(t)
	joint := Holders{Voters: []uint64{FirstReplicaID, r.addStandby("b"), r.addStandby("c")}, Outgoing: []uint64{FirstReplicaID}}
	r.must(Command{Reconfiguration: &Reconfiguration{Holders: joint}})
	if _, rejection := r.command(Command{Retire: &Retire{Name: "c", KeepThree: true}}); rejection == nil {
		t.Error("one of three members was removed unasked")
	}
	r.must(Command{Update: &Update{Name: "c", Declines: new(true)}})
	r.must(Command{Retire: &Retire{Name: "c", KeepThree: true}})
	r.must(Command{Update: &Update{Name: "b", Declines: new(true)}})
	if _, rejection := r.command(Command{Retire: &Retire{Name: "a"}}); rejection == nil {
		t.Error("the only holder was removed, with nobody to take its place")
	}
}

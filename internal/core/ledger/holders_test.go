package ledger

import (
	"bytes"
	"math"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// addStandby admits a member without storage, and makes it a standby.
func (r *rig) addStandby(name string) uint64 {
	key := ident.Sum([]byte(name))
	r.must(record.Command{Invite: &view.Invite{Secret: key, Expires: math.MaxInt64}})
	r.must(record.Command{Join: &record.Join{Secret: key, Member: view.Member{Name: name, Key: key}}})
	return r.reconfigurationFor(name)
}

func (r *rig) reconfigurationFor(name string) uint64 {
	replicaID, holders := r.View.Height+1, r.View.Holders
	holders.Learners = append(holders.Learners[:len(holders.Learners):len(holders.Learners)], replicaID)
	r.must(record.Command{Reconfiguration: &record.Reconfiguration{Holders: holders, For: view.Host{Member: r.View.MemberByName(name).ID}, ReplicaID: replicaID}})
	return replicaID
}

func (r *rig) planFor(holders view.Holders) *view.Plan {
	return &view.Plan{
		Epoch: r.View.Plan.Epoch + 1, Term: r.term, Program: r.View.Program, Roster: r.View.Name(holders),
		Hosts: []view.Host{r.host}, Placement: bytes.Repeat([]byte{1}, len(r.Graph.Nodes)),
	}
}

func TestAnEpochHasOneSetOfHolders(t *testing.T) {
	r := newRig(t)
	r.must(record.Command{Plan: r.planFor(r.View.Holders)})
	three := view.Holders{Voters: []uint64{view.FirstReplicaID, r.addStandby("b"), r.addStandby("c")}}
	joint := view.Holders{Voters: three.Voters, Outgoing: []uint64{view.FirstReplicaID}}
	for what, c := range map[string]record.Command{
		"a change without a plan":        {Reconfiguration: &record.Reconfiguration{Holders: joint}},
		"a plan without its change":      {Plan: r.planFor(joint)},
		"a change with another's roster": {Reconfiguration: &record.Reconfiguration{Holders: joint}, Plan: r.planFor(three)},
	} {
		if _, rejection := r.command(c); rejection == nil {
			t.Fatalf("%s was accepted", what)
		}
	}
	r.must(record.Command{Reconfiguration: &record.Reconfiguration{Holders: joint}, Plan: r.planFor(joint)})
	r.must(record.Command{Reconfiguration: &record.Reconfiguration{Holders: three}})
	want(t, view.Names(r.View.Roster().Outgoing), "a")
	r.must(record.Command{Reconfiguration: &record.Reconfiguration{Confirms: true}, Plan: r.planFor(three)})
	want(t, view.Names(r.View.Roster().Outgoing))

	r.reconfigurationFor("b") // as after a wipe
	want(t, view.Names(r.View.Roster().Holders), "a", "b", "c")
}

func TestAMemberIsKeptWhileItsDiskIsNeeded(t *testing.T) {
	r := newRig(t)
	joint := view.Holders{Voters: []uint64{view.FirstReplicaID, r.addStandby("b"), r.addStandby("c")}, Outgoing: []uint64{view.FirstReplicaID}}
	r.must(record.Command{Reconfiguration: &record.Reconfiguration{Holders: joint}})
	if _, rejection := r.command(record.Command{Retire: &record.Retire{Name: "c", KeepThree: true}}); rejection == nil {
		t.Error("one of three members was removed unasked")
	}
	r.must(record.Command{Update: &record.Update{Name: "c", Declines: new(true)}})
	r.must(record.Command{Retire: &record.Retire{Name: "c", KeepThree: true}})
	r.must(record.Command{Update: &record.Update{Name: "b", Declines: new(true)}})
	if _, rejection := r.command(record.Command{Retire: &record.Retire{Name: "a"}}); rejection == nil {
		t.Error("the only holder was removed, with nobody to take its place")
	}
}

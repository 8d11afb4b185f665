package sim

import (
	"encoding/json"
	"math"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// A falsehood changes a greeting to one holder at home. It is given the replicas of that one and of the other.
type falsehood func(g *msg.Greeting, hearer, other uint64)

func unseenBoot(replicaID uint64) replica.Witness {
	return replica.Witness{ReplicaID: replicaID, Mark: replica.Mark{Boot: 7, Count: 1 << 40}}
}

// lie has the remote holder lie in each greeting from its next start on, until that is undone.
func (w *world) lie(remote *machine, home []*machine, falsify falsehood) (undo func()) {
	seats := []uint64{w.newest.MemberByKey(home[0].key).ReplicaID, w.newest.MemberByKey(home[1].key).ReplicaID}
	remote.alter = func(to ident.Key, message []byte) []byte {
		var g msg.Greeting
		if message[0] != msg.KindGreeting || json.Unmarshal(peers.Content(message), &g) != nil {
			return message
		}
		if to == home[0].key {
			falsify(&g, seats[0], seats[1])
		} else {
			falsify(&g, seats[1], seats[0])
		}
		return slices.Concat(message[:len(message)-len(peers.Content(message))], wire.MustJSON(g))
	}
	w.kill(remote)()
	return func() {
		remote.alter = nil
		w.kill(remote)()
	}
}

// requireUnharmed waits, and fails unless the holders at home then serve with the disks that they had.
func (w *world) requireUnharmed(home []*machine, during func()) {
	before := w.newest
	during()
	w.wait(history.RecoveryLimit)
	for _, m := range home {
		if m.process == nil || m.process.dead {
			w.fail("%s has stopped", m.name)
		}
		if s := m.process.member.Status(); !s.Majority || s.Disk != "" || s.View.MemberByKey(m.key).ReplicaID != before.MemberByKey(m.key).ReplicaID {
			w.fail("%s has lost its majority or its disk: %s %s", m.name, s.Reason, s.Disk)
		}
	}
}

func TestNoFalseGreetingOfTheBlindHolderStopsAWholeHome(t *testing.T) {
	testkit.Long(t)
	far := replica.Position{Term: 1 << 40, Index: 1 << 40}
	for name, falsify := range map[string]falsehood{
		"a fork":            func(g *msg.Greeting, _, _ uint64) { g.Forked = true },
		"another history":   func(g *msg.Greeting, _, _ uint64) { g.Diverges = true },
		"another head":      func(g *msg.Greeting, _, _ uint64) { g.Head[0]++ },
		"a lone holder":     func(g *msg.Greeting, hearer, _ uint64) { g.Diverges, g.Lone = true, hearer },
		"a later version":   func(g *msg.Greeting, _, _ uint64) { g.Version = 99 },
		"your disk is old":  func(g *msg.Greeting, hearer, _ uint64) { g.Witnesses = append(g.Witnesses, unseenBoot(hearer)) },
		"its disk is old":   func(g *msg.Greeting, _, other uint64) { g.Witnesses = append(g.Witnesses, unseenBoot(other)) },
		"the last term":     func(g *msg.Greeting, _, _ uint64) { g.Term = math.MaxUint64 },
		"a new term":        func(g *msg.Greeting, _, _ uint64) { g.Rebooted, g.NewTerm = true, g.Term+1 },
		"a longer log":      func(g *msg.Greeting, _, _ uint64) { g.Last, g.End, g.Guard = far, far, far },
		"a later view":      func(g *msg.Greeting, _, _ uint64) { g.View, g.Height = 1<<40, 1<<40 },
		"another's replica": func(g *msg.Greeting, _, other uint64) { g.ReplicaID = other },
	} {
		t.Run(name, func(t *testing.T) {
			withBlindHolder(t, func(w *world, remote *machine) {
				home := without(w.members(), remote)
				var undo func()
				w.requireUnharmed(home, func() { undo = w.lie(remote, home, falsify) })
				if name != "its disk is old" { // Of one that is away, that may be true.
					w.requireUnharmed(home, func() { w.kill(w.leader())() })
				}
				undo()
			})
		})
	}
}

func TestALaptopPassesOnNoAccusationOfTheBlindHolders(t *testing.T) {
	t.Parallel()
	requirePass(t, scripted(3, func(w *world) { w.expectRemote(); w.light = true }, func(w *world) {
		remote, laptop := w.addRemote()
		home := without(w.holders(), remote)
		w.requireUnharmed(home, func() {
			rejoin := w.bring("links cut", w.impairBothWays([]*machine{laptop}, home, cutting), laptop)
			w.wait(history.RecoveryLimit)
			w.kill(laptop)()
			undo := w.lie(remote, home, func(g *msg.Greeting, hearer, other uint64) {
				g.Witnesses = append(g.Witnesses, unseenBoot(hearer), unseenBoot(other))
			})
			inner := remote.alter
			remote.alter = func(to ident.Key, message []byte) []byte {
				if to != laptop.key {
					return message
				}
				return inner(to, message)
			}
			w.wait(history.RecoveryLimit)
			rejoin()
			w.wait(history.RecoveryLimit)
			undo()
		})
	})(1), 1)
}

func TestNoAnswerOfTheBlindHoldersDeposesTheLeaderOfAWholeHome(t *testing.T) {
	withBlindHolder(t, func(w *world, remote *machine) {
		before, told := w.newest.Plan.Term, 0
		remote.alter = func(_ ident.Key, message []byte) []byte {
			in := wire.NewReader(peers.Content(message))
			from, content := in.Uint(), in.Rest()
			if message[0] != msg.KindReplica || replica.TermOf(content) == 0 {
				return message
			}
			told++
			head, raft := slices.Clone(message[:len(message)-len(peers.Content(message))]), wire.NewReader(content)
			return append(wire.AppendUints(head, from, raft.Uint(), raft.Uint(), raft.Uint(), raft.Uint()+1), raft.Rest()...)
		}
		w.requireUnharmed(without(w.members(), remote), func() {})
		if remote.alter = nil; told == 0 || w.newest.Plan.Term != before {
			w.fail("after %d false answers, the term has gone from %d to %d", told, before, w.newest.Plan.Term)
		}
		w.kill(remote)()
	})
}

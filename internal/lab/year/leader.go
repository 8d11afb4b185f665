package year

import (
	"cmp"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/holders"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// origin is added to the time for the steward, which expects a clock that has run for a while.
const origin = time.Hour

// step decides whether the Body serves, and lets its leader make every change that is due.
func (b *body) step() {
	b.callRolls()
	for b.elect() {
		f := b.gather()
		b.steward.Review(f)
		updates := b.steward.Sleepers(f)
		for _, update := range updates {
			m := b.view.MemberByName(update.Name)
			if update.Sleeper != nil {
				m.Sleeper, m.Wakeful = *update.Sleeper, m.Wakeful || !*update.Sleeper
			}
			if update.Dozes != nil {
				m.Dozes = *update.Dozes
			}
		}
		if len(updates) > 0 {
			continue
		}
		change, _ := b.steward.Next(f)
		if change == nil {
			return
		}
		b.reconfigure(change)
	}
}

func (b *body) due() time.Duration { return b.steward.Due - origin }

// priority follows package election.
func (b *body) priority(h *host) msg.Priority {
	switch {
	case !h.ready() || h.Remote || !slices.Contains(b.view.Holders.Voters, h.ReplicaID):
		return msg.Unable
	case b.view.Sleeps(h.Member):
		return msg.Wary
	case !h.Stores() || len(h.Addrs) == 0:
		return msg.Modest
	}
	return msg.Willing
}

// elect gives the Body the best leader that it can have, and reports whether it has one.
func (b *body) elect() bool {
	if !b.majority((*host).ready) {
		b.leader, b.fetchedAt = nil, 0
		return false
	}
	best := slices.MaxFunc(b.hosts, func(x, y *host) int { return cmp.Compare(b.priority(x), b.priority(y)) })
	if b.leader != nil && b.priority(b.leader) == b.priority(best) {
		return true
	}
	behind := b.leader == nil || b.now < best.fitAt && !b.leader.ready()
	if behind && !b.majority(func(h *host) bool { return h.ready() && !h.Remote }) {
		if b.leader, b.fetchedAt = nil, cmp.Or(b.fetchedAt, b.now+fetchTime); b.now < b.fetchedAt {
			return false
		}
	}
	b.leader, b.openedAt, b.fetchedAt, b.steward = best, b.now, 0, holders.Steward{}
	b.view.Plan.AwaySince = map[uint64]int64{}
	for _, h := range b.hosts {
		if !h.up() {
			b.view.Plan.AwaySince[h.ReplicaID] = int64(h.since)
		}
	}
	return true
}

// gather returns what the leader knows. The log never grows, so a replica has either all of it or none.
func (b *body) gather() *holders.Facts {
	f := &b.facts
	*f = holders.Facts{
		Now: origin + b.now, OpenedAt: origin + b.openedAt, Time: int64(b.now), View: b.view, Own: b.leader.ReplicaID, SavedIndex: 1, SavedHeight: b.view.Height,
		Ready: f.Ready[:0], Progress: f.Progress[:0], Hosts: f.Hosts[:0],
	}
	for _, replicaID := range slices.Concat(b.view.Holders.Voters, b.view.Holders.Outgoing, b.view.Holders.Learners) {
		if !slices.ContainsFunc(f.Progress, func(p holders.Progress) bool { return p.ID == replicaID }) {
			fit := slices.ContainsFunc(b.hosts, func(h *host) bool { return h.ReplicaID == replicaID && h.ready() && b.now >= h.fitAt })
			f.Progress = append(f.Progress, holders.Progress{ID: replicaID, Match: 1, Flowing: fit})
		}
	}
	for _, h := range b.hosts {
		if h.ready() {
			f.Ready = append(f.Ready, h.ReplicaID)
		}
		if h.up() {
			condition := msg.Condition{Battery: Portable(h.Name) && !b.Unrecognised, Sleeping: h.sleeping && !b.Unrecognised}
			f.Hosts = append(f.Hosts, holders.Host{
				Host: view.Host{Member: h.ID, Boot: h.boot}, Greeted: true, Hello: msg.Hello{Stores: true, ReplicaID: h.disk, Condition: condition},
				Holdings:  msg.Holdings{ReplicaID: h.disk, Height: b.view.Height},
				SettledAt: origin + h.since + timing.UnsteadyFor, StaysSince: origin + max(h.staysSince, b.leader.staysSince),
			})
		}
	}
	return f
}

// reconfigure follows the judge. Every change ends the farewells that are kept.
func (b *body) reconfigure(change *record.Reconfiguration) {
	b.view.Height++
	b.view.Holders = change.Holders
	for _, h := range b.hosts {
		if h.keeper = nil; h.ID == change.For.Member {
			h.ReplicaID, h.ReplicaBoot, h.disk, h.rebooted, h.fitAt = change.ReplicaID, h.boot, change.ReplicaID, false, b.now+copyTime
		} else if !change.Holders.Has(h.ReplicaID) {
			h.ReplicaID, h.ReplicaBoot, h.disk = 0, 0, 0
		}
	}
}

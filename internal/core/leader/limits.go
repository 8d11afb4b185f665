package leader

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/invariant"
	"github.com/hearthnet/bodyline/internal/core/limits"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// limiter gives package limits its facts, and carries out its decisions.
type limiter struct {
	storage limits.Storage
	// admissionDue is when the Body is measured again, even if little has been saved.
	admissionDue time.Duration
	paths        limits.Paths
	pace         limits.Pace
	// replicas is kept between reviews only for its memory.
	replicas []limits.Replica
	// oversized has the components, by name, whose values would pass a host's share.
	oversized map[string]*spell
}

// noteDisks must follow each change of the leader streams or their hellos, so that polls need not gather anything.
func (l *Leader) noteDisks() {
	l.storage.Disks = l.storage.Disks[:0]
	for _, link := range l.servers {
		c := &link.hello.Condition
		if link.Peer.Blind {
			l.member.Replica.SetSealedRoom(c.DiskRoom)
		}
		l.storage.Disks = append(l.storage.Disks, limits.Disk{
			Host: link.host, Stream: link.ID, ReplicaID: link.hello.ReplicaID, Share: c.DiskShare, Room: c.DiskRoom, Full: c.Full, Spent: c.Spent,
		})
	}
}

// recordShares puts what each host allows in the log, so that it holds while the host is away.
func (l *Leader) recordShares() {
	for _, link := range l.servers {
		view, share := l.speculative.View, link.hello.Condition.DiskShare
		// A hello without addresses is from before the host has declared anything.
		if member := view.Member(link.host.Member); view.HasFormat3Rules() && member != nil && link.hello.Addrs != nil && member.DiskShare != share {
			l.decide(record.Command{Update: &record.Update{Name: member.Name, DiskShare: &share}}, nil)
		}
	}
}

func (l *Leader) pollStorage() {
	l.storage.NotePrograms(l.saved)
	if !l.storage.Outdated(l.saved.View) && (l.admissionDue == timing.Never || !l.member.Due(l.admissionDue)) {
		return
	}
	l.expire(graph.ErrorStream)
	l.saved.Tidy()
	l.storage.Measure(l.saved)
	if l.storage.Full() {
		l.beginSweep()
		l.pollExpiry()
	}
	verdict := l.storage.Decide(l.saved, l.speculative, l.member.Now)
	l.admissionDue = timing.Never
	if verdict.Recheck > 0 {
		l.admissionDue = l.member.Now + verdict.Recheck
		l.member.WakeAt(l.admissionDue)
	}
	if verdict.Marks != nil {
		l.decide(record.Command{Overflow: verdict.Marks}, nil)
	}
	for _, link := range l.servers {
		link.tellHeld(verdict.Retell)
	}
}

// tellHeld tells the runner of a change. With again it does so anyway, so that the runner asks anew what waits for those that are held.
func (link *streamServer) tellHeld(again bool) {
	l := link.leader
	if l.running == 0 || link.epoch != l.running {
		return
	}
	invariant.Check(l.storage.AreOf(&l.speculative.View.Plan), "a runner hears of pauses by the positions of its own program")
	if !again && slices.Equal(link.held, l.storage.Held) {
		return
	}
	if slices.ContainsFunc(link.held, func(c int) bool { return !slices.Contains(l.storage.Held, c) }) {
		now := l.clock.BodyTime(l.speculative)
		link.putReturn(l.returnAt(now))
		if host, found := local.Watcher[interface {
			ToldReturn(uint64, int64, []int, []int)
		}](l.member.Env); found {
			host.ToldReturn(l.running, now, link.held, l.storage.Held)
		}
	}
	link.held = l.storage.Held
	var held []uint64
	for _, c := range link.held {
		held = append(held, uint64(c))
	}
	link.PutUints(msg.DownHold, link.epoch, held...)
}

// pollPaths sets a timer only while sends wait. Otherwise it rides with the rounds that values bring.
func (l *Leader) pollPaths() {
	if len(l.waiting) == 0 && !l.paths.Outdated(l.speculative.Graph, l.member.Now) {
		return
	}
	l.paths.Review(limits.Traffic{
		Now: l.member.Now, Distance: l.peers.Distance(), Crowded: l.member.Condition.Crowded, Log: &l.speculative.Metadata,
		Paused: l.storage.Paused, Waits: l.storage.Waits(l.saved.Graph, l.speculative),
	})
	if len(l.waiting) > 0 {
		l.member.WakeAt(l.paths.NextTrickle())
	}
}

func (l *Leader) pollLaggards() {
	if l.member.Now >= l.pace.Due() {
		l.pace.Review(l.replication(), l.member.Replica.LogBytes)
	}
	if l.pace.Lagging() {
		l.member.WakeAt(l.pace.Due())
	}
}

// replication returns facts that are valid until the next call.
func (l *Leader) replication() limits.Replication {
	m, v := l.member, l.saved.View
	l.replicas = l.replicas[:0]
	m.Replica.Progress(func(id, match uint64, flowing bool) {
		r := limits.Replica{ID: id, Match: match, Copied: m.Replica.CopiedTo(id)}
		if p, member := l.peers.WithReplica(id), v.MemberByReplica(id); p != nil && member != nil && p.Greeting.Ready && flowing && v.Holders.Votes(id) {
			r.Follows, r.Name, r.Trip, r.Spare = true, member.Name, l.peers.PlausibleTrip(p), l.peers.Spare(p)
		}
		l.replicas = append(l.replicas, r)
	})
	f := limits.Replication{Now: m.Now, Saved: l.saved.Index, FarBytes: replica.LagBytes, Quickest: l.quickest, Replicas: l.replicas}
	if len(l.waiters) > 0 {
		f.Awaited = m.Now - l.progressAt
	}
	return f
}

package model

import (
	"fmt"
	"slices"
)

// Result is the outcome of a search.
type Result struct {
	States int
	// Trace is a shortest way to save two values at one position, which is a loss or a fork, or
	// with NoFault to retire a healthy disk. It is nil if there is none.
	Trace []string
}

// action is one step in a world of type W. It reports whether it was possible.
type action[W any] struct {
	name string
	do   func(*W) bool
}

var names = [machines]string{"A", "B", "C", "A's double"}

func actions() []action[world] {
	all := []action[world]{{"A's disk is imaged", (*world).takeImage}, {"A's double starts", (*world).startDouble}}
	all = append(all, action[world]{"all lose power and start again", func(w *world) bool { return w.restart(true, original, peerB, peerC, double) }})
	add := func(do func(*world) bool, format string, args ...any) {
		all = append(all, action[world]{fmt.Sprintf(format, args...), do})
	}
	for m, name := range names {
		add(func(w *world) bool { return w.campaign(m) }, "%s campaigns", name)
		add(func(w *world) bool { return w.propose(m, Nobody) }, "%s proposes a value", name)
		add(func(w *world) bool { return w.sync(m) }, "%s syncs", name)
		add(func(w *world) bool { return w.restart(true, m) }, "%s loses power and starts again", name)
		if !isPeer(m) {
			add(func(w *world) bool { return w.restart(false, m) }, "%s's process restarts", name)
			add(func(w *world) bool { return w.join(m) }, "%s joins Raft", name)
			add(func(w *world) bool { return w.giveUp(m) }, "%s drops its guard", name)
		}
		for to, other := range names {
			if replicaID(to) == replicaID(m) {
				continue
			}
			add(func(w *world) bool { return w.request(m, to, true) }, "%s asks %s, who agrees", name, other)
			add(func(w *world) bool { return w.request(m, to, false) }, "%s asks %s, and gets no answer", name, other)
			if !isPeer(to) {
				add(func(w *world) bool { return w.answer(m, to) }, "%s answers %s", name, other)
			}
			if to != double {
				add(func(w *world) bool { return w.propose(m, replicaID(to)) }, "%s proposes that %s is away", name, other)
			}
		}
	}
	return all
}

// Search visits every state that three holders can reach, until one is bad.
func Search(config Config) Result {
	start := world{&config, initial(&config)}
	seen := map[state]bool{start.state: true}
	bad := func(w *world) bool { return w.broken || w.Fault == NoFault && w.machines[original].disk.retired }
	return explore(start, actions(), bad, func(w *world) bool {
		if w.normalise(); seen[w.state] || seen[w.mirrored()] {
			return false
		}
		seen[w.state] = true
		return true
	})
}

// explore searches breadth first. visit may simplify a world, and reports whether it is new.
func explore[W comparable](start W, steps []action[W], bad, visit func(*W) bool) Result {
	type arrival struct{ from, by int32 }
	queue, arrivals := []W{start}, []arrival{{}}
	w := new(W)
	for at := 0; len(queue) > 0; at, queue = at+1, queue[1:] {
		if bad(&queue[0]) {
			var trace []string
			for ; at != 0; at = int(arrivals[at].from) {
				trace = append(trace, steps[arrivals[at].by].name)
			}
			slices.Reverse(trace)
			return Result{States: len(arrivals), Trace: trace}
		}
		for i, step := range steps {
			if *w = queue[0]; step.do(w) && *w != queue[0] && visit(w) {
				queue, arrivals = append(queue, *w), append(arrivals, arrival{int32(at), int32(i)})
			}
		}
	}
	return Result{States: len(arrivals)}
}

// normalise forgets what can no longer matter, so that more states coincide.
func (w *world) normalise() {
	for m := range w.machines {
		self := &w.machines[m]
		if self.disk.retired && w.has(RetireForGood) {
			*self = machine{disk: disk{retired: true}}
		}
		if self.phase >= follower && w.enough(m, self.disk.raft.log.rank()) {
			self.disk.doubted = false
		}
		if !self.disk.doubted {
			self.answers = [2]uint8{}
		}
		if w.powerCuts == w.PowerCuts {
			self.disk.witness = mark{}
		}
	}
}

// mirrored returns the state with B and C exchanged, which has the same future but for names.
func (s state) mirrored() state {
	other := [machines]uint8{original, peerC, peerB, double}
	otherReplica := [...]Holder{Nobody, A, C, B}
	s.leaving, s.away = otherReplica[s.leaving], otherReplica[s.away]
	rename := func(entries *[maxEntries]entry) {
		for i := range entries {
			entries[i].machine, entries[i].away = other[entries[i].machine], otherReplica[entries[i].away]
		}
	}
	s.machines[peerB], s.machines[peerC] = s.machines[peerC], s.machines[peerB]
	rename(&s.saved)
	for m := range s.machines {
		self := &s.machines[m]
		self.answers[0], self.answers[1] = self.answers[1], self.answers[0]
		for _, r := range []*raft{&self.raft, &self.disk.raft} {
			rename(&r.log.entries)
			r.vote = otherReplica[r.vote]
		}
	}
	return s
}

package sim

import (
	"bytes"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// Promise 2 for waiting values is checked on the disks themselves: a majority of the holders must be able to read each.
// What a holder has acknowledged, or says that it has, counts for nothing here.

// shelf is what one disk would give of the streams, if its log were applied to its checkpoint.
type shelf struct {
	// These are by flow. saved is the head at the checkpoint, which has only what is committed.
	saved, gone, head map[uint64]uint64
	readable          map[uint64][]stretch
	// owner names the component of each flow.
	owner map[uint64]string
}

type stretch struct{ first, last uint64 }

// guardCopies checks the rule until its end is called.
func (w *world) guardCopies() (end func()) {
	over := false
	var guard func()
	guard = func() {
		if !over {
			w.requireCopies()
			w.after(250*ms, guard)
		}
	}
	guard()
	return func() { over = true }
}

// requireCopies lets the old holders answer in a joint state. A disk that a fault has spoilt counts as having everything.
func (w *world) requireCopies() {
	holders := view.Holders{Voters: w.newest.Holders.Voters}
	if outgoing := w.newest.Holders.Outgoing; len(outgoing) > 0 {
		holders.Voters = outgoing
	}
	shelves, saved, gone := map[uint64]*shelf{}, map[uint64]uint64{}, map[uint64]uint64{}
	for _, m := range w.machines {
		replicaID, s := m.drive.shelf()
		if s == nil {
			continue
		}
		shelves[replicaID] = s
		for flow := range s.gone {
			if !slices.Contains(w.discarded, s.owner[flow]) {
				saved[flow], gone[flow] = max(saved[flow], s.saved[flow]), max(gone[flow], s.gone[flow])
			}
		}
	}
	spoilt := func(replicaID uint64) bool {
		member := w.newest.MemberByReplica(replicaID)
		return member == nil || w.machine(member.Name).suspect
	}
	for _, flow := range slices.Sorted(maps.Keys(saved)) {
		// Who has a value changes only where some disk's stretch ends.
		doubtful := []uint64{gone[flow] + 1}
		for _, s := range shelves {
			for _, r := range s.readable[flow] {
				doubtful = append(doubtful, r.last+1)
			}
		}
		for _, seq := range slices.Sorted(slices.Values(doubtful)) {
			if seq <= gone[flow] || seq > saved[flow] {
				continue
			}
			// A blind holder's copy is sealed, and it supplies no segments. So it counts only while no holder at home has left the value out.
			leftOut := slices.ContainsFunc(holders.Voters, func(replicaID uint64) bool {
				s := shelves[replicaID]
				return s != nil && !spoilt(replicaID) && seq <= s.head[flow] && !s.has(flow, seq)
			})
			if !holders.Majority(func(replicaID uint64) bool {
				return shelves[replicaID].has(flow, seq) || spoilt(replicaID) || !leftOut && w.newest.Blinded(replicaID)
			}) {
				w.checker.Report(history.Missing, "value %d of flow %d is saved and waits, but no majority of the holders %v has it", seq, flow, holders.Voters)
				return
			}
		}
	}
}

func (s *shelf) has(flow, seq uint64) bool {
	return s != nil && slices.ContainsFunc(s.readable[flow], func(r stretch) bool { return r.first <= seq && seq <= r.last })
}

// shelved is a drive's shelf as of so many syncs.
type shelved struct {
	syncs, replicaID uint64
	*shelf
}

// shelf is nil for a drive without a state.
func (d *drive) shelf() (replicaID uint64, s *shelf) {
	if d.shelved.shelf == nil || d.shelved.syncs != d.syncs {
		replicaID, s = d.readShelf()
		d.shelved = shelved{d.syncs, replicaID, s}
	}
	return d.shelved.replicaID, d.shelved.shelf
}

// readShelf reads an image of the drive, and so leaves the run as it was.
func (d *drive) readShelf() (replicaID uint64, s *shelf) {
	image := &drive{files: d.image(), world: d.world, trimmed: d.trimmed}
	replicaID, _ = replica.Stopped(image)
	salvaged, err := replica.Salvage(*image.storage())
	if err != nil {
		return 0, nil
	}
	var rows table
	d.world.must(salvaged.Each(func(key, value []byte) bool {
		rows = append(rows, &disk.Change{Key: append([]byte{0}, key...), Value: bytes.Clone(value)})
		return true
	}))
	l, err := ledger.Open(snapshot{rows, image}, 0)
	d.world.must(err)
	s = &shelf{saved: map[uint64]uint64{}, gone: map[uint64]uint64{}, head: map[uint64]uint64{}, readable: map[uint64][]stretch{}, owner: map[uint64]string{}}
	for stream, flow := range l.Flows {
		s.gone[flow.ID], s.head[flow.ID], s.readable[flow.ID] = l.Gone(stream), flow.Head, readable(l, stream)
		if stream != graph.ErrorStream {
			s.owner[flow.ID] = l.Graph.Components[l.Graph.Streams[stream].Owner].Name
		}
	}
	s.addRelayed(l)
	for area := range byte(2) {
		checkpoint, err := ledger.Open(image, area)
		if err != nil {
			continue
		}
		for _, flow := range checkpoint.Flows {
			s.saved[flow.ID] = max(s.saved[flow.ID], flow.Head)
		}
	}
	return replicaID, s
}

// readable tries every waiting value. It goes on after a failed read, which a replica would not.
func readable(l *ledger.Ledger, stream int) (found []stretch) {
	for seq := l.Gone(stream) + 1; seq <= l.Flows[stream].Head; {
		chunks := l.ReadAsWritten(stream, seq, 1<<20, nil)
		if len(chunks) == 0 {
			seq++
		}
		for _, chunk := range chunks {
			if n := len(found); n > 0 && found[n-1].last+1 == chunk.First {
				found[n-1].last = chunk.Last()
			} else {
				found = append(found, stretch{chunk.First, chunk.Last()})
			}
			seq = chunk.Last() + 1
		}
	}
	return found
}

// addRelayed counts a value in an output's queue for its outbox too, where a plan that this disk has missed may have put it.
func (s *shelf) addRelayed(l *ledger.Ledger) {
	for c, node := range l.Graph.Nodes {
		queue := l.RelayedQueue(c)
		if queue == graph.None {
			continue
		}
		outbox, cursor := l.Flows[node.Outbox], l.Cursors[node.In]
		for _, r := range s.readable[l.Flows[queue].ID] {
			if r.last > cursor {
				relayed := stretch{outbox.Head + max(r.first, cursor+1) - cursor, outbox.Head + r.last - cursor}
				s.readable[outbox.ID] = append(s.readable[outbox.ID], relayed)
			}
		}
	}
}

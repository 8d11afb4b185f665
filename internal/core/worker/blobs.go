package worker

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/briefing"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/unpack"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A runner meets only whole values. Blobs are fetched before it is fed, and named after it has shipped a step.

// bulk is what one runner has on its way in and out.
type bulk struct {
	queues map[uint64]*unpack.Queue
	// reads ends the wait for each component's state, and for the start.
	reads map[int]func()
	// shipments have yet to land. The first launched of them are on the leader stream.
	shipments []*shipment
	launched  int
	// broken is why the runner cannot go on.
	broken error
}

type shipment struct {
	// record is set once the step is packed.
	record  []byte
	release func()
}

func (b *bulk) close() {
	for _, q := range b.queues {
		q.Close()
	}
	for _, cancel := range b.reads {
		cancel()
	}
	for _, s := range b.shipments {
		if s.release != nil {
			s.release()
		}
	}
}

// completeStart holds the start back until the present values that a deploy has left in it are here.
func (w *Worker) completeStart() {
	stored, rewrite := briefing.Presents(w.start)
	w.start, w.reads = nil, map[int]func(){}
	ended := false
	cancel := w.member.Unpack.Resolve(stored, true, func() { w.buildEarlier(rewrite(), &ended) })
	w.reads[graph.None] = func() { cancel(); ended = true }
}

// buildEarlier releases the start once the programs that its present values stem from are built.
func (w *Worker) buildEarlier(start []byte, ended *bool) {
	programs, earlier := briefing.EarlierPrograms(start), map[int]handover.Built{}
	if len(programs) == 0 {
		w.start = start
		return
	}
	var failed error
	w.member.Env.Go(func() {
		for _, picture := range slices.Sorted(maps.Keys(programs)) {
			program, err := w.build(programs[picture])
			if failed = err; err != nil {
				return
			}
			earlier[picture] = handover.Built{Components: program.Components, Instances: program.Instances}
		}
	}, func() {
		if !*ended && !w.member.Stopped {
			w.start, w.earlier, w.broken = start, earlier, failed
			w.member.WakeAt(w.member.Now)
		}
	})
}

// feed passes a chunk to the runner. From a feed's first blob on, a queue keeps its chunks in order.
func (w *Worker) feed(feed uint64, chunk record.Chunk) {
	q := w.queues[feed]
	if q == nil && chunk.Named() && w.runner.Feeds(feed) {
		q = w.member.Unpack.NewQueue(unpack.Reader{
			Deliver: func(chunk record.Chunk) { w.deliver(feed, chunk) },
			Credit:  func(bytes int) { w.refill(feed, bytes) },
		})
		if w.queues == nil {
			w.queues = map[uint64]*unpack.Queue{}
		}
		w.queues[feed] = q
	}
	if q != nil {
		q.Add(chunk)
	} else {
		w.deliver(feed, chunk)
	}
}

func (w *Worker) deliver(feed uint64, chunk record.Chunk) {
	if err := w.runner.Feed(feed, chunk); err != nil {
		w.broken = err
	}
}

func (w *Worker) refill(feed uint64, bytes int) {
	w.leaderStream.PutUints(msg.UpRefill, w.plan.Epoch, feed, uint64(bytes))
}

func (w *Worker) takeFetched(in *wire.Reader) {
	c := in.Small()
	var keys, stored [][]byte
	for in.More() {
		keys, stored = append(keys, in.Bytes()), append(stored, in.Bytes())
	}
	if in.Err() != nil {
		return
	}
	places := make([]*[]byte, len(stored))
	for i := range stored {
		places[i] = &stored[i]
	}
	w.reads[c] = w.member.Unpack.Resolve(places, true, func() { w.runner.Fetched(c, keys, stored) })
}

// ship names the large parts of a step off the loop, and sends such steps in order.
func (w *Worker) ship(rec []byte) {
	s, from, program := &shipment{}, w.runner, w.member.ProgramToPack()
	packer := &blob.Packer{PieceBytes: w.member.Tuning.PieceBytes}
	w.shipments = append(w.shipments, s)
	w.member.Env.Go(func() {
		var step record.Step
		step.Read(rec)
		step.Pack(packer, program)
		rec = step.Append(nil)
	}, func() {
		if w.runner != from {
			return
		}
		s.record, s.release = rec, w.member.Blobs.Hold(packer.Blobs)
		for ; w.launched < len(w.shipments) && w.shipments[w.launched].record != nil; w.launched++ {
			w.leaderStream.Put(msg.UpShip, w.plan.Epoch, w.shipments[w.launched].record)
		}
	})
}

func (w *Worker) landed() bool {
	if w.launched == 0 {
		return false
	}
	w.shipments[0].release()
	w.shipments[0], w.shipments, w.launched = nil, w.shipments[1:], w.launched-1
	if len(w.shipments) == 0 {
		clear(w.keeping.keepsakes)
	}
	w.runner.Landed()
	return true
}

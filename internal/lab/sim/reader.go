package sim

import (
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// follower is a client that follows one stream, through one host after another.
type follower struct {
	client
	request body.Follow
	of      *component.Type
	take    func(seq uint64, chunk record.Chunk, v component.Value)
	// reconnected, unless nil, is called before each new subscription.
	reconnected func()

	subscription body.Subscription
	// generation counts subscriptions, so that what an abandoned one delivers is ignored.
	generation int
	heard      time.Duration
	// unhurried keeps it with a host that works, however long a value takes.
	unhurried bool
	// unread holds what has arrived while the follower is stalled.
	stalled int
	unread  []record.Chunk
	acked   uint64
}

// startReader becomes an output's reader, and resumes exactly after any failure.
func (w *world) startReader(output string, take func(uint64, record.Chunk, component.Value)) {
	w.startReaderOf(output, w.instance(output).Outbox, take)
}

func (w *world) startReaderOf(output string, of *component.Type, take func(uint64, record.Chunk, component.Value)) *follower {
	f := &follower{client: client{world: w}, of: of, take: take}
	f.request = body.Follow{Component: output, Outbox: true, Reader: w.random.Uint64() | 1, Next: 1, Type: of.String()}
	w.readers = append(w.readers, f)
	w.command(record.Command{OpenReader: &record.OpenReader{Output: output, Reader: f.request.Reader}}, func(record.Result) {
		f.tick()
		w.every(200*ms, f.tick)
		w.every(pick(&w.timeline, time.Second, 4*time.Second), f.acknowledge)
	})
	return f
}

func (w *world) readOutput(output string) {
	of := w.instance(output).Outbox
	w.startReader(output, func(seq uint64, chunk record.Chunk, v component.Value) {
		w.checker.Delivered(output, w.delivery(seq, chunk, of, v), w.now)
	})
}

// startTap watches what a component emits, starting over on each host.
func (w *world) startTap(c workload.Component) {
	f := &follower{client: client{world: w}, request: body.Follow{Component: c.Name, Outbox: c.Kind == workload.Output}}
	if instance := w.instance(c.Name); f.request.Outbox {
		f.of = instance.Outbox
	} else {
		f.of = instance.Ports[0]
	}
	f.request.Type = f.of.String()
	var tap *history.Tap
	f.reconnected = func() { tap, f.request.Next = w.checker.Tap(c.Name), 0 }
	f.take = func(seq uint64, chunk record.Chunk, v component.Value) { tap.Saw(w.delivery(seq, chunk, f.of, v)) }
	w.every(500*ms, f.tick)
}

func (w *world) delivery(seq uint64, chunk record.Chunk, of *component.Type, v component.Value) history.Delivery {
	value, err := workload.ParseValue(of.AppendJSON(nil, v))
	w.must(err)
	return history.Delivery{Seq: seq, Epoch: chunk.Epoch, Host: w.names[chunk.Member], Value: value}
}

func (f *follower) tick() {
	silent := f.now-f.heard > f.patience() && f.via != nil && (f.via.paused || !f.via.member.Status().Majority)
	if f.stalled == 0 && (f.lost() || silent || !f.unhurried && (f.now-f.heard > 2*f.patience() || f.oneIn(50))) {
		f.reconnect()
	}
}

func (f *follower) reconnect() {
	if old := f.subscription; old != nil && f.via != nil {
		f.via.do(old.Close)
	}
	f.generation, f.subscription, f.unread, f.heard = f.generation+1, nil, nil, f.now
	if f.moveOn(); f.via == nil {
		return
	}
	if f.reconnected != nil {
		f.reconnected()
	}
	generation, via := f.generation, f.via
	via.do(func() {
		f.subscription = via.member.Follow(f.request, func(chunk record.Chunk) {
			if f.generation == generation {
				f.heard, f.unread = f.now, append(f.unread, chunk)
				f.read()
			}
		}, func(err *body.Error) {
			f.trace(via.name, "stops following", f.request.Component, err)
			if f.generation == generation {
				f.via = nil
			}
		})
	})
}

func (f *follower) read() {
	for ; f.stalled == 0 && len(f.unread) > 0; f.unread = f.unread[1:] {
		chunk := f.unread[0]
		f.trace("a client", "reads", f.request.Component, chunk.First, chunk.Last(), "of epoch", chunk.Epoch)
		seq := chunk.First
		for data := range wire.Each(chunk.Values) {
			v, err := f.of.Decode(data)
			f.must(err)
			f.take(seq, chunk, v)
			seq++
		}
		f.request.Next = seq
		if via, subscription := f.via, f.subscription; via != nil {
			via.Post(func() { subscription.Done(len(chunk.Values)) })
		}
	}
}

func (f *follower) acknowledge() {
	via, seq := f.via, f.request.Next-1
	if via == nil || seq == f.acked {
		return
	}
	ack := &record.Ack{Component: f.request.Component, Reader: f.request.Reader, Seq: seq}
	via.do(func() {
		if seq%2 == 0 {
			via.member.Acknowledge(nil, record.Acks{}.Add(ack.Component, ack.Reader, seq), func(refused []int, err *body.Error) {
				if len(refused) > 0 {
					err = &body.Error{Code: body.Rejected, Reason: "it had no effect"}
				}
				f.acknowledged(seq, err)
			})
		} else {
			via.member.Submit(record.Command{Ack: ack}, func(_ record.Result, err *body.Error) { f.acknowledged(seq, err) })
		}
	})
}

func (f *follower) acknowledged(seq uint64, err *body.Error) {
	if err == nil {
		f.acked = max(f.acked, seq)
	} else if err.Code == body.Rejected {
		f.checker.Report(history.Missing, "%s disowns number %d, which it delivered: %v", f.request.Component, seq, err)
	}
}

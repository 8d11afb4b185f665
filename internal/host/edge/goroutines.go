package edge

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shield"
)

const (
	// unsavedBytes is how much a source may have unsaved before its offers block. Each reading
	// counts readingOverhead more than its size, so that tiny ones are bounded too.
	unsavedBytes    = 1 << 20
	readingOverhead = 64
	// Once a Body's sources have sharedBytes unsaved together, each may have only leastBytes.
	sharedBytes, leastBytes = 8 << 20, 2 << 10
	// stopGrace is how long a source that was told to stop may go on offering readings.
	stopGrace = time.Second
)

// Goroutines is the Devices of a real host, for one Body.
type Goroutines struct {
	// Post runs f on the Member's loop, in order of posting. It may be called from any goroutine.
	Post func(f func())
	// Lingering, unless nil, counts the exclusive sources that run, whose commands need their host until they have exited.
	Lingering *sync.WaitGroup
	unsaved   atomic.Int64
}

// Go implements Devices.
func (g *Goroutines) Go(work func(context.Context), then func()) func() {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		work(ctx)
		g.Post(then)
	}()
	return cancel
}

// Read implements Devices.
func (g *Goroutines) Read(instance *component.Instance, site component.Site, feed Feed) func() {
	ctx, cancel := context.WithCancelCause(context.Background())
	p := &pump{Goroutines: g, feed: feed, inbox: instance.Inbox, ctx: ctx, fail: cancel}
	p.room.L = &p.mu
	grace, run := stopGrace, func(f func()) { go f() }
	if isExclusive(instance.Source) { // Its end lets a successor begin, so that must be its command's end too.
		grace += sourceLease
		if g.Lingering != nil {
			run = g.Lingering.Go
		}
	}
	context.AfterFunc(ctx, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.room.Broadcast()
		time.AfterFunc(grace, func() { p.end(context.Cause(ctx)) })
	})
	run(func() {
		err := shield.Call(func() error { return instance.Source.Run(ctx, g.withBookmarks(site, feed), p.offer) })
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		p.end(err)
		cancel(nil)
	})
	return func() { cancel(nil) }
}

// pump carries a source's readings to the loop, and their fates back, in batches. The source's
// callbacks run off the loop, since they may wait for its device.
type pump struct {
	*Goroutines
	feed  Feed
	inbox *component.Type
	ctx   context.Context
	fail  context.CancelCauseFunc

	mu       sync.Mutex
	room     sync.Cond
	own      int // its part of unsaved
	readings []Reading
	ended    bool
	// callbacks are due to be called, by a goroutine that exists while calling is set.
	callbacks []func()
	calling   bool
}

// offer takes the reading first and waits afterwards, so that a loss report counts it.
func (p *pump) offer(v component.Value, settled func(saved bool)) {
	data, err := encode(p.inbox, v)
	if err != nil {
		p.fail(fmt.Errorf("a reading cannot be saved: %w", err))
	}
	size := len(data) + readingOverhead
	reading := Reading{Value: data, Settled: func(saved bool) { p.settle(size, settled, saved) }}

	p.mu.Lock()
	p.own += size
	p.unsaved.Add(int64(size))
	if err != nil || p.ended {
		p.mu.Unlock()
		reading.Settled(false)
		return
	}
	p.readings = append(p.readings, reading)
	first := len(p.readings) == 1
	p.mu.Unlock()
	if first {
		p.Post(p.flush)
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	for (p.own > unsavedBytes || p.own > leastBytes && p.unsaved.Load() > sharedBytes) && p.ctx.Err() == nil {
		p.room.Wait()
	}
}

func (p *pump) flush() {
	p.mu.Lock()
	readings := p.readings
	p.readings = nil
	p.mu.Unlock()
	for _, reading := range readings {
		p.feed.Offer(reading)
	}
}

func (p *pump) end(err error) {
	p.mu.Lock()
	already := p.ended
	p.ended = true
	p.mu.Unlock()
	if !already {
		p.Post(func() {
			p.flush()
			p.feed.End(err)
		})
	}
}

func (p *pump) settle(size int, settled func(bool), saved bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.own -= size
	p.unsaved.Add(-int64(size))
	p.room.Broadcast()
	if settled == nil {
		return
	}
	p.callbacks = append(p.callbacks, func() { settled(saved) })
	if !p.calling {
		p.calling = true
		go p.callBack()
	}
}

func (p *pump) callBack() {
	for {
		p.mu.Lock()
		callbacks := p.callbacks
		p.callbacks, p.calling = nil, len(callbacks) > 0
		p.mu.Unlock()
		if len(callbacks) == 0 {
			return
		}
		for _, callback := range callbacks {
			if err := shield.Call(func() error { callback(); return nil }); err != nil {
				p.fail(err)
			}
		}
	}
}

package api

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shield"
	"github.com/hearthnet/bodyline/internal/host/access"
)

type callResult struct {
	answer client.Delivery
	err    error
	// failedAt and cause are set in their place for a failure. It is final if the program's shape leaves the call no other value.
	failedAt, cause string
	final           bool
}

// finder reads one output for many calls, and hands each the value that has its id.
type finder struct {
	ctx    context.Context
	client *client.Client
	output string
	// judge says what a value in which an id occurs means for that call, if anything.
	judge func(d client.Delivery, id string) (callResult, bool)
	// watcher gives the values of fresh.
	watcher *client.Receiver
	fresh   *search
	// reading is held by the one search that is going through kept values. Repeats that come meanwhile, as all do after a lost host, share the next.
	reading sync.Mutex

	// mu guards next, and all searches.
	mu   sync.Mutex
	next *search
}

// search is one pass over an output.
type search struct {
	waiting map[string][]chan<- callResult
	// cancel, if set, ends it once nobody waits. err says why it has ended.
	cancel func()
	err    error
	// dealt is the last value that it has passed.
	dealt atomic.Uint64
}

// openFinder watches an output from now on, and calls fail when it no longer can.
func openFinder(ctx context.Context, c *client.Client, output string, fail func(error), judge func(client.Delivery, string) (callResult, bool)) (*finder, error) {
	watcher, err := c.Receiver(ctx, output, client.ReceiverOptions{Watch: true})
	if err != nil {
		return nil, err
	}
	f := &finder{ctx: ctx, client: c, output: output, judge: judge, watcher: watcher, fresh: &search{waiting: map[string][]chan<- callResult{}}}
	go func() {
		err := follow(ctx, watcher, func(d client.Delivery) { f.deal(f.fresh, d) })
		fail(err)
		f.end(f.fresh, err)
	}()
	return f, nil
}

func follow(ctx context.Context, watcher *client.Receiver, take func(client.Delivery)) error {
	for ctx.Err() == nil {
		delivery, err := watcher.Next(ctx)
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		if err := shield.Call(func() error { take(delivery); return nil }); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// seek offers result what it finds for an id, until stop is called. With kept, it begins at the oldest value.
func (f *finder) seek(id string, kept bool, result chan<- callResult) (_ *search, stop func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := f.fresh
	if kept {
		if f.next == nil {
			ctx, cancel := context.WithCancel(f.ctx)
			f.next = &search{waiting: map[string][]chan<- callResult{}, cancel: cancel}
			go func(s *search) { f.end(s, f.readKept(ctx, s)) }(f.next)
		}
		s = f.next
	}
	if s.waiting[id] = append(s.waiting[id], result); s.err != nil {
		conclude(s.waiting[id], callResult{err: s.err})
	}
	return s, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if s.waiting[id] = slices.DeleteFunc(s.waiting[id], func(other chan<- callResult) bool { return other == result }); len(s.waiting[id]) == 0 {
			delete(s.waiting, id)
		}
		if len(s.waiting) == 0 && s.cancel != nil {
			f.shutLocked(s)
			s.cancel()
		}
	}
}

// shutLocked lets no more calls join a search.
func (f *finder) shutLocked(s *search) {
	if f.next == s {
		f.next = nil
	}
}

// readKept takes its turn only at its first value, since nothing would tell it that none is kept.
func (f *finder) readKept(ctx context.Context, s *search) error {
	_, newest := f.watcher.Place()
	watcher, err := f.client.Receiver(ctx, f.output, client.ReceiverOptions{Watch: true, After: new(uint64(0))})
	if err != nil {
		return err
	}
	defer func() { _ = watcher.Close(ctx) }() // A watcher has nothing to save.
	var giveTurn func()
	err = follow(ctx, watcher, func(d client.Delivery) {
		if giveTurn == nil {
			f.reading.Lock()
			giveTurn = sync.OnceFunc(f.reading.Unlock)
			f.mu.Lock()
			f.shutLocked(s)
			f.mu.Unlock()
		}
		f.deal(s, d)
		if s.dealt.Store(d.Seq); d.Seq >= newest {
			giveTurn()
		}
	})
	if giveTurn != nil {
		giveTurn()
	}
	return err
}

// beforeID comes before a call's id in the JSON that a watcher gives.
var beforeID = []byte(record.BeforeCallID)

func (f *finder) deal(s *search, d client.Delivery) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var judged []string
	for _, rest, found := bytes.Cut(d.Value, beforeID); found; _, rest, found = bytes.Cut(rest, beforeID) {
		id, _, _ := bytes.Cut(rest, []byte{'"'})
		if calls := s.waiting[string(id)]; calls != nil && !slices.Contains(judged, string(id)) {
			judged = append(judged, string(id))
			if result, ours := f.judge(d, string(id)); ours {
				conclude(calls, result)
			}
		}
	}
}

func (f *finder) end(s *search, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.shutLocked(s)
	s.err = access.WithDoubt(err, true)
	for _, calls := range s.waiting {
		conclude(calls, callResult{err: s.err})
	}
}

// conclude gives a result to those calls that have none yet.
func conclude(calls []chan<- callResult, result callResult) {
	for _, call := range calls {
		select {
		case call <- result:
		default:
		}
	}
}

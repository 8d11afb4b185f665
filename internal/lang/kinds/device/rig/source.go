package rig

import (
	"context"
	"strconv"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// Run is one call of a source's Run.
type Run struct {
	*Rig
	Readings chan Reading
	Ended    chan error
	Stop     func()
}

type Reading struct {
	Value   component.Value
	Settled func(bool)
}

func (r *Rig) Start() *Run {
	ctx, cancel := context.WithCancel(r.T.Context())
	s, returned := &Run{Rig: r, Readings: make(chan Reading, 1000), Ended: make(chan error, 1)}, make(chan struct{})
	go func() {
		defer close(returned)
		s.Ended <- r.Source.Run(ctx, r, func(v component.Value, settled func(bool)) {
			select {
			case s.Readings <- Reading{v, settled}:
			case <-ctx.Done():
			}
		})
	}()
	s.Stop = func() {
		cancel()
		<-returned
	}
	r.T.Cleanup(s.Stop)
	return s
}

// receive returns the next reading. If none comes, it says whether the source has ended, and why.
func (s *Run) receive() Reading {
	s.T.Helper()
	select {
	case next := <-s.Readings:
		return next
	case <-time.After(Patience):
	}
	if len(s.Ended) > 0 {
		s.T.Fatalf("nothing arrived, and the source has ended: %v", <-s.Ended)
	}
	s.T.Fatal("nothing arrived")
	return Reading{}
}

// Take processes the next reading, and returns its callback and the Processor's error.
func (s *Run) Take() (func(bool), error) {
	s.T.Helper()
	next := s.receive()
	if err := s.Inbox.Check(next.Value); err != nil {
		s.T.Fatal(err)
	}
	return next.Settled, s.Processor.Process(s.Rig, component.Inbox, next.Value)
}

// Save takes and settles readings.
func (s *Run) Save(count int) {
	s.T.Helper()
	for range count {
		settled, err := s.Take()
		if err != nil {
			s.Emitted = append(s.Emitted, "error")
		}
		if settled != nil {
			settled(true)
		}
	}
}

// Interrupt runs the source until it has offered some readings, and saves all that it offers before it returns.
func (r *Rig) Interrupt(after int) {
	ctx, cancel := context.WithCancel(r.T.Context())
	defer cancel()
	var mu sync.Mutex
	over := false
	_ = r.Source.Run(ctx, r, func(v component.Value, settled func(bool)) {
		mu.Lock()
		defer mu.Unlock()
		if over {
			return
		}
		if after--; after == 0 {
			cancel()
		}
		if err := r.Processor.Process(r, component.Inbox, v); err == nil && settled != nil {
			settled(true)
		}
	})
	mu.Lock()
	defer mu.Unlock()
	over = true
}

// Next saves notices, and returns the first reading that is a device's message.
func (s *Run) Next() Reading {
	s.T.Helper()
	for {
		next := s.receive()
		if m := device.Messages.Decode(next.Value); m.Notice == nil {
			return next
		}
		s.Keep(next)
	}
}

func (s *Run) Field(r Reading, name string) component.Value {
	i, _ := s.Inbox.FieldIndex(name)
	return r.Value.Index(i)
}

func (s *Run) Keep(r Reading) {
	s.T.Helper()
	if must(s.T, s.Processor.Process(s.Rig, component.Inbox, r.Value)); r.Settled != nil {
		r.Settled(true)
	}
}

func (s *Run) SaveMessages(count int) {
	s.T.Helper()
	for range count {
		s.Keep(s.Next())
	}
}

// Numbers lists those from first to last.
func Numbers(first, last int) (list []string) {
	for n := first; n <= last; n++ {
		list = append(list, strconv.Itoa(n))
	}
	return list
}

// SaveUntil saves readings until one emits last.
func (s *Run) SaveUntil(last string) {
	s.T.Helper()
	for len(s.Emitted) == 0 || s.Emitted[len(s.Emitted)-1] != last {
		s.Save(1)
	}
}

// Finish saves all the readings of a run that ends by itself, and returns why it did.
func (s *Run) Finish() error {
	err := Receive(s.T, s.Ended)
	s.Save(len(s.Readings))
	return err
}

package stream

import (
	"bufio"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// beating returns a session whose beats are counted in place of being written.
func beating(t *testing.T) (*session, *atomic.Int64) {
	s, beats := &session{wake: func() {}, follows: map[uint64]*following{1: {}}}, new(atomic.Int64)
	s.room = sync.NewCond(&s.mu)
	s.mu.Lock()
	defer s.mu.Unlock()
	timer := time.AfterFunc(time.Hour, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		beats.Add(1)
		s.heartbeat.fired = true
		s.heartbeat.speak(new(protocol.Buffer), s.owed > 0, 0)
	})
	s.heartbeat = newHeartbeat(func(d time.Duration) { timer.Reset(d) })
	s.heartbeat.majority, s.heartbeat.following = true, true
	t.Cleanup(func() { timer.Stop() })
	return s, beats
}

func during(d time.Duration, beats *atomic.Int64) int64 {
	before := beats.Load()
	time.Sleep(d)
	synctest.Wait()
	return beats.Load() - before
}

func TestASessionBeatsOftenOnlyForAClientThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, beats := beating(t)
		during(5*time.Second, beats)
		if n := during(time.Minute, beats); n != 30 {
			t.Errorf("%d beats in an idle minute", n)
		}

		near, far := io.Pipe()
		go func() { _, _, _ = s.readFrames(nil, bufio.NewReader(near)) }()
		_, _ = far.Write([]byte{0, 0, 1, 0})
		if n := during(time.Second, beats); n != 50 {
			t.Errorf("%d beats in a second of an upload", n)
		}
		far.Close()
		during(5*time.Second, beats)

		deliver := func() {
			s.deliver(1, s.follows[1], "host", record.Chunk{First: 1, Count: 1})
			s.mu.Lock()
			defer s.mu.Unlock()
			s.heartbeat.speak(&s.out, false, 0)
		}
		deliver()
		if n := during(time.Second-1, beats); n != 0 {
			t.Errorf("%d beats after a single value", n)
		}
		for range flowWrites {
			deliver()
		}
		if first, later := during(timing.ClientBeat, beats), during(time.Second, beats); first != 1 || later != 3 {
			t.Errorf("after a flow: %d beats at once, and %d in the next second", first, later)
		}

		s.mu.Lock()
		s.heartbeat.following = false
		s.mu.Unlock()
		during(5*time.Second, beats)
		if n := during(10*time.Minute, beats); n != 10 {
			t.Errorf("%d beats in ten minutes for a client that follows nothing", n)
		}
	})
}

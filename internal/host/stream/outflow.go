package stream

import (
	"github.com/hearthnet/bodyline/internal/client/protocol"
)

// hastyBytes bounds a write that the process's loop makes itself. A larger one is worth another thread.
const hastyBytes = 128 << 10

// emit adds frames to the next write, and takes settled off what is owed.
func (s *session) emit(settled int, add func(*protocol.Buffer)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	add(&s.out)
	s.owed -= settled
	if !s.stirred && !s.writing {
		s.wake()
	}
	s.stirred = true
}

// flush writes all that a turn has emitted, without waiting. A goroutine starts only for what is left.
func (s *session) flush() {
	if !s.takeFrames() {
		return
	}
	done, err := s.taken.Len() == 0, error(nil)
	if !done && s.cork != nil && s.taken.Len() <= hastyBytes {
		done, err = s.cork.Gather(func() error { return s.taken.Flush(s.conn) })
	}
	if done || err != nil {
		s.wrote(err)
		return
	}
	go func() {
		err := s.taken.Flush(s.conn)
		if err == nil && s.cork != nil {
			_, err = s.cork.Write(nil)
		}
		s.wrote(err)
	}()
}

func (s *session) takeFrames() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writing || s.ctx.Err() != nil {
		return false
	}
	s.heartbeat.speak(&s.out, s.owed > 0, s.grant.Body.Host().Slack())
	s.taken, s.out, s.writing, s.stirred = s.out, protocol.Buffer{}, true, false
	s.room.Broadcast()
	return true
}

func (s *session) wrote(err error) {
	if err != nil {
		s.in.cut()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writing = false; s.stirred {
		s.wake()
	}
}

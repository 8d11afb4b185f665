package mqtt

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"

	"github.com/hearthnet/bodyline/component"
)

// A broker of MQTT 3.1.1 cannot refuse a publication, so it may hang up instead. A repeatable
// output would try that message for ever. This file finds it, so that those behind it can go on.

// maxHangUps is how many connections one message may end before it is given up.
const maxHangUps = 3

// suspects are the publications of one output that may have ended a connection.
type suspects struct {
	mu sync.Mutex
	// sent is the furthest value that has been published. Those up to last were under way when a connection ended.
	sent, last uint64
	// hangUps counts, for each, the working connections that ended with nothing else on them.
	hangUps map[uint64]int
}

// begin notes that a value is being published, and reports whether it must go alone, between two pings.
func (s *suspects) begin(seq uint64) (alone bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sent = max(s.sent, seq)
	return s.last != 0 && seq <= s.last
}

// suspectAll follows the end of a connection.
func (s *suspects) suspectAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = s.sent
}

// judge returns the outcome of a value that went alone, and met err.
func (s *suspects) judge(seq uint64, err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
		if s.hangUps[seq]++; s.hangUps[seq] < maxHangUps {
			return err
		}
		err = component.InDoubt(fmt.Errorf("the broker has hung up on this message %d times, as some do when they deny one: %w", maxHangUps, err))
	}
	if !errors.Is(err, component.ErrNotDone) {
		delete(s.hangUps, seq)
	}
	return err
}

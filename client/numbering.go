package client

import (
	"context"
	"sync"
)

const (
	// linesAhead bounds the lines that have been sent but whose outcomes have not been printed.
	linesAhead = 1 << 15
	// maxStretches bounds the irregularities among lines that a named sender's replay holds back.
	maxStretches = 1 << 20
)

// numbering remembers the line of each value until its outcome is printed. A replay can hold back
// millions of outcomes, so evenly spaced lines are only counted.
type numbering struct {
	mu        sync.Mutex
	stretches []stretch
	lines     uint64
	shrunk    signal
}

// stretch is count lines, stride apart. Only a first line can have a turn.
type stretch struct {
	label
	stride, count uint64
}

// add waits for room for one more line, and reports false if ctx ends first.
func (n *numbering) add(ctx context.Context, l label, replayed bool) bool {
	for !n.tryAdd(l, replayed) {
		select {
		case <-n.shrunk:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (n *numbering) tryAdd(l label, replayed bool) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.stretches) >= maxStretches || n.lines >= linesAhead && !replayed {
		return false
	}
	if n.lines++; len(n.stretches) == 0 || !n.stretches[len(n.stretches)-1].extend(l) {
		n.stretches = append(n.stretches, stretch{label: l, count: 1})
	}
	return true
}

func (s *stretch) extend(l label) bool {
	if s.count == 1 {
		s.stride = l.number - s.number
	}
	fits := l.done == nil && l.number == s.number+s.count*s.stride
	if fits {
		s.count++
	}
	return fits
}

// take removes the oldest line. The caller raises shrunk.
func (n *numbering) take() label {
	n.mu.Lock()
	defer n.mu.Unlock()
	s := &n.stretches[0]
	oldest := s.label
	if s.label, s.count = (label{number: s.number + s.stride}), s.count-1; s.count == 0 {
		n.stretches = n.stretches[1:]
	}
	n.lines--
	return oldest
}

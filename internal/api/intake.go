package api

import (
	"bytes"
	"context"
	"io"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hearthnet/bodyline/internal/protocol"
	"github.com/hearthnet/bodyline/internal/shape"
)

const (
	// A host takes in frameRoom of large frames at once, and largeLines of large lines of JSON, which
	// cost several times their size. That is two of the largest values: one arrives as one is saved.
	frameRoom  = 2*shape.MaxValueBytes + protocol.LargeBytes
	largeLines = 2
	// A client that has its turn loses its connection if it then sends nothing for stallTime.
	stallTime = 10 * time.Second
	// A line's turn lapses after lineTime, since a client that reads no outcomes would never end it.
	lineTime = time.Minute
)

// intake bounds the memory that a host gives to large values on their way in. Clients take turns
// in order of arrival. Those that wait are not read, so their values stay with them.
type intake struct{ frames, lines *semaphore.Weighted }

func newIntake() intake {
	return intake{semaphore.NewWeighted(frameRoom), semaphore.NewWeighted(largeLines)}
}

// awaitFrame waits for room for a frame. The room is given back by done, or once over is closed.
func (in intake) awaitFrame(ctx context.Context, size int, over <-chan struct{}) (done func(), err error) {
	weight := int64(min(size, frameRoom))
	if err := in.frames.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	answered := make(chan struct{})
	go func() {
		select {
		case <-answered:
		case <-over:
		}
		in.frames.Release(weight)
	}()
	return func() { close(answered) }, nil
}

// guardedReader calls cut if a Read stalls while others may be waiting for its turn to end.
type guardedReader struct {
	io.Reader
	cut     func()
	hasTurn bool
}

func (r *guardedReader) Read(p []byte) (int, error) {
	if r.hasTurn {
		defer time.AfterFunc(stallTime, r.cut).Stop()
	}
	return r.Reader.Read(p)
}

// lineSource is the lines of a request, as a client.Rationed.
type lineSource struct {
	guardedReader
	intake intake
}

func (s *lineSource) AwaitTurn(ctx context.Context) (done func(), err error) {
	if err := s.intake.lines.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	s.hasTurn = true
	ctx, done = context.WithTimeout(ctx, lineTime)
	context.AfterFunc(ctx, func() { s.intake.lines.Release(1) })
	return done, nil
}

func (s *lineSource) Read(p []byte) (int, error) {
	n, err := s.guardedReader.Read(p)
	s.hasTurn = s.hasTurn && bytes.IndexByte(p[:n], '\n') < 0
	return n, err
}

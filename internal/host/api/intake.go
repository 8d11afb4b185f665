package api

import (
	"bytes"
	"context"
	"io"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

const (
	// A host takes in frameRoom of large frames at once, and largeLines of large lines of JSON, which
	// cost several times their size. That is two of the largest values: one arrives as one is saved.
	frameRoom  = 2*shape.MaxValueBytes + protocol.LargeBytes
	largeLines = 2
	// A client that has its turn loses its connection if it then sends nothing for stallTime.
	stallTime = 10 * time.Second
	// A turn lapses after turnTime, since a client that trickles, or reads no outcomes, might never end it.
	turnTime = time.Minute
)

// intake bounds the memory that a host gives to large values on their way in. Clients take turns
// in order of arrival. Those that wait are not read, so their values stay with them.
// Programs, whose checking costs the most, are checked one at a time.
type intake struct{ frames, lines, programs *semaphore.Weighted }

func newIntake() intake {
	return intake{semaphore.NewWeighted(frameRoom), semaphore.NewWeighted(largeLines), semaphore.NewWeighted(1)}
}

// awaitFrame waits for a frame's turn. That outlasts the session, as the frame's values do, but not the member.
func (in intake) awaitFrame(ctx context.Context, size int, memberOver <-chan struct{}) (done func(), err error) {
	return takeTurn(ctx, in.frames, int64(min(size, frameRoom)), memberOver)
}

// takeTurn waits for room, and keeps it until done is called, over is closed or the turn lapses.
func takeTurn(ctx context.Context, room *semaphore.Weighted, weight int64, over <-chan struct{}) (done func(), err error) {
	if err := room.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	turn, done := context.WithTimeout(context.Background(), turnTime)
	go func() {
		select {
		case <-turn.Done():
		case <-over:
		}
		room.Release(weight)
	}()
	return done, nil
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
	done, err = takeTurn(ctx, s.intake.lines, 1, ctx.Done())
	s.hasTurn = err == nil
	return done, err
}

func (s *lineSource) Read(p []byte) (int, error) {
	n, err := s.guardedReader.Read(p)
	s.hasTurn = s.hasTurn && bytes.IndexByte(p[:n], '\n') < 0
	return n, err
}

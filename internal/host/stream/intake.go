package stream

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

const (
	// A Body takes in frameRoom of large frames at once, and largeLines of large lines of JSON, which
	// cost several times their size. That is two of the largest values: one arrives as one is saved.
	frameRoom  = 2*shape.MaxValueBytes + protocol.LargeBytes
	largeLines = 2
	// The host has room for at least leastBodies to do so, and for more if its budget allows.
	leastBodies = 2
	// A client that stalls in its turn loses its connection. One that trickles, or reads no outcomes, loses the turn after longestTurn times as long.
	longestTurn = 6
	// strandedEvery is how often a turn looks whether its Body has lost its majority.
	strandedEvery = 200 * time.Millisecond
)

// Intake bounds the memory that a host gives to one Body's clients. Those with large values take turns
// in order of arrival, and those that wait are not read, so their values stay with them.
type Intake struct {
	frames, lines room
	uploads       *uploads
	// Client is the name that a stream connection gave in protocol.ClientHeader.
	Client string
}

// room is a Body's own, and then the host's. No one Body can fill that.
type room struct {
	own, host *semaphore.Weighted
	// stranded, if set, reports whether the Body is known to have no majority.
	stranded func(context.Context) bool
}

// Intakes shares a host's room among its Bodies.
type Intakes struct {
	frames, lines *semaphore.Weighted
	// Programs, whose checking costs the most, are checked one at a time.
	Programs *semaphore.Weighted
	bodies   sync.Map
	uploads  uploads
}

// NewIntakes sizes the room by the memory that the host may use, in bytes.
func NewIntakes(budget int64) *Intakes {
	bodies := max(budget/(4*frameRoom), leastBodies)
	return &Intakes{
		frames: semaphore.NewWeighted(bodies * frameRoom), lines: semaphore.NewWeighted(bodies * largeLines), Programs: semaphore.NewWeighted(1),
		uploads: uploads{spare: int(budget / 4 / shape.MaxValueBytes * shape.MaxValueBytes)},
	}
}

func (all *Intakes) of(id ident.Body) Intake {
	in, known := all.bodies.Load(id)
	if !known {
		in, _ = all.bodies.LoadOrStore(id, Intake{
			frames: room{own: semaphore.NewWeighted(frameRoom), host: all.frames}, lines: room{own: semaphore.NewWeighted(largeLines), host: all.lines},
			uploads: &all.uploads,
		})
	}
	return in.(Intake)
}

// OfBody is for a request, which may be about no Body.
func (all *Intakes) OfBody(b *host.Body) Intake {
	if b == nil {
		return all.of(ident.Body{})
	}
	in := all.of(b.ID())
	in.lines.stranded = func(ctx context.Context) bool { return access.Stranded(ctx, b) }
	in.frames.stranded = in.lines.stranded
	return in
}

// awaitFrame waits for a frame's turn. That outlasts the session, as the frame's values do, but not the member.
func (in Intake) awaitFrame(ctx context.Context, size int, memberOver <-chan struct{}) (done func(), err error) {
	return takeTurn(ctx, in.frames, int64(min(size, frameRoom)), memberOver)
}

var errNoTurn = &api.Error{Code: body.Busy, RetryAfter: time.Second, Reason: client.ErrNoTurn.Error()}

// AwaitLine waits for a turn to read a large piece of JSON, which ends with ctx at the latest.
func (in Intake) AwaitLine(ctx context.Context, patience time.Duration) (done func(), err error) {
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if done, err = takeTurn(waiting, in.lines, 1, ctx.Done()); err != nil && ctx.Err() == nil {
		return nil, errNoTurn
	}
	return done, err
}

// takeTurn waits for room, and keeps it until done is called, over is closed or the turn lapses.
// Without a majority a value may wait for its whole timeout, so it then keeps only the Body's own room.
func takeTurn(ctx context.Context, room room, weight int64, over <-chan struct{}) (done func(), err error) {
	if err := room.own.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	if err := room.host.Acquire(ctx, weight); err != nil {
		room.own.Release(weight)
		return nil, err
	}
	turn, done := context.WithTimeout(context.Background(), longestTurn*timing.LargeTurn)
	go func() {
		defer room.own.Release(weight)
		yield := sync.OnceFunc(func() { room.host.Release(weight) })
		defer yield()
		for {
			select {
			case <-turn.Done():
				return
			case <-over:
				return
			case <-time.After(strandedEvery):
				if room.stranded != nil && room.stranded(turn) {
					yield()
				}
			}
		}
	}()
	return done, nil
}

// guardedReader calls cut if a Read stalls while others may be waiting for its turn to end.
type guardedReader struct {
	io.Reader
	cut     func()
	hasTurn bool
}

// DuringTurn returns a reader that calls cut if r stalls. It is for a client that has a turn.
func DuringTurn(r io.Reader, cut func()) io.Reader {
	return &guardedReader{Reader: r, cut: cut, hasTurn: true}
}

func (r *guardedReader) Read(p []byte) (int, error) {
	if r.hasTurn {
		defer time.AfterFunc(timing.LargeTurn, r.cut).Stop()
	}
	return r.Reader.Read(p)
}

// lineSource is the lines of a request, as a client.Rationed.
type lineSource struct {
	guardedReader
	intake  Intake
	options client.SenderOptions
}

// Lines has each large line of text wait for its turn. It calls cut if text stalls during a turn.
func (in Intake) Lines(text io.Reader, cut func(), options client.SenderOptions) io.Reader {
	return &lineSource{guardedReader{Reader: text, cut: cut}, in, options}
}

func (s *lineSource) AwaitTurn(ctx context.Context) (done func(), err error) {
	done, err = s.intake.AwaitLine(ctx, cmp.Or(s.options.Timeout, client.DefaultTimeout))
	s.hasTurn = err == nil
	// An earlier run may have saved a named sender's line, so that ends its stream and is not refused.
	if errors.Is(err, errNoTurn) && s.options.Name == "" {
		err = client.ErrNoTurn
	}
	return done, err
}

func (s *lineSource) Read(p []byte) (int, error) {
	n, err := s.guardedReader.Read(p)
	s.hasTurn = s.hasTurn && bytes.IndexByte(p[:n], '\n') < 0
	return n, err
}

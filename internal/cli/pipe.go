package cli

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/internal/client"
)

const (
	// A pipe does not say when it has been read, so it is looked at after pauses that grow between these.
	firstLook = 20 * time.Microsecond
	lastLook  = 50 * time.Millisecond
	// pipeStep bytes are written at a time, and only once no more are unread, so that a write seldom blocks.
	pipeStep = 16 << 10
)

var errPipeClosed = errors.New("the pipe was closed; the next recv will get the values that were not read from it")

// piped prints to a pipe, and acknowledges a value only once it has been read from there. What a
// reader leaves in a pipe is gone.
type piped struct {
	deliveries
	ctx  context.Context
	pipe *os.File
	ack  func(seq uint64)

	written int64
	// unacknowledged is in order.
	unacknowledged []printed
}

// printed says where in the output a value ends.
type printed struct {
	seq uint64
	end int64
}

func newPiped(ctx context.Context, out deliveries, pipe *os.File, ack func(seq uint64)) *piped {
	signal.Ignore(syscall.SIGPIPE) // It would end the process before its acknowledgements are saved.
	p := &piped{deliveries: out, ctx: ctx, pipe: pipe, ack: ack}
	out.Reset(p)
	return p
}

func isPipe(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeNamedPipe != 0
}

// Write is what the deliveries' buffer empties into.
func (p *piped) Write(data []byte) (int, error) {
	n, err := p.pipe.Write(data)
	if p.written += int64(n); !errors.Is(err, syscall.EPIPE) {
		return n, err
	}
	if unread, _, err := lookInto(p.pipe, 0); err == nil {
		p.acknowledgeUpTo(p.written - unread)
	}
	return n, errPipeClosed
}

func (p *piped) Print(d client.Delivery) error {
	if err := p.deliveries.Print(d); err != nil {
		return err
	}
	p.unacknowledged = append(p.unacknowledged, printed{d.Seq, p.written + int64(p.Buffered())})
	if p.Buffered() < pipeStep {
		return nil
	}
	return p.flushDownTo(pipeStep)
}

func (p *piped) Flush() error { return p.flushDownTo(0) }

// flushDownTo waits until at most limit bytes are unread, and acknowledges as the reader goes.
func (p *piped) flushDownTo(limit int64) error {
	if err := p.deliveries.Flush(); err != nil {
		return err
	}
	for pause := time.Duration(0); ; pause = min(max(2*pause, firstLook), lastLook) {
		unread, closed, err := lookInto(p.pipe, pause)
		if err != nil {
			return err
		}
		switch p.acknowledgeUpTo(p.written - unread); {
		case closed && unread > 0:
			return errPipeClosed
		case unread <= limit:
			return nil
		case pause == lastLook && p.ctx.Err() != nil:
			return p.ctx.Err()
		}
	}
}

func (p *piped) acknowledgeUpTo(read int64) {
	n := 0
	for n < len(p.unacknowledged) && p.unacknowledged[n].end <= read {
		n++
	}
	if n > 0 {
		p.ack(p.unacknowledged[n-1].seq)
		p.unacknowledged = p.unacknowledged[n:]
	}
}

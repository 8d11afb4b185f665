package cli

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/client"
)

const (
	// A pipe does not say when it has been read, so it is looked at after pauses that grow between these.
	firstLook = 5 * time.Microsecond
	lastLook  = 50 * time.Millisecond
	// The first singleValues go into a pipe one at a time. Later ones go in batches of 1/batchShare of
	// what has gone before, so that a reader that stops gets only a small part again.
	singleValues          = 1000
	batchShare            = 64
	leastBatch, mostBatch = 16 << 10, 256 << 10
)

var errPipeClosed = errors.New("the pipe was closed; the next recv will get the values that were not read from it")

// piped prints to a pipe, and acknowledges only what its reader has used. A reader such as head
// takes all that is there and drops the rest. So a value that went alone counts once it is read,
// and a batch only once the reader has come back for more. journal/pipes.md has the reasons.
type piped struct {
	deliveries
	pipe *pipe
	ack  func(seq uint64)

	printed int
	// batch ends with value batchEnd. The newest value is kept apart, so that it can go alone.
	batch, newest       []byte
	batchEnd, newestSeq uint64
	// written ends a batch that is in the pipe, and taken one that has been read, but perhaps not used.
	written, taken uint64
}

// pipe is the writing end of one.
type pipe struct {
	ctx  context.Context
	file *os.File
	// sent counts the bytes that went in.
	sent int64
}

// pipeOf returns nil if file is none.
func pipeOf(ctx context.Context, file *os.File) *pipe {
	if info, err := file.Stat(); err != nil || info.Mode()&os.ModeNamedPipe == 0 {
		return nil
	}
	signal.Ignore(syscall.SIGPIPE) // It would end the process before its acknowledgements are saved.
	return &pipe{ctx: ctx, file: file}
}

func (p *piped) Print(d client.Delivery) error {
	p.batch, p.batchEnd = append(p.batch, p.newest...), p.newestSeq
	p.newest, p.newestSeq = p.line(p.newest[:0], d), d.Seq
	switch p.printed++; {
	case p.printed <= singleValues:
		return p.Flush()
	case int64(len(p.batch)) >= min(max(p.pipe.sent/batchShare, leastBatch), mostBatch):
		return p.flushBatch()
	}
	return nil
}

// flushBatch does not wait for its batch to be read, so that the next is printed meanwhile.
func (p *piped) flushBatch() error {
	if err := p.awaitBatch(); err != nil || len(p.batch) == 0 {
		return err
	}
	_, err := p.pipe.Write(p.batch)
	p.batch, p.written = p.batch[:0], p.batchEnd
	return err
}

func (p *piped) awaitBatch() error {
	if p.written == 0 {
		return nil
	}
	if err := p.pipe.awaitRead(); err != nil {
		return err
	}
	if p.taken != 0 {
		p.ack(p.taken)
	}
	p.written, p.taken = 0, p.written
	return nil
}

func (p *piped) Flush() error {
	if err := p.flushBatch(); err != nil {
		return err
	}
	if err := p.awaitBatch(); err != nil || len(p.newest) == 0 {
		return err
	}
	if _, err := p.pipe.Write(p.newest); err != nil {
		return err
	}
	if err := p.pipe.awaitRead(); err != nil {
		return err
	}
	p.ack(p.newestSeq)
	p.newest, p.taken = p.newest[:0], 0
	return nil
}

func (p *pipe) Write(text []byte) (int, error) {
	p.sent += int64(len(text))
	n, err := p.file.Write(text)
	if errors.Is(err, syscall.EPIPE) {
		err = errPipeClosed
	}
	return n, err
}

// awaitRead waits until the pipe is empty.
func (p *pipe) awaitRead() error {
	for pause := time.Duration(0); ; pause = min(max(2*pause, firstLook), lastLook) {
		switch unread, closed, err := lookInto(p.file, pause); {
		case err != nil || unread == 0:
			return err
		case closed:
			return errPipeClosed
		case pause == lastLook && p.ctx.Err() != nil:
			return p.ctx.Err()
		}
	}
}

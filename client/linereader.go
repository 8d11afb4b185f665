package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/hearthnet/bodyline/internal/client/protocol"
)

// Rationed is text whose large lines must each wait for a turn, which lasts until done is called
// or ctx ends.
type Rationed interface {
	AwaitTurn(ctx context.Context) (done func(), err error)
}

// ErrNoTurn from AwaitTurn refuses the line. Any other error ends the text.
var ErrNoTurn = errors.New("other large values have kept this host busy for the whole timeout")

type line struct {
	label
	text []byte
	flaw error
}

// label is what is kept of a line until its outcome. done is nil unless it has a turn.
type label struct {
	number uint64
	done   func()
}

func (l label) endTurn() {
	if l.done != nil {
		l.done()
	}
}

// lineGroup is the lines that could be read without waiting, and what then ended the text.
type lineGroup struct {
	lines []line
	err   error
}

// readLines reads on a goroutine of its own, because a terminal's read cannot be interrupted.
func readLines(ctx context.Context, text io.Reader) <-chan lineGroup {
	groups := make(chan lineGroup)
	go func() {
		r := bufio.NewReaderSize(text, 64<<10)
		rationed, _ := text.(Rationed)
		var group lineGroup
		var room []byte // for the lines that were read together
		for number := uint64(1); group.err == nil; number++ {
			if len(room) == 0 {
				room = make([]byte, r.Buffered())
			}
			next := line{label: label{number: number}, text: room[:0]}
			group.err = next.read(ctx, r, rationed)
			room = room[min(len(next.text), len(room)):]
			if number == 1 && (bytes.HasPrefix(next.text, []byte("\xff\xfe")) || bytes.HasPrefix(next.text, []byte("\xfe\xff"))) {
				next.text, group.err = nil, errors.New("the input is UTF-16; save it as UTF-8")
			}
			next.text = bytes.TrimSpace(bytes.TrimPrefix(next.text, []byte("\ufeff")))
			whole := group.err == nil || errors.Is(group.err, io.EOF)
			if whole && (len(next.text) > 0 || next.flaw != nil) {
				group.lines = append(group.lines, next)
			} else {
				next.endTurn()
			}
			if rest, _ := r.Peek(r.Buffered()); group.err == nil && bytes.IndexByte(rest, '\n') >= 0 {
				continue
			}
			select {
			case groups <- group:
				group.lines = make([]line, 0, len(group.lines))
			case <-ctx.Done():
				return
			}
		}
	}()
	return groups
}

// read passes over a line that is too long to be a value or gets no turn, and notes that as its flaw.
func (l *line) read(ctx context.Context, r *bufio.Reader, rationed Rationed) error {
	for unescaped := 0; ; {
		piece, err := r.ReadSlice('\n')
		if len(l.text)+len(piece) > maxTextBytes {
			l.text, unescaped = unescape(l.text, unescaped)
		}
		if l.flaw != nil || len(l.text)+len(piece) > maxTextBytes {
			l.text, l.flaw = nil, cmp.Or(l.flaw, errTooLong)
		} else {
			l.text = append(l.text, piece...)
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			return err
		}
		if rationed != nil && l.done == nil && len(l.text) > protocol.LargeBytes {
			if l.done, err = rationed.AwaitTurn(ctx); errors.Is(err, ErrNoTurn) {
				l.text, l.flaw = nil, err
			} else if err != nil {
				return err
			}
		}
	}
}

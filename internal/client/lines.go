package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/body"
	"github.com/hearthnet/bodyline/internal/protocol"
	"github.com/hearthnet/bodyline/internal/value"
)

// Printer takes outcomes or deliveries, and may hold them until Flush.
type Printer[T any] interface {
	Print(T) error
	Flush() error
}

// Rationed is text whose large lines must each wait for a turn, which lasts until done is called
// or ctx ends.
type Rationed interface {
	AwaitTurn(ctx context.Context) (done func(), err error)
}

// SendLines sends each line of text as a JSON value, and prints the outcomes in order with the
// line's number for N. Blank lines are no values: adding some does not disturb a named sender.
// It returns when text has ended and every line has its outcome. If ctx ends first, the lines
// already read get theirs at once.
func (c *Client) SendLines(ctx context.Context, input string, options SenderOptions, text io.Reader, out Printer[Outcome]) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	f := &feed{
		client: c, input: input, options: options,
		labels: numbering{shrunk: newSignal()}, outcomes: make(chan Outcome, linesAhead+1),
	}
	f.options.OnOutcome = func(o Outcome) { f.outcomes <- o }
	if err := f.open(ctx); err != nil && !transient(err) {
		return err
	}
	printed := make(chan error, 1)
	go func() { printed <- f.print(out, cancel) }()
	err := f.run(ctx, readLines(ctx, text))
	if f.sender != nil {
		err = cmp.Or(err, f.sender.Close(ctx))
	}
	close(f.outcomes)
	return cmp.Or(<-printed, err)
}

// transient reports whether err says that the Body cannot take work just now.
func transient(err error) bool {
	var failure *protocol.Error
	if errors.As(err, &failure) {
		return failure.Code == body.Unavailable || failure.Code == body.Busy
	}
	return errors.Is(err, context.DeadlineExceeded)
}

// feed passes lines to a sender, which it may have to open more than once.
type feed struct {
	client  *Client
	input   string
	options SenderOptions
	sender  *Sender
	// Without a sender, failure says why.
	failure error
	tried   time.Time
	// count is the number of the last value.
	count uint64

	labels numbering
	// outcomes fills up only at the end of a replay's long wait, when nothing is in flight.
	outcomes chan Outcome
}

func (f *feed) open(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(f.options.Timeout, DefaultTimeout))
	defer cancel()
	f.sender, f.failure = f.client.senderAfter(ctx, f.input, f.options, f.count)
	f.tried = time.Now()
	return f.failure
}

func (f *feed) run(ctx context.Context, groups <-chan lineGroup) error {
	for {
		select {
		case group := <-groups:
			for _, line := range group.lines {
				if ctx.Err() != nil {
					break
				}
				f.send(ctx, line)
			}
			if errors.Is(group.err, io.EOF) {
				return context.Cause(ctx)
			} else if group.err != nil {
				return group.err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (f *feed) send(ctx context.Context, line line) {
	replayed := f.sender != nil && f.count < f.sender.earlier.Cursor
	if replayed { // Its outcome may need later lines, which need the turn.
		defer line.endTurn()
		line.done = nil
	}
	if !f.labels.add(ctx, line.label, replayed) {
		return
	}
	if f.sender == nil && time.Since(f.tried) > time.Second {
		_ = f.open(ctx) // A failure is this line's outcome.
	}
	switch {
	case f.sender != nil:
		f.sender.send(line.text, line.flaw)
	case f.options.Name != "":
		f.outcomes <- Outcome{Outcome: Unknown, Reason: "an earlier run may have saved it: " + f.failure.Error()}
	default:
		f.outcomes <- Outcome{Outcome: Refused, Reason: f.failure.Error()}
	}
	f.count++
}

// print drains the outcomes even after out has failed, so that nobody waits for it.
func (f *feed) print(out Printer[Outcome], failed func(error)) (err error) {
	for outcome := range f.outcomes {
		label := f.labels.take()
		outcome.N = label.number
		label.endTurn()
		if err != nil {
			continue
		}
		if err = out.Print(outcome); err == nil && len(f.outcomes) == 0 {
			err = out.Flush()
		}
		if err != nil {
			failed(err)
		}
	}
	return err
}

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
		for number := uint64(1); group.err == nil; number++ {
			next := line{label: label{number: number}}
			group.err = next.read(ctx, r, rationed)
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
				group.lines = nil
			case <-ctx.Done():
				return
			}
		}
	}()
	return groups
}

// read passes over a line that is too long to be a value, and notes that as its flaw.
func (l *line) read(ctx context.Context, r *bufio.Reader, rationed Rationed) error {
	for {
		piece, err := r.ReadSlice('\n')
		if l.flaw != nil || len(l.text)+len(piece) > maxTextBytes {
			l.text, l.flaw = nil, errTooLarge
		} else {
			l.text = append(l.text, piece...)
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			return err
		}
		if rationed != nil && l.done == nil && len(l.text) > protocol.LargeBytes {
			if l.done, err = rationed.AwaitTurn(ctx); err != nil {
				return err
			}
		}
	}
}

// Drain prints count deliveries, or all of them if count is 0. If ack is set it acknowledges
// each once it has been flushed. The caller closes the Receiver.
func (r *Receiver) Drain(ctx context.Context, count uint64, ack bool, out Printer[Delivery]) error {
	for n := uint64(1); count == 0 || n <= count; n++ {
		delivery, err := r.Next(ctx)
		if err != nil {
			return err
		}
		if err := out.Print(delivery); err != nil {
			return err
		}
		if n != count && r.Buffered() {
			continue
		}
		if err := out.Flush(); err != nil {
			return err
		}
		if ack {
			r.Ack(delivery.Seq)
		}
		if err := ctx.Err(); err != nil && n != count {
			return err
		}
	}
	return nil
}

// AppendJSON appends o as encoding/json would write it, only faster.
func (o Outcome) AppendJSON(dst []byte) []byte {
	dst = strconv.AppendUint(append(dst, `{"n":`...), o.N, 10)
	dst = appendText(append(dst, `,"outcome":`...), string(o.Outcome))
	if o.Epoch != 0 {
		dst = strconv.AppendUint(append(dst, `,"epoch":`...), o.Epoch, 10)
	}
	if o.Reason != "" {
		dst = appendText(append(dst, `,"reason":`...), o.Reason)
	}
	return append(dst, '}')
}

// AppendJSON appends d as encoding/json would write it, only faster.
func (d Delivery) AppendJSON(dst []byte) []byte {
	dst = strconv.AppendUint(append(dst, `{"seq":`...), d.Seq, 10)
	dst = strconv.AppendUint(append(dst, `,"epoch":`...), d.Epoch, 10)
	dst = appendText(append(dst, `,"host":`...), d.Host)
	dst = appendText(append(dst, `,"body":`...), d.Body)
	dst = appendText(append(dst, `,"connection":`...), d.Connection)
	if d.Missed != 0 {
		dst = strconv.AppendUint(append(dst, `,"missed":`...), d.Missed, 10)
	}
	return append(append(append(dst, `,"value":`...), d.Value...), '}')
}

func appendText(dst []byte, text string) []byte {
	return value.StringType.AppendJSON(dst, value.String(strings.ToValidUTF8(text, "\ufffd")))
}

// JSONLines is a Printer of one JSON object a line.
type JSONLines[T interface{ AppendJSON([]byte) []byte }] struct{ *bufio.Writer }

// Print implements Printer.
func (p JSONLines[T]) Print(item T) error {
	_, err := p.Write(append(item.AppendJSON(p.AvailableBuffer()), '\n'))
	return err
}

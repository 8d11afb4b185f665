package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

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
	replayed := f.sender != nil && f.count < f.sender.replays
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
		f.sender.send(1, true, func(typ *value.Type, dst []byte, _ int) ([]byte, error) {
			if line.flaw != nil {
				return dst, line.flaw
			}
			return fromJSON(typ, dst, line.text)
		})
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

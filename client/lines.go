package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// SendLines sends each line of text as a JSON value, and prints the outcomes in order with the
// line's number for N. Blank lines are no values: adding some does not disturb a named sender.
// It returns when text has ended and every line has its outcome. If ctx ends first, the lines
// already read get theirs at once. An out that is a HeldBackPrinter also hears of refusals before their turn.
func (c *Client) SendLines(ctx context.Context, input string, options SenderOptions, text io.Reader, out Printer[Outcome]) error {
	return (&feed{client: c, input: input, options: options}).serve(ctx, text, out)
}

// SendLoose sends one value that can be read only once its type is known. read gives it as JSON of that type, and is asked again if a deploy changes it.
// misfit is set if the value was refused for not having the type that the Body goes by. The outcome is empty if nothing was sent.
func SendLoose(ctx context.Context, c *Client, input string, options SenderOptions, read func(*value.Type) ([]byte, error)) (o Outcome, misfit bool, err error) {
	f, last := &feed{client: c, input: input, options: options, read: read}, lastOutcome{&o}
	err = f.serve(ctx, strings.NewReader("null"), last)
	return o, f.flaw != nil && strings.Contains(o.Reason, f.flaw.Error()), err
}

// lastOutcome keeps what became of a single value.
type lastOutcome struct{ *Outcome }

func (l lastOutcome) Print(o Outcome) error { *l.Outcome = o; return nil }
func (lastOutcome) Flush() error            { return nil }

func (f *feed) serve(ctx context.Context, text io.Reader, out Printer[Outcome]) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	f.labels, f.decided = numbering{shrunk: newSignal()}, newSignal()
	f.options.OnOutcome, f.options.OnOutcomes = nil, f.decide
	if _, hears := out.(HeldBackPrinter); hears {
		f.options.OnHeldBack = f.holdBack
	}
	if err := f.open(ctx); err != nil && (!transient(err) || ctx.Err() != nil) {
		return err
	}
	printed := make(chan error, 1)
	go func() { printed <- f.print(out, cancel) }()
	err := f.run(ctx, readLines(ctx, text))
	if f.sender != nil {
		err = cmp.Or(err, f.sender.Close(ctx))
	}
	close(f.decided)
	return cmp.Or(<-printed, err)
}

// HeldBackPrinter is told why later lines are refused while an earlier one awaits its outcome.
type HeldBackPrinter interface {
	PrintHeldBack(reason string) error
}

// transient reports whether err says that the Body cannot take work just now.
func transient(err error) bool {
	var failure *api.Error
	return errors.As(err, &failure) && (failure.Code == service.Unavailable || failure.Code == service.Busy)
}

// feed passes lines to a sender, which it may have to open more than once.
type feed struct {
	client  *Client
	input   string
	options SenderOptions
	sender  *Sender
	// read, if set, gives the text of each line. flaw is why the last line was no value.
	read func(*value.Type) ([]byte, error)
	flaw error
	// Without a sender, failure says why.
	failure error
	tried   time.Time
	// count is the number of the last value.
	count uint64

	labels numbering
	// unsent lines have their labels, and go to the sender together.
	unsent []line

	// outcomes wait to be printed. The labels bound them.
	mu       sync.Mutex
	outcomes []Outcomes
	decided  signal
	// heldBack is the last refusal that waits for its turn.
	heldBack Outcomes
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
				f.take(ctx, line)
			}
			f.send()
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

func (f *feed) take(ctx context.Context, line line) {
	replayed := f.sender != nil && f.count < f.sender.replays
	if replayed && line.done != nil { // Its outcome may need later lines, which need the turn.
		defer line.endTurn()
		defer f.send()
		line.done = nil
	}
	if !f.labels.tryAdd(line.label, replayed) {
		if f.send(); !f.labels.add(ctx, line.label, replayed) {
			return
		}
	}
	if f.sender == nil && time.Since(f.tried) > time.Second {
		_ = f.open(ctx) // A failure is this line's outcome.
	}
	switch {
	case f.sender != nil:
		f.unsent = append(f.unsent, line)
	case f.options.Name != "" && !strings.Contains(f.failure.Error(), record.NoRoomForKeys):
		f.decide(Outcomes{Outcome: Unknown, Reason: "an earlier run may have saved it: " + f.failure.Error()})
	default:
		f.decide(Outcomes{Outcome: Refused, Reason: f.failure.Error()})
	}
	f.count++
}

func (f *feed) send() {
	if len(f.unsent) == 0 {
		return
	}
	f.sender.send(len(f.unsent), true, func(typ *value.Type, dst []byte, i int) ([]byte, error) {
		next := &f.unsent[i]
		if f.read != nil {
			next.text, next.flaw = f.read(typ)
		}
		if f.flaw = next.flaw; f.flaw == nil {
			dst, f.flaw = fromJSON(typ, dst, next.text)
		}
		return dst, f.flaw
	}, func(i int) ([]byte, error) { return f.unsent[i].text, nil })
	clear(f.unsent)
	f.unsent = f.unsent[:0]
}

func (f *feed) decide(run Outcomes) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.outcomes = append(f.outcomes, run)
	f.decided.raise()
}

func (f *feed) holdBack(run Outcomes) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.heldBack = run
	f.decided.raise()
}

// print drains the outcomes even after out has failed, so that nobody waits for it.
func (f *feed) print(out Printer[Outcome], failed func(error)) (err error) {
	var runs []Outcomes
	said := ""
	for range f.decided {
		f.mu.Lock()
		runs, f.outcomes = f.outcomes, runs[:0]
		if len(runs) > 0 && runs[len(runs)-1].Last >= f.heldBack.Last { // Nothing waits, so the next outage is news again.
			f.heldBack, said = Outcomes{}, ""
		}
		heldBack := f.heldBack.Reason
		f.mu.Unlock()
		for _, run := range runs {
			for range run.Last - run.First + 1 {
				label := f.labels.take()
				if label.endTurn(); err == nil {
					err = out.Print(Outcome{label.number, run.Outcome, run.Epoch, run.Reason})
				}
			}
		}
		f.labels.shrunk.raise()
		news := heldBack != said
		if said = heldBack; err == nil && news {
			err = out.(HeldBackPrinter).PrintHeldBack(heldBack)
		}
		if err == nil && (len(runs) > 0 || news) {
			err = out.Flush()
		}
		if err != nil {
			failed(err)
		}
	}
	return err
}

package process

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process/spawn"
)

const (
	// A worker has leastStart to get ready, or its timeout if that is longer.
	leastStart = time.Minute
	// Waits count ticks, not time, so that a host that was paused does not blame a value for that.
	tick         = 50 * time.Millisecond
	maxLineBytes = 32 << 20
	// A line of up to shortBytes is always kept whole, and so is a finished exchange.
	shortBytes = 64 << 10
	// Of what a worker prints besides its answers, the last keptBytes are kept, and the last quotedBytes explain a failure.
	keptBytes, quotedBytes = 16 << 10, 300
)

var (
	errEnded    = errors.New("ended")
	errOutdated = errors.New("its confinement has changed")
	errPrints   = errors.New(`printed {"ready": true}, but a worker must write that and its answers to descriptor 3, ` +
		`as with open(3, "w", buffering=1) in Python, fs.writeSync(3, line) in Node or >&3 in a shell`)
)

// Stay keeps the command running. A value fails if it times out, or if two processes in a row end over it.
func (w *worker) Stay(ctx context.Context, site component.Site) error {
	var call *exchange
	var c *child
	finish := func(err error) {
		call.err = err
		close(call.done)
		call = nil
	}
	defer func() {
		if c.stop(); call != nil {
			finish(nil)
		}
	}()
	for ends := 0; ctx.Err() == nil; {
		var err error
		if c == nil {
			if c, err = w.start(ctx, site); err != nil {
				return component.NotDone(err)
			}
		}
		if call == nil {
			if call, err = c.idle(ctx); errors.Is(err, errOutdated) {
				c = c.stop()
				continue
			} else if err != nil {
				return c.explain(err)
			}
			ends = 0
		}
		c.secrets = c.secrets.With(call.former) // The process may remember them.
		call.secrets = c.secrets
		if call.answer, err = c.answer(ctx, call); err == nil || ctx.Err() != nil {
			finish(nil)
			continue
		}
		if ends++; ends > 1 || !errors.Is(err, errEnded) {
			finish(c.explain(err))
		}
		c = c.stop()
	}
	return ctx.Err()
}

// Probe also tries a worker that has been found to print its answers. Each new start would keep values waiting unreported for a minute.
func (w *worker) Probe(site component.Site) error {
	if err := w.Command.Probe(site); err != nil || !w.prints.Load() {
		return err
	}
	c, err := w.start(context.Background(), site)
	c.stop()
	return err
}

// Retired implements resident.Resident.
func (w *worker) Retired() error {
	if w.prints.Load() {
		return fmt.Errorf("%s %w", w.Argv[0], errPrints)
	}
	return nil
}

// Loading implements resident.Resident.
func (w *worker) Loading() bool { return w.starts.Load() > 0 && !w.tried.Load() && !w.prints.Load() }

// child is one process of a worker.
type child struct {
	*worker
	*answers
	process        *spawn.Process
	secrets        *device.Secrets
	confinement    *spawn.Confinement
	ticks, looks   *time.Ticker
	requests       chan []byte
	ready, stopped bool
	// printed has its standard output, and any other line on descriptor 3. With complaints it only ever explains a failure.
	printed, complaints tail
}

// start returns a process that has said that it is ready.
func (w *worker) start(ctx context.Context, site component.Site) (*child, error) {
	w.starts.Add(1)
	defer func() {
		if ctx.Err() == nil {
			w.tried.Store(true)
		}
		w.starts.Add(-1)
	}()
	c := &child{worker: w, answers: newAnswers(), requests: make(chan []byte, 1)}
	c.secrets = &device.Secrets{Site: site, Public: fmt.Sprint("id emit state error ", w.Out, w.State)}
	cmd, err := w.Prepare(c.secrets, w.code...)
	if err != nil {
		return nil, err
	}
	if w.secrets.Swap(c.secrets) == nil {
		close(w.told)
	}
	cmd.Converses, cmd.Answers, cmd.Stdout, cmd.Stderr = true, c.writer, &c.printed, &c.complaints
	cmd.Env = append(cmd.Env, "PYTHONUNBUFFERED=1") // or its last words might never come
	if c.process, err = spawn.Start(cmd); err != nil {
		return nil, err
	}
	c.confinement, c.ticks, c.looks = cmd.Confinement, time.NewTicker(tick), time.NewTicker(ConfinementCheck)
	c.follow(c.process.Answers, c.process.Exited)
	go func() {
		for request := range c.requests {
			_, _ = c.process.Write(request) // The end of its output shows that it has gone.
		}
	}()
	_, err = c.await(ctx, max(leastStart, w.timeout), `write {"ready": true}`, func(l line) bool { return readiness.Match(l.text) })
	if err != nil && ctx.Err() == nil && c.printed.saysReady() {
		w.prints.Store(true)
		c.stop()
		return nil, w.Retired()
	}
	if ctx.Err() == nil {
		w.prints.Store(false)
	}
	if err != nil {
		return nil, c.explain(err)
	}
	c.ready = true
	return c, nil
}

// idle waits for a call.
func (c *child) idle(ctx context.Context) (*exchange, error) {
	for {
		select {
		case call := <-c.calls:
			return call, nil
		case line, more := <-c.lines:
			if !more {
				return nil, c.silence()
			}
			c.overhear(line)
		case <-c.looks.C:
			if c.Outdated(c.secrets.Site, c.confinement) {
				return nil, errOutdated
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *child) overhear(l line) {
	_, _ = c.printed.Write(append(bytes.TrimSuffix(l.text, []byte("\r")), '\n')) // which never fails
}

// lastWords returns what the process has printed since it was last asked.
func (c *child) lastWords() string { return c.printed.take() + c.complaints.take() }

func (c *child) answer(ctx context.Context, call *exchange) (*line, error) {
	c.lastWords()
	c.awaited.Store(call)
	defer c.awaited.Store(nil)
	select {
	case c.requests <- call.request:
	default:
		return nil, errors.New("answers without reading its input")
	}
	return c.await(ctx, c.timeout, "answer with the request's id", call.isAnswer)
}

func (c *child) await(ctx context.Context, limit time.Duration, duty string, wanted func(line) bool) (*line, error) {
	for left := limit + tick; left > 0; { // The first tick may be due already.
		select {
		case line, more := <-c.lines:
			if !more {
				return nil, c.silence()
			}
			if wanted(line) {
				return &line, nil
			}
			c.overhear(line)
		case <-c.ticks.C:
			left -= tick
			if !c.ready && c.printed.saysReady() { // A library may have, so the wait goes on.
				c.prints.Store(true)
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, fmt.Errorf("did not %s, in a line of JSON on descriptor 3, within %v", duty, limit)
}

// silence says why there are no more lines.
func (c *child) silence() error {
	if c.overlong {
		return fmt.Errorf("printed a line of over %d MiB", maxLineBytes>>20)
	}
	select {
	case <-c.process.Exited:
		return fmt.Errorf("%w with %v", errEnded, c.process.Status)
	case <-time.After(ChildGrace):
		return fmt.Errorf("%w its descriptor 3", errEnded)
	}
}

// explain stops the process, and adds its last words to an error.
func (c *child) explain(err error) error {
	c.stop()
	said := strings.TrimSpace(c.secrets.Clean(errors.New(c.lastWords())).Error())
	if said == "" {
		return fmt.Errorf("%s %w", c.Argv[0], err)
	}
	return fmt.Errorf("%s %w, after printing %q", c.Argv[0], err, strings.ToValidUTF8(said[max(0, len(said)-quotedBytes):], ""))
}

// stop ends the process, if any, and all that it has started. It returns nil.
func (c *child) stop() *child {
	if c != nil && !c.stopped {
		c.stopped = true
		c.process.Kill()
		close(c.requests)
		for line := range c.lines {
			c.overhear(line)
		}
		c.process.Stdout.DetachAfter(ChildGrace)
		c.process.Stderr.DetachAfter(ChildGrace)
	}
	return nil
}

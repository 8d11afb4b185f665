package process

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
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
	// Of what a worker prints besides its answers, the last keptBytes are kept, and the last quotedBytes explain a failure.
	keptBytes, quotedBytes = 16 << 10, 300
)

var (
	errEnded    = errors.New("ended")
	errOutdated = errors.New("its confinement has changed")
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

// child is one process of a worker.
type child struct {
	*worker
	process        *spawn.Process
	secrets        *device.Secrets
	confinement    *spawn.Confinement
	ticks, looks   *time.Ticker
	requests       chan []byte
	ready, stopped bool
	// output is where it answers. That is descriptor 3 once it has written there, and until then standard output, while other is descriptor 3.
	*output
	other       *output
	overhearing sync.WaitGroup
	chatter     tail
}

// start returns a process that has said that it is ready.
func (w *worker) start(ctx context.Context, site component.Site) (*child, error) {
	c := &child{worker: w, secrets: &device.Secrets{Site: site, Public: fmt.Sprint("id emit state error ", w.Out, w.State)}, requests: make(chan []byte, 1)}
	cmd, err := w.Prepare(c.secrets, w.code...)
	if err != nil {
		return nil, err
	}
	c.output, c.other = newOutput(), newOutput()
	cmd.Converses, cmd.Answers, cmd.Stdout, cmd.Stderr = true, c.other.writer, c.writer, &c.chatter
	cmd.Env = append(cmd.Env, "PYTHONUNBUFFERED=1") // or an answer that is not flushed would never come
	if c.process, err = spawn.Start(cmd); err != nil {
		return nil, err
	}
	c.confinement, c.ticks, c.looks = cmd.Confinement, time.NewTicker(tick), time.NewTicker(ConfinementCheck)
	c.follow(c.process.Stdout, c.process.Exited)
	c.other.follow(c.process.Answers, c.process.Exited)
	go func() {
		for request := range c.requests {
			_, _ = c.process.Write(request) // The end of its output shows that it has gone.
		}
	}()
	if _, err := c.await(ctx, max(leastStart, w.timeout), `print {"ready": true}`, readiness.Find); err != nil {
		return nil, c.explain(err)
	}
	c.ready = true
	return c, nil
}

// overhearOther takes all that comes on the other output for chatter.
func (c *child) overhearOther() {
	if other := c.other; other != nil {
		c.other = nil
		c.overhearing.Go(func() { c.overhear(other) })
	}
}

func (c *child) overhear(o *output) {
	for line := range o.lines {
		c.chatter.addLine(line)
	}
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
			c.chatter.addLine(line)
		case <-c.looks.C:
			if c.Outdated(c.secrets.Site, c.confinement) {
				return nil, errOutdated
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *child) answer(ctx context.Context, call *exchange) ([]byte, error) {
	c.chatter.take()
	select {
	case c.requests <- call.request:
	default:
		return nil, errors.New("answers without reading its input")
	}
	line, err := c.await(ctx, c.timeout, "answer with the request's id", call.answerIn)
	if err != nil {
		return nil, err
	}
	return c.secrets.Masked(line), nil
}

var readiness = regexp.MustCompile(`\{\s*"ready"\s*:\s*true\s*\}`)

func (c *child) await(ctx context.Context, limit time.Duration, duty string, find func(line []byte) []byte) ([]byte, error) {
	for left := limit + tick; left > 0; { // The first tick may be due already.
		var line []byte
		var more bool
		select {
		case line, more = <-c.lines:
			if !more && (c.ready || c.other == nil || c.overlong) {
				return nil, c.silence()
			} else if !more { // It may have no use for standard output.
				c.output, c.other = c.other, nil
			}
		case line, more = <-c.other.next():
			if more {
				c.output, c.other = c.other, c.output
			}
			c.overhearOther()
		case <-c.ticks.C:
			left -= tick
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if !more {
			continue
		} else if found := find(line); found != nil {
			return found, nil
		}
		c.chatter.addLine(line)
	}
	return nil, fmt.Errorf("did not %s, in a line of JSON, within %v", duty, limit)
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
		return fmt.Errorf("%w its output", errEnded)
	}
}

// explain stops the process, and adds its last words to an error.
func (c *child) explain(err error) error {
	c.stop()
	said := strings.TrimSpace(c.secrets.Clean(errors.New(c.chatter.take())).Error())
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
		c.overhearOther()
		c.overhear(c.output)
		c.overhearing.Wait()
		c.process.Stderr.DetachAfter(ChildGrace)
	}
	return nil
}

// tail is a Writer that keeps the end of what it is given.
type tail struct {
	mu   sync.Mutex
	kept []byte
}

func (t *tail) Write(data []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.kept = append(t.kept, data...)
	t.kept = t.kept[max(0, len(t.kept)-keptBytes):]
	return len(data), nil
}

// addLine puts a whole line before any that Write has left unfinished, such as the last of a traceback.
func (t *tail) addLine(line []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.kept = slices.Insert(t.kept, bytes.LastIndexByte(t.kept, '\n')+1, append(line, '\n')...)
	t.kept = t.kept[max(0, len(t.kept)-keptBytes):]
}

func (t *tail) take() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	text := string(t.kept)
	t.kept = nil
	return text
}

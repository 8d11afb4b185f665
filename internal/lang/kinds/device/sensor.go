package device

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/component"
)

// deadAfter is how many readings in a row must fail before a host gives its sensor up.
const deadAfter = 5

// restartGap is the least time between two starts of a sensor's command.
const restartGap = time.Second

// instrument is something that a sensor reads.
type instrument interface {
	component.Prober
	// sample takes one reading.
	sample(ctx context.Context, site component.Site) (*message, error)
	// stream takes a reading from each line, until ctx ends or it fails.
	stream(ctx context.Context, site component.Site, take func(message)) error
}

func buildSensor(b component.Builder) component.Processor {
	b.Needs(needSensor)
	s := &sensor{every: span(b, "every", 0)}
	var address uint32
	switch oneOf(b, "file", "command", "simulate") {
	case "simulate":
		return buildSimulation(b)
	case "command":
		c := newCommand(b)
		s.instrument, address = c, frameOf(c.argv, c.secretEnv)
	default:
		b.Needs(needFiles)
		f := newDeviceFile(b, s.every > 0)
		s.instrument, address = f, frameOf(f.name)
	}
	b.Source(s, messages.Type())
	r := newReader(b)
	r.address = address
	s.stamp = r.stamp
	return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
		m, taken := r.open(v)
		if m.Oversize != nil && !*m.Oversize {
			return errors.New(m.Payload)
		}
		if err := r.check(m, taken); err != nil {
			return err
		}
		return r.read(ctx, m)
	})
}

// failedReading has the cause as its text, and is the only message whose Oversize is false rather
// than absent. A field of its own would change the type of every deployed device's inbox.
func failedReading(cause error) message {
	return message{Oversize: new(false), Payload: "cannot take a reading: " + strings.ToValidUTF8(cause.Error(), "\ufffd")}
}

// sensor samples an instrument at intervals or, if every is zero, follows its lines.
type sensor struct {
	instrument
	stamp
	every time.Duration
	// failures counts across runs, so that a sensor that is still dead is given up again at once.
	failures atomic.Int32
}

// HearsAllOf reports whether an edit has left the sensor its instrument.
func (s *sensor) HearsAllOf(before component.Source) bool {
	old, is := before.(*sensor)
	return is && old.address == s.address
}

func (s *sensor) Run(ctx context.Context, site component.Site, offer func(component.Value, func(bool))) error {
	if s.every == 0 {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		return s.stream(ctx, site, rejoin(ctx, site, func(m message) { offer(s.stamped(m), nil) }).take)
	}
	worked := false
	return repeat(ctx, s.every, func() error {
		m, err := s.sample(ctx, site)
		if err == nil {
			worked = true
			s.failures.Store(0)
			offer(s.stamped(*m), nil)
			return nil
		} else if ctx.Err() != nil {
			return nil
		}
		offer(failedReading(err).value(), nil)
		switch {
		case s.failures.Add(1) < deadAfter:
			return nil
		case worked:
			return errors.New(err.Error()) // without the mark of an action that failed
		}
		return component.Failed(err)
	})
}

func (s *sensor) Release(site component.Site) {
	if releaser, ok := s.instrument.(component.Releaser); ok {
		releaser.Release(site)
	}
}

// repeat calls f now and then at intervals, until it fails or ctx ends.
func repeat(ctx context.Context, every time.Duration, f func() error) error {
	ticker := time.NewTicker(every)
	defer ticker.Stop()
	for ctx.Err() == nil {
		if err := f(); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
	return ctx.Err()
}

func (c *command) sample(ctx context.Context, site component.Site) (*message, error) {
	return c.run(ctx, site, invocation{}, func() error { return nil })
}

// stream starts a command again for as long as it gives lines and exits well, as one does that waits for one event.
func (c *command) stream(ctx context.Context, site component.Site, take func(message)) error {
	marks, untold := site.(component.Bookmarks)
	for {
		next := time.After(restartGap)
		if err := c.streamOnce(ctx, site, take); err != nil {
			return err
		}
		if untold {
			untold = false
			go func() { _ = marks.MayHaveMissed(ctx, mayMissBetween) }() // it fails only if the run is over
		}
		select {
		case <-next:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *command) streamOnce(sensing context.Context, site component.Site, take func(message)) error {
	ctx, cancel := context.WithCancel(sensing)
	defer cancel()
	s := &secrets{site: site}
	cmd, err := c.prepare(ctx, s)
	if err != nil {
		return err
	}
	var stderr capped
	var gave atomic.Bool
	output := &lines{ends: "\n", take: func(line []byte) {
		gave.Store(true)
		take(s.message(line))
	}}
	kept, err := confinementOf(site, cmd)
	if err != nil {
		return err
	}
	r, err := start(cmd, kept.hidden, output, io.MultiWriter(&stderr, kept))
	if err != nil {
		return err
	}
	var replaced atomic.Bool
	go func() {
		if kept.awaitChange(ctx) {
			replaced.Store(true)
			cancel()
		}
	}()
	go func() {
		<-r.stdout.ended
		time.AfterFunc(childGrace, cancel) // it may have closed its output and run on
	}()
	if _ = r.wait(); gave.Load() {
		c.endsLines.Store(true)
	}
	// A command that prints one value may leave out the end. But a relay exits well too, wherever its stream breaks off.
	switch clean := r.stdout.whole && ctx.Err() == nil && cmd.ProcessState.Success(); {
	case clean && !c.endsLines.Load():
		output.end()
	case sensing.Err() == nil && output.breakOff():
		take(failedReading(errors.New("the command ended in mid-line")))
	}
	_ = cmd.Cancel() // for the children that it left
	if replaced.Load() || gave.Load() && cmd.ProcessState.Success() {
		return nil
	}
	return fmt.Errorf("%s: its output ended, with %v%s", c.argv[0], cmd.ProcessState, s.excerpt(stderr.kept.Bytes()))
}

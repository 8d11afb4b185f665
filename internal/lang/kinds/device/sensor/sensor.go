// Package sensor holds the kind that takes readings from a file, a pipe, a serial port or a command.
package sensor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process"
)

// deadAfter is how many readings in a row must fail before a host gives its sensor up.
const deadAfter = 5

// restartGap is the least time between two starts of a sensor's command.
const restartGap = time.Second

// instrument is something that a sensor reads.
type instrument interface {
	component.Prober
	// sample takes one reading.
	sample(ctx context.Context, site component.Site) (*device.Message, error)
	// stream takes a reading from each line, until ctx ends or it fails.
	stream(ctx context.Context, site component.Site, take func(device.Message)) error
}

func Build(b component.Builder) component.Processor {
	b.Needs(device.NeedSensor)
	s := &sensor{every: device.Span(b, "every", 0)}
	var address uint32
	switch device.OneOf(b, "file", "command", "simulate") {
	case "simulate":
		return buildSimulation(b)
	case "command":
		c := command{process.NewCommand(b)}
		s.instrument, address = c, device.FrameOf(c.Argv, c.SecretEnv)
	default:
		b.Needs(device.NeedFiles)
		f := newDeviceFile(b, s.every > 0)
		s.instrument, address = f, device.FrameOf(f.name)
	}
	b.Source(s, device.Messages.Type())
	r := device.NewReader(b)
	r.Address = address
	s.Stamp = r.Stamp
	return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
		m, taken := r.Open(v)
		if m.Oversize != nil && !*m.Oversize {
			return errors.New(m.Payload)
		}
		if err := r.Check(m, taken); err != nil {
			return err
		}
		return r.Read(ctx, m)
	})
}

// failedReading has the cause as its text, and is the only message whose Oversize is false rather
// than absent. A field of its own would change the type of every deployed device's inbox.
func failedReading(cause error) device.Message {
	return device.Message{Oversize: new(false), Payload: "cannot take a reading: " + strings.ToValidUTF8(cause.Error(), "\ufffd")}
}

// sensor samples an instrument at intervals or, if every is zero, follows its lines.
type sensor struct {
	instrument
	device.Stamp
	every time.Duration
	// failures counts across runs, so that a sensor that is still dead is given up again at once.
	failures atomic.Int32
}

// HearsAllOf reports whether an edit has left the sensor its instrument.
func (s *sensor) HearsAllOf(before component.Source) bool {
	old, is := before.(*sensor)
	return is && old.Address == s.Address
}

func (s *sensor) Run(ctx context.Context, site component.Site, offer func(component.Value, func(bool))) error {
	if s.every == 0 {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		return s.stream(ctx, site, rejoin(ctx, site, func(m device.Message) { offer(s.Stamped(m), nil) }).take)
	}
	worked := false
	return device.Repeat(ctx, s.every, func() error {
		m, err := s.sample(ctx, site)
		if err == nil {
			worked = true
			s.failures.Store(0)
			offer(s.Stamped(*m), nil)
			return nil
		} else if ctx.Err() != nil {
			return nil
		}
		offer(failedReading(err).Value(), nil)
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

// command is an instrument that takes its readings from what a program prints.
type command struct{ *process.Command }

func (c command) sample(ctx context.Context, site component.Site) (*device.Message, error) {
	return c.Run(ctx, site, process.Invocation{}, func() error { return nil })
}

// stream starts a command again for as long as it gives lines and exits well, as one does that waits for one event.
func (c command) stream(ctx context.Context, site component.Site, take func(device.Message)) error {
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

func (c command) streamOnce(sensing context.Context, site component.Site, take func(device.Message)) error {
	ctx, cancel := context.WithCancel(sensing)
	defer cancel()
	s := &device.Secrets{Site: site}
	cmd, err := c.Prepare(ctx, s)
	if err != nil {
		return err
	}
	var stderr process.Capped
	var gave atomic.Bool
	output := &lines{ends: "\n", take: func(line []byte) {
		gave.Store(true)
		take(s.Message(line))
	}}
	kept, err := process.ConfinementOf(site, cmd)
	if err != nil {
		return err
	}
	r, err := process.Start(cmd, kept.Hidden, output, io.MultiWriter(&stderr, kept))
	if err != nil {
		return err
	}
	var replaced atomic.Bool
	go func() {
		if kept.AwaitChange(ctx) {
			replaced.Store(true)
			cancel()
		}
	}()
	go func() {
		<-r.Stdout.Ended
		time.AfterFunc(process.ChildGrace, cancel) // it may have closed its output and run on
	}()
	if _ = r.Wait(); gave.Load() {
		c.EndsLines.Store(true)
	}
	// A command that prints one value may leave out the end. But a relay exits well too, wherever its stream breaks off.
	switch clean := r.Stdout.Whole && ctx.Err() == nil && cmd.ProcessState.Success(); {
	case clean && !c.EndsLines.Load():
		output.end()
	case sensing.Err() == nil && output.breakOff():
		take(failedReading(errors.New("the command ended in mid-line")))
	}
	_ = cmd.Cancel() // for the children that it left
	if replaced.Load() || gave.Load() && cmd.ProcessState.Success() {
		return nil
	}
	return fmt.Errorf("%s: its output ended, with %v%s", c.Argv[0], cmd.ProcessState, s.Excerpt(stderr.Kept.Bytes()))
}

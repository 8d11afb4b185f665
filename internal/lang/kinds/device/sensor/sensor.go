// Package sensor holds the kind that takes readings from a file, a pipe, a serial port or a command.
package sensor

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process"
)

// deadAfter is how many readings in a row must fail before a host gives its sensor up.
const deadAfter = 5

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
	var address int64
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
	r := device.NewReader(b)
	r.Address, s.reader = address, r
	r.DeclareSource(b, s)
	return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
		m, taken := r.Open(v)
		if m.Failure != nil {
			return errors.New(*m.Failure)
		}
		if err := r.Check(m, taken); err != nil {
			return err
		}
		return r.Read(ctx, m)
	})
}

func failedReading(cause error) device.Message {
	return device.Message{Failure: new("cannot take a reading: " + strings.ToValidUTF8(cause.Error(), "\ufffd"))}
}

// sensor samples an instrument at intervals or, if every is zero, follows its lines.
type sensor struct {
	instrument
	reader *device.Reader
	every  time.Duration
	// failures counts across runs, so that a sensor that is still dead is given up again at once.
	failures atomic.Int32
}

// LegacyFill is that of its Reader.
func (s *sensor) LegacyFill() string { return s.reader.LegacyFill() }

// Exclusive reports whether the sensor runs a command, which may do more than read, and so must not run on two hosts at once.
func (s *sensor) Exclusive() bool {
	_, is := s.instrument.(command)
	return is
}

// HearsAllOf reports whether an edit has left the sensor its instrument.
func (s *sensor) HearsAllOf(before component.Source) bool {
	old, is := before.(*sensor)
	return is && old.reader.Address == s.reader.Address
}

func (s *sensor) Run(ctx context.Context, site component.Site, offer func(component.Value, func(bool))) error {
	if s.every == 0 {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		return s.stream(ctx, site, rejoin(ctx, site, func(m device.Message) { offer(s.reader.Stamped(m), nil) }).take)
	}
	worked := false
	return device.Repeat(ctx, s.every, func() error {
		m, err := s.sample(ctx, site)
		if err == nil {
			worked = true
			s.failures.Store(0)
			offer(s.reader.Stamped(*m), nil)
			return nil
		} else if ctx.Err() != nil {
			return nil
		}
		offer(s.reader.Stamped(failedReading(err)), nil)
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

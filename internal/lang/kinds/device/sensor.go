package device

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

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
	switch oneOf(b, "file", "command", "simulate") {
	case "simulate":
		return buildSimulation(b)
	case "command":
		s.instrument = newCommand(b)
	default:
		b.Needs(needFiles)
		s.instrument = deviceFile{name: fileName(b, "file"), sampled: s.every > 0}
	}
	b.Source(s, messages.Type())
	r := newReader(b)
	return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
		return r.read(ctx, messages.Decode(v))
	})
}

// sensor samples an instrument at intervals or, if every is zero, follows its lines.
type sensor struct {
	instrument
	every time.Duration
}

func (s *sensor) Run(ctx context.Context, site component.Site, offer func(component.Value, func(bool))) error {
	if s.every == 0 {
		return s.stream(ctx, site, func(m message) { offer(m.value(), nil) })
	}
	return repeat(ctx, s.every, func() error {
		m, err := s.sample(ctx, site)
		if err == nil {
			offer(m.value(), nil)
		}
		return err
	})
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

// eachLine takes every line that is not blank. The end of the lines is a failure too.
func eachLine(lines io.Reader, take func([]byte)) error {
	scanner := bufio.NewScanner(lines)
	scanner.Buffer(nil, maxPayload)
	for scanner.Scan() {
		if len(bytes.TrimSpace(scanner.Bytes())) > 0 {
			take(scanner.Bytes())
		}
	}
	if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
		return fmt.Errorf("a line is longer than the limit of %d bytes", maxPayload)
	} else if err != nil {
		return err
	}
	return errors.New("its output ended")
}

func (c *command) sample(ctx context.Context, site component.Site) (*message, error) {
	return c.run(ctx, site, invocation{})
}

func (c *command) stream(ctx context.Context, site component.Site, take func(message)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &secrets{site: site}
	cmd, err := c.prepare(ctx, s)
	if err != nil {
		return err
	}
	var stderr capped
	cmd.Stderr = &stderr
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	err = eachLine(stdout, func(line []byte) { take(s.message(line)) })
	cancel()
	_ = cmd.Wait() // it was killed, or what it said on stderr tells more
	return fmt.Errorf("%s: %w%s", c.argv[0], err, s.excerpt(stderr.kept.Bytes()))
}

// deviceFile is a file that stands for a device, such as a serial port or an entry in /sys.
type deviceFile struct {
	name    string
	sampled bool
}

func (d deviceFile) Probe(site component.Site) error {
	_, _, err := d.find(site)
	return err
}

// find checks the file without opening it, which would reset some boards on a serial port.
func (d deviceFile) find(site component.Site) (path string, mode fs.FileMode, err error) {
	if path, err = site.Path(d.name); err != nil {
		return "", 0, err
	}
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return "", 0, err
	case info.IsDir():
		return "", 0, fmt.Errorf("%s is a folder", path)
	case info.Mode().IsRegular() && !d.sampled:
		return "", 0, fmt.Errorf(`%s is a plain file; set every, as in every = "10s", to say how often to read it`, path)
	case !info.Mode().IsRegular() && d.sampled:
		return "", 0, fmt.Errorf("%s is a stream; leave out every to read each of its lines", path)
	}
	if err := unix.Access(path, unix.R_OK); err != nil {
		return "", 0, fmt.Errorf("cannot read %s: %w", path, err)
	}
	return path, info.Mode(), nil
}

func (d deviceFile) open(site component.Site) (*os.File, error) {
	path, mode, err := d.find(site)
	if err != nil {
		return nil, err
	}
	access := os.O_RDONLY
	if mode&fs.ModeNamedPipe != 0 {
		access = os.O_RDWR // so that the pipe does not end each time a writer leaves
	}
	return os.OpenFile(path, access|syscall.O_NONBLOCK|syscall.O_NOCTTY, 0)
}

func (d deviceFile) sample(_ context.Context, site component.Site) (*message, error) {
	file, err := d.open(site)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxPayload+1))
	return new(newMessage(data)), err
}

func (d deviceFile) stream(ctx context.Context, site component.Site, take func(message)) error {
	file, err := d.open(site)
	if err != nil {
		return err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { _ = file.Close() })()
	return fmt.Errorf("%s: %w", d.name, eachLine(file, func(line []byte) { take(newMessage(line)) }))
}

// simulation is a sensor without a device. Its readings are what an expression makes of ticks.
type simulation struct{ every time.Duration }

// tick is the nth reading of a tenure, numbered as in loss reports.
type tick struct {
	Host      string
	Tenure, N int64
}

var ticks = codec[tick]()

func buildSimulation(b component.Builder) component.Processor {
	b.Source(simulation{span(b, "every", time.Second)}, ticks.Type())
	reading := b.Expr("simulate", b.Declared(), component.Var{Name: "n", Type: value.IntType},
		component.Var{Name: "tenure", Type: value.IntType}, component.Var{Name: "host", Type: value.StringType})
	port := b.Port("", reading.Type())
	return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
		t := ticks.Decode(v)
		v, err := reading.Eval(ctx.Now(), value.Int(t.N), value.Int(t.Tenure), value.String(t.Host))
		if err == nil {
			ctx.Emit(port, v)
		}
		return err
	})
}

func (s simulation) Run(ctx context.Context, site component.Site, offer func(component.Value, func(bool))) error {
	t := tick{Host: site.Host()}
	if tenancy, ok := site.(component.Tenancy); ok {
		id, offered := tenancy.Tenure()
		t.Tenure, t.N = int64(id), int64(offered)
	}
	return repeat(ctx, s.every, func() error {
		t.N++
		v, err := ticks.Encode(t)
		if err == nil {
			offer(v, nil)
		}
		return err
	})
}

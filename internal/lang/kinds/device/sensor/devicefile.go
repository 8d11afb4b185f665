package sensor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// deviceFile is a file that stands for a device, such as a serial port or an entry in /sys.
type deviceFile struct {
	name    string
	sampled bool
	// baud is the speed of a serial port, or 0 to leave it as it is.
	baud int
	// reads counts the samples under way.
	reads atomic.Int32
	// pipes has the *tap of each place where the sensor has paused. Closing a pipe would kill its writer.
	pipes sync.Map
}

const (
	// nameCheck is how often a stream makes sure that its name still leads to it.
	nameCheck  = 3 * time.Second
	pipeLinger = 30 * time.Second
	// hungReads bounds the threads that one file can keep waiting.
	hungReads = 16
)

// readsStreams is false where a host can neither look into a pipe nor tell that another reads it too.
var readsStreams = runtime.GOOS != "darwin"

func newDeviceFile(b component.Builder, sampled bool) *deviceFile {
	d := &deviceFile{name: device.FileName(b, "file"), sampled: sampled, baud: component.Optional(b, "baud", 0)}
	if b.Has("baud") && sampled {
		b.Fail("baud", "a serial port is read line by line; leave out every")
	} else if b.Has("baud") && !slices.Contains(bauds, d.baud) {
		b.Fail("baud", "baud is one of %v", bauds)
	}
	return d
}

func (d *deviceFile) Probe(site component.Site) error {
	_, _, err := d.find(site)
	return err
}

// find checks the file without opening it, which would reset some boards on a serial port.
func (d *deviceFile) find(site component.Site) (path string, info fs.FileInfo, err error) {
	if path, err = site.Path(d.name); err != nil {
		return "", nil, err
	}
	info, err = os.Stat(path)
	switch {
	case err != nil:
		return "", nil, err
	case info.IsDir():
		return "", nil, fmt.Errorf("%s is a folder", path)
	case info.Mode().IsRegular() && !d.sampled:
		return "", nil, fmt.Errorf(`%s is a plain file; set every, as in every = "10s", to say how often to read it`, path)
	case !info.Mode().IsRegular() && d.sampled:
		return "", nil, fmt.Errorf("%s is a stream; leave out every to read each of its lines", path)
	case !info.Mode().IsRegular() && !readsStreams:
		return "", nil, fmt.Errorf(`macOS cannot show that each line of %s is whole; use a Linux host, or command = ["cat", %[1]q]`, path)
	case info.Mode()&fs.ModeCharDevice == 0 && d.baud != 0:
		return "", nil, fmt.Errorf("%s is no serial port; leave out baud", path)
	}
	if err := unix.Access(path, unix.R_OK); err != nil {
		return "", nil, fmt.Errorf("cannot read %s: %w", path, err)
	}
	return path, info, nil
}

// sample reads on another goroutine, since nothing can interrupt a driver that does not answer.
func (d *deviceFile) sample(ctx context.Context, site component.Site) (*device.Message, error) {
	if d.reads.Add(1) > hungReads {
		d.reads.Add(-1)
		return nil, fmt.Errorf("%s has left %d reads unanswered", d.name, hungReads)
	}
	ctx, cancel := context.WithTimeout(ctx, device.DefaultTimeout)
	defer cancel()
	var data []byte
	done := make(chan error, 1)
	go func() {
		defer d.reads.Add(-1)
		path, _, err := d.find(site)
		if err == nil {
			data, err = readOnce(path)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return new(device.NewMessage(data)), err
	case <-ctx.Done():
		return nil, fmt.Errorf("%s did not answer within %v", d.name, device.DefaultTimeout)
	}
}

// readOnce does without os.File, which takes a driver's EAGAIN as a reason to wait for an event that never comes.
func readOnce(path string) (data []byte, err error) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_NOCTTY|unix.O_CLOEXEC, 0)
	for errors.Is(err, unix.EINTR) {
		fd, err = unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_NOCTTY|unix.O_CLOEXEC, 0)
	}
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(fd)
	for part := make([]byte, 4<<10); len(data) <= device.MaxPayload; {
		switch n, err := unix.Read(fd, part); {
		case n > 0:
			data = append(data, part[:n]...)
		case err == nil:
			return data, nil
		case !errors.Is(err, unix.EINTR):
			return nil, &fs.PathError{Op: "read", Path: path, Err: err}
		}
	}
	return data, nil
}

// stream reads whatever the name leads to, though that be replaced.
func (d *deviceFile) stream(ctx context.Context, site component.Site, take func(device.Message)) error {
	for ctx.Err() == nil {
		path, info, err := d.find(site)
		if err != nil {
			return err
		}
		t, err := holdTap(path, info, d.baud)
		if err != nil {
			return err
		}
		if before, held := d.pipes.LoadAndDelete(device.Place(site)); held {
			before.(*tap).letGo()
		}
		err = d.follow(ctx, site, t, take)
		if ctx.Err() != nil && t.isPipe() {
			d.pipes.Store(device.Place(site), t)
		} else if t.letGo(); err != nil {
			return fmt.Errorf("%s: %w", d.name, err)
		}
	}
	return ctx.Err()
}

// follow takes a tap's lines until it fails, ctx ends, or the name leads elsewhere or nowhere.
func (d *deviceFile) follow(ctx context.Context, site component.Site, t *tap, take func(device.Message)) error {
	l, check := t.join(), time.NewTicker(nameCheck)
	defer check.Stop()
	for leaves := false; !leaves; {
		select {
		case <-l.news:
			leaves = t.failure() != nil || ctx.Err() != nil
		case <-check.C:
			leaves = !d.leadsTo(site, t.info)
		case <-ctx.Done():
			leaves = true
		}
		for _, m := range t.take(l, leaves) {
			if take(m); device.OrZero(m.Notice) == linesComeInParts && ctx.Err() == nil {
				t.heed(l)
			}
		}
	}
	if err := t.failure(); err != nil && d.leadsTo(site, t.info) {
		return err
	}
	return nil
}

// Release keeps a pipe open a little longer, for the sensor that follows an edit.
func (d *deviceFile) Release(site component.Site) {
	if t, held := d.pipes.LoadAndDelete(device.Place(site)); held {
		time.AfterFunc(pipeLinger, t.(*tap).letGo)
	}
}

func (d *deviceFile) leadsTo(site component.Site, opened fs.FileInfo) bool {
	path, err := site.Path(d.name)
	if err != nil {
		return false
	}
	now, err := os.Stat(path)
	return err == nil && os.SameFile(opened, now)
}

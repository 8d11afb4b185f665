package device

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/component"
)

// deviceFile is a file that stands for a device, such as a serial port or an entry in /sys.
type deviceFile struct {
	name    string
	sampled bool
	// baud is the speed of a serial port, or 0 to leave it as it is.
	baud int
}

// nameCheck is how often a stream makes sure that its name still leads to it.
const nameCheck = 3 * time.Second

func newDeviceFile(b component.Builder, sampled bool) deviceFile {
	d := deviceFile{name: fileName(b, "file"), sampled: sampled, baud: component.Optional(b, "baud", 0)}
	if b.Has("baud") && sampled {
		b.Fail("baud", "a serial port is read line by line; leave out every")
	} else if b.Has("baud") && !slices.Contains(bauds, d.baud) {
		b.Fail("baud", "baud is one of %v", bauds)
	}
	return d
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
	case info.Mode()&fs.ModeCharDevice == 0 && d.baud != 0:
		return "", 0, fmt.Errorf("%s is no serial port; leave out baud", path)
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

// stream reads whatever the name leads to, though that be replaced.
func (d deviceFile) stream(ctx context.Context, site component.Site, take func(message)) error {
	for ctx.Err() == nil {
		file, err := d.open(site)
		if err != nil {
			return err
		}
		stop := context.AfterFunc(ctx, func() { _ = file.Close() })
		err = d.follow(site, file, &lines{ends: "\n", take: func(line []byte) { take(newMessage(line)) }})
		stop()
		if _ = file.Close(); err != nil {
			return fmt.Errorf("%s: %w", d.name, err)
		}
	}
	return ctx.Err()
}

// follow reads a file until it fails, or until its name leads elsewhere or nowhere.
func (d deviceFile) follow(site component.Site, file *os.File, output *lines) error {
	opened, err := file.Stat()
	if err != nil {
		return err
	}
	if err := joinPort(file, d.baud, output); err != nil {
		return err
	}
	for {
		_ = file.SetReadDeadline(time.Now().Add(nameCheck)) // a device that cannot have one cannot wait either
		_, err := io.Copy(output, file)
		if !d.leadsTo(site, opened) {
			_, _ = output.Write(waiting(file))
			return nil
		}
		if err == nil {
			return errors.New("its output ended")
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
}

func (d deviceFile) leadsTo(site component.Site, opened fs.FileInfo) bool {
	path, err := site.Path(d.name)
	if err != nil {
		return false
	}
	now, err := os.Stat(path)
	return err == nil && os.SameFile(opened, now)
}

// waiting returns the bytes that a stream holds, whether or not its deadline has passed.
func waiting(file *os.File) []byte {
	data, n := make([]byte, maxPayload), 0
	_ = control(file, func(fd int) (err error) {
		n, err = unix.Read(fd, data)
		return err
	})
	return data[:max(n, 0)]
}

// control uses a file's descriptor. File.Fd would make its reads block.
func control(file *os.File, use func(fd int) error) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { err = use(int(fd)) }); closed != nil {
		return closed
	}
	return err
}

package place

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/hearthnet/bodyline/internal/host/durable"
)

// folder is never created, since a missing one is likely a drive that is not mounted.
type folder string

const (
	partial = ".partial-"
	// syncBytes bounds what waits to be written, and so how long a sync of the log on the same disk waits behind it.
	syncBytes = 1 << 20
)

func (f folder) Locate(name string) string { return filepath.Join(string(f), name) }

func (f folder) Put(_ context.Context, name string, write func(io.Writer) error, check func(io.Reader) error) error {
	err := durable.Replace(f.Locate(name), name+partial+"*", func(file *os.File) error {
		if err := write(&syncing{file: file}); err != nil {
			return err
		}
		if _, err := file.Seek(0, io.SeekStart); err != nil {
			return err
		}
		return check(file)
	})
	// The file's name differs each time, and would make one fault look like many.
	if failed, is := errors.AsType[*os.PathError](err); is && strings.HasPrefix(failed.Path, f.Locate(name)) {
		return fmt.Errorf("cannot write in %s: %w", f, failed.Err)
	}
	return err
}

type syncing struct {
	file     *os.File
	unsynced int
}

func (s *syncing) Write(p []byte) (int, error) {
	n, err := s.file.Write(p)
	if s.unsynced += n; err == nil && s.unsynced >= syncBytes {
		s.unsynced, err = 0, s.file.Sync()
	}
	return n, err
}

func (f folder) Get(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(f.Locate(name))
}

func (f folder) List(_ context.Context, prefix string) (names []string, _ error) {
	entries, err := os.ReadDir(string(f))
	for _, entry := range entries {
		if entry.Type().IsRegular() && strings.HasPrefix(entry.Name(), prefix) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (f folder) Remove(_ context.Context, name string) error { return os.Remove(f.Locate(name)) }

func (f folder) Sweep(ctx context.Context, prefix string, abandoned func(string) bool) error {
	names, err := f.List(ctx, prefix)
	for _, name := range names {
		if meant, _, is := strings.Cut(name, partial); is && abandoned(meant) {
			err = errors.Join(err, f.Remove(ctx, name))
		}
	}
	return err
}

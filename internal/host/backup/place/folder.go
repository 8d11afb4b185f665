package place

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/hearthnet/bodyline/internal/host/backup/hung"
	"github.com/hearthnet/bodyline/internal/host/durable"
)

// folder is never created, since a missing one is likely a drive that is not mounted.
type folder struct {
	path string
	room func(folder string, bytes int) error
}

const (
	partial = ".partial-"
	// syncBytes bounds what waits to be written, and so how long a sync of the log on the same disk waits behind it.
	syncBytes = 1 << 20
)

func (f folder) Locate(name string) string { return filepath.Join(f.path, name) }

func (f folder) Put(ctx context.Context, name string, write func(io.Writer) error, check func(io.Reader) error) error {
	// The pipe frees write, and the image of the Body that it holds, from a drive that hangs.
	err := piped(write, func(content io.Reader) error {
		return hung.Do(ctx, f.path, func() error {
			return durable.Replace(f.Locate(name), name+partial+"*", func(file *os.File) error {
				if err := f.fill(file, content); err != nil {
					return err
				}
				if _, err := file.Seek(0, io.SeekStart); err != nil {
					return err
				}
				return check(file)
			})
		})
	})
	// The file's name differs each time, and would make one fault look like many.
	if failed, is := errors.AsType[*os.PathError](err); is && strings.HasPrefix(failed.Path, f.Locate(name)) {
		return fmt.Errorf("cannot write in %s: %w", f.path, failed.Err)
	}
	return err
}

func (f folder) fill(file *os.File, content io.Reader) error {
	for {
		if err := f.room(f.path, syncBytes); err != nil {
			return err
		}
		if _, err := io.CopyN(file, content, syncBytes); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
	}
}

func (f folder) Get(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(f.Locate(name))
}

func (f folder) List(ctx context.Context, prefix string) (names []string, _ error) {
	entries, err := hung.Call(ctx, f.path, func() ([]os.DirEntry, error) { return os.ReadDir(f.path) })
	for _, entry := range entries {
		if entry.Type().IsRegular() && strings.HasPrefix(entry.Name(), prefix) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (f folder) Remove(ctx context.Context, name string) error {
	return hung.Do(ctx, f.path, func() error { return os.Remove(f.Locate(name)) })
}

func (f folder) Sweep(ctx context.Context, prefix string, abandoned func(string) bool) error {
	names, err := f.List(ctx, prefix)
	for _, name := range names {
		if meant, _, is := strings.Cut(name, partial); is && abandoned(meant) {
			err = errors.Join(err, f.Remove(ctx, name))
		}
	}
	return err
}

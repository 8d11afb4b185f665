// Package file holds the kind that writes values to a file.
package file

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/payload"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// fileWriter writes one line for each value.
type fileWriter struct {
	name    string
	replace bool
	// stamped wraps each line, which is JSON, in an object with its number, epoch and token.
	stamped bool
	// sheet is set for a file that a spreadsheet would open.
	sheet bool
	line  device.Content
	// expiresAt is the effect's.
	expiresAt func(component.Action) time.Time
	// wasSpecial is set once the name has stood for a device or a pipe.
	wasSpecial atomic.Bool
}

// oneLine keeps a value from passing for several.
var oneLine = strings.NewReplacer("\n", `\n`, "\r", `\r`)

func Build(b component.Builder) component.Processor {
	b.Needs(device.NeedFiles)
	from, recipe := b.From(), device.RecipeOf(b)
	w := &fileWriter{name: device.FileName(b, "path"), replace: device.Choice(b, "mode", "append", "append", "replace") == "replace", stamped: !b.Has("line")}
	w.sheet = slices.Contains([]string{".csv", ".tsv"}, strings.ToLower(filepath.Ext(w.name)))
	w.line.Render = device.AsJSON(from)
	if !w.stamped {
		w.line = device.ContentOf(b, device.ValueOr(b, "line", from))
	}
	e := &device.Effect[entry]{Actor: w, LineField: "line", Repeatable: w.replace, From: from, Frame: w.line.Frame(recipe, w.name, fmt.Sprint(w.replace)), Recipe: recipe}
	e.Address, e.Borrows = []any{fmt.Sprint(e.Frame, w.stamped)}, device.FrameOf(fmt.Sprint(w.replace))
	w.expiresAt = e.ExpiresAt
	e.Prepare = func(at device.Moment, v component.Value) (entry, error) {
		text, err := w.line.Render(at, v)
		return entry{Line: text}, err
	}
	return e.Declare(b)
}

// entry is one line to write.
type entry struct {
	Line string
	provenance
}

type provenance = device.Provenance

// KeepsRecord says that no line may be passed over for a later one.
func (*fileWriter) KeepsRecord() {}

func (w *fileWriter) Probe(site component.Site) error {
	path, err := site.Path(w.name)
	if err != nil {
		return err
	}
	if err := checkRoom(path); err != nil {
		return err
	}
	info, err := w.examine(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		path = filepath.Dir(path)
	case err != nil:
		return err
	case info.IsDir():
		return fmt.Errorf("%s is a folder", path)
	}
	if err := unix.Access(path, unix.W_OK); err != nil {
		return fmt.Errorf("cannot write to %s: %w", path, err)
	}
	return nil
}

// finish returns what to write for an order: a line with its end, or bytes as they are.
func (w *fileWriter) finish(action component.Action, line string) (string, error) {
	switch {
	case w.line.Binary:
		return w.line.Unwrap(line)
	case w.stamped:
		if !json.Valid([]byte(line)) || strings.Contains(line, "\n") { // it has waited since the block had a line
			line = string(value.StringType.AppendJSON(nil, value.String(line)))
		}
		line = fmt.Sprintf(`{"seq":%d,"epoch":%d,"token":%q,"value":%s}`, action.Seq, action.Epoch, action.Token, line)
	case !w.replace:
		line = oneLine.Replace(line)
	}
	if w.sheet && w.stamped {
		line = payload.DefuseJSON(line)
	} else if w.sheet {
		line = payload.Defuse(line)
	}
	return line + "\n", nil
}

func (w *fileWriter) Perform(_ context.Context, site component.Site, action component.Action, order entry) (*device.Message, error) {
	line, err := w.finish(action, order.Line)
	if err != nil {
		return nil, err
	}
	path, err := site.Path(w.name)
	if err != nil {
		return nil, component.NotDone(err)
	}
	err = w.save(site, path, line, action.Lease, w.expiresAt(action))
	noteIfFull(path, len(line), err)
	return nil, err
}

func (w *fileWriter) save(site component.Site, path, line string, lease func() error, expires time.Time) error {
	if _, err := w.examine(path); errors.Is(err, errUnplugged) {
		return component.NotDone(err)
	}
	if w.replace {
		if err := swap(site, path, line, lease); !errors.Is(err, errInPlace) {
			return err
		}
	}
	file, err := w.open(path)
	if err != nil {
		return component.NotDone(err)
	}
	defer file.Close()
	if n, err := w.write(file, line, lease, expires); err != nil {
		switch {
		case n > 0:
			return err
		case errors.Is(err, syscall.EINVAL): // a device's way to refuse a value
			return component.Failed(err)
		default:
			return component.NotDone(err)
		}
	}
	// The Body forgets the value once this returns. Pipes and devices have nothing to sync.
	if err := file.Sync(); err != nil && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

// write writes a line, on a line of its own, and returns how much of it was written.
func (w *fileWriter) write(file *os.File, line string, lease func() error, expires time.Time) (int, error) {
	// Another component's line is not torn just because it is being written. Whoever holds the
	// lock for longer than a write takes is something else, and is not waited for.
	lock := func(how int) error { return device.Control(file, func(fd int) error { return unix.Flock(fd, how) }) }
	for tries := 0; errors.Is(lock(unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) && tries < 100; tries++ {
		time.Sleep(time.Millisecond)
	}
	defer func() { _ = lock(unix.LOCK_UN) }()
	if w.line.Binary {
		defer passBytes(file)()
	}
	until := deadline(expires)
	if err := awaitIdle(file, until); err != nil {
		return 0, err
	}
	torn := !w.line.Binary && isTorn(file)
	// Opening and waiting can outlast it. A file that is replaced in place is empty by now, and better filled.
	if err := lease(); err != nil && !w.replace {
		return 0, err
	}
	if torn {
		if _, err := file.WriteString("\n"); err != nil {
			return 0, err
		}
	}
	if err := finishStump(file); err != nil {
		return 0, err
	}
	_ = file.SetWriteDeadline(until) // only pipes and devices can have one
	n, err := file.WriteString(line)
	if err != nil && n > 0 && takeBack(file, int64(n)) {
		n = 0
	} else if err != nil && n > 0 {
		noteStump(file, line[n:], expires)
	}
	return n, err
}

// passBytes keeps a serial port from adding a CR to each LF, as it does by default. It leaves any other file alone.
func passBytes(file *os.File) (restore func()) {
	setProcessing := func(on bool) (changed bool) {
		_ = device.Control(file, func(fd int) error {
			settings, err := unix.IoctlGetTermios(fd, device.GetTermios)
			if changed = err == nil && (settings.Oflag&unix.OPOST != 0) != on; !changed {
				return err
			}
			settings.Oflag ^= unix.OPOST
			return unix.IoctlSetTermios(fd, device.SetTermios, settings)
		})
		return changed
	}
	wasOn := setProcessing(false)
	return func() { setProcessing(wasOn) }
}

// takeBack removes the start of a line for which a disk had no more room, unless something else has written since.
func takeBack(file *os.File, written int64) bool {
	end, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular() && info.Size() == end && file.Truncate(end-written) == nil
}

// isTorn reports whether a plain file ends in mid-line, as a power cut can leave it.
func isTorn(file *os.File) bool {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return false
	}
	text, err := os.OpenFile(file.Name(), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer text.Close()
	var last [1]byte
	_, err = text.ReadAt(last[:], info.Size()-1) // an entry in /sys is shorter than it claims
	return err == nil && last[0] != '\n'
}

// open opens the file afresh for each value, so that rotating or removing it needs no signal.
func (w *fileWriter) open(path string) (*os.File, error) {
	flags := os.O_WRONLY | syscall.O_NONBLOCK | syscall.O_NOCTTY | os.O_APPEND
	if w.replace {
		flags ^= os.O_APPEND | os.O_TRUNC
	}
	file, err := os.OpenFile(path, flags, 0)
	if !errors.Is(err, fs.ErrNotExist) || w.namesDevice(path) {
		return file, err
	}
	if file, err = os.OpenFile(path, flags|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
	syncFolder(path)
	return file, nil
}

// syncFolder makes a new name outlast a power cut, where that is possible.
func syncFolder(path string) {
	if folder, err := os.Open(filepath.Dir(path)); err == nil {
		_ = folder.Sync()
		_ = folder.Close()
	}
}

var errInPlace = errors.New("the file cannot be replaced by another")

// swap puts a new file in the old one's place, so that a reader finds one or the other. It returns errInPlace for a
// file that stands for a device, is offered or mounted by itself, has other names, or whose owner cannot be kept.
func swap(site component.Site, path, line string, lease func() error) error {
	var old unix.Stat_t
	exists := unix.Stat(path, &old) == nil
	if _, err := site.Path(filepath.Dir(path)); err != nil || exists && (old.Mode&unix.S_IFMT != unix.S_IFREG || old.Nlink > 1) {
		return errInPlace
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".bodyline-")
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return component.NotDone(err)
	} else if err != nil {
		return errInPlace
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if exists && errors.Join(file.Chown(int(old.Uid), int(old.Gid)), file.Chmod(fs.FileMode(old.Mode).Perm())) != nil {
		return errInPlace
	}
	if _, err = file.WriteString(line); err == nil {
		err = file.Sync()
	}
	if err != nil {
		return component.NotDone(err)
	}
	if err := lease(); err != nil {
		return err
	}
	if os.Rename(file.Name(), path) != nil {
		return errInPlace
	}
	syncFolder(path)
	return nil
}

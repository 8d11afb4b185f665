package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/host/durable"
)

// syncBytes of a backlog at most are written to a file between two syncs.
const syncBytes = 4 << 20

// filed prints to a regular file, and acknowledges a value only once it would outlive a power cut there.
type filed struct {
	deliveries
	file *os.File
	ack  func(seq uint64)

	last     uint64
	unsynced int
	// named is set once the file's name is on the disk.
	named bool
}

func isRegular(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}

func (f *filed) Print(d client.Delivery) error {
	n, err := f.Write(f.line(f.AvailableBuffer(), d))
	f.last, f.unsynced = d.Seq, f.unsynced+n
	if err == nil && f.unsynced >= syncBytes {
		return f.Flush()
	}
	return err
}

func (f *filed) Flush() error {
	if err := f.Writer.Flush(); err != nil {
		return err
	}
	err := f.file.Sync()
	if err == nil && !f.named {
		err = syncName(f.file)
	}
	if err != nil {
		return fmt.Errorf("%w; the next recv will get again the values that may not be on the disk", err)
	}
	f.ack(f.last)
	f.unsynced, f.named = 0, true
	return nil
}

// syncName saves the name of a file that the shell may just have made.
func syncName(file *os.File) error {
	path, err := pathOf(file)
	if err == nil {
		err = durable.SyncFolder(filepath.Dir(path))
	}
	// Whoever opened the file may see a folder that recv does not, and some file systems cannot sync one.
	if errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		syscall.Sync()
		return nil
	}
	return err
}

// unacknowledged prints to a pipe whose consumer keeps its own place. It waits for the pipe to be
// read only to notice a consumer that has ended.
type unacknowledged struct {
	deliveries
	pipe *pipe
}

func (u unacknowledged) Flush() error {
	if err := u.Writer.Flush(); err != nil {
		return err
	}
	return u.pipe.awaitRead()
}

// stopPatience is how long a command has to end once recv is told to stop.
const stopPatience = 5 * time.Second

// handled runs a command for each value, and acknowledges the value if the command exits 0.
type handled struct {
	deliveries
	ctx      context.Context
	command  []string
	receiver *client.Receiver
}

func (h handled) Print(d client.Delivery) error {
	cmd := exec.CommandContext(h.ctx, h.command[0], h.command[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(h.line(nil, d)), os.Stdout, os.Stderr
	cmd.Env = append(os.Environ(), fmt.Sprint("BODYLINE_SEQ=", d.Seq))
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, stopPatience
	err := cmd.Run()
	switch {
	case cmd.ProcessState != nil && cmd.ProcessState.Success(): // even if recv was stopped meanwhile
		return h.acknowledge(d.Seq)
	case h.ctx.Err() != nil:
		return h.ctx.Err()
	}
	return fmt.Errorf("%s failed on value %d, which the next recv will get again: %w", h.command[0], d.Seq, err)
}

// acknowledge waits until the acknowledgement is saved, however long a majority is away,
// so that only the command under way can ever run again.
func (h handled) acknowledge(seq uint64) error {
	h.receiver.Ack(seq)
	for h.ctx.Err() == nil {
		err := h.receiver.SaveAck(h.ctx)
		if failure, ok := errors.AsType[*api.Error](err); h.ctx.Err() == nil && (!ok || failure.Code != service.Unavailable) {
			return err
		}
	}
	return h.ctx.Err() // Closing the receiver saves it.
}

package store

import (
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Faults makes a Store's disk misbehave, for fault runs. The zero value is a healthy disk.
type Faults struct {
	full atomic.Bool
	// lostBlob is the path for FailBlobSync, or nil.
	lostBlob atomic.Pointer[string]

	mu      sync.Mutex
	resumed chan struct{} // not nil while syncs are stalled
}

// SetFull makes writes fail as on a full disk, or lets them succeed again.
func (f *Faults) SetFull(full bool) { f.full.Store(full) }

// FailBlobSync makes one sync of a large value fail, unless link is empty or exists. Its file stays readable, as in a kernel's
// cache. It is linked there, so that a test can later wipe what the disk never got.
func (f *Faults) FailBlobSync(link string) { f.lostBlob.Store(&link) }

func (f *Faults) writeBack(path string) error {
	if link := f.lostBlob.Load(); link != nil && *link != "" && strings.HasSuffix(path, unsealed) && os.Link(path, *link) == nil {
		return unix.EIO
	}
	return nil
}

// SetStalled makes syncs hang, or lets them finish. Closing the Store fails those that hang.
func (f *Faults) SetStalled(stalled bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if stalled && f.resumed == nil {
		f.resumed = make(chan struct{})
	} else if !stalled && f.resumed != nil {
		close(f.resumed)
		f.resumed = nil
	}
}

func (f *Faults) space() error {
	if f.full.Load() {
		return unix.ENOSPC
	}
	return nil
}

func (f *Faults) stalled() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.resumed != nil
}

func (f *Faults) awaitResume(giveUp <-chan struct{}) error {
	f.mu.Lock()
	resumed := f.resumed
	f.mu.Unlock()
	if resumed == nil {
		return nil
	}
	select {
	case <-resumed:
		return nil
	case <-giveUp:
		return errors.New("closed while the disk was stalled")
	}
}

// sleepThread waits in a system call, as a slow sync does. time.Sleep can be a millisecond late.
func sleepThread(delay time.Duration) {
	for deadline := time.Now().Add(delay); delay > 0; delay = time.Until(deadline) {
		timeout := unix.NsecToTimeval(delay.Nanoseconds())
		_, _ = unix.Select(0, nil, nil, nil, &timeout)
	}
}

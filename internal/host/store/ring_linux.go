package store

import (
	"errors"
	"io"
	"os"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/host/loop"
)

// These follow linux/io_uring.h.
const (
	ringOpWrite        = 23
	ringCoopTaskrun    = 1 << 8
	ringEntriesAt      = 0x10000000
	ringCompletionSize = 16
)

type ringParams struct {
	submissions, completions, flags uint32
	_                               [7]uint32
	submit                          struct {
		head, tail, mask, _, _, _, array uint32
		_                                [3]uint32
	}
	complete struct {
		head, tail, mask, _, _, entries uint32
		_                               [4]uint32
	}
}

type ringSubmission struct {
	op, flags       uint8
	_               uint16
	fd              int32
	offset, address uint64
	length          uint32
	_               [9]uint32
}

// ring is a sectorWriter on an io_uring with room for one write. Linux's older interface, io_submit,
// keeps the sockets of a killed process open for 60 ms more, which would delay every recovery.
type ring struct {
	loop                    *loop.Loop
	fd                      int
	params                  ringParams
	queues, entries, memory []byte
	waiter                  atomic.Pointer[loop.Task]
	orphaned                atomic.Bool
	file                    *os.File
}

// newSectorWriter also returns the sector size of the filesystem that holds a file.
func newSectorWriter(opts Options, sample string) (_ sectorWriter, sector int64, err error) {
	l := opts.Loop
	// A filter may answer an unknown call by killing the process, as Android's does.
	if filtered, err := unix.PrctlRetInt(unix.PR_GET_SECCOMP, 0, 0, 0, 0); filtered != 0 || err != nil || !l.Polls() || opts.FS != vfs.Default {
		return nil, 0, errors.ErrUnsupported
	}
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, sample, 0, unix.STATX_DIOALIGN, &stat); err != nil {
		return nil, 0, err
	}
	if sector = int64(stat.Dio_offset_align); sector == 0 || sector > maxSector || int(stat.Dio_mem_align) > os.Getpagesize() {
		return nil, 0, errors.ErrUnsupported
	}
	r := &ring{loop: l, params: ringParams{flags: ringCoopTaskrun}}
	fd, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&r.params)), 0)
	if errno != 0 {
		return nil, 0, errno
	}
	r.fd = int(fd)
	share := func(at int64, size uint32, into *[]byte) func() error {
		return func() (err error) {
			*into, err = unix.Mmap(r.fd, at, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			return err
		}
	}
	p := &r.params
	err = inOrder(
		share(0, max(p.submit.array+4*p.submissions, p.complete.entries+ringCompletionSize*p.completions), &r.queues),
		share(ringEntriesAt, uint32(unsafe.Sizeof(ringSubmission{})), &r.entries),
		func() (err error) {
			r.memory, err = unix.Mmap(-1, 0, maxDirectFrame, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
			return err
		},
		func() error { return l.Watch(r.fd, r) },
	)
	if err != nil {
		r.release()
		return nil, 0, err
	}
	return r, sector, nil
}

func (r *ring) word(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&r.queues[offset]))
}

func (r *ring) buffer() []byte { return r.memory[:0] }

// open locks the file. A write outlives a process that is killed, and holds the lock until it has ended.
func (r *ring) open(path string) (err error) {
	if r.file != nil {
		_ = r.file.Close() // all of it is synced
	}
	if r.file, err = os.OpenFile(path, os.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0); err != nil {
		return err
	}
	return unix.Flock(int(r.file.Fd()), unix.LOCK_SH)
}

func (r *ring) write(t *loop.Task, sectors []byte, offset int64) error {
	r.waiter.Store(t)
	for len(sectors) > 0 { // a disk that fills takes a part, and then says why
		n, err := r.writeSome(t, sectors, offset)
		// Linux cancels or interrupts a write when the thread that began it ends, as one does for each confined command.
		// That says nothing about the disk, and the same bytes can go to the same place again.
		if errors.Is(err, unix.ECANCELED) || errors.Is(err, unix.EINTR) {
			continue
		} else if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.ENOMEM) {
			return errRefused
		} else if err != nil {
			return err
		}
		sectors, offset = sectors[n:], offset+int64(n)
	}
	return nil
}

func (r *ring) writeSome(t *loop.Task, sectors []byte, offset int64) (int32, error) {
	*(*ringSubmission)(unsafe.Pointer(&r.entries[0])) = ringSubmission{
		op: ringOpWrite, fd: int32(r.file.Fd()), offset: uint64(offset),
		address: uint64(uintptr(unsafe.Pointer(&sectors[0]))), length: uint32(len(sectors)),
	}
	r.word(r.params.submit.tail).Add(1)
	// The kernel starts the write here only if it need not wait, and otherwise on a thread of its own. So this call may be raw.
	_, _, _ = unix.RawSyscall6(unix.SYS_IO_URING_ENTER, uintptr(r.fd), 1, 0, 0, 0, 0)
	if taken := r.word(r.params.submit.head).Load(); r.word(r.params.submit.tail).Swap(taken) != taken {
		return 0, errRefused
	}
	queue := r.params.complete
	head := r.word(queue.head)
	for head.Load() == r.word(queue.tail).Load() {
		if r.orphaned.Load() {
			return 0, ErrClosed
		}
		t.WaitBriefly()
	}
	result := int32(r.word(queue.entries + (head.Load()&r.word(queue.mask).Load())*ringCompletionSize + 8).Load())
	if head.Add(1); result < 0 {
		return 0, unix.Errno(-result)
	} else if result == 0 {
		return 0, io.ErrShortWrite
	}
	return result, nil
}

func (r *ring) Ready(news loop.Readiness) {
	if t := r.waiter.Load(); news.Read && t != nil {
		t.Wake()
	}
}

func (r *ring) Close() error {
	r.orphaned.Store(true)
	r.Ready(loop.Readiness{Read: true})
	return nil
}

func (r *ring) release() {
	r.loop.Forget(r.fd)
	_ = errors.Join(unix.Munmap(r.queues), unix.Munmap(r.entries), unix.Munmap(r.memory), unix.Close(r.fd), r.file.Close())
}

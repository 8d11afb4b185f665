package sensor

import "golang.org/x/sys/unix"

// Processes that read one port each get some of its bytes. Hosts tell each other of their reads by shared locks on the port,
// which keep nobody out. Each locks byte 0, and the range whose offsets are the times, in nanoseconds, of its last read.
// Locks go with their holder, so each also has the kernel tell it of the reads that come between its own.

// partsByte is locked by the reader of a pipe during each read, and for good once it has met part of a line.
const partsByte = 1

// rivals is what one reader of a port knows of the others.
type rivals struct {
	// since is when its last read began, and present is set if another had the port open then.
	since   int64
	present bool
	// inParts is set once another has been seen to hold partsByte.
	inParts bool
	// between is set if another may have read since its last read that got bytes.
	between bool
	reads   readWatch
}

func newRivals() (*rivals, error) {
	reads, err := newReadWatch()
	return &rivals{reads: reads}, err
}

func (r *rivals) close() { r.reads.close() }

// around makes a read, which says whether it got bytes. It reports whether another host may have taken some just before those.
func (r *rivals) around(fd uintptr, read func() bool) (torn bool) {
	began := machineTime()
	if r.since == 0 {
		lock(fd, unix.F_RDLCK, 0, 1)
		r.since, r.present = began, isLocked(fd, 0, 0)
		r.reads.add(fd)
	}
	lock(fd, unix.F_RDLCK, began, 0)
	beside := isLocked(fd, 0, 0)
	r.between = r.reads.heard() || r.between
	got := read()
	watched := r.reads.heard() // This read hides any other that has come with it, so for those there are only the locks.
	if !got {
		lock(fd, unix.F_UNLCK, began, 0)
		r.between = r.between || watched && beside && (isLocked(fd, began, 0) || !isLocked(fd, 0, 0))
		return false
	}
	lock(fd, unix.F_UNLCK, machineTime()+1, 0)
	lock(fd, unix.F_UNLCK, partsByte+1, began-partsByte-1)
	torn, overlaps := isLocked(fd, r.since, 0), isLocked(fd, began, 0)
	present := isLocked(fd, 0, 0)
	overlaps = overlaps || beside && !present
	torn = torn || overlaps || r.between || !watched && r.present && !present
	r.since, r.present, r.between = began, present, overlaps
	return torn
}

// aroundPipe is around for a pipe, whose readers tear nothing for as long as all of them take whole lines.
// So it tells apart whether another has read, and whether that is known to matter.
func (r *rivals) aroundPipe(fd uintptr, read func() (got, inParts bool)) (shared, torn bool) {
	lock(fd, unix.F_RDLCK, partsByte, 1)
	var inParts bool
	shared = r.around(fd, func() (got bool) {
		got, inParts = read()
		return got
	})
	if !inParts {
		lock(fd, unix.F_UNLCK, partsByte, 1)
	}
	r.inParts = r.inParts || isLocked(fd, partsByte, 1)
	return shared, shared && (inParts || r.inParts)
}

// lock sets or lifts one, which has no end if its length is 0. A port that has no locks is read all the same.
func lock(fd uintptr, kind int16, start, length int64) {
	_ = unix.FcntlFlock(fd, unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: start, Len: length})
}

// isLocked reports whether another reader has a lock in such a range.
func isLocked(fd uintptr, start, length int64) bool {
	probe := unix.Flock_t{Type: unix.F_WRLCK, Start: start, Len: length}
	return unix.FcntlFlock(fd, unix.F_OFD_GETLK, &probe) == nil && probe.Type != unix.F_UNLCK
}

// machineTime is the same for all processes, unlike Go's monotonic time.
func machineTime() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // Linux always has this clock.
	return now.Nano()
}

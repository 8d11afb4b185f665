package credit

// Headroom is the free space that new work must leave for continuity records, checkpoints and compactions.
// Below it Bodies stop growing, and below half of it they take no values at all.
const Headroom = 64 << 20

// Spent reports whether a disk with so many bytes free has room only for reading and deleting. 0 is unknown.
func Spent(free int64) bool { return free > 0 && free < Headroom/2 }

// Fits reports whether so many more bytes leave a disk unspent.
func Fits(bytes, free int64) bool { return free == 0 || free-bytes >= Headroom/2 }

// DiskFree is what a member is told of the free bytes. It is never 0.
func DiskFree(free int64) int64 { return coarse(max(free, 1), 4) }

// SmallWrite bytes of state are written however full the disk is, since deleting takes a write too.
const SmallWrite = 64 << 10

// StateFits reports whether a write of state could succeed at all. It goes to a journal, and then to a table.
func StateFits(bytes, free int64) bool {
	return free == 0 || bytes <= SmallWrite || 2*bytes+stateSlack <= free
}

// stateSlack is for earlier writes that have yet to reach their tables.
const stateSlack = 4 << 20

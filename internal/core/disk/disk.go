// Package disk states what the protocol core asks of durable storage.
// Package store provides it on real files, and the simulator on a disk that forgets.
//
// A Batch is atomic, batches become durable in order, and after one error all later ones fail. The caller
// relies on a write only once it is done, and does not change what it has handed over.
package disk

import "errors"

// ErrDamaged marks an error that comes from stored bytes being wrong, as opposed
// to a disk that is full or failing to answer.
var ErrDamaged = errors.New("stored data is damaged")

// Storage is one Body's share of a host's disk.
type Storage struct {
	Log     Log
	State   State
	Blobs   Blobs
	Lineage Lineage
	// Reboot is redrawn, as Lineage is, whenever the machine's memory cannot show that the files hold
	// every sync: it has rebooted, or they are an image. A replica saves the one that it has cleared. See NextReboot.
	Reboot uint64
	// Promise says how many bytes this replica has yet to fetch, and returns the sum of what the disk's other replicas have said.
	// It is nil for a disk that has no others.
	Promise func(bytes int64) (others int64)
}

// NextReboot redraws a Storage's Reboot. Its low half counts the draws at which the log had a torn end,
// so that no later reboot hides one from a replica that has yet to clear it.
func NextReboot(last, random uint64, torn bool) uint64 {
	tears := uint32(last)
	if torn {
		tears++
	}
	return random<<32 | uint64(tears)
}

// TornBetween reports whether the log's last write was found unreadable since an earlier Reboot. It may have been synced.
func TornBetween(earlier, later uint64) bool { return uint32(earlier) != uint32(later) }

// ClearedButForTears is what a replica saves in place of a later Reboot, while it has yet to account for a torn end since the earlier one.
func ClearedButForTears(earlier, later uint64) uint64 { return later>>32<<32 | uint64(uint32(earlier)) }

// Lineage changes, durably and before anything else is written, each time a store
// finds evidence against its own files. A replica saves the lineage that it trusts,
// so no restart can wash the doubt away.
type Lineage struct {
	// Copied is redrawn when the files are not the originals, or are on another machine.
	// Its low half stays if they only may have been written over where they are. See Touch.
	Copied uint64
	// Behind is redrawn when the files hold fewer syncs than this machine saw completed.
	Behind uint64
}

// Touch notes that the files have changed in place, as they do under a new owner, and also under a copy that is written over them.
func (l *Lineage) Touch(random uint64) { l.Copied = random<<32 | uint64(uint32(l.Copied)) }

// SameFiles reports whether the files have at most been touched since an earlier Lineage. They then have no original elsewhere.
func (l Lineage) SameFiles(earlier Lineage) bool { return uint32(l.Copied) == uint32(earlier.Copied) }

// Entry is one position of a log.
type Entry struct {
	Index, Term uint64
	Type        uint8
	Data        []byte
}

// Batch is one atomic write: after a crash, all of it is there or none.
type Batch struct {
	// Meta replaces the log's metadata. It is never empty.
	Meta []byte
	// Reset discards every entry first; the next may then have any index.
	Reset bool
	// Entries are consecutive, and replace everything from the first one's index on.
	Entries []Entry
}

// Extent describes one stored entry without its data.
type Extent struct {
	Index, Term uint64
	Size        int
}

// Log is a Raft log with a little metadata. Its methods are called from one goroutine at a time.
type Log interface {
	// Load returns the newest metadata, nil if there is none, and the retained entries in order.
	// It waits for earlier appends.
	Load() (meta []byte, entries []Extent, err error)
	// Append queues b and returns at once. Batches become durable in order, and done is called
	// for each in that order, from any goroutine, after its sync; done must not block.
	// After one error every later batch fails too. The caller does not modify b afterwards.
	Append(b Batch, done func(error))
	// Entries reads durable entries from lo up to but excluding hi. It stops before the
	// entry that would take their data past maxBytes, but returns at least one.
	Entries(lo, hi uint64, maxBytes int) ([]Entry, error)
	// Trim allows the entries up to and including index to be dropped. It does not block,
	// and a crash may bring some of them back, still consecutive with the rest.
	Trim(index uint64)
	// Prove reads back the log, trimmed entries included, and whatever else on the disk would end it if damaged. It blocks.
	Prove() error
}

// Reader reads ordered keys.
type Reader interface {
	// Get returns a copy of the value, or nil if the key is absent. Values are never empty.
	Get(key []byte) ([]byte, error)
	// Scan visits the keys from lo up to but excluding hi, in order, until visit returns
	// false. The slices are valid only during the call.
	Scan(lo, hi []byte, visit func(key, value []byte) bool) error
}

// Snapshot is a Reader fixed at one moment.
type Snapshot interface {
	Reader
	Close()
}

// Change sets Key to Value, deletes Key if Value is nil, or, if End is set, deletes
// every key from Key up to but excluding End.
type Change struct {
	Key, Value, End []byte
}

// State is an ordered key-value store. It is safe for concurrent use.
type State interface {
	Reader
	// Keys is Scan without the values, which it need not read.
	Keys(lo, hi []byte, visit func(key []byte) bool) error
	// Write applies the changes in order, atomically, and returns once they are synced.
	Write(changes []Change) error
	Snapshot() Snapshot
}

package blob

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Owner is the member that a Store belongs to. All calls are on its loop.
type Owner interface {
	Now() time.Duration
	WakeAt(at time.Duration)
	// Go runs work off the loop, and then on it unless the member has stopped.
	Go(work, then func())
	// BlobMessage returns a buffer that starts a message to another Store, and SendBlobs sends it.
	BlobMessage(size int) []byte
	SendBlobs(to ident.Key, message []byte, lane wire.Lane)
	// Unsent returns the bytes of pieces that the link to a member has yet to take.
	Unsent(to ident.Key) int
	// DiskFailed ends the member.
	DiskFailed(err error)
	// Damaged says that a blob which was sealed no longer is.
	Damaged(id ID)
	Catalog
}

// Catalog is what the member's saved state says of blobs.
type Catalog interface {
	// Needs reports whether a blob belongs on this disk.
	Needs(id ID) bool
	// Keeps reports whether its file must stay.
	Keeps(id ID) bool
}

// Config is what a Store needs.
type Config struct {
	Owner Owner
	// Files has no Disk on a host without one.
	Files
	// FlightBytes bounds what is asked of peers and has not come. The bounds on memory follow from it.
	FlightBytes int
	// Arrears, if set, is the memory in which all of a host's Stores catch up.
	Arrears Lender
	// Elsewhere, if set, reports whether the owner may yet get a blob that is Unserved, and Hold it.
	Elsewhere func(ID) bool
}

// Store is the blobs that one member has, wants or is passing on. It is used on the member's loop.
type Store struct {
	Config
	entries map[ID]*entry
	// active holds the entries that take memory or have something to do, by when they are due. open is scratch space.
	active, open []*entry
	peers        []*peer
	// ShareBytes is FlightBytes as the Body's share of the host's memory scales it, and sizes the rooms.
	ShareBytes int
	// received counts the bytes that have come. It is the clock by which entries are due.
	received int64
	// messages numbers what is sent, so that a replay is recognised.
	messages uint64
	// turn, out of turns, is where in each blob this member begins, so that members have pieces for each other.
	turn, turns int
	// lateReads counts those that the disk has been given up on.
	lateReads int
	// filesBusy counts the files in use off the loop, none of which has been done since filesMovedAt.
	filesBusy    int
	filesMovedAt time.Duration
	// sweeping is set once files may be removed, and unswept while some may be ready to be.
	sweeping, unswept bool
}

// entry is what a Store knows of one blob.
type entry struct {
	ID
	// data is nil, or laid out as the whole blob and holding the cached pieces.
	data   []byte
	cached pieces
	// admitted is set while the entry counts against the bounds on memory.
	admitted, verifying, verified bool
	// lent is set while that memory is from Arrears.
	lent bool

	file
	// busy is set while the file is in use off the loop.
	busy      bool
	busySince time.Duration

	// holds keep the bytes in memory, pins keep them on disk, and fetches wait for them.
	holds, pins int
	fetches     []*Fetch
	// sought is set while peers are asked what they have, and maker is presumed to have all.
	sought  bool
	maker   ident.Key
	sources []*source
	// overdue is when an ask of one source may be made of another, or 0.
	overdue time.Duration
	// next is the piece to ask for next. On the maker, given holds those that some peer has been sent.
	next  int
	given pieces

	// belongs is set if the blob should be on the disk and is not, as of this Poll.
	belongs bool
	listed  bool
	due     int64
	usedAt  time.Duration
	// restsUntil is when a file that was not enough is worth reading again.
	restsUntil time.Duration
}

// file is what a Store knows of a blob's file.
type file struct {
	// It has the stored pieces. Those of an unfinished one are unknown until it is loaded.
	filed, loaded, sealed bool
	stored                pieces
	// inherited is set unless this run wrote all that an unsealed file has, and unreadable if the last load met a bad sector.
	inherited, unreadable bool
	// suspect is set until the file has been read again, misnamed until its seal is gone from the disk too,
	// and spoiled if it is to be removed.
	suspect, misnamed, spoiled bool
	// provenAt is when this run last sealed it or found it to match its hash, or 0.
	provenAt time.Duration
}

// Open lists what the disk has.
func Open(config Config) (*Store, error) {
	s := &Store{Config: config, ShareBytes: config.FlightBytes, entries: map[ID]*entry{}, turns: 1}
	if config.Disk == nil {
		return s, nil
	}
	names, err := config.Disk.List()
	for name, found := range names {
		if id, ok := parseFileName(name); ok {
			sealed := found.Sealed && found.Size >= s.fileSize(id)
			s.entries[id] = &entry{ID: id, file: file{filed: true, sealed: sealed, inherited: !sealed, misnamed: found.Sealed != sealed}}
		}
	}
	return s, err
}

// A blob is due once sizeDelay times its own size has been received, so small ones pass large ones, and none starves.
const sizeDelay = 4

// activate returns a blob's entry, which Poll will look at.
func (s *Store) activate(id ID) *entry {
	e := s.entries[id]
	if e == nil {
		e = &entry{ID: id}
		s.entries[id] = e
	}
	if !e.listed {
		e.listed, e.due = true, s.received+sizeDelay*int64(id.Size)
		s.active = append(s.active, e)
	}
	e.usedAt = s.Owner.Now()
	s.Owner.WakeAt(e.usedAt)
	return e
}

// Hold offers blobs that were made here, and keeps them in memory until release is called.
func (s *Store) Hold(blobs []Blob) (release func()) {
	held := make([]*entry, len(blobs))
	for i, b := range blobs {
		e := s.activate(b.ID)
		if held[i], e.holds = e, e.holds+1; !e.verified {
			e.data, e.cached, e.admitted, e.loaded = b.Data, allPieces(s.whole(e.ID).end), true, false
			s.complete(e)
			s.changed(e)
		}
	}
	return func() {
		for _, e := range held {
			e.holds--
			s.activate(e.ID)
		}
		held = nil
	}
}

// Keep has a blob that the Catalog needs brought to the disk. Its maker may be zero.
func (s *Store) Keep(id ID, maker ident.Key) {
	if s.Sealed(id) {
		return
	}
	e := s.entries[id]
	if e == nil || !e.listed {
		e = s.activate(id)
	}
	e.maker = cmp.Or(maker, e.maker)
}

// Pin is Keep for blobs that must stay on the disk, needed or not, until release is called.
func (s *Store) Pin(ids []ID) (release func()) {
	for _, id := range ids {
		s.activate(id).pins++
	}
	return func() {
		for _, id := range ids {
			s.entries[id].pins--
		}
		ids, s.unswept = nil, true
	}
}

// Check reads a sealed blob from the disk, and has it mended if it is damaged.
func (s *Store) Check(id ID) {
	if s.Sealed(id) && !s.entries[id].suspect {
		e := s.activate(id)
		e.suspect, e.loaded = true, false
	}
}

// Sealed reports whether the disk has synced all of a blob.
func (s *Store) Sealed(id ID) bool {
	e := s.entries[id]
	return e != nil && e.sealed && !e.spoiled
}

// ProvenSince reports whether a blob has been sealed, or read and found right, since a time.
func (s *Store) ProvenSince(id ID, since time.Duration) bool {
	return s.Sealed(id) && s.entries[id].provenAt > max(since, 0)
}

// Progress returns how many bytes of a blob are here.
func (s *Store) Progress(id ID) int {
	if e := s.entries[id]; e != nil {
		return min(s.offered(e).count()*s.PieceBytes, id.Size)
	}
	return 0
}

// Fetch is a wait for a blob's bytes.
type Fetch struct {
	// Data is set once they are here. Nobody may modify them.
	Data  []byte
	entry *entry
}

// Fetch brings a blob into memory. Its caller looks at the result after each Poll.
func (s *Store) Fetch(id ID) *Fetch {
	e := s.activate(id)
	f := &Fetch{entry: e}
	if e.verified {
		f.Data = e.data
	} else {
		e.fetches, e.due = append(e.fetches, f), min(e.due, s.received+int64(id.Size))
	}
	return f
}

// Cancel ends the wait. What has come is kept for a while, for the next.
func (f *Fetch) Cancel() {
	f.entry.fetches = slices.DeleteFunc(f.entry.fetches, func(other *Fetch) bool { return other == f })
}

// Sweep lets the files go that the Catalog no longer keeps.
func (s *Store) Sweep() { s.sweeping, s.unswept = true, true }

// Poll moves every blob along.
func (s *Store) Poll() {
	if s.sweeping && s.unswept {
		s.sweep()
	}
	if len(s.active) > 0 {
		slices.SortStableFunc(s.active, func(a, b *entry) int { return cmp.Compare(a.due, b.due) })
		for _, e := range s.active {
			e.belongs = s.Disk != nil && !e.sealed && (e.pins > 0 || s.Owner.Needs(e.ID))
		}
		s.admit()
		for _, e := range s.active {
			s.advance(e)
		}
		s.pull()
		s.active = slices.DeleteFunc(s.active, s.retire)
	}
	s.tell()
}

func (s *Store) sweep() {
	s.unswept = false
	var dead []*entry
	for e := range maps.Values(s.entries) {
		if e.filed && !e.spoiled && s.isGarbage(e) {
			dead = append(dead, e)
		}
	}
	slices.SortFunc(dead, func(a, b *entry) int { return cmp.Compare(a.fileName(), b.fileName()) })
	for _, e := range dead {
		s.spoil(e)
	}
}

// isGarbage spares what somebody is still fetching, such as a value that a tap has yet to show.
func (s *Store) isGarbage(e *entry) bool {
	return e.pins == 0 && len(e.fetches) == 0 && !s.Owner.Keeps(e.ID) && !slices.ContainsFunc(s.peers, func(p *peer) bool { return p.wants[e.ID] })
}

// demanded reports whether an entry's bytes are needed in memory.
func (e *entry) demanded() bool { return len(e.fetches) > 0 || e.belongs || e.suspect && e.filed }

// retire takes an entry that has nothing left to do off the active list.
func (s *Store) retire(e *entry) bool {
	if e.admitted || e.busy || e.spoiled || e.misnamed || e.sought || e.demanded() {
		return false
	}
	if e.listed = false; !e.filed && e.pins == 0 {
		delete(s.entries, e.ID)
	}
	return true
}

package body

import (
	"errors"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Image is a Body's whole saved state, as keys and values in order. It is used off the loop.
type Image interface {
	Each(visit func(key, value []byte) bool) error
	Close()
}

// backup waits for the member's own replica to reach a log index and have its segments, then for a checkpoint, and then for its blobs.
type backup struct {
	index uint64
	asked bool
	image *pinned
	done  func(Image, *Error)
}

// pinned is an Image whose blobs stay on the disk until it is closed.
type pinned struct {
	*replica.Whole
	member  *Member
	release func()
}

func (p *pinned) Each(visit func(key, value []byte) bool) error {
	err := p.Whole.Each(visit)
	if errors.Is(err, replica.ErrMissing) {
		owner{p.member}.Post(func() {
			for _, id := range p.Blobs {
				p.member.local.Blobs.Check(id)
			}
		})
	}
	return err
}

func (p *pinned) Close() {
	p.Whole.Close()
	owner{p.member}.Post(p.release)
}

// Backup gives an image of everything that was saved before the call.
func (m *Member) Backup(done func(Image, *Error)) {
	m.gateway.Barrier(func(index uint64, err *Error) {
		switch {
		case err != nil:
			done(nil, err)
		case m.local.Saved() == nil || m.View().Member(m.local.Self.Member) != nil && m.View().Member(m.local.Self.Member).ReplicaID == 0:
			done(nil, &Error{Code: Rejected, Reason: "this host has no copy of the Body; ask a holder"})
		default:
			m.backups = append(m.backups, &backup{index: index, done: done})
		}
	})
}

// StoredBytes is about the size of this member's copy of the Body, or 0 if it has none.
func (m *Member) StoredBytes() int64 {
	if saved := m.local.Saved(); saved != nil {
		return saved.StoredBytes()
	}
	return 0
}

func (m *Member) pollBackups() {
	if len(m.backups) > 0 && (m.local.Saved() == nil || m.View().Retired(m.local.Replica.ReplicaID())) {
		m.failBackups("this host's copy of the Body is being replaced")
	}
	if len(m.backups) > 0 && m.local.Stalled() {
		m.failBackups("this host's disk has stalled; ask another holder")
	}
	if slices.ContainsFunc(m.backups, func(b *backup) bool { return m.local.Saved().Index < b.index }) && m.local.Replica.LacksRoom() {
		m.failBackups("this host's copy is behind for lack of room; ask another holder")
	}
	for _, b := range slices.Clone(m.backups) {
		if b.image != nil {
			m.awaitBlobs(b)
		} else if !b.asked && m.local.Saved().Index >= b.index && !m.local.Replica.LacksSegments() {
			b.asked = true
			m.local.WakeAt(m.local.Now)
			m.local.Replica.Backup(func(image *replica.Image) { m.pin(b, image) })
		}
	}
}

func (m *Member) pin(b *backup, image *replica.Image) {
	whole, err := image.Whole(m.local.Blobs.Files)
	if err == nil && whole.Partial { // a snapshot has come meanwhile
		b.asked = false
	} else if err == nil && slices.Contains(m.backups, b) {
		b.image = &pinned{whole, m, m.local.Blobs.Pin(whole.Blobs)}
		return
	}
	if image.Close(); err != nil {
		m.failBackups(err.Error())
	}
}

func (m *Member) awaitBlobs(b *backup) {
	store := m.local.Blobs
	lacking := slices.DeleteFunc(slices.Clone(b.image.Blobs), store.Sealed)
	starved := slices.IndexFunc(lacking, store.Starved)
	if len(lacking) > 0 && starved < 0 {
		return
	}
	if starved >= 0 && !m.local.Saved().UsesBlob(lacking[starved]) {
		// The Body has moved on, and let it go.
		b.image.Close()
		b.image, b.asked = nil, false
		m.local.WakeAt(m.local.Now)
		return
	}
	m.backups = slices.DeleteFunc(m.backups, func(other *backup) bool { return other == b })
	if starved < 0 {
		b.done(b.image, nil)
		return
	}
	b.image.Close()
	b.done(nil, &Error{Code: Unavailable, Reason: "no host in reach has one of the Body's large values"})
}

func (m *Member) failBackups(reason string) {
	backups := m.backups
	m.backups = nil
	for _, b := range backups {
		if b.image != nil {
			b.image.Close()
		}
		b.done(nil, &Error{Code: Unavailable, Reason: reason})
	}
}

// Inheritance is an ancestor for Found, with what the owner has chosen to keep of it.
type Inheritance struct {
	Image
	// Devices has their credentials go on working.
	Devices bool
	Prefer  replica.Preference
}

// Found writes a new Body's first state into empty storage. With an ancestor, the new Body keeps
// that one's program, state and waiting values, and names it.
func Found(storage disk.Storage, tuning Tuning, founder view.Member, nonce uint64, now time.Time, ancestor Image) (*view.View, error) {
	var each func(func(key, value []byte) bool) error
	if ancestor != nil {
		each = ancestor.Each
	}
	tuning = tuning.WithDefaults()
	founder.Newest = tuning.Newest
	chosen, _ := ancestor.(Inheritance)
	return replica.Found(storage, tuning.PieceBytes, record.Found{Nonce: nonce, Founder: founder, KeptDevices: chosen.Devices}, now.UnixNano(), each, chosen.Prefer)
}

// Salvage returns everything that a stopped member's storage holds.
func Salvage(storage disk.Storage, tuning Tuning) (*replica.Whole, error) {
	image, err := replica.Salvage(storage)
	if err != nil {
		return nil, err
	}
	whole, err := image.Whole(blob.Files{Disk: storage.Blobs, PieceBytes: tuning.WithDefaults().PieceBytes})
	if err != nil {
		image.Close()
		return nil, err
	}
	whole.Lenient = true
	return whole, nil
}

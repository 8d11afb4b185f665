package body

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/replica"
)

// Image is a Body's whole saved state, as keys and values in order. It is used off the loop.
type Image interface {
	Each(visit func(key, value []byte) bool) error
	Close()
}

// backup waits for the member's own replica to reach a log index, and then for a checkpoint.
type backup struct {
	index uint64
	asked bool
	done  func(Image, *Error)
}

// Backup gives an image of everything that was saved before the call.
func (m *Member) Backup(done func(Image, *Error)) {
	m.gateway.Barrier(func(index uint64, err *Error) {
		switch {
		case err != nil:
			done(nil, err)
		case m.local.Saved() == nil || m.View().Member(m.local.Self.Member) != nil && m.View().Member(m.local.Self.Member).Seat == 0:
			done(nil, &Error{Code: Rejected, Reason: "this host has no copy of the Body; ask a holder"})
		default:
			m.backups = append(m.backups, &backup{index: index, done: done})
		}
	})
}

func (m *Member) pollBackups() {
	if len(m.backups) > 0 && (m.local.Saved() == nil || m.View().Retired(m.local.Replica.Seat())) {
		m.failBackups("this host's copy of the Body is being replaced")
	}
	for _, b := range m.backups {
		if b.asked || m.local.Saved().Index < b.index {
			continue
		}
		b.asked = true
		m.local.WakeAt(m.local.Now)
		m.local.Replica.Backup(func(image *replica.Image) {
			i := slices.Index(m.backups, b)
			if i < 0 {
				image.Close()
				return
			}
			m.backups = slices.Delete(m.backups, i, i+1)
			b.done(image, nil)
		})
	}
}

func (m *Member) failBackups(reason string) {
	backups := m.backups
	m.backups = nil
	for _, b := range backups {
		b.done(nil, &Error{Code: Unavailable, Reason: reason})
	}
}

// Found writes a new Body's first state into empty storage. With an ancestor, the new Body keeps
// that one's program, state and waiting values, and names it.
func Found(storage disk.Storage, founder ledger.Member, nonce uint64, now time.Time, ancestor Image) (*ledger.View, error) {
	var each func(func(key, value []byte) bool) error
	if ancestor != nil {
		each = ancestor.Each
	}
	return replica.Found(storage, ledger.Found{Nonce: nonce, Founder: founder}, now.UnixNano(), each)
}

// Salvage returns everything that a stopped member's storage holds.
func Salvage(storage disk.Storage) (Image, error) {
	image, err := replica.Salvage(storage)
	if err != nil {
		return nil, err
	}
	return image, nil
}

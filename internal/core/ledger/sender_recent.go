package ledger

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/prefetch"
)

// recentSenders finds the senders of the last waves without the map, which each wave would find out of the cache.
// Only a command adds or removes a sender, so any command empties it.
type recentSenders struct {
	ids     []uint64
	senders []*Sender
	// fetchedAt is the Time of the last entry that they were fetched for.
	fetchedAt int64
}

const mostRecentSenders = 64

func (r *recentSenders) forget() {
	clear(r.senders)
	r.ids, r.senders = r.ids[:0], r.senders[:0]
}

// Sender returns the sender that has this id, or nil.
func (b *Metadata) Sender(id uint64) *Sender {
	r := &b.recent
	if r.fetchedAt != b.Time {
		r.fetchedAt = b.Time
		prefetch.Slice(r.ids)
		for _, s := range r.senders {
			prefetch.Of(s)
		}
	}
	if at := slices.Index(r.ids, id); at >= 0 {
		return r.senders[at]
	}
	s := b.Senders[id]
	if s != nil {
		if len(r.ids) == mostRecentSenders {
			r.forget()
		}
		r.ids, r.senders = append(r.ids, id), append(r.senders, s)
	}
	return s
}

package body

import (
	"github.com/hearthnet/bodyline/internal/ledger"
	"github.com/hearthnet/bodyline/internal/wire"
)

// Large values and state come down a line as parcels. A parcel is the payload of an ordinary item,
// which takes effect when its last piece has come.

// large reports whether so many bytes must go in pieces. The leader's own line has no link to fill.
func (link *downlink) large(bytes int64) bool {
	return bytes > int64(link.member.config.Tuning.largeBytes()) && link.peer != link.member.me
}

// ship sends a feed's next chunk as a parcel, and the feed stands still until that is through.
// Feeds take turns, and one that waits for its turn holds no chunk in memory.
func (f *feed) ship(chunk ledger.Chunk) {
	if f.link.shipping {
		f.park()
		return
	}
	link, kind, number, header := f.link, uint64(downChunk), f.id, []byte(nil)
	if f.ahead {
		kind, number, header = downFeed, link.epoch, wire.AppendUints(nil, f.id)
	}
	f.parked, link.shipping = true, true
	link.ship([]ledger.Span{{Data: chunk.AppendHeader(header)}, {Data: chunk.Values}}, func() bool { return !f.closed }, func(carried bool) {
		if carried {
			link.putUints(downParcel, number, kind)
			f.pass(chunk)
		}
		link.shipping = false
		f.park()
		link.arrived(0)
	})
}

// putFetched answers a runner's question about its state.
func (link *downlink) putFetched(found []byte) {
	epoch := link.epoch
	if !link.large(int64(len(found))) {
		link.put(downFetched, epoch, found)
		return
	}
	link.ship([]ledger.Span{{Data: found}}, func() bool { return link.leader.running == epoch }, func(carried bool) {
		if carried {
			link.putUints(downParcel, epoch, downFetched)
		}
	})
}

func (m *Member) takePiece(record []byte) bool {
	piece, ok := ledger.ReadPiece(record)
	m.uplink.line.put(upPieceTaken, 0, nil)
	return ok && m.uplink.parcel.Add(piece)
}

func (m *Member) takeParcel(kind, number uint64) bool {
	payload := m.uplink.parcel.Whole()
	m.uplink.parcel = ledger.Parcel{}
	return payload != nil && m.takeItem(kind, number, payload)
}

package body

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Large values and state come down as parcels. A parcel is the payload of an ordinary item, which
// goes on the line once all the pieces have arrived. Its pieces name no member, as they are not for the log.

// outbound is a parcel on its way down, and the item that will use it.
type outbound struct {
	*parcel
	kind, number uint64
	size         int
	// A feed's parcel has the small chunks that follow it.
	feed   *feed
	behind []ledger.Chunk
}

// large reports whether so many bytes must go in pieces. The leader's own line has no link to fill.
func (link *downlink) large(bytes int64) bool {
	return bytes > int64(link.member.config.Tuning.largeBytes()) && link.peer != link.member.me
}

// laden reports whether the line has enough parcels to keep it busy.
func (link *downlink) laden() bool {
	return link.outboundBytes >= link.member.config.Tuning.FlightBytes
}

func (link *downlink) ship(kind, number uint64, payload []ledger.Span, wanted func() bool) *outbound {
	p := &outbound{parcel: link.member.cut(0, link.newParcel(), payload, wanted), kind: kind, number: number, size: ledger.Length(payload)}
	link.outbound, link.outboundBytes = append(link.outbound, p), link.outboundBytes+p.size
	link.load(p.crates...)
	return p
}

// ship sends a feed's next chunk as a parcel. Feeds take turns, and one that waits for its turn
// holds no chunk in memory.
func (f *feed) ship(chunk ledger.Chunk) {
	link := f.link
	if link.laden() {
		f.park()
		return
	}
	kind, number, header := uint64(downChunk), f.id, []byte(nil)
	if f.ahead {
		kind, number, header = downFeed, link.epoch, wire.AppendUints(nil, f.id)
	}
	byID, _ := f.tables()
	f.shipping = link.ship(kind, number, []ledger.Span{{Data: chunk.AppendHeader(header)}, {Data: chunk.Values}}, func() bool { return byID[f.id] == f })
	f.shipping.feed = f
	f.pass(chunk)
}

// room is how much a feed may send now. One large chunk can use up its credit, and a backlog would
// then take several round trips for each. So while it has a parcel on its way it may go into debt,
// in pieces, until the line's feeds owe FlightBytes between them.
func (f *feed) room() int {
	if f.credit > 0 || f.shipping == nil {
		return f.credit
	}
	tuning := f.link.member.config.Tuning
	spare := tuning.FlightBytes
	for _, table := range [...]map[uint64]*feed{f.link.follows, f.link.runnerFeeds} {
		for _, other := range table {
			spare += min(other.credit, 0)
		}
	}
	return min(spare, tuning.WindowBytes)
}

// putFetched answers a runner's question about its state.
func (link *downlink) putFetched(found []byte) {
	if epoch := link.epoch; link.large(int64(len(found))) {
		link.ship(downFetched, epoch, []ledger.Span{{Data: found}}, func() bool { return link.leader.running == epoch })
	} else {
		link.put(downFetched, epoch, found)
	}
}

// pollOutbound puts the items whose pieces have arrived on the line.
func (link *downlink) pollOutbound() {
	for len(link.outbound) > 0 && link.outbound[0].carried() {
		p := link.outbound[0]
		link.outbound, link.outboundBytes = slices.Delete(link.outbound, 0, 1), link.outboundBytes-p.size
		if !p.wanted() {
			p.kind, p.behind = 0, nil
		}
		link.putUints(downParcel, p.number, p.kind, p.id)
		for _, chunk := range p.behind {
			p.feed.put(chunk)
		}
		if p.feed != nil && p.feed.shipping == p {
			p.feed.shipping = nil
		}
		link.arrived(0)
	}
}

// receivePiecesFromLeader takes a message that has come beside this member's own line.
func (m *Member) receivePiecesFromLeader(p *peer, in *wire.Reader) {
	term, id, number := in.Uint(), in.Uint(), in.Uint()
	line := m.uplink.line
	if line != nil && line.peer == p && line.term == term && line.id == id && !line.unload(number, in, upPiecesTaken, m.takePiece) {
		m.hangUp()
	}
}

func (m *Member) takePiece(piece ledger.Piece) bool {
	if piece.Member != 0 {
		m.stock(piece)
		return true
	}
	u := &m.uplink
	if piece.Offset == 0 {
		u.parcels = append(u.parcels, ledger.Parcel{ID: piece.Parcel})
	}
	return len(u.parcels) > 0 && u.parcels[len(u.parcels)-1].Add(piece)
}

// takeParcel handles the item that a parcel is the payload of. With no kind, it is only dropped.
func (m *Member) takeParcel(number, kind, id uint64) bool {
	u, payload := &m.uplink, []byte(nil)
	if len(u.parcels) > 0 && u.parcels[0].ID == id {
		payload = u.parcels[0].Whole()
		u.parcels = slices.Delete(u.parcels, 0, 1)
	}
	return kind == 0 || payload != nil && m.takeItem(kind, number, payload)
}

package leader

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/line"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Large values and state come down as parcels. A parcel is the payload of an ordinary item, which
// goes on the line once all the pieces have arrived. Its pieces name no member, as they are not for the log.

// outbound is a parcel on its way down, and the item that will use it.
type outbound struct {
	*line.Parcel
	kind, number uint64
	size         int
	// A feed's parcel has the small chunks that follow it.
	feed   *feed
	behind []ledger.Chunk
}

// large reports whether so many bytes must go in pieces. The leader's own line has no link to fill.
func (link *downlink) large(bytes int64) bool {
	return bytes > int64(link.member.Tuning.LargeBytes()) && !link.Local()
}

// laden reports whether the line has enough parcels to keep it busy.
func (link *downlink) laden() bool {
	return link.outboundBytes >= link.member.Tuning.FlightBytes
}

func (link *downlink) ship(kind, number uint64, payload []ledger.Span, wanted func() bool) *outbound {
	p := &outbound{Parcel: link.Cut(0, link.NewParcel(), payload, wanted), kind: kind, number: number, size: ledger.Length(payload)}
	link.outbound, link.outboundBytes = append(link.outbound, p), link.outboundBytes+p.size
	link.Load(p.Crates...)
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
	kind, number, header := uint64(msg.DownChunk), f.id, []byte(nil)
	if f.ahead {
		kind, number, header = msg.DownFeed, link.epoch, wire.AppendUints(nil, f.id)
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
	tuning := f.link.member.Tuning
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
		link.ship(msg.DownFetched, epoch, []ledger.Span{{Data: found}}, func() bool { return link.leader.running == epoch })
	} else {
		link.Put(msg.DownFetched, epoch, found)
	}
}

// pollOutbound puts the items whose pieces have arrived on the line.
func (link *downlink) pollOutbound() {
	for len(link.outbound) > 0 && link.outbound[0].Carried() {
		p := link.outbound[0]
		link.outbound, link.outboundBytes = slices.Delete(link.outbound, 0, 1), link.outboundBytes-p.size
		if !p.Wanted() {
			p.kind, p.behind = 0, nil
		}
		link.PutUints(msg.DownParcel, p.number, p.kind, p.ID)
		for _, chunk := range p.behind {
			p.feed.put(chunk)
		}
		if p.feed != nil && p.feed.shipping == p {
			p.feed.shipping = nil
		}
		link.arrived(0)
	}
}

package broker

import (
	"time"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// intake is what a step gives to inputs. Each input's messages share a feed, and so a chunk, though others came between them.
// See journal/house-shapes.md.
type intake struct {
	// values is borrowed, and has each message once. The last of them has the id message.
	values, last []byte
	message      uint64

	feeds  []openFeed
	copies []inputCopy
	// bytes is the size of the copies, and turns counts the changes of time within each input.
	bytes, turns int
}

// openFeed is a feed without its Values and Gaps, whose values will take so many bytes.
type openFeed struct {
	record.BrokerFeed
	bytes int
	// through is the time of its last value, and short is set while none is long.
	through int64
	short   bool
	// youngest is the least age among its values, which all count as having the greatest.
	youngest int64
}

// inputCopy is one message for one input.
type inputCopy struct {
	feed  int
	value []byte
	gap   uint64
}

// encode makes a message the last, as a value of the type shape.BrokerInbox.
func (in *intake) encode(id uint64, message brokerlink.Message) {
	const null, present = 0, 1 // how an optional field starts
	value := wire.Borrow()
	switch {
	case len(message.Payload) > shape.MaxPayloadBytes:
		value = wire.AppendBytes(wire.AppendBool(append(value, null, present), true), "")
	case utf8.Valid(message.Payload):
		value = wire.AppendBytes(append(value, null, null), message.Payload)
	default:
		value = wire.AppendBytes(append(wire.AppendBytes(append(value, present), message.Payload), null), "")
	}
	value = wire.AppendBytes(append(value, present), message.Topic)
	if in.values == nil {
		in.values = wire.Borrow()
	}
	start := len(in.values)
	in.values = wire.AppendBytes(in.values, value)
	in.message, in.last = id, in.values[start:]
	wire.GiveBack(value)
}

// add gives an input the last message, and reports whether that takes a new feed.
func (in *intake) add(p *port, at, age int64) (opens bool) {
	short := len(in.last) < wire.ShortBytes
	if opens = p.fed == 0; !opens {
		f := &in.feeds[p.feed]
		even := at == f.Time && at == f.through
		follows := short && f.short && f.Time != 0 && at >= f.through && at-f.Time < longestFeed
		opens = max(age, f.Age)-min(age, f.youngest) > sharedAge || !even && !follows
	}
	if opens {
		p.feed = len(in.feeds)
		in.feeds = append(in.feeds, openFeed{BrokerFeed: record.BrokerFeed{Inbox: p.stream, Time: at, Age: age}, through: at, youngest: age, short: true})
	}
	f := &in.feeds[p.feed]
	f.Age, f.youngest = max(f.Age, age), min(f.youngest, age)
	if opens || at != f.through {
		in.turns++
	}
	in.copies = append(in.copies, inputCopy{p.feed, in.last, uint64(at - f.through)})
	f.Count, f.bytes, f.through, f.short = f.Count+1, f.bytes+len(in.last), at, f.short && short
	in.bytes += len(in.last)
	return opens
}

// sharedAge is how much older a value may count for sharing a feed, without which a flood would take one for each message.
const sharedAge = int64(20 * time.Millisecond)

// longestFeed bounds the times of one feed, since its values expire together. A gap then takes at most gapBytes.
const longestFeed, gapBytes = 1 << 20, 3

// cut returns the feeds, which lie in a borrowed buffer, and starts afresh.
func (in *intake) cut() (feeds []record.BrokerFeed, borrowed []byte) {
	if len(in.feeds) == 0 {
		return nil, nil
	}
	borrowed = wire.Grow(wire.Borrow(), in.bytes+gapBytes*len(in.copies))
	feeds = make([]record.BrokerFeed, len(in.feeds))
	room := borrowed
	take := func(size int) (part []byte) {
		part, room = room[:0:size], room[size:size]
		return part
	}
	for i := range in.feeds {
		f := &in.feeds[i]
		feeds[i] = f.BrokerFeed
		if feeds[i].Values = take(f.bytes); f.through != f.Time {
			feeds[i].Gaps = take(gapBytes * f.Count)
		}
	}
	for _, c := range in.copies {
		f := &feeds[c.feed]
		if f.Gaps != nil && len(f.Values) > 0 {
			f.Gaps = wire.AppendUints(f.Gaps, c.gap)
		}
		f.Values = append(f.Values, c.value...)
	}
	wire.GiveBack(in.values)
	clear(in.copies)
	*in = intake{feeds: in.feeds[:0], copies: in.copies[:0]}
	return feeds, borrowed
}

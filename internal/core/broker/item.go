package broker

import (
	"errors"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// copiedBytes is the largest message that is copied to each queue. A larger one is stored once, and its uses are counted.
const copiedBytes = 512

var errNotHeld = errors.New("a large message is in use after its last release")

// item is one entry of a queue, or a retained message.
type item struct {
	// id numbers the message, and size is that of its encoding.
	id   uint64
	size int
	// message is that encoding. A large one is here only while it is first routed.
	message []byte

	qos    byte
	retain bool
	// group is the shared subscription by which the session was chosen, if nobody else has the message.
	group       string
	identifiers []byte
	// expires is zero for a message that does not.
	expires view.Noted
	// commanded is set if that is the expiry of an mqtt_out.
	commanded bool
	// arrived is when the message first had to wait. It is zero if it has not, or if that was before version 5.
	arrived view.Noted
	// waited is how long it had been at its host when the broker got it.
	waited time.Duration
	// replaces is the id of the retained message that this one has replaced, or 0. It is not stored.
	replaces uint64

	// replay, if set, is a filter. The item then has no message, and stands for the retained ones that match and are older than id.
	// An encore has the least of their ids in place of a message.
	replay string
}

func (it *item) isLarge() bool { return it.size > copiedBytes }

func (it *item) weight() int { return brokerlink.Weight(it.size + len(it.replay)) }

// dated is added to a stored item's QoS if its arrival follows, late if its wait does too, and spanning if the Run of its expiry does.
const dated, late, spanning = 4, 8, 16

func (it *item) append(dst []byte) []byte {
	if !it.isLarge() {
		dst = slices.Grow(dst, it.size+32)
	}
	flags := it.qos
	if it.arrived != (view.Noted{}) {
		if flags |= dated; it.waited > 0 {
			flags |= late
		}
	}
	if it.expires.Run != 0 {
		flags |= spanning
	}
	if dst = wire.AppendUints(dst, it.id, uint64(it.size), uint64(flags), it.expires.Epoch); flags&dated != 0 {
		dst = wire.AppendInt(wire.AppendUints(dst, it.arrived.Epoch), it.arrived.At)
	}
	if flags&late != 0 {
		dst = wire.AppendInt(dst, int64(it.waited))
	}
	if flags&spanning != 0 {
		dst = wire.AppendUints(dst, it.expires.Run)
	}
	dst = wire.AppendBool(wire.AppendBool(wire.AppendInt(dst, it.expires.At), it.retain), it.commanded)
	dst = wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(dst, it.identifiers), it.replay), it.group)
	if it.isLarge() {
		return dst
	}
	return wire.AppendBytes(dst, it.message)
}

func (s *store) readItem(data []byte) (it item, rest []byte) {
	r := wire.NewReader(data)
	it.id, it.size, it.qos, it.expires.Epoch = r.Uint(), r.Small(), byte(r.Uint()), r.Uint()
	if it.qos&dated != 0 {
		it.qos, it.arrived = it.qos&^dated, view.Noted{Epoch: r.Uint(), At: r.Int()}
	}
	if it.qos&late != 0 {
		it.qos, it.waited = it.qos&^late, time.Duration(r.Int())
	}
	if it.qos&spanning != 0 {
		it.qos, it.expires.Run = it.qos&^spanning, r.Uint()
	}
	it.expires.At, it.retain, it.commanded = r.Int(), r.Bool(), r.Bool()
	it.identifiers, it.replay, it.group = r.Bytes(), wire.View(r.Bytes()), wire.View(r.Bytes())
	if !it.isLarge() {
		it.message = r.Bytes()
	}
	s.check(r.Err())
	return it, r.Rest()
}

// messageOf returns an item's encoded message.
func (s *store) messageOf(it *item) []byte {
	if it.message != nil || !it.isLarge() {
		return it.message
	}
	return s.need(largeTable, numberKey(it.id))
}

func (b *Broker) messageIn(it *item) brokerlink.Message {
	message, _ := brokerlink.DecodeMessage(b.store.messageOf(it))
	return message
}

func (s *store) uses(key string) uint64 {
	r := wire.NewReader(s.get(usesTable, key))
	return r.Uint()
}

// hold counts one more use of an item's message, if that is large. The first stores it.
func (s *store) hold(it *item) {
	if !it.isLarge() {
		return
	}
	key := numberKey(it.id)
	uses := s.uses(key)
	if uses == 0 {
		// Ids only rise, so this holds unless a message is held again after its last release. The ledger lets such a key be written once.
		if len(it.message) != it.size || it.id <= s.lastLarge {
			s.check(errNotHeld)
			return
		}
		s.lastLarge = it.id
		s.insert(largeTable, key, it.message)
	}
	s.put(usesTable, key, wire.AppendUints(nil, uses+1))
}

// release undoes one hold. The last deletes the message.
func (s *store) release(it *item) {
	if !it.isLarge() {
		return
	}
	key := numberKey(it.id)
	switch uses := s.uses(key); uses {
	case 0:
		s.check(errNotHeld)
	case 1:
		s.put(usesTable, key, nil)
		s.remove(largeTable, key, it.size)
	default:
		s.put(usesTable, key, wire.AppendUints(nil, uses-1))
	}
}

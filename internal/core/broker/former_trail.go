package broker

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// The release of version 6 takes a repeat for new unless its session's trail has it, and may lead again until the version rises.
// So at that version the broker writes a trail, which it never searches. See journal/bugs/going-back-renews-repeat.md.

// The pages of a trail have as many messages as a client may leave unanswered.
const (
	trailPage  = 16
	trailPages = brokerlink.MaxUnreleased / trailPage
)

// carried is a message above QoS 0 that a client has sent, and the date that it counted from, rounded down to seconds.
type carried struct {
	receipt
	epoch   uint64
	seconds int64
}

// trail is the last messages of a lasting session.
type trail struct {
	// pages counts those that were stored, each in place of the oldest. tail is newer, and is part of the session's progress.
	pages uint64
	tail  []carried
	// marked is set once this leader has had the session's terms stored, with their doubts.
	marked bool
}

// formerDoubts tell a leader of that release that a repeat may be of any age, and that it must keep the trail.
type formerDoubts struct {
	LostAt      view.Noted `json:"lost_at,omitzero" since:"6"`
	RepeatsFrom view.Noted `json:"repeats_from,omitzero" since:"6"`
	Repeated    bool       `json:"repeated,omitempty" since:"6"`
}

func (b *Broker) writesTrails() bool { return b.facts.View.Version < backstopSince }

func (b *Broker) doubtsOf(s *session) formerDoubts {
	if !b.writesTrails() || s.Port != nil {
		return formerDoubts{}
	}
	long := b.at(b.facts.Now - untimedAge)
	return formerDoubts{long, long, true}
}

// extendTrail follows a message above QoS 0 that has this age.
func (b *Broker) extendTrail(s *session, packet uint16, message *brokerlink.Message, age time.Duration) {
	if !b.writesTrails() || s.Expiry == 0 {
		return
	}
	t, from := &s.trail, b.at(b.facts.Now-age)
	seconds := from.At / int64(time.Second)
	if from.At%int64(time.Second) < 0 {
		seconds--
	}
	if t.tail = append(t.tail, carried{receipt{packet, digestOf(message)}, from.Epoch, seconds}); len(t.tail) >= trailPage {
		b.store.replace(trailTable, pairKey(s.id, t.pages%trailPages), appendCarried(nil, t.tail))
		t.pages, t.tail = t.pages+1, t.tail[:0]
	}
	if b.touch(s); !t.marked {
		t.marked = true
		b.touchTerms(s)
	}
}

func (b *Broker) dropTrail(s *session) {
	for page := range min(s.trail.pages, trailPages) {
		b.store.replace(trailTable, pairKey(s.id, page), nil)
	}
	s.trail = trail{}
}

// append begins with an empty date of the client's last message, for which the release takes the start of its connection.
func (t *trail) append(data []byte) []byte {
	if t.pages == 0 && len(t.tail) == 0 {
		return data
	}
	return appendCarried(wire.AppendUints(wire.AppendInt(data, 0), 0, t.pages), t.tail)
}

func appendCarried(data []byte, list []carried) []byte {
	data = wire.AppendUints(data, uint64(len(list)))
	for _, c := range list {
		data = wire.AppendInt(wire.AppendUints(data, uint64(c.packet), uint64(c.digest), c.epoch), c.seconds)
	}
	return data
}

func (t *trail) read(r *wire.Reader) {
	t.pages = r.Uint()
	for range r.Count() {
		t.tail = append(t.tail, carried{receipt{uint16(r.Uint()), uint32(r.Uint())}, r.Uint(), r.Int()})
	}
}

package broker

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// tables stands for a ledger.
type tables [tableCount]map[string][]byte

func (s *tables) BrokerUser(string) *record.BrokerUser { return nil }
func (s *tables) Err() error                           { return nil }

func (s *tables) BrokerValue(table record.BrokerTable, key []byte) []byte {
	return bytes.Clone(s[table][string(key)])
}

func (s *tables) BrokerPage(table record.BrokerTable, from []byte, n, _ int) (pairs []ledger.Pair, more bool) {
	for _, key := range slices.Sorted(maps.Keys(s[table])) {
		if key >= string(from) && len(pairs) < n {
			pairs = append(pairs, ledger.Pair{Key: []byte(key), Value: bytes.Clone(s[table][key])})
		}
	}
	return pairs, len(pairs) == n
}

// rig runs a Broker and its Links, with a log and streams that a test moves on by hand.
type rig struct {
	t     *testing.T
	saved tables
	// stored is the broker's part of the Body, and others the rest.
	stored, others  int64
	lagging         bool
	reports, missed []string
	// quoting counts the reports that the error stream must keep.
	quoting int
	facts   Facts
	broker  *Broker
	unsaved []*Proposal
	hosts   []*host
	// written has every key that may get no other value.
	written map[tableKey]bool
}

type tableKey struct {
	table record.BrokerTable
	key   string
}

// noProgram is that of a Body which has none.
type noProgram struct {
	Program
	rig  *rig
	meta *judge.Metadata
}

func (p noProgram) Lagging() bool { return p.rig.lagging }

func (noProgram) ShareForValues() int64 { return math.MaxInt64 }

func (p noProgram) Storage() (stored, room int64) {
	return p.rig.stored + p.rig.others, p.rig.broker.limit()
}

func (p noProgram) Metadata() *judge.Metadata { return p.meta }

// host is a listener.
type host struct {
	rig      *rig
	link     *brokerlink.Link
	stream   *stream
	conns    map[uint64]*conn
	lastConn uint64
	// away keeps it from its stream.
	away bool
	// room, if set, is what its stream has for each wave.
	room int
}

type stream struct {
	member   view.MemberID
	up, down [][]byte
}

func (s *stream) Full() bool { return false }

func (s *stream) PutBatch(_ uint64, batch []byte) { s.down = append(s.down, bytes.Clone(batch)) }
func (s *stream) Member() view.MemberID           { return s.member }

// conn holds the orders that a client has yet to read.
type conn struct {
	host   *host
	number uint64
	orders []brokerlink.Order
	// hungUp is set if the kernel has seen the client go, and closed once the listener has.
	hungUp, closed bool
	// Like a listener's, it holds back its events until it is accepted. If it is deaf, it does not end when the broker says so.
	early          []byte
	accepted, deaf bool
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, written: map[tableKey]bool{}, facts: Facts{Now: time.Hour, Time: 1e18, View: &view.View{Version: version.Newest, Settings: view.Settings{MQTTAnonymous: true}}}}
	for i := range r.saved {
		r.saved[i] = map[string][]byte{}
	}
	for id := range uint64(3) {
		h := &host{rig: r, stream: &stream{member: view.MemberID(id + 1)}, conns: map[uint64]*conn{}}
		h.link, r.hosts = brokerlink.New(id+1, h), append(r.hosts, h)
	}
	r.broker = New(&r.saved, noProgram{rig: r, meta: new(judge.New(nil))}, r.facts)
	return r
}

func (h *host) Saved(brokerlink.Event) {}
func (h *host) Linked(bool)            {}
func (h *host) Forgotten()             { h.restart() }

func (h *host) HasGone(conn uint64) bool { return h.conns[conn].closed || h.conns[conn].hungUp }

func (h *host) Obey(order brokerlink.Order) {
	if c := h.conns[order.Conn]; c != nil {
		switch c.orders = append(c.orders, order); {
		case order.Kind == brokerlink.ConnAck:
			c.accepted = true
			h.link.Send(c.early)
		case order.Kind == brokerlink.Disconnect && !c.deaf:
			c.close()
		}
	}
}

// cut loses all that is on the host's stream.
func (h *host) cut() {
	h.rig.broker.StreamLost(h.stream, h.rig.facts.Now)
	h.link.StreamLost()
	h.stream = &stream{member: h.stream.member}
}

func (h *host) restart() {
	h.cut()
	for _, c := range h.conns {
		c.closed = true
	}
	h.link, h.conns = brokerlink.New(h.link.ID()+uint64(len(h.rig.hosts)), h), map[uint64]*conn{}
}

// sendUp and takeDown each move one message along the stream, and report whether there was one.
func (h *host) sendUp() bool {
	if h.link.Poll(h.rig.facts.Now); h.link.HasWave() {
		h.stream.up = append(h.stream.up, h.link.AppendWave(nil, cmp.Or(h.room, 1<<30), h.rig.facts.Now, h.rig.moment()))
	}
	return h.rig.pass(&h.stream.up, func(wave []byte) bool {
		return h.rig.broker.Take(h.stream, h.link.ID(), wave, h.rig.facts.Now, h.rig.moment())
	})
}

func (r *rig) moment() brokerlink.Moment { return brokerlink.Moment{Term: 1, At: int64(r.facts.Now)} }

func (h *host) takeDown() bool {
	h.link.Recalls = h.rig.facts.View.Version >= brokerlink.RecallsSince
	return h.rig.pass(&h.stream.down, func(batch []byte) bool { return h.link.Take(batch, h.rig.moment()) })
}

func (r *rig) pass(lane *[][]byte, take func([]byte) bool) bool {
	if len(*lane) == 0 {
		return false
	}
	first := (*lane)[0]
	if *lane = (*lane)[1:]; !take(first) {
		r.t.Fatal("one end of a link could not follow the other")
	}
	return true
}

func (r *rig) step() bool {
	if r.broker.Due() > r.facts.Now {
		return false
	}
	r.facts.Moment = r.moment()
	if proposal := r.broker.Step(r.facts); r.broker.Err() != nil {
		r.t.Fatal(r.broker.Err())
	} else if proposal != nil {
		r.unsaved = append(r.unsaved, proposal)
	}
	return true
}

func (r *rig) commit() bool {
	if len(r.unsaved) == 0 {
		return false
	}
	first := r.unsaved[0]
	reader := wire.NewReader(first.Record[1:])
	step, ok := record.ReadBrokerStep(&reader)
	if !ok {
		r.t.Fatal("a step is malformed")
	}
	step.EachWrite(func(table record.BrokerTable, key, value []byte) {
		if table.IsWrittenOnce() && len(value) > 0 {
			if r.written[tableKey{table, string(key)}] {
				r.t.Fatalf("key %x of table %d is written again", key, table)
			}
			r.written[tableKey{table, string(key)}] = true
		}
		if r.saved[table][string(key)] = value; len(value) == 0 {
			delete(r.saved[table], string(key))
		}
	})
	r.unsaved, r.stored, r.reports = r.unsaved[1:], step.Stored, append(r.reports, step.Reports...)
	r.missed, r.quoting = append(r.missed, step.Missed...), r.quoting+len(step.Quoting)
	r.facts.Index++
	first.Saved()
	return true
}

// elect loses the unsaved steps and every stream, and starts another Broker from what is saved.
func (r *rig) elect() {
	for _, h := range r.hosts {
		h.cut()
	}
	r.broker, r.unsaved = New(&r.saved, noProgram{rig: r, meta: new(judge.New(nil))}, r.facts), nil
}

func (r *rig) tick(span time.Duration) {
	r.facts.Now, r.facts.Time = r.facts.Now+span, r.facts.Time+int64(span)
}

// settle runs until nothing is left to do at this moment.
func (r *rig) settle() {
	for busy, rounds := true, 0; busy; rounds++ {
		busy = r.step()
		busy = r.commit() || busy
		for _, h := range r.hosts {
			busy = !h.away && (h.sendUp() || h.takeDown()) || busy
		}
		if rounds > 100_000 {
			r.t.Fatal("the broker never rests")
		}
	}
}

func (r *rig) wait(span time.Duration) {
	r.settle()
	r.tick(span)
	r.settle()
}

// checkEmpty shows that a broker without sessions and retained messages has let go of everything.
func (r *rig) checkEmpty() {
	r.t.Helper()
	r.wait(time.Minute)
	r.wait(time.Minute)
	r.elect() // The first wave on a stream confirms every batch.
	r.settle()
	for table := batchTable; table < tableCount; table++ {
		if len(r.saved[table]) > 0 {
			r.t.Errorf("table %d still has %d keys", table, len(r.saved[table]))
		}
	}
	if r.stored != 0 {
		r.t.Errorf("an empty broker counts %d bytes", r.stored)
	}
}

func (h *host) open() *conn {
	h.lastConn++
	c := &conn{host: h, number: h.lastConn}
	h.conns[c.number] = c
	return c
}

func (h *host) connect(hello brokerlink.Hello) *conn {
	c := h.open()
	hello.Asked = cmp.Or(hello.Asked, math.MaxInt64)
	c.send(brokerlink.Connect, 0, wire.MustJSON(hello))
	return c
}

func (c *conn) send(kind brokerlink.EventKind, packet uint16, body []byte) {
	switch event := (brokerlink.Event{Kind: kind, Conn: c.number, Packet: packet, Body: body}); {
	case c.closed:
	case c.accepted || kind == brokerlink.Connect:
		c.host.link.Send(event.Append(nil))
	default:
		c.early = event.Append(c.early)
	}
}

func (c *conn) close() {
	c.send(brokerlink.Close, 0, wire.MustJSON(brokerlink.Farewell{}))
	c.closed = true
}

func (c *conn) leave() {
	c.send(brokerlink.Close, 0, wire.MustJSON(brokerlink.Farewell{Orderly: true}))
	c.closed = true
}

func (c *conn) subscribe(filters ...brokerlink.Filter) *conn {
	c.send(brokerlink.Subscribe, 1, wire.MustJSON(filters))
	return c
}

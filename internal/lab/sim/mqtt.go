package sim

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/mqttmodel"
)

const mqttUser = "home"

// listener stands for a process's MQTT listener.
type listener struct {
	process         *process
	link            *brokerlink.Link
	forgotten, left bool
	conns           []*mqttConn
}

func (l *listener) Saved(brokerlink.Event) {}
func (l *listener) Linked(bool)            {}
func (l *listener) Forgotten()             { l.forgotten = true }

func (l *listener) HasGone(conn uint64) bool { return l.conns[conn].ended }

func (l *listener) Obey(order brokerlink.Order) {
	c := l.conns[order.Conn]
	if order.Kind == brokerlink.PubAck || order.Kind == brokerlink.PubRec {
		c.unanswered--
	}
	switch {
	case c.ended:
	case order.Kind == brokerlink.Overtaken:
		c.ended = true
	case order.Kind == brokerlink.Disconnect:
		c.end()
	case c.hungUp:
		c.accepted = true
		c.end()
	case c.client.conn == c:
		c.accepted, c.heardAt = true, c.client.now
		c.client.Take(order)
	default:
		c.accepted = true
	}
}

// hasLeft closes the connections once it finds that the process is stopping.
func (l *listener) hasLeft() bool {
	if !l.left && l.process.condition.Leaving {
		l.left = true
		l.process.do(func() { l.link.Leave() })
		for _, c := range l.conns {
			c.ended = true
		}
	}
	return l.left
}

// mqttConn is one connection. A listener that sees its client hang up before it is accepted says so only afterwards.
type mqttConn struct {
	listener                *listener
	number                  uint64
	client                  *mqttClient
	accepted, hungUp, ended bool
	heardAt                 time.Duration
	// answeredAt is when the client last sent something while none of its messages was unanswered.
	unanswered int
	answeredAt time.Duration
}

// send counts the wait for a paused process, as a real listener does.
func (c *mqttConn) send(kind brokerlink.EventKind, packet uint16, body []byte) {
	if c.ended {
		return
	}
	l, sentAt := c.listener, c.client.now
	if c.unanswered == 0 {
		c.answeredAt = sentAt
	}
	if kind == brokerlink.Publish && packet != 0 {
		c.unanswered++
	}
	l.process.do(func() {
		e := brokerlink.Event{Kind: kind, Conn: c.number, Packet: packet, Body: body}
		l.link.Send(e.Older(c.client.now-sentAt, l.HasGone).Append(nil))
		l.link.Expect(time.Duration(packet%8) * ms) // A hint may be wrong.
	})
}

func (c *mqttConn) end() {
	last := brokerlink.Event{Kind: brokerlink.Close, Body: wire.MustJSON(brokerlink.Farewell{})}
	if !c.listener.process.dead {
		last = last.Dated(brokerlink.Quit, c.client.now-c.answeredAt)
	}
	c.send(last.Kind, 0, last.Body)
	c.ended = true
}

func (c *mqttConn) hangUp() {
	if c.hungUp = true; c.accepted {
		c.end()
	}
}

// mqttClient moves to another host when its own has ended, or has said nothing for a while.
type mqttClient struct {
	*world
	mqttmodel.Client
	listeners map[*process]*listener
	conn      *mqttConn
	// over ends its life, so that the Body can come to rest.
	over bool
}

func (d *mqttClient) live() {
	switch c := d.conn; {
	case d.over:
		return
	case c == nil || c.ended || c.listener.forgotten || c.listener.process.dead || c.listener.hasLeft() || d.now-c.heardAt > 3*d.patience():
		d.reconnect()
	case !c.accepted:
	case !d.draining && !d.Act():
		d.reconnect()
	case d.now-c.heardAt > d.patience():
		c.send(brokerlink.Ping, 0, nil)
	}
	d.after(d.between(ms, 150*ms), d.live)
}

func (d *mqttClient) reconnect() {
	if d.conn != nil { // Its host may learn that only from the keep-alive.
		d.after(pick(&d.timeline, 0, 0, 8*time.Second), d.conn.hangUp)
	}
	p := d.anyHost()
	if d.conn = nil; p == nil || p.condition.Leaving {
		return
	}
	l := d.listeners[p]
	if l == nil || l.forgotten {
		l = &listener{process: p}
		d.listeners[p] = l
		p.do(func() { l.link = p.member.LinkToBroker(l) })
	}
	d.conn = &mqttConn{listener: l, number: uint64(len(l.conns)), client: d, heardAt: d.now}
	l.conns = append(l.conns, d.conn)
	d.Connect(mqttmodel.Line{Host: p.name, User: mqttUser, Send: d.conn.send})
}

// withMQTT plays a story while a home's clients use the Body's broker, and then requires that they get all that they are owed.
func (w *world) withMQTT(play func(*world)) {
	home, listeners := mqttmodel.NewHome(w.checker, true, 1, 2, 2), map[*process]*listener{}
	audit := &mqttAudit{world: w, home: home}
	if !w.withoutRovers {
		home.AddRovers()
		audit.begin()
	}
	w.chores++
	w.command(record.Command{BrokerAccess: &record.BrokerAccess{Put: []record.BrokerUser{{Name: mqttUser}}}}, func(record.Result) { w.chores-- })
	w.usesBroker, w.revision = true, max(w.revision, 1)
	w.withBroker = w.compile(w.revision)
	w.deploy()
	w.await("the program that uses the broker", time.Minute, func() bool { return w.chores == 0 })
	for _, client := range home.Clients {
		d := &mqttClient{world: w, Client: client, listeners: listeners}
		defer func() { d.over = true }()
		d.live()
	}
	w.await("the first MQTT messages", time.Minute, func() bool { return home.Acknowledged() > 0 })
	play(w)
	audit.darkenLock()
	home.Quiet = true
	wait := func(limit time.Duration) bool {
		return w.watchFor(limit, func() bool { _, err := home.Unfinished(); return err == nil })
	}
	if !home.Finish(2*time.Minute, func(f func()) { f() }, wait) {
		rule, err := home.Unfinished()
		w.checker.Report(rule, "mqtt: %v", err)
	}
	audit.checkReports()
}

package broker

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A hasty client publishes without waiting for its CONNACK. A host that was paused or cut off passes such a connection on long
// afterwards, when the client may have said more elsewhere. So a client's connections count only in the order in which they
// reached their hosts, and only for staleAge. See journal/bugs/broker-hasty-publish.md.

const (
	heldReport       = "dropped a connection, and any messages that came with it, because a host held it "
	supersededReport = heldReport + "until the client had connected again elsewhere"
	doubtReport      = heldReport + "so long that it cannot be shown to be newer than the client's last one"
	staleReport      = heldReport + "for over a minute"
)

// arrivalSlack allows for the different times that two hosts take to pass on a CONNECT.
// A connection whose message could count twice gets no such benefit, and must be the later one by repeatMargin.
const arrivalSlack, repeatMargin = 50 * time.Millisecond, time.Second

// arrival says where and when a client made a connection. It is zero in a session that was stored before version 5.
type arrival struct {
	// Member is 0 if the arrival stands for two, whose order is unknown.
	Member view.MemberID `json:"member"`
	// At is the latest that it can have been, and Doubt how much earlier.
	At    view.Noted    `json:"at"`
	Doubt time.Duration `json:"doubt,omitempty"`
	// Before is where the log then ended, or later. Every entry after it was made after the arrival.
	Before brokerlink.Place `json:"before,omitzero" since:"6"`
}

// arrivalOf also puts a Hello's bounds into its Age, since they mean nothing to another leader.
func (b *Broker) arrivalOf(member view.MemberID, hello *brokerlink.Hello) arrival {
	came := arrival{Member: member, At: b.now(), Before: b.facts.Proposed}
	if hello.Latest != 0 {
		hello.Age = max(hello.Age, b.facts.Now-hello.Latest)
		came.Doubt = max(b.facts.Now-hello.Earliest-hello.Age, 0)
	}
	hello.Earliest, hello.Latest = 0, 0
	came.At.At -= int64(hello.Age)
	return came
}

// visit is what a new connection must know of its client's latest one.
type visit struct {
	Came      arrival `json:"came"`
	SavedFrom uint64  `json:"saved_from"`
}

func (b *Broker) lastVisit(name sessionName) visit {
	switch s := b.sessions[name]; {
	case s == nil:
		if d := b.departed.latest[name.digest()]; d != nil {
			return d.visit
		}
		return visit{}
	case s.Successor != nil:
		return visit{s.Successor.Came, s.SavedFrom}
	default:
		return visit{s.Came, s.SavedFrom}
	}
}

// orderAfter sets a connection against its client's latest, and returns the report for one that must not count, or nothing.
// Each host keeps its own in order. After an outage the latest may be any older than it seems, since only calendars
// time that, and warily. But a host's own disk may show the order. See journal/bugs/broker-refuses-after-power-cut.md.
func (b *Broker) orderAfter(next *successor, latest arrival) string {
	slack, ago := arrivalSlack, max(-b.until(latest.At), 0) // An outage can move a time past the present.
	if next.Hello.Repeatable {
		slack = -repeatMargin
	}
	age := next.Hello.Age
	isLater := latest == arrival{} || latest.Member == next.Member || age <= ago+slack || next.Hello.Follows.IsAfter(latest.Before)
	mayBeLater := age <= ago+arrivalSlack+latest.Doubt || b.facts.View.Clock.HasOutageSince(latest.At.Epoch)
	switch {
	case !isLater && !mayBeLater:
		return supersededReport
	case !isLater && !next.Hello.Patient: // A patient client has no message that could come out of order.
		return doubtReport
	case age > staleAge:
		return staleReport
	case !isLater: // Either may be the latest, so the next one must follow both, whichever host it comes from.
		later := b.now()
		later.At -= int64(ago)
		next.Came = arrival{At: later, Doubt: next.Came.Doubt + age - ago, Before: next.Came.Before}
	}
	return ""
}

// dropsBelated holds the message of an ordinary connection to the same limit, once nobody waits for its answer.
// It spares one that a lasting client would only send again.
func (b *Broker) dropsBelated(s *session, e brokerlink.Event) bool {
	e, _ = e.Unaged()
	message, _ := brokerlink.DecodeMessage(e.Body)
	if message.QoS > 0 && s.Expiry > 0 {
		return false
	}
	b.drop(s, fmt.Sprintf("from it, the last %.100q to %.200q, because its host had no leader for over a minute, and it had gone", message.Payload, message.Topic))
	return true
}

// departure is the last visit of a session that has ended. It is stored until any earlier connection would be stale.
type departure struct {
	key  string
	Name []byte `json:"name"`
	// Inherited is that of the session, since a recovered Body has a new log.
	Inherited uint64 `json:"inherited,omitempty"`
	visit
}

// departures has them in order, and the latest of each name.
type departures struct {
	all    []*departure
	latest map[string]*departure
}

// maxDepartures is what over a thousand connections a second leave in staleAge.
const maxDepartures = 100_000

// digest is short, whatever the length of a client's id.
func (n sessionName) digest() string {
	sum := sha256.Sum256(wire.AppendBytes(wire.AppendBytes(nil, n.user), n.client))
	return string(sum[:12])
}

func (ds *departures) add(d *departure) { ds.all, ds.latest[string(d.Name)] = append(ds.all, d), d }

func (b *Broker) loadDepartures() {
	b.departed.latest = map[string]*departure{}
	for _, pair := range b.store.allSaved(departureTable) {
		d := &departure{key: string(pair.Key)}
		if b.store.decodeJSON(pair.Value, d); d.Inherited != b.facts.View.Inherited {
			d.visit = visit{}
		}
		b.departed.add(d)
	}
}

func (b *Broker) isRecent(came arrival) bool {
	return came != arrival{} && -b.until(came.At) <= staleAge+repeatMargin
}

func (b *Broker) noteDeparture(s *session) {
	if b.isRecent(s.Came) {
		d := &departure{numberKey(s.id), []byte(s.name().digest()), s.Inherited, visit{s.Came, s.SavedFrom}}
		b.store.note(departureTable, d.key, wire.MustJSON(d))
		b.departed.add(d)
	}
}

// forgetDepartures joins a step that is being saved anyway, so that an idle broker makes no commit for it.
func (b *Broker) forgetDepartures() {
	ds := &b.departed
	for n := 0; len(ds.all) > maxDepartures || n < scanKeys && len(ds.all) > 0 && !b.isRecent(ds.all[0].Came); n++ {
		d := ds.all[0]
		if ds.all[0], ds.all = nil, ds.all[1:]; ds.latest[string(d.Name)] == d {
			delete(ds.latest, string(d.Name))
		}
		b.store.note(departureTable, d.key, nil)
	}
}

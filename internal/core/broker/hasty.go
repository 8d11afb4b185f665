package broker

import (
	"cmp"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A hasty client publishes and hangs up without waiting for its CONNACK. A host that was paused finds such a connection
// long afterwards, when the client may have said more elsewhere. See journal/bugs/broker-hasty-publish.md.

const supersededReport = "dropped the messages of a connection that it had closed, because a host held them until the client had connected again elsewhere"

// arrivalSlack allows for the different times that two hosts take to pass on a CONNECT.
const arrivalSlack = 50 * time.Millisecond

// arrival says where and when a client made a connection. It is zero before version 5.
type arrival struct {
	Listener uint64     `json:"listener"`
	At       view.Noted `json:"at"`
}

func (b *Broker) arrivalOf(l *listener, hello *brokerlink.Hello) arrival {
	if !b.isAtVersion5() {
		return arrival{}
	}
	came := arrival{l.id, b.now()}
	came.At.At -= int64(hello.Silence)
	return came
}

// isSuperseded reports whether a connection's client has hung up, and then come to another listener. Each listener keeps its own in order.
func (b *Broker) isSuperseded(next *successor) bool {
	name := nameOf(&next.Hello)
	latest := cmp.Or(b.departed.newer[name], b.departed.older[name])
	if s := b.sessions[name]; s != nil {
		if latest = s.Came; s.Successor != nil {
			latest = s.Successor.Came
		}
	}
	return next.Hello.Silence > 0 && latest != arrival{} && latest.Listener != next.Came.Listener && b.until(latest.At) > b.until(next.Came.At)+arrivalSlack
}

// departures has the last arrivals of the sessions that have ended in this term, or at least of the latest maxSessions.
type departures struct{ newer, older map[sessionName]arrival }

func (d *departures) note(s *session) {
	if d.newer == nil || len(d.newer) >= maxSessions {
		d.newer, d.older = map[sessionName]arrival{}, d.newer
	}
	d.newer[s.name()] = s.Came
}

package host

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
	"github.com/hearthnet/bodyline/internal/host/schedule"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// env is a MemberRun as its Member and edges see it: a body.Env and an edge.Env.
type env MemberRun

func (e *env) Now() time.Duration { return now() }
func (e *env) Wall() time.Time    { return e.body.host.wall() }
func (e *env) Post(f func())      { (*MemberRun)(e).post(f) }

// Random asks the system each time, since keys and nonces come from it, and a generator's state could be copied with the machine.
func (e *env) Random() uint64 {
	var bytes [8]byte
	rand.Read(bytes[:])
	return binary.LittleEndian.Uint64(bytes[:])
}

func (e *env) Log(message string, attrs ...any) { e.body.logger.Info(message, attrs...) }

func (e *env) After(d time.Duration, f func()) { time.AfterFunc(d, func() { e.Post(f) }) }

// Send uses the channel that the Member has been told of. If a newer one is already up, the
// message is lost with the old one, as the Member is about to learn.
func (e *env) Send(to ident.Key, message []byte, lane wire.Lane) {
	if c := e.channels[to]; c != nil {
		e.worker.sends.Send(c, message, lane)
	}
}

func (e *env) Unsent(to ident.Key, lane wire.Lane) int {
	if c := e.channels[to]; c != nil {
		return c.Unsent(lane)
	}
	return 0
}

func (e *env) RoundTrip(to ident.Key) time.Duration {
	if c := e.channels[to]; c != nil {
		return c.RoundTrip()
	}
	return 0
}

func (e *env) Connected(to ident.Key) (time.Duration, bool) { return e.body.host.transport.Age(to) }

func (e *env) Go(work, then func()) {
	e.background.Go(func() {
		defer (*MemberRun)(e).contain()
		work()
		e.Post(then)
	})
}

func (e *env) Changed() {
	if e.member != nil {
		e.changed = true
		e.body.publish(e.member.View(), e.member.Program(), (*MemberRun)(e))
		e.body.noteFurther(e.member.Further())
	}
}

func (e *env) Restart(err error) {
	if err == nil {
		err = errRestart
	} else if _, tooNew := errors.AsType[version.TooNew](err); tooNew {
		e.body.logger.Error("this host takes no part in the Body until it is upgraded", "reason", err)
	} else {
		e.body.logger.Warn("the member stopped and will restart", "error", err)
	}
	(*MemberRun)(e).end(err)
}

// receiver is a MemberRun as the transport sees it: a transport.Handler.
type receiver MemberRun

func (r *receiver) Up(c *transport.Channel) {
	r.worker.post((*MemberRun)(r), schedule.Event{Barrier: true, Call: func() {
		r.channels[c.Peer()] = c
		(*MemberRun)(r).reviewReach()
		r.member.PeerUp(c.Peer(), c.Nonce())
		(*MemberRun)(r).noteMember(c)
	}})
}

func (r *receiver) Down(c *transport.Channel) {
	r.worker.post((*MemberRun)(r), schedule.Event{Barrier: true, Call: func() {
		delete(r.channels, c.Peer())
		r.member.PeerDown(c.Peer(), c.Vouched())
		(*MemberRun)(r).reviewReach()
	}})
}

func (r *receiver) Receive(c *transport.Channel, message []byte, control bool) {
	r.worker.post((*MemberRun)(r), schedule.Event{From: c, Message: message, Urgent: control})
}

// now counts time spent suspended, unlike Go's own clock.
func now() time.Duration { return nonblock.Uptime() }

func (h *Host) wall() time.Time {
	if h.lab != nil {
		return time.Now().Add(time.Duration(h.lab.current.Load().ClockOffset))
	}
	return time.Now()
}

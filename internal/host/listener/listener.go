// Package listener speaks MQTT 3.1.1 and 5 to devices, on behalf of one Body's broker.
//
// It saves nothing, and knows nothing of sessions. It checks passwords and keep-alives, turns packets
// into events for the broker, and turns the broker's orders into packets. An order comes only once a majority has
// saved its cause, so nothing here can acknowledge too early. See journal/broker.md.
package listener

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/shield"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/descriptors"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/knock"
	"github.com/hearthnet/bodyline/internal/host/lobby"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
	"github.com/hearthnet/bodyline/internal/host/password"
)

// retryPause spaces the attempts at something that has failed for now.
const retryPause = 50 * time.Millisecond

// expectedDescriptors are enough for a large home whose devices all come to one host.
const expectedDescriptors = 2048

// Listener serves one Body's MQTT clients on one host.
type Listener struct {
	body      *host.Body
	strangers *lobby.Lobby
	guests    *lobby.Hall
	key       password.Key
	// quickened has a quick hash for each slow one that a client has just matched, and strengthening the users whose hash is about to be replaced.
	quickened, strengthening sync.Map
	certificates             certificates
	census                   census
	line                     line
	shelf                    shelf
	vigil                    *vigil
	intake                   *semaphore.Weighted

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	// mu is held while hub is replaced.
	mu  sync.Mutex
	hub atomic.Pointer[hub]
}

func newListener(b *host.Body, strangers *lobby.Lobby, guests *lobby.Hall) *Listener {
	l := &Listener{body: b, strangers: strangers, guests: guests, key: password.NewKey(), intake: newIntake(), vigil: newVigil(b.Loop())}
	l.line.last = map[caller]*place{}
	l.ctx, l.stop = context.WithCancel(context.Background())
	return l
}

func (l *Listener) accept(socket net.Listener, door hostdir.Door, knocker *knock.Door) {
	context.AfterFunc(l.ctx, func() { socket.Close() })
	go descriptors.Expect(expectedDescriptors)
	l.running.Go(func() {
		for crowd := make(turnstile, turnstilePlaces); ; {
			conn, err := nonblock.Listener{Listener: socket}.Accept()
			switch {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil: // such as a want of descriptors
				time.Sleep(retryPause)
			default:
				answered := crowd.enter()
				l.strangers.Enter(conn)
				place := l.line.join()
				l.running.Go(func() { l.serve(conn, door, knocker, place, answered) })
			}
		}
	})
}

func (l *Listener) serve(socket net.Conn, door hostdir.Door, knocker *knock.Door, place *place, answered func()) {
	defer place.leave()
	defer answered()
	defer l.guests.Leave(socket)
	defer socket.Close()
	defer context.AfterFunc(l.ctx, func() { socket.Close() })()
	if !l.serves() {
		l.strangers.Leave(socket)
		return
	}
	c := newConn(socket, l.body.Host().Unwatched)
	c.arrivals.ranAt = l.vigil.ranAt
	l.vigil.enter()
	defer l.vigil.leave()
	defer c.repeatReset(knocker)
	c.place, c.log, c.room = place, l.body.Logger().Error, &claim{intake: l.intake}
	c.reachable, c.giveUp = context.WithCancel(l.ctx)
	defer c.giveUp()
	defer l.shelf.release(c)
	l.census.enter(c, l.body.View().Settings.Address.Prefix())
	defer l.census.leave(c)
	var hello *brokerlink.Hello
	err := shield.Logged(c.log, func() (err error) { hello, err = l.greet(c, door); return err })
	if l.strangers.Leave(socket); err != nil {
		c.refuse(err)
		return
	}
	place.await()
	// The hub may turn out to be over, or another CONNECT of this client may pass this one. Neither is a reason to refuse it.
	for l.serves() && !l.abandoned(c) {
		h, err := l.currentHub()
		if err != nil {
			return
		}
		hello.Follows = h.entryBefore(c)
		if l.date(c, hello); !c.run(h, hello, answered) {
			return
		}
		if h.ctx.Err() != nil { // The broker may not have heard the count.
			l.shelf.unkept.Add(hello.Unkept)
		}
		answer, err := l.lookUp(c, hello.User)
		if err != nil {
			return
		}
		hello.Asked = answer.Index
	}
}

// currentHub waits for the Body's member to run.
func (l *Listener) currentHub() (*hub, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	h := l.hub.Load()
	for h == nil || h.ctx.Err() != nil {
		if h != nil {
			time.Sleep(retryPause) // The member that has ended may still be the current one.
		}
		run, err := l.body.Await(l.ctx)
		if err = errors.Join(err, l.ctx.Err()); err != nil {
			return nil, err
		}
		h = newHub(l.ctx, run, l.body.Loop())
		l.hub.Store(h)
		go l.endAtRemoval(h)
	}
	return h, nil
}

// stayKnown keeps a hub even without clients, so that the broker lists a possible loss if this host dies with hasty ones.
func (l *Listener) stayKnown() {
	for l.ctx.Err() == nil {
		next := l.body.Changed()
		if l.serves() {
			if h, err := l.currentHub(); err == nil {
				next = h.ctx.Done()
			}
		}
		select {
		case <-next:
		case <-l.ctx.Done():
		}
	}
}

func (l *Listener) close() {
	if h := l.hub.Load(); h != nil {
		h.leave()
	}
	l.stop()
	l.running.Wait()
}

// serves is false on a removed host and on a remote holder, whose clients would wait for the broker in vain.
func (l *Listener) serves() bool { return l.body.View().Owner(l.body.Host().Key()) != nil }

func (l *Listener) endAtRemoval(h *hub) {
	defer h.end()
	defer h.leave()
	for changed := l.body.Changed(); l.serves(); changed = l.body.Changed() {
		select {
		case <-changed:
		case <-h.ctx.Done():
			return
		}
	}
}

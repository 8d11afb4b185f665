// Package lobby bounds the connections of strangers, and those of known callers, so that
// neither can take the descriptors that the store and the members need.
package lobby

import (
	"container/list"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/host/descriptors"
)

// grace is how long a connection keeps its place, however many others want one.
const grace = time.Second

// Lobby holds the connections whose callers have yet to show who they are. It is safe for concurrent use.
type Lobby struct {
	places int
	// left wakes an Enter that waits.
	left chan struct{}

	mu      sync.Mutex
	byAge   list.List
	waiting map[net.Conn]*list.Element
}

type visitor struct {
	conn  net.Conn
	since time.Time
}

// New makes an empty Lobby.
func New() *Lobby {
	return &Lobby{places: descriptors.ForStrangers(), left: make(chan struct{}, 1), waiting: map[net.Conn]*list.Element{}}
}

// Enter gives a connection a place. If none comes free, it closes the oldest once that has had its grace.
func (l *Lobby) Enter(conn net.Conn) {
	for wait := l.tryEnter(conn); wait > 0; wait = l.tryEnter(conn) {
		select {
		case <-l.left:
		case <-time.After(wait):
		}
	}
}

func (l *Lobby) tryEnter(conn net.Conn) (wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) >= l.places {
		oldest := l.byAge.Front().Value.(visitor)
		if wait := grace - time.Since(oldest.since); wait > 0 {
			return wait
		}
		l.remove(oldest.conn)
		go bare(oldest.conn).Close()
	}
	l.waiting[conn] = l.byAge.PushBack(visitor{conn, time.Now()})
	return 0
}

// bare is the connection beneath TLS, whose own Close would wait for the caller to read.
func bare(conn net.Conn) net.Conn {
	if secure, ok := conn.(*tls.Conn); ok {
		return secure.NetConn()
	}
	return conn
}

// Leave gives up a connection's place, if it has one.
func (l *Lobby) Leave(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting[conn] == nil {
		return
	}
	l.remove(conn)
	select {
	case l.left <- struct{}{}:
	default:
	}
}

func (l *Lobby) remove(conn net.Conn) {
	l.byAge.Remove(l.waiting[conn])
	delete(l.waiting, conn)
}

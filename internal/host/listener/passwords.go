package listener

import (
	"net"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
	"github.com/hearthnet/bodyline/internal/host/password"
)

// knows reports whether a client has a user's password. An imported hash may be slow. The first client to match
// one has it replaced by a quick one, so that no failover or power cut has a thousand devices wait for theirs.
func (l *Listener) knows(c *conn, user *record.BrokerUser, secret []byte) bool {
	hash, err := password.Parse(user.Hash)
	if err != nil || !hash.Slow {
		return err == nil && hash.Matches(secret)
	}
	// A machine has one place in the queue for hashing, and each user name one place in that machine's queue.
	// So guesses delay another client by one hash each time round, however many there are.
	machine, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	defer hashing.take(turn{machine, user.Name})()
	if quick, known := l.quickened.Load(user.Hash); known {
		return quick.(*password.Hash).Matches(secret)
	}
	defer hashing.take(turn{machine: machine})()
	if matches, took := c.matchInTurn(hash, secret); !matches {
		select {
		case <-time.After(restAfterGuess * took):
		case <-l.ctx.Done():
		}
		return false
	}
	rehash := &record.BrokerUser{Name: user.Name, Stamp: user.Stamp, Hash: password.New(secret)}
	if quick, err := password.Parse(rehash.Hash); err == nil {
		l.quickened.Store(user.Hash, quick)
	}
	if run := l.body.Current(); run != nil {
		run.Do(func(m *body.Member) { // If this is lost, the first client at another host does the same.
			m.SubmitFor(nil, record.Command{BrokerAccess: &record.BrokerAccess{Rehash: rehash}}, func(record.Result, *body.Error) {})
		})
	}
	return true
}

// restAfterGuess has a machine's wrong passwords take at most a tenth of a core, which may be the host's only one.
const restAfterGuess = 9

// matchInTurn spends nothing on a client that has given up meanwhile.
func (c *conn) matchInTurn(hash *password.Hash, secret []byte) (matches bool, took time.Duration) {
	defer hashing.take(turn{})()
	if gone, _ := nonblock.HungUp(c.socket); gone && c.in.Buffered() == 0 {
		return false, 0
	}
	began := time.Now()
	matches = hash.Matches(secret)
	return matches, time.Since(began)
}

// hashing keeps the slow hashes of a whole process to one core, and to the memory of one.
var hashing = queues{byTurn: map[turn]*queue{}}

type turn struct{ machine, user string }

// queues lets those who want the same turn have it one at a time, in the order of their coming.
type queues struct {
	mu     sync.Mutex
	byTurn map[turn]*queue
}

type queue struct {
	front  chan struct{}
	length int
}

func (qs *queues) take(t turn) (leave func()) {
	qs.mu.Lock()
	q := qs.byTurn[t]
	if q == nil {
		q = &queue{front: make(chan struct{}, 1)}
		qs.byTurn[t] = q
	}
	q.length++
	qs.mu.Unlock()
	q.front <- struct{}{}
	return func() {
		<-q.front
		qs.mu.Lock()
		defer qs.mu.Unlock()
		if q.length--; q.length == 0 {
			delete(qs.byTurn, t)
		}
	}
}

// seatOf is the credential under which a user's connections count in the host's hall.
func seatOf(user string) ident.Hash { return ident.Sum([]byte("mqtt user " + user)) }

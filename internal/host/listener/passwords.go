package listener

import (
	"crypto/hmac"
	"net"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
	"github.com/hearthnet/bodyline/internal/host/password"
)

// knows reports whether a client has a user's password. This host's seal says so quickly, so that no failover
// has a thousand devices wait. Without a seal it checks the hash, and a match mends that.
func (l *Listener) knows(c *conn, user *record.BrokerUser, secret []byte) (known bool) {
	if quick := l.key.Open(user); quick == nil {
		known = l.matchesHash(c, user, secret)
	} else if known = hmac.Equal(quick, password.Quick(user, secret)); known && !password.ReadersIn(l.body.View()).Have(user) {
		l.rehash(user, "", quick)
	}
	if known && !password.IsOwn(user.Hash) {
		l.strengthen(user, secret)
	}
	return known
}

func (l *Listener) matchesHash(c *conn, user *record.BrokerUser, secret []byte) bool {
	hash, err := password.Parse(user.Hash)
	if err != nil || !hash.Slow {
		return err == nil && hash.Matches(secret)
	}
	// A machine has one place in the queue for hashing, and each user name one place in that machine's queue.
	// So guesses delay another client by one hash each time round, however many there are.
	machine, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	defer hashing.take(turn{machine, user.Name})()
	if matches, proved := l.recall(user, secret); proved {
		return matches
	}
	defer hashing.take(turn{machine: machine})()
	matches, took := l.matchInTurn(c, user, hash, secret)
	if !matches {
		l.rest(restAfterGuess * took)
	}
	return matches
}

// recall checks a password against one that another client has proved since this one looked its user up.
func (l *Listener) recall(user *record.BrokerUser, secret []byte) (matches, proved bool) {
	quick, proved := l.quickened.Load(stamped(user))
	return proved && hmac.Equal(quick.([]byte), password.Quick(user, secret)), proved
}

// restAfterGuess has a machine's wrong passwords take at most a tenth of a core, which may be the host's only one.
const restAfterGuess = 9

// matchInTurn spends nothing on a client that has given up meanwhile.
func (l *Listener) matchInTurn(c *conn, user *record.BrokerUser, hash *password.Hash, secret []byte) (matches bool, took time.Duration) {
	defer hashing.take(turn{})()
	if matches, proved := l.recall(user, secret); proved {
		return matches, 0
	}
	if gone, _ := nonblock.HungUp(c.socket); gone && c.remains == nil && c.in.Buffered() == 0 {
		return false, 0
	}
	began := time.Now()
	if matches = hash.Matches(secret); matches {
		quick := password.Quick(user, secret)
		l.quickened.Store(stamped(user), quick)
		time.AfterFunc(time.Minute, func() { l.quickened.Delete(stamped(user)) }) // By then it has its seals, or needs another try.
		l.rehash(user, "", quick)
	}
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

package ledger

import (
	"encoding/json"
	"fmt"
	"math"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// brokerBytes is the size of the MQTT broker's keys.
type brokerBytes struct {
	State int64 `json:"state,omitempty"`
	Users int64 `json:"users,omitempty"`
}

func brokerFolder(table record.BrokerTable) folder { return folder{brokerKeys, uint64(table)} }

func (f folder) isWrittenOnce() bool {
	return f.kind == brokerKeys && record.BrokerTable(f.id).IsWrittenOnce()
}

func (l savedShelf) WriteBroker(step record.BrokerStep) {
	l.broker.State = step.Stored
	step.EachWrite(func(table record.BrokerTable, key, value []byte) {
		f := brokerFolder(table)
		if len(value) == 0 {
			defer l.fresh.dropIfAlone(l.fresh.changed(f)[string(key)])
		}
		l.keys.put(f, key, value)
	})
}

func (l savedShelf) PutBrokerUser(name string, user *record.BrokerUser) {
	var text []byte
	if user != nil {
		text = wire.MustJSON(user)
	}
	l.broker.Users += int64(len(text) - len(l.BrokerValue(record.BrokerUsers, []byte(name))))
	l.keys.put(brokerFolder(record.BrokerUsers), []byte(name), text)
}

const certificateKey = "tls"

func (l savedShelf) PutBrokerCertificate(pem []byte) {
	l.keys.put(brokerFolder(record.BrokerCertificates), []byte(certificateKey), pem)
}

// BrokerCertificate returns the certificate of the broker's listeners with its private key, or nil.
func (l *Ledger) BrokerCertificate() []byte {
	return l.BrokerValue(record.BrokerCertificates, []byte(certificateKey))
}

// The broker keeps its own writes until they are saved, and heeds only users that are.
func (unsavedShelf) WriteBroker(record.BrokerStep)            {}
func (unsavedShelf) PutBrokerUser(string, *record.BrokerUser) {}
func (unsavedShelf) PutBrokerCertificate([]byte)              {}
func (unsavedShelf) BrokerUser(string) *record.BrokerUser     { return nil }
func (unsavedShelf) BrokerUsers() []record.BrokerUser         { return nil }
func (unsavedShelf) BrokerCertificate() []byte                { return nil }

// HasBrokerState reports whether the broker has stored anything, and so may have timers.
func (l *Ledger) HasBrokerState() bool { return l.broker.State > 0 }

// BrokerBytes is the size of the broker's sessions, queues and retained messages.
func (l *Ledger) BrokerBytes() int64 { return l.broker.State }

// BrokerValue returns one of the broker's values, which must not be modified, or nil.
func (l *Ledger) BrokerValue(table record.BrokerTable, key []byte) []byte {
	if value := l.fresh.changed(brokerFolder(table))[string(key)]; len(value) >= mostBlockBytes { // It has its block to itself.
		return value
	}
	return l.get(brokerFolder(table), key)
}

// BrokerPage returns one page of one of the broker's tables, from a key on, and reports whether more may follow.
func (l *Ledger) BrokerPage(table record.BrokerTable, from []byte, n, maxBytes int) (pairs []Pair, more bool) {
	if n < math.MaxInt {
		l.fresh.sortFolder(brokerFolder(table))
		l.flushing.sortFolder(brokerFolder(table))
	}
	return l.page(brokerFolder(table), from, n, maxBytes)
}

// BrokerUser returns the user with a name, or nil.
func (l *Ledger) BrokerUser(name string) (user *record.BrokerUser) {
	l.getJSON(brokerFolder(record.BrokerUsers), []byte(name), &user)
	return user
}

// BrokerUsers returns all users, in order of name.
func (l *Ledger) BrokerUsers() []record.BrokerUser {
	pairs := l.all(brokerFolder(record.BrokerUsers))
	users := make([]record.BrokerUser, len(pairs))
	for i, pair := range pairs {
		if err := json.Unmarshal(pair.Value, &users[i]); err != nil {
			l.fail(fmt.Errorf("%w: a user of the broker: %w", disk.ErrDamaged, err))
		}
	}
	return users
}

package listener

import (
	"bytes"
	"maps"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/password"
)

// tendSeals tells the Body this host's key, and passes on what this host can open whenever the hosts that serve MQTT change.
// Devices stay connected for months, and a new host must have its seals before they all come to it.
func (l *Listener) tendSeals() {
	var tended password.Readers
	for l.ctx.Err() == nil {
		changed, v := l.body.Changed(), l.body.View()
		var err error
		switch self, readers := v.Owner(l.body.Host().Key()), password.ReadersIn(v); {
		case self == nil:
		case !bytes.Equal(self.MQTTKey, l.key.Public()):
			_, err = access.Submit(l.ctx, l.body, record.Command{Update: &record.Update{Name: self.Name, MQTTKey: l.key.Public()}})
		case !maps.Equal(readers, tended):
			if err = l.reseal(readers); err == nil {
				tended = readers
			}
		}
		if err != nil {
			l.rest(time.Second)
			continue
		}
		select {
		case <-changed:
		case <-l.ctx.Done():
		}
	}
}

func (l *Listener) reseal(readers password.Readers) error {
	answer, err := access.Ask(l.ctx, l.body, body.Question{Current: true, BrokerUsers: true})
	var change record.BrokerAccess
	for _, user := range answer.BrokerUsers {
		if readers.Have(&user) {
			continue
		}
		if quick := l.key.Open(&user); quick != nil {
			change.Rehash = append(change.Rehash, record.BrokerUser{Name: user.Name, Stamp: user.Stamp, Seals: readers.Seal(&user, quick)})
		} else if readers.Lost(&user) { // Before version 6, a host's disk had the key to its seals.
			change.Rehash = append(change.Rehash, record.BrokerUser{Name: user.Name, Stamp: user.Stamp})
		}
	}
	if len(change.Rehash) > 0 {
		_, err = access.Submit(l.ctx, l.body, record.Command{BrokerAccess: &change})
	}
	return err
}

// rehash gives a user its seals, and another hash unless that is empty. If this is lost, a later login does the same.
func (l *Listener) rehash(user *record.BrokerUser, hash string, quick []byte) {
	changed := record.BrokerUser{Name: user.Name, Stamp: user.Stamp, Hash: hash, Seals: password.ReadersIn(l.body.View()).Seal(user, quick)}
	if run := l.body.Current(); run != nil {
		run.Do(func(m *body.Member) {
			m.SubmitFor(nil, record.Command{BrokerAccess: &record.BrokerAccess{Rehash: []record.BrokerUser{changed}}}, func(record.Result, *body.Error) {})
		})
	}
}

// strengthen replaces an imported hash by the Body's own. No client waits for that, and it takes as little of a core as guesses may.
func (l *Listener) strengthen(user *record.BrokerUser, secret []byte) {
	if _, begun := l.strengthening.LoadOrStore(stamped(user), true); begun {
		return
	}
	secret = bytes.Clone(secret)
	l.running.Go(func() {
		defer l.strengthening.Delete(stamped(user))
		defer hashing.take(turn{machine: "this host"})()
		if l.ctx.Err() != nil {
			return
		}
		leave, began := hashing.take(turn{}), time.Now()
		hash := password.New(secret)
		leave()
		l.rehash(user, hash, password.Quick(user, secret))
		l.rest(restAfterGuess * time.Since(began))
	})
}

// stamped names one password of one user.
func stamped(user *record.BrokerUser) [2]string { return [2]string{user.Name, string(user.Stamp)} }

func (l *Listener) rest(d time.Duration) {
	select {
	case <-time.After(d):
	case <-l.ctx.Done():
	}
}

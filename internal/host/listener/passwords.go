package listener

import (
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha512"
	"crypto/subtle"
	"slices"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// iterations is a compromise: after a failover, one small board must check the password of every user in the home at once.
const iterations = 10_000

// NewUser returns a user whose password is salted and hashed.
func NewUser(name, password string) (*record.BrokerUser, error) {
	user := &record.BrokerUser{Name: name, Salt: []byte(rand.Text()), Iterations: iterations}
	var err error
	user.Hash, err = hash(user, password)
	return user, err
}

func hash(user *record.BrokerUser, password string) ([]byte, error) {
	return pbkdf2.Key(sha512.New, password, user.Salt, user.Iterations, sha512.Size)
}

// passwords checks passwords, and remembers a quick digest of each user's, since many devices may share one.
type passwords struct {
	proven sync.Map
	// hashing keeps wrong guesses to one core.
	hashing sync.Mutex
}

func (p *passwords) match(user *record.BrokerUser, password []byte) bool {
	digest := ident.Sum(slices.Concat(user.Hash, password))
	isProven := func() bool {
		known, _ := p.proven.Load(user.Name)
		return known == digest
	}
	if isProven() {
		return true
	}
	p.hashing.Lock()
	defer p.hashing.Unlock()
	if isProven() {
		return true
	}
	if sum, err := hash(user, string(password)); err != nil || subtle.ConstantTimeCompare(sum, user.Hash) != 1 {
		return false
	}
	p.proven.Store(user.Name, digest)
	return true
}

// seatOf is the credential under which a user's connections count in the host's hall.
func seatOf(user string) ident.Hash { return ident.Sum([]byte("mqtt user " + user)) }

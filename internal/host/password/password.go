// Package password makes and checks the hashes of MQTT passwords, in the forms that Mosquitto's files have.
//
// The hash that holders and backups have is slow to guess. A quick one lies beside it in seals, each of
// which only one host that serves MQTT can open, and only until it stops. See journal/broker-passwords.md.
package password

import (
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha512"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/crypto/argon2"
)

// quickRounds is the work of a Quick hash. After a failover, one small board must check a thousand within a second.
const quickRounds = 128

// The most work that a hash may ask for, since any stranger can have it done.
const maxRounds, maxArgonPasses, maxArgonKiB = 1_000_000, 16, 64 << 10

var errMalformed = errors.New("the hash is damaged or cut short")

// Hash is a salted hash of a password.
type Hash struct {
	salt, sum []byte
	// encoding is that of the sum in the hash's text.
	encoding *base64.Encoding
	derive   func(password []byte) []byte
	// Slow is set if checking it takes longer than Quick.
	Slow bool
}

// The Body's own hashes are Argon2id, with the work that OWASP recommends.
const ownKiB, ownPasses = 19 << 10, 2

var ownPrefix = fmt.Sprintf("$argon2id$v=19$m=%d,t=%d,p=1$", ownKiB, ownPasses)

// New salts and hashes a password.
func New(password []byte) string {
	salt, text := make([]byte, 16), base64.RawStdEncoding.EncodeToString
	rand.Read(salt)
	return ownPrefix + text(salt) + "$" + text(argon2id(password, salt, ownPasses, ownKiB, 1, 32))
}

// argon2id frees its memory at once. Left to the collector's pace, a run of hashes would take a small host past 128 MiB.
func argon2id(password, salt []byte, passes, kib uint32, lanes uint8, bytes uint32) []byte {
	defer debug.FreeOSMemory()
	return argon2.IDKey(password, salt, passes, kib, lanes, bytes)
}

// IsOwn reports whether a hash is of the kind that New makes.
func IsOwn(hash string) bool { return strings.HasPrefix(hash, ownPrefix) }

// wrappedPrefix begins an imported hash whose sum has been replaced by the Body's own hash of that sum.
const wrappedPrefix = "$wrapped"

// WrappedSince is the first version whose hosts can check a wrapped hash.
const WrappedSince = 7

// IsWrapped reports whether a hash is of the kind that Wrap makes.
func IsWrapped(hash string) bool { return strings.HasPrefix(hash, wrappedPrefix+"$") }

// NeedsWrapping reports whether a hash may be quicker to guess than the Body's own.
func NeedsWrapping(hash string) bool { return hash != "" && !IsOwn(hash) && !IsWrapped(hash) }

// Wrap makes a hash as slow to guess as the Body's own, without knowing its password. One hash always gives the same result.
func Wrap(hash string) (string, error) {
	if !NeedsWrapping(hash) {
		return hash, nil
	}
	inner, err := Parse(hash)
	if err != nil {
		return "", err
	}
	return wrappedPrefix + hash[:strings.LastIndex(hash, "$")+1] + inner.encoding.EncodeToString(inner.wrap(inner.sum)), nil
}

func (h *Hash) wrap(sum []byte) []byte {
	return argon2id(sum, h.salt, ownPasses, ownKiB, 1, uint32(len(sum)))
}

func stretch(password, salt []byte, rounds int) []byte {
	sum, _ := pbkdf2.Key(sha512.New, string(password), salt, rounds, sha512.Size) // If it fails, the sum matches nothing.
	return sum
}

// Matches reports whether this is the hash of a password.
func (h *Hash) Matches(password []byte) bool {
	return subtle.ConstantTimeCompare(h.derive(password), h.sum) == 1
}

// Parse reads a hash: SHA-512 as Mosquitto 1 writes it, PBKDF2 as Mosquitto 2 does, Argon2id, or one of those wrapped.
func Parse(text string) (*Hash, error) {
	hash, err := parseBare(strings.TrimPrefix(text, wrappedPrefix))
	if err == nil && IsWrapped(text) {
		inner := hash.derive
		hash.Slow, hash.derive = true, func(password []byte) []byte { return hash.wrap(inner(password)) }
	}
	return hash, err
}

func parseBare(text string) (*Hash, error) {
	switch fields := strings.Split(text, "$"); {
	case len(fields) < 3 || fields[0] != "":
		return nil, errors.New("the password is not hashed; `mosquitto_passwd -U` hashes a file of plain ones")
	case fields[1] == "6":
		return parseSHA512(fields[2:])
	case fields[1] == "7":
		return parsePBKDF2(fields[2:])
	case fields[1] == "argon2id":
		return parseArgon(fields[2:])
	}
	return nil, errors.New("the hash is of no kind that Mosquitto writes")
}

// saltAndSum decodes the last two fields of a hash.
func saltAndSum(fields []string, encoding *base64.Encoding, leastBytes int) (salt, sum []byte, err error) {
	if len(fields) != 2 {
		return nil, nil, errMalformed
	}
	salt, saltErr := encoding.DecodeString(fields[0])
	sum, err = encoding.DecodeString(fields[1])
	if saltErr != nil || err != nil || len(salt) < 8 || len(salt) > 64 || len(sum) < leastBytes || len(sum) > sha512.Size {
		return nil, nil, errMalformed
	}
	return salt, sum, nil
}

func parseSHA512(fields []string) (*Hash, error) {
	salt, sum, err := saltAndSum(fields, base64.StdEncoding, sha512.Size)
	if err != nil {
		return nil, err
	}
	return &Hash{salt: salt, sum: sum, encoding: base64.StdEncoding, derive: func(password []byte) []byte {
		sum := sha512.Sum512(slices.Concat(password, salt))
		return sum[:]
	}}, nil
}

func parsePBKDF2(fields []string) (*Hash, error) {
	salt, sum, err := saltAndSum(fields[1:], base64.StdEncoding, sha512.Size)
	rounds, _ := strconv.Atoi(fields[0])
	switch {
	case err != nil || rounds < 1:
		return nil, errMalformed
	case rounds > maxRounds:
		return nil, fmt.Errorf("the hash has over %d iterations", maxRounds)
	}
	return &Hash{salt: salt, sum: sum, encoding: base64.StdEncoding, Slow: rounds > quickRounds, derive: func(password []byte) []byte {
		return stretch(password, salt, rounds)
	}}, nil
}

func parseArgon(fields []string) (*Hash, error) {
	if len(fields) < 2 || fields[0] != "v=19" {
		return nil, errMalformed
	}
	var memory, passes uint32
	var lanes uint8
	_, scanErr := fmt.Sscanf(fields[1], "m=%d,t=%d,p=%d", &memory, &passes, &lanes)
	salt, sum, err := saltAndSum(fields[2:], base64.RawStdEncoding, 16)
	switch {
	case scanErr != nil || err != nil || passes == 0 || lanes == 0:
		return nil, errMalformed
	case memory > maxArgonKiB || passes > maxArgonPasses:
		return nil, fmt.Errorf("the hash needs over %d MiB or %d passes", maxArgonKiB>>10, maxArgonPasses)
	}
	return &Hash{salt: salt, sum: sum, encoding: base64.RawStdEncoding, Slow: true, derive: func(password []byte) []byte {
		return argon2id(password, salt, passes, memory, lanes, uint32(len(sum)))
	}}, nil
}

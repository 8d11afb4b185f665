package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// twinMemory is longer than any pause between a refused process's dials.
const twinMemory = 15 * time.Second

var (
	errClone   = errors.New("another running process has the same key")
	errSpurned = errors.New("it talks to another running host that has this one's key")
)

// Twin says that two running processes have one key.
type Twin struct {
	// Key is the one that they share, and Witness that of the host that both have called. Either may be this host's.
	Key, Witness ident.Key
	// First and Second are their IP addresses. Only the witness knows them.
	First, Second string
}

// ranBeside notes that another process has the peer's key, and reports whether the peer has run since that was first seen.
// Hearing from it is not enough, since a dead process's last bytes can take seconds to come.
func (s *session) ranBeside() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rivalledAt = cmp.Or(s.rivalledAt, now())
	return s.ranAt > s.rivalledAt
}

func (t *Transport) noteTwin(twin Twin) {
	t.twinsMu.Lock()
	defer t.twinsMu.Unlock()
	maps.DeleteFunc(t.twins, func(_ Twin, at time.Duration) bool { return now()-at > twinMemory })
	t.twins[twin] = now()
}

// Twins lists the keys that two processes keep using, in no particular order. Unlike Links it is cheap.
func (t *Transport) Twins() (twins []Twin) {
	t.twinsMu.Lock()
	defer t.twinsMu.Unlock()
	for twin, at := range t.twins {
		if now()-at <= twinMemory {
			twins = append(twins, twin)
		}
	}
	return twins
}

// spurn tells a clone why it gets no session. It would otherwise take the Body for lost.
func (t *Transport) spurn(ctx context.Context, original *session, socket *socket, conn *tls.Conn) {
	t.config.Logger.Warn("refused a clone of a running peer", "peer", original.peer.Short(), "from", socket.RemoteAddr())
	t.noteTwin(Twin{Key: original.peer, Witness: t.config.Key, First: cmp.Or(original.socket.remoteIP(), "a relay"), Second: cmp.Or(socket.remoteIP(), "a relay")})
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	_, _ = conn.Write([]byte{frameSpurn}) // the socket is corked
	if _, err := socket.flush(Wire.Write); err == nil {
		_, _ = io.Copy(io.Discard, conn) // to hang up first could lose the frame
	}
}

package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

const (
	// twinMemory is longer than any pause between a refused process's dials.
	twinMemory = 15 * time.Second
	// twinProof is how long refusals must go on. A host that has restarted may be refused for its own last packets.
	twinProof = time.Second
)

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

// spell is when a Twin was first and last noticed.
type spell struct{ first, last time.Duration }

func (t *Transport) noteTwin(twin Twin) {
	t.twinsMu.Lock()
	defer t.twinsMu.Unlock()
	maps.DeleteFunc(t.twins, func(_ Twin, s spell) bool { return now()-s.last > twinMemory })
	s, known := t.twins[twin]
	if s.last = now(); !known {
		s.first = s.last
	}
	t.twins[twin] = s
}

// Twins lists the keys that two processes keep using, in no particular order. Unlike Links it is cheap.
func (t *Transport) Twins() (twins []Twin) {
	t.twinsMu.Lock()
	defer t.twinsMu.Unlock()
	for twin, s := range t.twins {
		if s.last-s.first >= twinProof && now()-s.last <= twinMemory {
			twins = append(twins, twin)
		}
	}
	return twins
}

// spurn tells a clone why it gets no session. It would otherwise take the Body for lost.
func (t *Transport) spurn(ctx context.Context, original *session, socket *socket, conn *tls.Conn) {
	t.config.Logger.Warn("refused a clone of a running peer", "peer", original.peer.Short(), "from", socket.RemoteAddr())
	t.noteTwin(Twin{Key: original.peer, Witness: t.config.Key, First: original.socket.remoteIP(), Second: socket.remoteIP()})
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	_, _ = conn.Write([]byte{frameSpurn}) // the socket is corked
	if _, err := socket.flush(Wire.Write); err == nil {
		_, _ = io.Copy(io.Discard, conn) // to hang up first could lose the frame
	}
}

package lobby

import (
	"net"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/descriptors"
)

// Hall bounds the connections whose callers are known. A Body may have no more than are still free,
// and a credential no more than its Body may still take, so neither shuts out the others.
// It is safe for concurrent use.
type Hall struct {
	mu     sync.Mutex
	seats  int
	seated map[net.Conn]guest
	// taken counts for each guest, and under no credential for each Body.
	taken map[guest]int
}

type guest struct {
	body       ident.Body
	credential ident.Hash
}

// NewHall makes an empty Hall.
func NewHall() *Hall {
	return &Hall{seats: descriptors.ForCallers(), seated: map[net.Conn]guest{}, taken: map[guest]int{}}
}

// Seat reports whether a connection has a seat, which it keeps until Leave.
func (h *Hall) Seat(conn net.Conn, body ident.Body, credential ident.Hash) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, has := h.seated[conn]; has {
		return true
	}
	g := guest{body, credential}
	if room := h.seats - len(h.seated) - h.taken[guest{body: body}]; h.taken[g] >= room {
		return false
	}
	h.seated[conn] = g
	h.count(g, 1)
	return true
}

// Leave frees a connection's seat, if it has one.
func (h *Hall) Leave(conn net.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if g, has := h.seated[conn]; has {
		delete(h.seated, conn)
		h.count(g, -1)
	}
}

func (h *Hall) count(g guest, change int) {
	for _, key := range [...]guest{g, {body: g.body}} {
		if h.taken[key] += change; h.taken[key] == 0 {
			delete(h.taken, key)
		}
	}
}

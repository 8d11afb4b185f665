package transport

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// Age returns how long there has been a session with another host, for the sake of any Body, and reports whether there is one.
func (t *Transport) Age(key ident.Key) (age time.Duration, connected bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peers[key]; p != nil && p.session != nil {
		return now() - p.session.began, true
	}
	return 0, false
}

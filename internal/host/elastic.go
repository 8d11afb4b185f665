package host

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/elastic"
)

// Allow binds only on a host with many busy Bodies. Elsewhere a drain has nobody to spare.
func (e *env) Allow(claim *elastic.Claim) (bytes int, wait time.Duration) {
	h, at := e.body.host, now()
	h.waves.Lock()
	defer h.waves.Unlock()
	if !h.waves.Shared(at) {
		return claim.Unbounded()
	}
	return h.waves.elastic.Allow(claim, at)
}

package store

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// cacheSize fills only as blocks are read. Pebble charges its memtables to the cache, and each
	// large write until it is flushed, so it must be well above those or a busy store has none.
	cacheSize = 32 << 20
	// sweptCacheSize is what is left of it while nearly all reading is in long scans.
	sweptCacheSize = 4 << 20
	// seekBytes is about what finding one key reads.
	seekBytes = 8 << 10
)

// blockCache is Pebble's cache, which is large only while keys are looked up. A backlog that drains, a
// snapshot and a backup read each block once, and Pebble has no way to read past its cache. So their
// blocks would fill it, and hold memory that no read will use. See journal/backlog-memory.md.
type blockCache struct {
	*pebble.Cache
	// swept is how far the bytes that were scanned exceed seekBytes for each read, from 0 to sweptCacheSize.
	swept atomic.Int64

	mu sync.Mutex
	// restore is set while the cache is small.
	restore func()
}

// sought counts a lookup, or the start of a scan.
func (c *blockCache) sought() { c.scanned(-seekBytes) }

// scanned counts bytes that were read in order.
func (c *blockCache) scanned(bytes int) {
	if swept := c.swept.Load(); bytes < 0 && swept == 0 || bytes > 0 && swept == sweptCacheSize {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	swept := min(max(c.swept.Load()+int64(bytes), 0), sweptCacheSize)
	switch c.swept.Store(swept); {
	case swept == sweptCacheSize && c.restore == nil:
		c.restore = c.Reserve(cacheSize - sweptCacheSize)
	case swept == 0 && c.restore != nil:
		c.restore()
		c.restore = nil
	}
}

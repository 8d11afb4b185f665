package host

import "sync"

// promises is what a host's replicas have yet to fetch, so that those which return together do not each count on the same free bytes.
type promises struct {
	mu      sync.Mutex
	byShare map[uint64]int64
	total   int64
}

// set replaces the promise to one share of the store, and returns the sum of the others.
func (p *promises) set(share uint64, bytes int64) (others int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byShare == nil {
		p.byShare = map[uint64]int64{}
	}
	others = p.total - p.byShare[share]
	if p.byShare[share], p.total = bytes, others+bytes; bytes == 0 {
		delete(p.byShare, share)
	}
	return others
}

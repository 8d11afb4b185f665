package client

import "time"

const (
	// maxGap is the longest that a client chooses to rest between its writes. A host may ask for more.
	maxGap = 10 * time.Millisecond
	// gapsPerSave writes are under way at once, so waiting adds only that share to the latency.
	gapsPerSave = 4
)

// pace gathers a stream of values into waves. Each write sets off a trip through every host and a
// sync on every holder, which cost the same for one value as for a hundred. Gathering once, here,
// adds less delay than gathering at each hop. A value sent alone never waits.
type pace struct {
	// saveTime is a smoothed time from a write to its receipt, sampled on the batch named probe.
	saveTime time.Duration
	probe    uint64
	probedAt time.Time
}

// wrote notes a write that took the batches in flight from before to after, the last one with the
// given id. It returns how long to rest, which is at least minGap if at all.
func (p *pace) wrote(before, after int, lastID uint64, minGap time.Duration) time.Duration {
	if after == before {
		return 0
	}
	if p.probe == 0 {
		p.probe, p.probedAt = lastID, time.Now()
	}
	if after == 1 {
		return 0
	}
	return max(min(p.saveTime/gapsPerSave, maxGap), minGap)
}

// answered notes the receipt of a batch.
func (p *pace) answered(id uint64) {
	if p.probe != 0 && id >= p.probe {
		p.saveTime += (min(time.Since(p.probedAt), 2*gapsPerSave*maxGap) - p.saveTime) / 8
		p.probe = 0
	}
}

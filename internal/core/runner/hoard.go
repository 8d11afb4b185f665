package runner

import (
	"sync/atomic"
	"unsafe"

	"github.com/hearthnet/bodyline/internal/core/credit"
)

// What errands make waits in memory until the loop has room for it, and one value can send every unit on one. So
// the heavy results of a Runner share a bound. A call that ends past it is dropped, and made again when there is room.

const (
	hoardBytes, leastHoardBytes = 64 << 20, 8 << 20
	// On a small host, one long expression may run for each placeBytes of that room.
	placeBytes = 16 << 20
	// An errand's first lightBytes are free, so that small values do not wait for large ones.
	lightBytes = 128 << 10
)

// hoard is the bytes that errands have been granted.
type hoard struct {
	atomic.Int64
	// share is the Body's credit.Memory on this host.
	share atomic.Int64
}

// SetShare scales the room for heavy results to the Body's share of its host's memory.
func (r *Runner) SetShare(share credit.Memory) { r.hoard.share.Store(int64(share)) }

func (h *hoard) room() int64 {
	return int64(max(credit.Memory(h.share.Load()).Of(hoardBytes), leastHoardBytes))
}

func (h *hoard) hasRoom() bool { return h.Load() < h.room() }

// hasPlace reports whether a long expression may start beside so many. With a whole share, only the cores bound them.
func (h *hoard) hasPlace(building int64) bool {
	return h.room() == hoardBytes || building < h.room()/placeBytes
}

// weigh returns about how much memory a call's acts take.
func weigh(acts []act, bytes int) int64 {
	weight := int64(bytes) + int64(len(acts))*int64(unsafe.Sizeof(act{}))
	for i := range acts {
		weight += int64(acts[i].value.CountItems()) * int64(unsafe.Sizeof(acts[i].value))
	}
	return weight
}

// admit reports whether the errand may keep another result.
func (e *errand) admit(weight int64) bool {
	h := &e.unit.runner.hoard
	e.lastWeight = weight
	if total := e.weight + weight; total > max(lightBytes, e.granted) {
		if !h.hasRoom() && (e.granted == 0 || len(e.results) > 0) {
			return false
		}
		e.grant(total)
	}
	e.weight += weight
	return true
}

// grant sets the errand's share. One whose results wait for anything but their turn to be saved must have
// none, or it would hold up the others for as long.
func (e *errand) grant(bytes int64) {
	e.unit.runner.hoard.Add(bytes - e.granted)
	e.granted = bytes
}

package runner

import (
	"sync/atomic"
	"unsafe"
)

// What errands make waits in memory until the loop has room for it, and one value can send every unit on one. So
// the heavy results of a Runner share a bound. A call that ends past it is dropped, and made again when there is room.

const (
	hoardBytes = 64 << 20
	// An errand's first lightBytes are free, so that small values do not wait for large ones.
	lightBytes = 128 << 10
)

// hoard is the bytes that errands have been granted.
type hoard struct{ atomic.Int64 }

func (h *hoard) hasRoom() bool { return h.Load() < hoardBytes }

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

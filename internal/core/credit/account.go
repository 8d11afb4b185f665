package credit

import "sync/atomic"

// Account is the memory that a host has for what its Bodies cannot leave on disk, which is their timers.
type Account struct {
	// Bytes must not change once it is in use.
	Bytes int64
	drawn atomic.Int64
}

// Draw is what one Body holds of an Account. One goroutine uses it at a time.
type Draw struct {
	From *Account
	held int64
}

// Hold records that the Body has so many bytes, and returns the most that it may have. As on a disk, that is
// diskShare times what would then be left, so the largest Body meets its bound while the others have room.
func (d *Draw) Hold(bytes int64) (most int64) {
	if bytes != d.held {
		d.From.drawn.Add(bytes - d.held)
		d.held = bytes
	}
	others := d.From.drawn.Load() - bytes
	return max((d.From.Bytes-others)/(diskShare+1)*diskShare, 0)
}

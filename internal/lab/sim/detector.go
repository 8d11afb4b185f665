package sim

import "time"

// detector stands in for the transport's. Sessions use nothing of it but these methods, and send no heartbeats of their own.
type detector struct {
	// heard is when the last sign of life set out, and tolerance the silence that ends the session.
	heard, tolerance time.Duration
	// doubted is when the member last passed on another's doubt of the peer.
	doubted time.Duration
}

func (w *world) newDetector() detector {
	d := detector{heard: w.now, tolerance: pick(&w.timeline, w.between(300*ms, 500*ms), w.between(300*ms, 500*ms), w.between(300*ms, 2000*ms))}
	if w.patient {
		d.tolerance = 2 * time.Second
	}
	return d
}

func (d *detector) hear(now time.Duration)  { d.heard = now }
func (d *detector) doubt(now time.Duration) { d.doubted = now }

// givesUp reports whether the peer has been silent for too long. Its last sign took span to arrive.
func (d *detector) givesUp(now, span time.Duration) bool {
	silence := now - d.heard - span
	return silence > d.tolerance || d.doubted > d.heard && silence > 300*ms
}

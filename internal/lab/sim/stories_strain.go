package sim

import "time"

// strainedHosts has every host short of time. The Body must refuse some values, recover from a
// loss meanwhile, and take everything again afterwards.
func (w *world) strainedHosts() {
	queue := func(wait time.Duration) {
		for _, m := range w.machines {
			m.queueing = wait
		}
	}
	queue(250 * ms)
	w.await("refusals", settleLimit, func() bool { return w.shed > 20 })
	w.outlast(w.kill(w.victim()))
	queue(0)
	w.wait(2 * time.Second)
	shed := w.shed
	if w.wait(3 * time.Second); w.shed > shed {
		w.fail("%d sends were refused for a strain that had ended", w.shed-shed)
	}
}

package runner

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// A wave changes nothing outside its chain until it is delivered, so a busy round takes those of
// several chains at once. They are delivered in order, and the step does not depend on who took which.

const (
	// Waves of fewer than spreadValues together are not worth waking a thread for.
	spreadValues = 2048
	// More than maxHands gain little beside the rest of the loop's work.
	maxHands = 6
	// A round spreads up to maxWaves, which share spreadSteps and half of its room. The rest is for ordinary turns.
	maxWaves, spreadSteps = 64, 16 * turnSteps
)

type spread struct {
	// fed is about how many values have waited since the last look for waves to spread.
	fed int
	// These are empty unless the last round was spread.
	waves []*fedWave
	hands []*hand
}

// fedWave is a wave from one inlet of a head.
type fedWave struct {
	wave
	inlet *inlet
	count uint64
}

// hand is the memory of one goroutine that takes waves.
type hand struct {
	machine vm.Machine
	arena   value.Arena
}

// spreadChains gives turns to the heads that have fed values, if there are enough, and returns
// those that need no other in this round.
func (r *Runner) spreadChains() (rested []*unit) {
	heads, total := r.fedHeads()
	if len(heads) < 2 || total < uint64(cmp.Or(r.SpreadValues, spreadValues)) || !r.hasRoom() {
		r.waves, r.hands = nil, nil
		return nil
	}
	for len(r.waves) < len(heads) {
		r.waves = append(r.waves, new(fedWave))
	}
	waves := r.waves[:len(heads)]
	for i, next := range heads {
		w, in := waves[i], next.inlet
		w.inlet, w.count = in, in.available()
		part := func(whole int) int { return int(1 + uint64(whole)*w.count/total) }
		w.begin(in.unit.chain, in.window.after(in.cursor), in.origins(next.limit), min(turnSteps, part(spreadSteps)), part(r.room()/2))
		w.apart = true
	}
	r.takeAtOnce(slices.SortedStableFunc(slices.Values(waves), func(a, b *fedWave) int { return cmp.Compare(b.count, a.count) }))
	for _, w := range waves {
		in, u := w.inlet, w.inlet.unit
		w.charge()
		w.deliver()
		in.cursor += uint64(w.done)
		if u.took(in, w.done); !w.refused && (len(u.waiting) == 0 || u.waiting[0] == in) {
			r.lull(u)
			rested = append(rested, u)
		}
	}
	r.keepTime()
	return rested
}

func (r *Runner) fedHeads() (heads []choice, total uint64) {
	if r.fed < cmp.Or(r.SpreadValues, spreadValues) {
		return nil, 0
	}
	r.fed, heads = 0, make([]choice, 0, min(r.countReady(), maxWaves))
	for c := r.nextReady(0); c < len(r.units) && len(heads) < maxWaves; c = r.nextReady(c + 1) {
		u := r.units[c]
		if !u.leads() || u.skims || len(u.waiting) == 0 || u.waiting[0].window.local || u.waiting[0].isTraced() {
			continue
		}
		r.fed += int(min(u.waiting[0].available(), spreadValues))
		if u.begun && u.mayRun() && !u.runsApart() && u.errand == nil && u.chain.isClear() {
			if next, any := u.choose(); any && next.inlet != nil && !next.inlet.window.local {
				heads, total = append(heads, next), total+next.inlet.available()
			}
		}
	}
	return heads, total
}

// takeAtOnce takes waves itself too, so it never waits for a helper to get a core.
func (r *Runner) takeAtOnce(waves []*fedWave) {
	var next atomic.Int32
	var taken sync.WaitGroup
	var fault atomic.Pointer[any]
	take := func(w *fedWave, h *hand) {
		defer taken.Done()
		defer func() {
			if caught := recover(); caught != nil {
				fault.Store(&caught)
			}
		}()
		h.machine.Arena, h.machine.Allowance = &h.arena, quickSteps
		w.take(&h.machine, roundBytes)
	}
	work := func(h *hand) {
		for i := int(next.Add(1)); i <= len(waves); i = int(next.Add(1)) {
			take(waves[i-1], h)
		}
	}
	taken.Add(len(waves))
	for len(r.hands) < min(max(runtime.GOMAXPROCS(0)/2, 1), maxHands, len(waves)) {
		r.hands = append(r.hands, new(hand))
	}
	for _, h := range r.hands[1:] {
		go work(h)
	}
	work(r.hands[0])
	if taken.Wait(); fault.Load() != nil {
		panic(*fault.Load()) // which the loop contains to this Body
	}
}

func (s *spread) tidy() {
	for _, h := range s.hands {
		h.arena.Reset()
		h.machine.Forget()
	}
}

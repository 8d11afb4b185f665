package fleet

import (
	"cmp"
	"slices"
)

// What a Body costs a process or its client, in parts of about a hundredth of the whole, as measured at full rate.
const (
	guestCost, clientCost = 2, 22
	// A holder that offers both devices draws the lead, and most components with it.
	holderCost, oneDeviceCost, bothDevicesCost = 18, 21, 28
)

// deal gives each process a machine and each Body a founder, so that the machines are about equally busy.
// Neighbours are kept as far apart as the machines allow, so that Bodies span them.
func (l *layout) deal() {
	busy, slots := make([]float64, l.Machines), make([]int, l.Machines)
	sites := slices.Clone(l.sites)
	slices.SortStableFunc(sites, func(a, b *site) int { return cmp.Compare(b.cost(), a.cost()) })
	neighbours := map[[2]int]int{} // by neighbourhood and machine
	for _, s := range sites {
		for m := range l.Machines {
			crowding := neighbours[[2]int{s.neighbourhood, m}] - neighbours[[2]int{s.neighbourhood, s.machine}]
			if crowding < 0 || crowding == 0 && busy[m] < busy[s.machine] {
				s.machine = m
			}
		}
		neighbours[[2]int{s.neighbourhood, s.machine}]++
		busy[s.machine] += s.cost()
	}
	for _, s := range l.sites {
		s.slot = slots[s.machine]
		slots[s.machine]++
	}
	for _, h := range l.homes {
		h.chooseFounder(busy)
	}
}

// cost estimates the work of a process. One with no Body still takes a place.
func (s *site) cost() float64 {
	each, total := float64(guestCost), 1.0
	if s.stores() {
		each = []float64{holderCost, oneDeviceCost, bothDevicesCost}[len(s.offers)-1]
	}
	for _, h := range s.homes {
		total += each * h.size()
	}
	return total
}

// size is a Body's work, where a quiet one's is about 1.
func (h *home) size() float64 {
	const likeOneMore = 300 // inputs a second, since they travel in batches
	return 1 + h.rate/likeOneMore
}

// chooseFounder gives the work of loading and checking to the least busy machine that has a holder.
func (h *home) chooseFounder(busy []float64) {
	for i, s := range h.members {
		if first := h.members[0]; s.stores() && (!first.stores() || busy[s.machine] < busy[first.machine]) {
			h.members[0], h.members[i] = s, first
		}
	}
	busy[h.members[0].machine] += clientCost * h.size()
}

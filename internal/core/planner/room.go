package planner

// movable lists, for each pair of candidates, the components on the first that could run on the
// second. Entries go stale as components move, and are dropped when they are met.
type movable struct {
	// kept holds components that are where they were, and fresh those that are moving anyway.
	kept, fresh map[[2]int][]int
}

// makeRoom places c although every candidate for it is full, by a chain of moves that ends at a
// candidate with room. These are the augmenting paths of bipartite matching, so if there is no
// chain, no placement holds c as well as everything placed so far.
func (p *placer) makeRoom(c int) bool {
	if p.able[c] == 0 || p.open == 0 {
		return false
	}
	if p.movable == nil {
		p.movable = &movable{kept: map[[2]int][]int{}, fresh: map[[2]int][]int{}}
		for placed, host := range p.on {
			if host != Refused {
				p.list(placed)
			}
		}
	}
	return p.shift(c, false) || p.shift(c, true)
}

func (p *placer) list(c int) {
	lists := p.movable.fresh
	if p.on[c] == p.previous(c) {
		lists = p.movable.kept
	}
	for to := range p.able[c].each {
		pair := [2]int{p.on[c], to}
		lists[pair] = append(lists[pair], c)
	}
}

// shift looks for the shortest chain, and moves components that could have stayed only if disturb.
func (p *placer) shift(c int, disturb bool) bool {
	var arriving [64]int // by candidate: the component that would move there
	var queue []int
	reached := p.able[c]
	for host := range reached.each {
		arriving[host], queue = c, append(queue, host)
	}
	for i := 0; i < len(queue) && reached&p.open == 0; i++ {
		for to := range p.Candidates {
			if reached.has(to) {
				continue
			}
			if mover, ok := p.mover(queue[i], to, disturb); ok {
				reached |= 1 << to
				arriving[to], queue = mover, append(queue, to)
			}
		}
	}
	for end := range p.steadiest(reached & p.open).each {
		p.moveChain(end, &arriving)
		return true
	}
	return false
}

// moveChain makes the moves, last first. Only the load of the candidate at the end changes.
func (p *placer) moveChain(end int, arriving *[64]int) {
	host := p.on[arriving[end]]
	p.put(arriving[end], end)
	p.list(arriving[end])
	for host != Refused {
		c := arriving[host]
		host, p.on[c] = p.on[c], host
		p.list(c)
	}
}

func (p *placer) mover(from, to int, disturb bool) (int, bool) {
	c, ok := p.last(p.movable.fresh, from, to)
	if !ok && disturb {
		return p.last(p.movable.kept, from, to)
	}
	return c, ok
}

func (p *placer) last(lists map[[2]int][]int, from, to int) (int, bool) {
	pair := [2]int{from, to}
	for list := lists[pair]; len(list) > 0; list = list[:len(list)-1] {
		lists[pair] = list
		if c := list[len(list)-1]; p.on[c] == from {
			return c, true
		}
	}
	delete(lists, pair)
	return 0, false
}

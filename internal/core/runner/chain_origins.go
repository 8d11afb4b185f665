package runner

import (
	"github.com/hearthnet/bodyline/internal/core/record"
)

// On the way to where paths meet, a chain gives each value the origin that ordinary calls would. That is the head's,
// and then a fixed list of steps, as long as the head's origins rise and no member emits twice for one value.
// Anything else is left to ordinary calls. See journal/bugs/paths-that-meet-are-slow.md.

// originAfter returns that of the link's value for a call of the head.
func (l *link) originAfter(head record.Origin) record.Origin {
	if l.route == nil {
		return head.Coarse()
	}
	if l.route.reties {
		head.Retie()
	}
	l.route.Follow(&head, l.route.branches...)
	return head
}

// route is the way from the head of a chain to a link whose values keep their whole origins.
type route struct {
	record.Forks
	branches []int
	reties   bool
	// last is the origin of the head's latest call that came this way.
	last record.Origin
}

func (in *inlet) branch() int { return in.branches[len(in.branches)-1].Position }

// keepsOrder reports whether no member has seen anything later than the head has led to, or still has former branches.
func (c *chain) keepsOrder() bool {
	for i := range c.code.links {
		l := &c.code.links[i]
		for j := 0; l.route != nil && j < len(l.joined); j++ {
			in, latest := l.joined[j], l.originAfter(c.units[0].last)
			in.forks.Follow(&latest, in.branch())
			if n := len(in.branches); in.unit.fine && (in.unit.last.Compare(&latest) > 0 || n > 1 && in.cursor < in.branches[n-2].Through) {
				return false
			}
		}
	}
	return true
}

// inTurn gives the wave's origin its place after the head's last, and returns how many of count values the chain may take.
func (w *wave) inTurn(count uint64) uint64 {
	head := w.chain.units[0]
	if w.origin.Seq > 0 && w.origin.Compare(&head.last) < 0 {
		w.origin, count = head.inTurn(w.origin), 1
	}
	if w.refused = w.origin.Seq <= 0 || w.origin.IsAhead() || w.origin.Compare(&head.last) <= 0 || head.marks(); w.refused {
		return 0
	}
	return count
}

// endRun notes the last origin that has come each way.
func (w *wave) endRun() {
	head := w.chain.units[0]
	head.last, head.branches = w.origin.After(uint64(w.done-w.began-1)), 0
	for i := range w.links {
		l := &w.links[i]
		if through := w.sites[l.site].through; l.route != nil && through > 0 {
			if l.route.last = w.origin.After(uint64(through - w.began - 1)); through == w.done && len(l.route.branches) == 1 {
				head.branches = 1
			}
		}
	}
}

// tellReaders has the members that read a link save their places in the order.
func (l *link) tellReaders() {
	for _, in := range l.joined {
		if u := in.unit; u.fine {
			u.last, u.clock, u.branches = l.originAfter(l.route.last), max(u.clock, l.route.last.Now), 1
			in.forks.Follow(&u.last, in.branch())
			u.touch()
		}
	}
}

package leader

import "time"

// A backlog of up to briefChunks times ChunkBytes can be read out within a recovery's five seconds, and those go before other Bodies' inputs.
// A longer one yields to its end, which is when no reader has wanted any for yieldTime.
const briefChunks, yieldTime = 12, time.Second

// pumpQueue serves the feeds that have something to send. Backlogs are read for one slice of the host's loop at most,
// since other Bodies' values wait meanwhile. The feeds that are left go first next time.
func (l *Leader) pumpQueue() {
	m := l.member
	later, read, yields, rest := 0, false, false, time.Duration(0)
	for i := 0; i < len(l.queue); i++ { // A feed may queue again.
		f := l.queue[i]
		if !f.drains || f.closed {
			if f.queued = false; !f.closed {
				l.pump(f)
			}
			continue
		}
		if !read && later == 0 {
			yields = l.drainYields()
		}
		if yields {
			rest = l.drainRest()
		}
		if spent, slice := m.Env.Turn(); rest > 0 || read && spent > slice {
			l.queue[later], later = f, later+1
			continue
		}
		before := f.credit
		f.queued, read = false, true
		if l.pump(f); yields {
			l.drain.Read(before - f.credit)
		}
	}
	clear(l.queue[later:])
	if l.queue, l.drainRests = l.queue[:later], rest > 0; later > 0 {
		m.WakeAt(m.Now + rest)
	}
}

// drainYields is false while a holder is replaced, since its successor must wait for the backlog to go, or copy it.
func (l *Leader) drainYields() bool {
	m := l.member
	if !m.Condition.Shared || l.replaces() || m.Now >= l.yieldsUntil && l.saved.StoredBytes()-l.saved.KeyedBytes() <= int64(briefChunks*m.Tuning.ChunkBytes) {
		return false
	}
	l.yieldsUntil = m.Now + yieldTime
	return true
}

func (l *Leader) drainRest() time.Duration {
	took := l.took
	if len(l.waiters) > 0 {
		took = max(took, l.member.Now-l.progressAt)
	}
	return l.drain.Rest(took, l.quickest, l.member.Now)
}

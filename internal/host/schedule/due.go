package schedule

import "time"

// Due is when the next round should begin: 0 if a task or a call for spare time is waiting. The caller holds the lock.
func (s *Scheduler) Due() time.Duration {
	if len(s.ready)+len(s.spare.waiting) > 0 {
		return 0
	}
	return s.alarms.next()
}

package schedule

import "time"

// Due is when the next round should begin: 0 if a task is ready. The caller holds the lock.
func (s *Scheduler) Due() time.Duration {
	if len(s.ready) > 0 {
		return 0
	}
	return s.alarms.next()
}

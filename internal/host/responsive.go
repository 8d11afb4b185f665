package host

import "time"

// Responsive reports whether the member's loop turns, however slowly.
func (l *MemberRun) Responsive() bool {
	return !l.ending() && !l.worker.stuck.Load() && !l.body.frozen.Load()
}

// Turns counts those that the member has begun. Nothing about it changes between two.
func (l *MemberRun) Turns() uint64 { return l.turns.Load() }

// Slack is how late this host may be through stalls of its own.
func (h *Host) Slack() time.Duration { return h.transport.Slack() }

package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

// auditTimes returns how long after its election a busy leader asks for its first two audits.
func auditTimes(t *testing.T, boot uint64, shared bool) (times []time.Duration) {
	l := solo(t)
	l.member.Self.Boot, l.member.Condition.Shared, l.electedAt = boot, shared, l.member.Env.Now()
	l.auditedAt = l.electedAt + timing.FirstAudit - timing.AuditInterval
	for after := time.Duration(0); len(times) < 2; after += time.Second {
		l.member.Env.(*coretest.Env).Clock = l.electedAt + after
		l.member.Now, l.sinceAudit = l.electedAt+after, 1
		if l.pollUpkeep(); l.sinceAudit == 0 {
			times = append(times, after)
		}
	}
	return times
}

func TestBodiesThatAreElectedTogetherOnASharedHostAuditApart(t *testing.T) {
	var firsts []time.Duration
	for boot := uint64(1); boot < 128; boot += 16 {
		times := auditTimes(t, boot, true)
		if slices.Contains(firsts, times[0]) || times[0] > timing.FirstAudit+timing.AuditInterval || times[1]-times[0] != timing.AuditInterval {
			t.Errorf("one Body audits at %v, and others began at %v", times, firsts)
		}
		firsts = append(firsts, times[0])
		if first := auditTimes(t, boot, false)[0]; first != timing.FirstAudit {
			t.Errorf("a home first audits after %v", first)
		}
	}
}

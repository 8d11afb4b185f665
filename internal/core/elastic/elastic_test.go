package elastic

import (
	"testing"
	"time"
)

// drain has some claims take all that they may for a while, on a host that can do capacity bytes a second beside its
// waves. What it cannot do yet queues in front of those. It returns what each claim had, and the longest queue.
func drain(claims int, capacity float64, span time.Duration) (had []int64, longest time.Duration) {
	const tick = time.Millisecond
	var b Budget
	var queued float64
	answers := map[time.Duration][]time.Duration{}
	all, askAt, had := make([]Claim, claims), make([]time.Duration, claims), make([]int64, claims)
	for now := time.Hour; now < time.Hour+span; now += tick {
		queued = max(queued-capacity*tick.Seconds(), 0)
		delay := time.Duration(queued / capacity * float64(time.Second)).Truncate(tick)
		if longest = max(longest, delay); now%(10*tick) == 0 {
			answers[now+delay] = append(answers[now+delay], delay)
		}
		for _, delay := range answers[now] {
			b.Answered(delay, now)
		}
		for i := range all {
			if now >= askAt[i] {
				bytes, wait := b.Allow(&all[i], now)
				all[i].Spent, askAt[i] = all[i].Spent+bytes, now+wait
				had[i], queued = had[i]+int64(bytes), queued+float64(bytes)
			}
		}
	}
	return had, longest
}

func TestDrainsShareWhatTheHostCanSpare(t *testing.T) {
	const span = 30 * time.Second
	for _, capacity := range []float64{3 << 20, 20 << 20, 200 << 20} {
		had, longest := drain(15, capacity, span)
		var total int64
		for _, bytes := range had {
			total += bytes
		}
		if used := float64(total) / capacity / span.Seconds(); used < 0.75 || longest > time.Second {
			t.Errorf("of %.0f bytes a second it used %.2f, and waves queued for up to %v", capacity, used, longest)
		}
		for _, bytes := range had {
			if share := float64(bytes*int64(len(had))) / float64(total); share < 0.8 || share > 1.25 {
				t.Errorf("of %.0f bytes a second, one claim had %.2f of its share", capacity, share)
			}
		}
	}
}

func TestAHostWithoutWavesHasNobodyToSpare(t *testing.T) {
	var b Budget
	var c Claim
	had := 0
	for now := time.Hour; now < time.Hour+2*time.Second; {
		bytes, wait := b.Allow(&c, now)
		c.Spent, had, now = bytes, had+bytes, now+wait
	}
	if had < 500<<20 {
		t.Errorf("it had only %d MiB in two seconds", had>>20)
	}
}

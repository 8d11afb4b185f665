package sim

import "testing"

func TestForwardedBacklogsArriveOnceAndInOrder(t *testing.T) {
	unlessShort(t)
	t.Parallel()
	forwarded := 0
	for seed := range uint64(8) {
		forwarded += play(t, darkStory, 2+seed).Forwarded
	}
	if forwarded < 8 {
		t.Errorf("plans forwarded only %d backlogs", forwarded)
	}
}

package listener

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

var publishing, completing = brokerlink.Event{Kind: brokerlink.Publish}, brokerlink.Event{Kind: brokerlink.Complete}

func TestAcknowledgementsWaitOnlyWhileMostOfTheQuotaIsFree(t *testing.T) {
	for quota, want := range map[int]int{1: 0, 7: 0, 20: 2, brokerlink.MaxInFlight: 128} {
		w, from := new(waves), &acks{quota: quota}
		for range 2 {
			held := 0
			for held <= quota && w.add(completing, from, time.Now()) > 0 {
				held++
			}
			if w.cut(); held != want {
				t.Errorf("with a quota of %d, %d waited, want %d", quota, held, want)
			}
		}
	}
}

func TestOnlyACrowdWaitsForTheGrid(t *testing.T) {
	w, now := new(waves), time.Now()
	// play has clients publish in step, and wait for their answers, for a second.
	play := func(clients int, period time.Duration) (held int) {
		for end := now.Add(time.Second); now.Before(end); now = now.Add(period) {
			var hold time.Duration
			for range clients {
				hold = w.add(publishing, nil, now)
			}
			if w.cut(); hold > waveGap {
				t.Fatalf("a message waits %v", hold)
			} else if hold > 0 {
				held++
			}
			for range clients {
				w.saved(publishing)
			}
		}
		return held
	}
	if held := play(1, 100*time.Microsecond) + play(3, 10*time.Millisecond); held > 0 {
		t.Errorf("%d waves waited, of a lone client or a quiet home", held)
	}
	if held := play(4, time.Millisecond); held < 900 {
		t.Errorf("only %d of a crowd's 1,000 waves waited", held)
	}
	if held := play(waveEvents, time.Millisecond); held > 0 {
		t.Errorf("%d full waves waited", held)
	}
	if now = now.Add(time.Minute); w.add(publishing, nil, now) > 0 {
		t.Error("the first message after a quiet minute waits")
	}
}

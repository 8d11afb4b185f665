package impair

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestBadWiFiHasItsPercentilesAtAnyRate(t *testing.T) {
	for _, every := range []time.Duration{100 * time.Millisecond, 10 * time.Millisecond} {
		delay, err := BadWiFi.Delay(rand.New(rand.NewPCG(1, 2)))
		if err != nil {
			t.Fatal(err)
		}
		var delays []time.Duration
		var arrived time.Duration
		for sent := every; sent < 2*time.Hour; sent += every {
			arrived = max(arrived, sent+delay(sent))
			delays = append(delays, arrived-sent)
		}
		slices.Sort(delays)
		for percentile, want := range map[int]time.Duration{50: 3, 90: 20, 99: 250} {
			want *= time.Millisecond
			if got := delays[len(delays)*percentile/100]; got < want*9/10 || got > want*11/10 {
				t.Errorf("a write every %v: p%d is %v, want about %v", every, percentile, got, want)
			}
		}
	}
}

func TestAWrongProfileIsRefused(t *testing.T) {
	for _, profile := range []Profile{"wifi", "5", "-1ms"} {
		if _, err := profile.Delay(nil); err == nil {
			t.Errorf("%q was accepted", profile)
		}
	}
}

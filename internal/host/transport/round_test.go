package transport

import (
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestARoundOfDialsGoesOnBesideAnAddressThatHangs(t *testing.T) {
	takes := map[string]time.Duration{"hangs": 9500 * time.Millisecond, "swallows": connectTimeout, "swallows too": connectTimeout}
	for name, c := range map[string]struct {
		first, later []string
		want         map[string]int
	}{
		"one refuses":  {[]string{"refuses", "hangs"}, []string{"refuses", "hangs"}, map[string]int{"refuses": 10, "hangs": 1}},
		"one is new":   {[]string{"hangs"}, []string{"new", "hangs"}, map[string]int{"new": 9, "hangs": 1}},
		"one is gone":  {[]string{"refuses", "hangs"}, []string{"hangs"}, map[string]int{"refuses": 1, "hangs": 1}},
		"all time out": {[]string{"swallows", "swallows too"}, []string{"swallows", "swallows too"}, map[string]int{"swallows": 1, "swallows too": 1}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var mu sync.Mutex
				tries, next := map[string]int{}, c.first
				list := func() (addrs []string) {
					addrs, next = next, c.later
					return addrs
				}
				dialRound(t.Context(), list, false, RelayLag, func(addr string) {
					time.Sleep(takes[addr])
					mu.Lock()
					defer mu.Unlock()
					tries[addr]++
				})
				if !maps.Equal(tries, c.want) {
					t.Errorf("it made the tries %v, want %v", tries, c.want)
				}
			})
		})
	}
}

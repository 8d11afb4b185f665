// Package probe has temporary counters and switches for an experiment.
package probe

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	mu      sync.Mutex
	sums    = map[string]*[3]time.Duration{}
	variant atomic.Pointer[string]
	// Extra adds to each line.
	Extra atomic.Pointer[func() string]
)

// Note counts a time.
func Note(name string, d time.Duration) {
	mu.Lock()
	defer mu.Unlock()
	s := sums[name]
	if s == nil {
		s = new([3]time.Duration)
		sums[name] = s
	}
	s[0], s[1], s[2] = s[0]+1, s[1]+d, max(s[2], d)
}

// On reports whether the present variant has a letter.
func On(letter byte) bool { return strings.IndexByte(*variant.Load(), letter) >= 0 }

func init() {
	variants := strings.Split(os.Getenv("PROBE_VARIANTS"), ",")
	slice, _ := strconv.ParseInt(os.Getenv("PROBE_SLICE"), 10, 64)
	pick := func() { variant.Store(&variants[time.Now().Unix()/max(slice, 1)%int64(len(variants))]) }
	if pick(); slice == 0 {
		return
	}
	go func() {
		for {
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
			line := fmt.Sprintf("PROBE t=%d v=%s", time.Now().Unix()-1, *variant.Load())
			pick()
			extra := Extra.Load()
			if extra == nil {
				continue
			}
			line += (*extra)()
			mu.Lock()
			for name, s := range sums {
				line += fmt.Sprintf(" %s=%d/%d/%d", name, s[0], s[1].Milliseconds(), s[2].Milliseconds())
			}
			clear(sums)
			mu.Unlock()
			fmt.Fprintln(os.Stderr, line)
		}
	}()
}

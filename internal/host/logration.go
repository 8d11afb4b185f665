package host

import (
	"context"
	"log/slog"
	"math"
	"strconv"
	"strings"
	"sync"
	"time"
)

// On a shared host, a Body's log effects may write logBurst bytes at once, and then at most logRate each second.
const (
	logBurst, logRate = 256 << 10, 2 << 10
	// A message is cut at logLineBytes, and the rest of its line counts as logLineOverhead.
	logLineBytes, logLineOverhead = 8 << 10, 128
)

// logRation outlasts members and deploys, so that neither renews it.
type logRation struct {
	mu sync.Mutex
	// owed is how many of the bytes written had yet to be paid for at reckoned.
	owed     float64
	reckoned time.Duration
}

// take counts so many bytes as written, or says when to ask again. With a share of disk, a day pays for at most half of that.
func (r *logRation) take(bytes int, share int64, now time.Duration) (wait time.Duration) {
	rate := float64(logRate)
	if share > 0 {
		rate = min(rate, float64(share)/2/(24*time.Hour).Seconds())
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.owed, r.reckoned = max(0, r.owed-rate*(now-r.reckoned).Seconds()), now
	if excess := r.owed + float64(bytes) - logBurst; excess > 0 {
		return time.Duration(math.Ceil(min(excess/rate, 1) * float64(time.Second))) // The share may be raised meanwhile.
	}
	r.owed += float64(bytes)
	return 0
}

// admitLog holds a line back rather than drop it, so the Body that writes too much fills only itself.
func (b *Body) admitLog(ctx context.Context, line string) (string, error) {
	if b.Allowance().Open {
		return line, nil
	}
	if len(line) > logLineBytes {
		line = strings.ToValidUTF8(line[:logLineBytes], "") + "… (" + strconv.Itoa(len(line)) + " bytes)"
	}
	for bytes := len(strconv.Quote(line)) + logLineOverhead; ; {
		wait := b.logged.take(bytes, b.Allowance().DiskBytes, now())
		if wait <= 0 {
			return line, nil
		}
		if within(ctx.Done(), wait) {
			return "", ctx.Err()
		}
	}
}

// Logger writes to the host's log, and names the Body in each line.
func (b *Body) Logger() *slog.Logger { return b.logger }

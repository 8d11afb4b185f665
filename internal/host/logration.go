package host

import (
	"context"
	"log/slog"
	"strconv"
	"strings"
	"sync"
	"time"
)

// On a shared host, a Body's log effects may write logBurst bytes at once, and then logRate each second.
const (
	logBurst, logRate = 256 << 10, 2 << 10
	// A message is cut at logLineBytes, and the rest of its line counts as logLineOverhead.
	logLineBytes, logLineOverhead = 8 << 10, 128
)

// logRation outlasts members and deploys, so that neither renews it.
type logRation struct {
	mu sync.Mutex
	// paidAt is when all that has been written will have been paid for.
	paidAt time.Duration
}

// take counts so many bytes as written, or says how long they must wait.
func (r *logRation) take(bytes int, now time.Duration) (wait time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	paidAt := max(r.paidAt, now) + time.Duration(bytes)*time.Second/logRate
	if wait = paidAt - now - logBurst*time.Second/logRate; wait <= 0 {
		r.paidAt = paidAt
	}
	return wait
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
		wait := b.logged.take(bytes, now())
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

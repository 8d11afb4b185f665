package fleet

import (
	"context"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// floodRate is more than a Body on a shared host can take.
const floodRate = 1_000_000

// connect opens every output and input, together, so that they share commits.
func (h *household) connect(ctx context.Context) error {
	var group errgroup.Group
	h.traffic = lab.NewTraffic(h.program, h.checker, h.waves(), &tally{household: h})
	for _, at := range slices.Concat(h.program.Outputs, h.program.Inputs) {
		group.Go(func() error { return persist(ctx, func() error { return h.traffic.Open(ctx, at) }) })
	}
	return group.Wait()
}

// tally is a household's lab.Tally.
type tally struct {
	*household
	// refusal is the last one's reason, and what that is counted as.
	refusal atomic.Pointer[refusal]
}

type refusal struct {
	reason  string
	counted figure
}

func (t *tally) Now() time.Duration { return t.run.now() }

// inSlot counts the times in a row that share the slot of the first.
func inSlot(due []time.Duration) (count int) {
	for from := due[0] / slot * slot; count < len(due) && (count == 0 || from <= due[count] && due[count] < from+slot); {
		count++
	}
	return count
}

func (t *tally) Sent(due []time.Duration, deliveries []int, _ time.Duration) {
	for len(due) > 0 {
		b, count, expected := t.slotAt(due[0]), inSlot(due), 0
		for _, n := range deliveries[:count] {
			expected += n
		}
		b.Inputs.Add(int64(count))
		b.Expected.Add(int64(expected))
		due, deliveries = due[count:], deliveries[count:]
	}
}

func (t *tally) Delivered(due []time.Duration, now time.Duration) {
	from, end, slowest := t.run.phases[calmPhase].from, t.run.acts[0].to, time.Duration(0)
	for _, at := range due {
		if from <= at && at < end {
			slowest = max(slowest, min(now, end)-at) // the next act may take its majority
		}
	}
	lab.Raise(&t.slowest, int64(slowest))
	t.movedAt.Store(int64(now))
	for len(due) > 0 {
		count := inSlot(due)
		t.slotAt(due[0]).Latency.AddSince(due[:count], now)
		due = due[count:]
	}
}

// All households share a few, which so stay in the processor's cache.
var bursts = sync.Pool{New: func() any { return new(lab.Burst) }}

// particulars are the names and numbers that would make every reason unlike the next.
var particulars = regexp.MustCompile(`[^\s(]*\d\S*|[:;(] .* out of reach.*`)

func (t *tally) Told(count int64, outcome history.Outcome, reason string) {
	if outcome != history.Saved {
		t.unsaved.Store(true)
	} else if t.wait.savedAt.Store(int64(t.run.now())); t.wait.under.Load() {
		t.endWait()
	}
	if outcome != history.Refused {
		return
	}
	last := t.refusal.Load()
	if last == nil || last.reason != reason {
		last = &refusal{reason, refusedFor + figure(particulars.ReplaceAllString(reason, "…"))}
		t.refusal.Store(last)
	}
	t.run.digest.count(last.counted, count)
}

// load sends at random moments, on a schedule that nothing the Body does can slow.
func (h *household) load(ctx context.Context) {
	const largestBurst, longestRamp = 4096, 10 * time.Second
	random := h.run.random("load", h.number)
	after := func(at time.Duration) time.Duration {
		rate := h.rate
		if h.floods && at >= h.run.phases[calmPhase].to {
			rate = floodRate
		} else if h.run.surge.covers(at) {
			rate *= h.run.Surge
		}
		return at + time.Duration(random.ExpFloat64()/rate*float64(time.Second))
	}
	// Homes do not start, or tick, together.
	warm := h.run.phases[warmPhase]
	next := after(warm.from + time.Duration(random.Int64N(int64(min(warm.to-warm.from, longestRamp))/2)))
	for wake := next; next < h.run.end() && h.run.await(ctx, wake) == nil; {
		now := h.run.now()
		if h.floods {
			next = max(next, now-time.Second) // it is a nuisance, whose own latency is of no interest
		}
		h.sending.Lock()
		burst := bursts.Get().(*lab.Burst)
		for n := 0; n < largestBurst && next <= now; n, next = n+1, after(next) {
			burst.Add(h.program.PickInput(random.Uint64()), next)
		}
		burst.Send(h.traffic)
		bursts.Put(burst)
		h.sending.Unlock()
		if wake = next; next > now {
			wake = max(next, now+h.run.Tick)
		}
	}
}

// sweep sends enough to every input for every output to deliver something. Without it, the
// recovery of a quiet Body could not be told from its quiet.
func (h *household) sweep() {
	h.sending.Lock()
	defer h.sending.Unlock()
	h.unsaved.Store(false)
	count, now := 3, h.run.now() // two filters cannot drop three in a row
	if h.shape == workload.Reference {
		count = 1
	}
	burst := bursts.Get().(*lab.Burst)
	defer bursts.Put(burst)
	for input := range h.program.Inputs {
		for range count {
			burst.Add(input, now)
		}
	}
	burst.Send(h.traffic)
}

// now is the time since the run's start, which is negative while the fleet forms.
func (r *run) now() time.Duration { return lab.Now() - time.Duration(r.origin.Load()) }

func (r *run) await(ctx context.Context, at time.Duration) error { return lab.Sleep(ctx, at-r.now()) }

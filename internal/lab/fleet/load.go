package fleet

import (
	"context"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// floodRate is more than a Body on a shared host can take.
const floodRate = 1_000_000

// feed is one input's sender.
type feed struct {
	sender  *bodyline.Sender
	checked *history.Sender
	due     []time.Duration
	// The last refusal's reason, and what that is counted as.
	reason  string
	counted figure
}

// connect opens every output and input, together, so that they share commits.
func (h *household) connect(ctx context.Context) error {
	var group errgroup.Group
	open := func(try func() error) { group.Go(func() error { return persist(ctx, try) }) }
	for _, at := range h.program.Outputs {
		name := h.program.Components[at].Name
		options := bodyline.ReceiverOptions{Handle: func(d bodyline.Delivery) { h.delivered(name, d) }}
		open(func() error { _, err := h.client.Receiver(ctx, name, options); return err })
	}
	for _, at := range h.program.Inputs {
		name := h.program.Components[at].Name
		f := &feed{checked: h.checker.Sender(name, "")}
		options := bodyline.SenderOptions{RefuseWhenFull: true, OnOutcome: func(o bodyline.Outcome) { h.told(f, o) }}
		open(func() (err error) { f.sender, err = h.client.Sender(ctx, name, options); return err })
		h.feeds[at] = f
	}
	return group.Wait()
}

func (h *household) delivered(output string, raw bodyline.Delivery) {
	now := h.run.now()
	d, ok := hosts.Delivery(raw).Parse(h.checker)
	if !ok {
		return
	}
	if due, ok := h.checker.Delivered(output, d, now); ok {
		h.track.at(due).Latency.Add((now - due).Microseconds())
		if due >= h.run.phases[calmPhase].to {
			lab.Raise(&h.slowest, int64(now-due))
		}
	}
}

// particulars are the names and numbers that would make every reason unlike the next.
var particulars = regexp.MustCompile(`[^\s(]*\d\S*|[:;(] .* out of reach.*`)

func (h *household) told(f *feed, o bodyline.Outcome) {
	f.checked.Told(int64(o.N), int64(o.N), history.Outcome(o.Outcome))
	if o.Outcome != bodyline.Saved {
		h.unsaved.Store(true)
	}
	if o.Outcome != bodyline.Refused {
		return
	}
	if o.Reason != f.reason {
		f.reason, f.counted = o.Reason, refusedFor+figure(particulars.ReplaceAllString(o.Reason, "…"))
	}
	h.run.digest.count(f.counted, 1)
}

// load sends at random moments, on a schedule that nothing the Body does can slow.
func (h *household) load(ctx context.Context) {
	const largestBurst = 4096
	random := h.run.random("load", h.number)
	after := func(at time.Duration) time.Duration {
		rate := h.rate
		if h.floods && at >= h.run.phases[calmPhase].to {
			rate = floodRate
		}
		return at + time.Duration(random.ExpFloat64()/rate*float64(time.Second))
	}
	// Homes do not start, or tick, together.
	warm := h.run.phases[warmPhase]
	next := after(warm.from + time.Duration(random.Int64N(int64(warm.to-warm.from)/2)))
	var burst []*feed
	for wake := next; next < h.run.end() && h.run.await(ctx, wake) == nil; {
		now := h.run.now()
		if h.floods {
			next = max(next, now-time.Second) // it is a nuisance, whose own latency is of no interest
		}
		h.sending.Lock()
		for n := 0; n < largestBurst && next <= now; n, next = n+1, after(next) {
			f := h.feeds[h.program.Pick(random.Uint64())]
			if f.due = append(f.due, next); len(f.due) == 1 {
				burst = append(burst, f)
			}
		}
		for _, f := range burst {
			h.flush(f)
		}
		h.sending.Unlock()
		if burst, wake = burst[:0], next; next > now {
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
	for _, at := range h.program.Inputs {
		f, now := h.feeds[at], h.run.now()
		if f.due = append(f.due, now); h.shape != workload.Reference {
			f.due = append(f.due, now, now) // two filters cannot drop three in a row
		}
		h.flush(f)
	}
}

func (h *household) flush(f *feed) {
	first := f.checked.Sending(f.due...)
	var text [256]byte
	for i, due := range f.due {
		value := f.checked.Value(first + int64(i))
		b := h.track.at(due)
		b.Inputs.Add(1)
		b.Expected.Add(int64(f.checked.Reach(value.N)))
		f.sender.SendJSON(value.AppendJSON(text[:0]))
	}
	f.due = f.due[:0]
}

// now is the time since the run's start, which is negative while the fleet forms.
func (r *run) now() time.Duration { return lab.Now() - time.Duration(r.origin.Load()) }

func (r *run) await(ctx context.Context, at time.Duration) error { return lab.Sleep(ctx, at-r.now()) }

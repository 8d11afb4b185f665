package fleet

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// patience is the senders' timeout. Nothing can tell the fate of a value that was on its way when the
// majority went to sleep, and a sleep outlasts the usual timeout. All other time is held to that.
const patience = 5 * time.Minute

// timedWaves times one value of each sender after another, from its sending to its outcome.
type timedWaves struct {
	lab.Waves
	household *household
}

func (h *household) waves() lab.Waves {
	return timedWaves{hosts.Waves{Senders: h.client, Readers: h.client, Timeout: patience}, h}
}

func (w timedWaves) Sender(ctx context.Context, input string, told func(int64, int64, history.Outcome, string)) (func([]workload.Value), error) {
	var sent int64
	var timed, since atomic.Int64
	send, err := w.Waves.Sender(ctx, input, func(first, last int64, outcome history.Outcome, reason string) {
		if n := timed.Load(); n != 0 && n <= last {
			w.household.judgeWait(input, time.Duration(since.Load()), w.household.run.now())
			timed.Store(0)
		}
		told(first, last, outcome, reason)
	})
	return func(values []workload.Value) {
		if timed.Load() == 0 {
			since.Store(int64(w.household.run.now()))
			timed.Store(sent + 1)
		}
		sent += int64(len(values))
		send(values)
	}, err
}

// judgeWait holds a value's wait to the usual timeout, less the time for which the Body could not save.
// By promise 1 a side without a majority "saves nothing", and promise 4 does not cover "a wait after a reboot".
func (h *household) judgeWait(input string, from, to time.Duration) {
	if to-from <= client.DefaultTimeout {
		return
	}
	var able time.Duration
	for at := from; at < to; at += slot {
		if class := h.slotAt(at).class; class != noMajority && class != awaitingImage && h.majority(at, h.away(at, at)) != nil {
			able += slot
		}
	}
	if able > client.DefaultTimeout {
		h.checker.Report(history.Stuck, "a value for %s from %v had no outcome for %v with a majority up", input, from, able)
	} else {
		h.run.digest.count(longWaits, 1)
	}
}

package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
)

// edges adds a source and three effects to the program, and plays the device that they act on.
// An output reads the same source, so it shows which value belongs to each of their numbers.
type edges struct {
	*observer
	device *httptest.Server
	log    *log.Logger

	mutex sync.Mutex
	// seen is the output's last number, and acted each effect's.
	seen   uint64
	acted  map[string]uint64
	values map[uint64]reading // recent ones, by number
	frozen bool
}

type reading struct{ N, Tenure uint64 }

const (
	sensorName   = "pulse"
	readingsName = "pulses"
	onceName     = "once"  // an effect that must never repeat
	aheadName    = "ahead" // another, which claims ahead
	againName    = "again" // one that may repeat
	pacerName    = "pacer" // a variable, for timing saves

	// An action has its host's way to the leader beside its save, so it takes as long as two. This allows twice that.
	savesPerAction = 4
	// starvedAction is the longest that actions have taken on an overloaded machine, on average. See journal/checker.md.
	starvedAction = time.Second / 3
)

// longestAction adds an action's two round trips, to the leader and from there to a majority.
func longestAction(conditions hosts.Conditions) time.Duration {
	oneWay, _ := time.ParseDuration(conditions.Link) // A link with a name typically takes a few milliseconds, and counts as 0.
	return starvedAction + 4*oneWay
}

func newEdges(o *observer, log *log.Logger) *edges {
	e := &edges{observer: o, log: log, acted: map[string]uint64{}, values: map[uint64]reading{}}
	e.device = httptest.NewServer(e)
	return e
}

func (e *edges) source() string {
	return fmt.Sprintf(`
sensor %[1]q {
  every    = "25ms"
  simulate = { n = n, tenure = tenure }
}

output %[2]q {
  from = %[1]s
}

http %[3]q {
  from  = %[1]s
  needs = ["display"]
  url   = "%[5]s/%[3]s"
}

http %[4]q {
  from       = %[1]s
  url        = "%[5]s/%[4]s"
  repeatable = true
}

http %[6]q {
  from        = %[1]s
  url         = "%[5]s/%[6]s"
  claim_ahead = true
}

variable %[7]q { start = false }
`, sensorName, readingsName, onceName, againName, e.device.URL, aheadName, pacerName)
}

func (e *edges) begin() {
	e.read(&reader{output: readingsName}, func(d bodyline.Delivery) {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		var r reading
		if err := json.Unmarshal(d.Value, &r); err != nil || d.Seq != e.seen+1 {
			e.checker.Report(history.Sequence, "%s delivered %s as number %d, after %d", readingsName, d.Value, d.Seq, e.seen)
		}
		e.seen = d.Seq
		e.compare(readingsName, d.Seq, r)
		e.checker.ReadingArrived(sensorName, r.Tenure, r.N)
	})
}

// ServeHTTP is the device.
func (e *edges) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var r reading
	seq, err := strconv.ParseUint(request.Header.Get("Bodyline-Seq"), 10, 64)
	if err != nil || json.NewDecoder(request.Body).Decode(&r) != nil {
		w.WriteHeader(http.StatusBadRequest) // its host was killed in mid-request
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.frozen {
		return
	}
	effect := request.URL.Path[1:]
	e.acted[effect] = max(e.acted[effect], seq)
	e.compare(effect, seq, r)
	e.checker.EffectDone(effect, seq, effect == againName)
}

func (e *edges) compare(who string, seq uint64, r reading) {
	const remembered = 1 << 13
	if known, ok := e.values[seq]; ok && known != r {
		e.checker.Report(history.Disagreement, "%s has %+v as number %d of %s, and another reader %+v", who, r, seq, sensorName, known)
	}
	e.values[seq] = r
	delete(e.values, seq-remembered)
}

// finish holds what arrived against the Body's reports. The source never stops, so it waits for
// a reading that is newer than the reports of its losses to reach every reader.
func (e *edges) finish(perAction time.Duration) error {
	losses, err := e.entrance().Losses(e.ctx)
	if err != nil {
		return fmt.Errorf("asking for the losses: %w", err)
	}
	for _, loss := range losses.Losses {
		e.checker.ReadingTaken(loss.Component, loss.Tenure, loss.First-1)
		e.checker.ReadingsLost(loss.Component, loss.Tenure, loss.First, math.MaxUint64)
	}
	stuck := e.await(e.progress()[readingsName]+10, perAction)
	e.mutex.Lock()
	e.frozen = true
	e.mutex.Unlock()
	if losses, err = e.entrance().Losses(e.ctx); err != nil {
		return fmt.Errorf("asking for the doubts: %w", err)
	}
	for _, doubt := range losses.Doubts {
		e.checker.EffectInDoubt(doubt.Component, doubt.Seq, doubt.NotDone)
		if doubt.Component == againName {
			e.checker.Report(history.EffectLost, "number %d of %s is in doubt, though it could be repeated", doubt.Seq, againName)
		}
	}
	return stuck
}

// progress gives the last number of the output and of each effect.
func (e *edges) progress() map[string]uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	reached := maps.Clone(e.acted)
	reached[readingsName] = e.seen
	return reached
}

// await gives the output and the effects lab.Patience to reach a number. An action may take a save, so where saves
// are slow, an effect gets that time again for as long as it keeps pace with a client that makes one save after another.
// Promise 4 does not cover the time "after any older values".
// Saves that a bug has slowed would stretch that without end, so the whole wait is capped by the time that each action may take.
func (e *edges) await(goal uint64, perAction time.Duration) error {
	ctx, cancel := context.WithCancel(e.ctx)
	defer cancel()
	var saves atomic.Uint64
	if err := e.setPace(ctx, &saves); err != nil {
		return err
	}
	began, first := lab.Now(), e.progress()
	for {
		before, behind := e.progress(), []string{readingsName, onceName, aheadName, againName}
		var reached map[string]uint64
		if lab.Await(ctx, lab.Patience, func() bool {
			reached = e.progress()
			behind = slices.DeleteFunc(behind, func(name string) bool { return reached[name] >= goal })
			return len(behind) == 0
		}) {
			return nil
		}
		saved := saves.Swap(0)
		for _, name := range behind {
			made := reached[name] - before[name]
			lag := fmt.Sprintf("%s is at %d, short of %d, after %d values in %v and %d saves", name, reached[name], goal, made, lab.Patience, saved)
			if name == readingsName || made < max(saved/savesPerAction, uint64(lab.Patience/history.RecoveryLimit)) {
				return errors.New(lag)
			}
			if limit := lab.Patience + time.Duration(goal-first[name])*perAction; lab.Now()-began > limit {
				return fmt.Errorf("%s; its whole backlog should have taken under %v", lag, limit.Round(time.Second))
			}
			e.log.Print(lag)
		}
	}
}

// setPace makes one save after another and counts them, until ctx ends.
func (e *edges) setPace(ctx context.Context, saves *atomic.Uint64) error {
	told := make(chan struct{}, 1)
	sender, err := e.entrance().Sender(ctx, pacerName, bodyline.SenderOptions{OnOutcome: func(out bodyline.Outcome) {
		if history.Outcome(out.Outcome) == history.Saved {
			saves.Add(1)
		}
		told <- struct{}{}
	}})
	if err != nil {
		return fmt.Errorf("opening %s: %w", pacerName, err)
	}
	e.every(ctx, time.Millisecond, func() {
		sender.SendJSON([]byte("true"))
		select {
		case <-told:
		case <-ctx.Done():
		}
	})
	return nil
}

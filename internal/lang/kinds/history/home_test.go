package history_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/kinds/history"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// home runs one history on a clock of its own, and counts what a log would take.
type home struct {
	component.Context
	testing.TB
	instance  component.Instance
	evaluator component.Evaluator
	now       time.Time
	// stepped is the sum of the clock's corrections.
	stepped time.Duration
	state   map[string][]byte
	names   []string
	timers  map[string]time.Time
	// No timer is due before soonest.
	soonest time.Time
	reports []string
	logged  int
}

func newHome(t testing.TB, start string) *home {
	now, err := time.Parse(time.RFC3339, start)
	h := &home{TB: t, now: now, state: map[string][]byte{}, timers: map[string]time.Time{}}
	h.must(err)
	return h
}

func (h *home) must(err error) {
	if err != nil {
		h.Helper()
		h.Fatal(err)
	}
}

func source(zone, of, attributes string) []byte {
	return fmt.Appendf(nil, "zone = %q\ninput \"in\" { type = %s }\nhistory \"kept\" {\n from = in\n %s\n}\n", zone, of, attributes)
}

func (h *home) deploy(zone, of, attributes string) {
	p, err := program.Compile("home.hcl", source(zone, of, attributes), kinds.Builtin(), nil)
	h.must(err)
	h.instance = program.Load(p, kinds.Builtin())[1]
	h.must(h.instance.Processor.(component.Beginner).Begin(h))
}

func (h *home) send(v component.Value) { h.must(h.instance.Processor.Process(h, 0, v)) }

func (h *home) wait(span time.Duration) {
	until := h.now.Add(span)
	for len(h.timers) > 0 && !h.soonest.After(until) {
		name := slices.MinFunc(slices.Sorted(maps.Keys(h.timers)), func(a, b string) int { return h.timers[a].Compare(h.timers[b]) })
		if h.soonest = h.timers[name]; !h.soonest.After(until) {
			h.now = h.soonest
			delete(h.timers, name)
			h.must(h.instance.Processor.(component.Waker).Wake(h, name, h.now))
		}
	}
	h.now = until
}

// stepClock corrects the time, as a Body does: waits and ages keep their lengths.
func (h *home) stepClock(by time.Duration) {
	h.now, h.stepped, h.soonest = h.now.Add(by), h.stepped+by, time.Time{}
	for name, due := range h.timers {
		h.timers[name] = due.Add(by)
	}
}

func (h *home) scan(from, to string, visit func(string, []byte) bool) error {
	if h.names == nil {
		h.names = slices.Sorted(maps.Keys(h.state))
	}
	i, _ := slices.BinarySearch(h.names, from)
	for i < len(h.names) && h.names[i] < to && visit(h.names[i], component.BytesType.Append(nil, component.Bytes(h.state[h.names[i]]))) {
		i++
	}
	return nil
}

// query follows an answer through all its parts.
func (h *home) query(q history.Query) (whole history.Answer) {
	for first := true; ; first = false {
		search, err := q.Parse(h.now, h.instance.Zone)
		h.must(err)
		part, points, err := search.Run(h.scan)
		part.Points = points.List()
		if h.must(err); first {
			whole = part
		} else {
			whole.Points = append(whole.Points, part.Points...)
		}
		if n := len(part.Points); q.Limit > 0 && n > q.Limit && !part.Points[q.Limit-1].Time.Equal(part.Points[n-1].Time) {
			h.Fatalf("%+v gave %d points", q, n)
		}
		if q = q.After(part); !part.More {
			return whole
		}
	}
}

func (h *home) bytes() int64 {
	bytes, err := history.Audit(h.state)
	h.must(err)
	return bytes
}

func (h *home) Now() time.Time                  { return h.now }
func (h *home) Evaluator() *component.Evaluator { h.evaluator.Spent = 0; return &h.evaluator }
func (h *home) Report(cause string)             { h.reports = append(h.reports, cause) }
func (h *home) CancelTimer(name string)         { delete(h.timers, name) }

func (h *home) SetTimer(name string, at time.Time) {
	if h.timers[name] = at; at.Before(h.soonest) {
		h.soonest = at
	}
}

func (h *home) Stamp(at time.Time) component.Stamp {
	return component.Stamp{Nanos: at.Add(-h.stepped).UnixNano()}
}

func (h *home) When(stamp component.Stamp) time.Time { return time.Unix(0, stamp.Nanos).Add(h.stepped) }

func (h *home) Load(name string) (component.Value, bool) {
	data, found := h.state[name]
	return component.Bytes(data), found
}

func (h *home) Store(name string, v component.Value) {
	h.state[name], h.names, h.logged = v.Bytes(), nil, h.logged+len(name)+v.Len()+4
}

func (h *home) Delete(name string) {
	delete(h.state, name)
	h.names, h.logged = nil, h.logged+len(name)+2
}

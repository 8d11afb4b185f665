package edge

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// meter offers the numbers from 1 to a world's feed, and notes their fates.
type meter struct {
	*world
	taken int64
	fates []bool
}

func newMeter(t *testing.T) *meter {
	m := &meter{world: newWorld(t, shape.Component{Edge: shape.Source}, component.Instance{})}
	m.place()
	m.run(time.Second)
	return m
}

func (m *meter) take(count int) {
	for range count {
		m.taken++
		m.feed.Offer(Reading{value.IntType.Append(nil, value.Int(m.taken)), func(saved bool) { m.fates = append(m.fates, saved) }})
	}
}

func TestSourceSavesEachReadingOnceThroughFailedRequestsAndReplans(t *testing.T) {
	for seed := range uint64(50) {
		m := newMeter(t)
		m.random, m.flaky = rand.New(rand.NewPCG(seed, 0)), 0.5
		for range 100 {
			m.take(3)
			m.place()
			m.run(4 * time.Millisecond)
		}
		m.run(time.Minute)
		equal(t, "saved", m.saved, upTo(300))
		equal(t, "fates", m.fates, slices.Repeat([]bool{true}, 300))
		equal(t, "starts and stops", []int{m.starts, m.stops}, []int{1, 0})
	}
}

func TestSourceReportsExactlyWhatItLost(t *testing.T) {
	for lost := range 3 {
		m := newMeter(t)
		m.take(2)
		m.run(time.Second)
		m.cut = true
		m.take(lost)
		m.moveAway()
		m.run(10 * time.Second)
		m.cut = false
		m.run(time.Second)
		equal(t, "fates", m.fates, []bool{true, true, false, false}[:2+lost])
		equal(t, "reports", m.losses, []record.LossReport{{Tenure: 1, Last: uint64(2 + lost)}})
		if len(m.events) > 0 {
			t.Errorf("%d timers outlive the tenure", len(m.events))
		}
	}
}

func TestIsolatedSourceStopsAndResumesIfItsTenureSurvived(t *testing.T) {
	m := newMeter(t)
	m.cut = true
	m.take(2)
	m.run(time.Minute)
	equal(t, "starts and stops while cut off", []int{m.starts, m.stops}, []int{1, 1})
	m.cut = false
	m.run(time.Second)
	m.take(1)
	m.run(time.Second)
	equal(t, "saved", m.saved, upTo(3))
}

func TestWokenSourceDoesNotDialAgain(t *testing.T) {
	m := newMeter(t)
	m.now += 40 * time.Second
	m.feed.End(errors.New("evicted by the successor"))
	m.After(time.Millisecond, m.moveAway)
	m.run(time.Minute)
	if m.starts != 1 || len(m.unable) > 0 {
		t.Fatalf("%d starts, and withdrawals %v", m.starts, m.unable)
	}
}

func TestFailingSourceIsWithdrawnForLongerEachTime(t *testing.T) {
	m := newMeter(t)
	for _, wait := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second} {
		starts := m.starts
		m.feed.End(errors.New("no carrier"))
		m.run(wait - 1)
		if m.unable[len(m.unable)-1]["it"] != "no carrier" || m.starts != starts {
			t.Fatalf("within %v: withdrawals %v, %d starts", wait, m.unable, m.starts)
		}
		m.run(time.Second)
		if len(m.unable[len(m.unable)-1]) > 0 || m.starts != starts+1 {
			t.Fatalf("after %v: withdrawals %v, %d starts", wait, m.unable, m.starts)
		}
	}
}

// gadget is a source made of functions.
type gadget struct {
	probe func() error
	run   func(context.Context, func(component.Value, func(bool))) error
}

func (g gadget) Probe(component.Site) error { return g.probe() }

func (g gadget) Run(ctx context.Context, _ component.Site, offer func(component.Value, func(bool))) error {
	return g.run(ctx, offer)
}

func TestMissingDeviceIsReportedOnceUntilItAppears(t *testing.T) {
	probes, present := 0, false
	w := newWorld(t, shape.Component{Edge: shape.Source}, component.Instance{Source: gadget{probe: func() error {
		if probes++; present {
			return nil
		}
		return fmt.Errorf("no answer on port %d", probes)
	}}})
	w.place()
	w.run(time.Hour)
	if len(w.unable) != 1 || w.starts != 0 || probes > 400 {
		t.Fatalf("%d probes, %d starts, withdrawals %v", probes, w.starts, w.unable)
	}
	present = true
	w.run(time.Minute)
	if len(w.unable) != 2 || len(w.unable[1]) != 0 || w.starts != 1 {
		t.Fatalf("%d starts, withdrawals %v", w.starts, w.unable)
	}
}

func TestNothingRunsForComponentsThatCannotBePlacedHere(t *testing.T) {
	w := newWorld(t, shape.Component{Edge: shape.Source, Needs: []string{"exec"}}, component.Instance{Source: gadget{}})
	if len(w.events) > 0 {
		t.Fatalf("%d probes or timers", len(w.events))
	}
}

// heap is a Feed that settles nothing by itself.
type heap struct {
	readings []Reading
	ends     []error
}

func (h *heap) Offer(reading Reading) { h.readings = append(h.readings, reading) }
func (h *heap) End(err error)         { h.ends = append(h.ends, err) }

// read starts a source on real goroutines. Calling turn runs the loop until all are blocked.
func read(g gadget) (h *heap, turn, stop func()) {
	h, loop := &heap{}, make(chan func(), 100)
	stop = (&Goroutines{Post: func(f func()) { loop <- f }}).Read(&component.Instance{Source: g, Inbox: value.BytesType}, nil, h)
	return h, func() {
		for synctest.Wait(); len(loop) > 0; synctest.Wait() {
			(<-loop)()
		}
	}, stop
}

func TestOfferBlocksWhileTooMuchIsUnsaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var saved atomic.Int32
		h, turn, stop := read(gadget{run: func(ctx context.Context, offer func(component.Value, func(bool))) error {
			for ctx.Err() == nil {
				offer(value.Bytes(make([]byte, unsavedBytes/4)), func(bool) { saved.Add(1) })
			}
			return nil
		}})
		turn()
		blocked := len(h.readings)
		h.readings[0].Settled(true)
		turn()
		stop()
		turn()
		equal(t, "readings when blocked, at the end, saved; ends", []int{blocked, len(h.readings), int(saved.Load()), len(h.ends)}, []int{4, 5, 1, 1})
	})
}

func TestStuckSourceDoesNotHoldUpItsTenure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release, fates := make(chan struct{}), make(chan bool, 1)
		h, turn, stop := read(gadget{run: func(_ context.Context, offer func(component.Value, func(bool))) error {
			<-release
			offer(value.Bytes(nil), func(saved bool) { fates <- saved })
			return nil
		}})
		stop()
		time.Sleep(stopGrace)
		turn()
		ends := len(h.ends)
		close(release)
		turn()
		if ends != 1 || len(h.ends) != 1 || len(h.readings) != 0 || <-fates {
			t.Fatalf("%d ends, %d readings", len(h.ends), len(h.readings))
		}
	})
}

func TestReadingOfTheWrongTypeFailsTheSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, turn, _ := read(gadget{run: func(_ context.Context, offer func(component.Value, func(bool))) error {
			offer(value.Int(1), nil)
			return nil
		}})
		turn()
		if len(h.readings) != 0 || len(h.ends) != 1 || h.ends[0] == nil {
			t.Fatalf("%d readings, ends %v", len(h.readings), h.ends)
		}
	})
}

// chatter offers readings as fast as it may.
type chatter struct{ offered *atomic.Int64 }

func (c chatter) Run(ctx context.Context, _ component.Site, offer func(component.Value, func(bool))) error {
	for ctx.Err() == nil {
		c.offered.Add(1)
		offer(value.Bytes(make([]byte, 1<<10)), nil)
	}
	return nil
}

func TestManySourcesShareABoundOnWhatIsUnsaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices, source := &Goroutines{Post: func(func()) {}}, chatter{new(atomic.Int64)}
		for range 100 {
			defer devices.Read(&component.Instance{Source: source, Inbox: value.BytesType}, nil, nil)()
		}
		synctest.Wait()
		if kib := source.offered.Load(); kib > 10<<10 {
			t.Errorf("%d MiB are unsaved", kib>>10)
		}
	})
}

package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// longRecord encodes a step as format 1 did.
func (r *rig) longRecord(s *record.Step) []byte {
	dst := wire.AppendUints(nil, 2, s.Epoch, uint64(s.Host.Member), s.Host.Boot, uint64(len(s.Parts)))
	var writes []byte
	count := uint64(0)
	for _, p := range s.Parts {
		dst = wire.AppendInt(wire.AppendInt(wire.AppendUints(dst, uint64(p.Component), r.Accounts[p.Component].Version), p.Bytes), p.Timers)
		for timer, list := range [][]byte{p.StateWrites, p.TimerWrites} {
			for key, value := range record.EachWrite(list) {
				writes, count = record.AppendWrite(wire.AppendUints(writes, uint64(p.Component), uint64(timer)), key, value), count+1
			}
		}
	}
	dst = wire.AppendUints(dst, uint64(len(s.Takes)))
	for _, t := range s.Takes {
		dst = wire.AppendUints(dst, uint64(t.Edge), uint64(t.Count))
	}
	dst = wire.AppendUints(dst, uint64(len(s.Emissions)))
	for _, e := range s.Emissions {
		dst = wire.AppendBytes(wire.AppendUints(dst, uint64(e.Stream), uint64(e.Count), uint64(e.Written)), e.Values)
	}
	dst = append(wire.AppendUints(dst, count), writes...)
	return wire.AppendBytes(wire.AppendUints(dst, uint64(s.Failed)), s.Failures)
}

func TestAStepOfFormat1IsJudgedAsItWas(t *testing.T) {
	r := newRig(t)
	r.accept(r.send(r.open("", 1), 1, "a", "b"))
	for name, spoil := range map[string]func(*record.Step){
		"another epoch":            func(s *record.Step) { s.Epoch++ },
		"another boot":             func(s *record.Step) { s.Host.Boot++ },
		"parts out of order":       func(s *record.Step) { slices.Reverse(s.Parts) },
		"a take outside its parts": func(s *record.Step) { s.Parts, s.Emissions = s.Parts[:lamp], s.Emissions[:lamp] },
		"a stream twice":           func(s *record.Step) { s.Emissions = append(s.Emissions, s.Emissions[lamp]) },
		"values that do not exist": func(s *record.Step) { s.Takes[in].Count = 3 },
		"dropping a needed value":  func(s *record.Step) { s.Takes[lamp].Count = 0 },
		"a miscounted emission":    func(s *record.Step) { s.Emissions[lamp].Values = pack("x", "y") },
	} {
		s := r.through("a")
		spoil(s)
		if _, rejection := r.record(r.longRecord(s)); rejection == nil {
			t.Errorf("%s was accepted", name)
		}
	}
	s := r.through("a")
	s.Parts[count].Timers, s.Parts[count].TimerWrites = 1, pack("soon", "due")
	record := r.longRecord(s)
	for _, accepted := range []bool{true, false} { // the second time on another version
		if _, rejection := r.record(record); accepted != (rejection == nil) {
			t.Fatalf("the verdict is %v", rejection)
		}
	}
	want(t, r.State(count, []byte("k")), 'a')
	want(t, r.Timers(count)[0].Value, 'd', 'u', 'e')
	want(t, r.values(r.Graph.Nodes[lamp].Outbox), "a")
}

func arbitraryStep(random *rand.Rand) *record.Step {
	small := func() int { return [...]int{0, 0, 1, 1, 2, 200, math.MaxInt32}[random.IntN(7)] }
	large := func() int64 { return [...]int64{0, 0, 1, -1, math.MaxInt64, math.MinInt64}[random.IntN(6)] }
	text := func() []byte { return []byte("abc")[:random.IntN(4)] }
	s := &record.Step{
		Epoch: uint64(large()), Host: view.Host{Member: view.MemberID(small()), Boot: uint64(large())}, Version: uint64(large()), Shipped: small() == 0,
		Failed: small(), Failures: text(),
	}
	for range random.IntN(6) {
		s.Parts = append(s.Parts, record.Part{Component: small(), Bytes: large(), Timers: large(), StateWrites: text(), TimerWrites: text()})
		s.Takes, s.Passes = append(s.Takes, record.Take{Edge: small(), Count: small()}), append(s.Passes, record.Pass{Stream: small(), Count: small()})
		s.Emissions = append(s.Emissions, record.Emission{Stream: small(), Count: small(), Written: small(), Values: text()})
	}
	return s
}

func TestAStepsRecordKeepsEveryField(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var got record.Step
	for range 3000 {
		want := arbitraryStep(random)
		record := want.Append(nil)
		if !got.Read(record) || fmt.Sprint(got) != fmt.Sprint(*want) {
			t.Fatalf("wrote %+v, and read %+v", want, got)
		}
		if got.Read(record[:random.IntN(len(record))]) {
			t.Fatalf("a part of %+v passed for a step", want)
		}
	}
}

func TestAStepWithAPositionBelowZeroIsMalformed(t *testing.T) {
	for _, s := range []record.Step{{Parts: []record.Part{{Component: -1}}}, {Takes: []record.Take{{Edge: 3}, {Edge: -1}}}, {Emissions: []record.Emission{{Stream: -1}}}, {Passes: []record.Pass{{Stream: -1}}}} {
		if new(record.Step).Read(s.Append(nil)) {
			t.Errorf("%+v was read", s)
		}
	}
}

func TestAComponentInsideAChainTakesOneByte(t *testing.T) {
	size := func(components int) int {
		var s record.Step
		for c := 500; c < 500+components; c++ {
			s.Passes = append(s.Passes, record.Pass{Stream: c, Count: 300})
		}
		return len(s.Append(nil))
	}
	if grew := size(11) - size(1); grew != 10 {
		t.Errorf("ten more components took %d bytes", grew)
	}
}

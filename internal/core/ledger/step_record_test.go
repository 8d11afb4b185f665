package ledger

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// longRecord encodes a step as format 1 did.
func longRecord(s *Step) []byte {
	dst := wire.AppendUints(nil, 2, s.Epoch, uint64(s.Host.Member), s.Host.Boot, uint64(len(s.Parts)))
	for _, p := range s.Parts {
		dst = wire.AppendInt(wire.AppendInt(wire.AppendUints(dst, uint64(p.Component), p.Version), p.Bytes), p.Timers)
	}
	dst = wire.AppendUints(dst, uint64(len(s.Takes)))
	for _, t := range s.Takes {
		dst = wire.AppendUints(dst, uint64(t.Edge), uint64(t.Count))
	}
	dst = wire.AppendUints(dst, uint64(len(s.Emissions)))
	for _, e := range s.Emissions {
		dst = wire.AppendBytes(wire.AppendUints(dst, uint64(e.Stream), uint64(e.Count), uint64(e.Written)), e.Values)
	}
	dst = wire.AppendUints(dst, uint64(len(s.Writes)))
	for _, w := range s.Writes {
		dst = wire.AppendBool(wire.AppendUints(dst, uint64(w.Component)), w.Timer)
		dst = wire.AppendBytes(wire.AppendBytes(dst, w.Key), w.Value)
	}
	return wire.AppendBytes(wire.AppendUints(dst, uint64(s.Failed)), s.Failures)
}

func arbitraryStep(random *rand.Rand) *Step {
	small := func() int { return [...]int{0, 0, 1, 1, 2, 200, math.MaxInt32}[random.IntN(7)] }
	large := func() int64 { return [...]int64{0, 0, 1, -1, math.MaxInt64, math.MinInt64}[random.IntN(6)] }
	text := func() []byte { return []byte("abc")[:random.IntN(4)] }
	s := &Step{Epoch: uint64(large()), Host: Host{Member: MemberID(small()), Boot: uint64(large())}, Failed: small(), Failures: text()}
	for range random.IntN(6) {
		s.Parts = append(s.Parts, Part{small(), uint64(large()), large(), large()})
		s.Takes = append(s.Takes, Take{small(), small()})
		s.Emissions = append(s.Emissions, Emission{small(), small(), small(), text()})
		s.Writes = append(s.Writes, Write{small(), small() == 0, text(), text()})
	}
	return s
}

func TestBothEncodingsOfAStepKeepEveryField(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var got Step
	for range 3000 {
		want := arbitraryStep(random)
		record := want.Append(nil)
		if !got.Read(record) || !reflect.DeepEqual(longRecord(&got), longRecord(want)) {
			t.Fatalf("wrote %+v, and read %+v", want, got)
		}
		if got.Read(record[:random.IntN(len(record))]) {
			t.Fatalf("a part of %+v passed for a step", want)
		}
		r := wire.NewReader(longRecord(want))
		if got.read(r.Uint(), &r); r.Err() != nil || !reflect.DeepEqual(got.Append(nil), record) {
			t.Fatalf("format 1 wrote %+v, and it was read as %+v", want, got)
		}
	}
}

func TestAStepWithAPositionBelowZeroIsMalformed(t *testing.T) {
	for _, s := range []Step{{Parts: []Part{{Component: -1}}}, {Takes: []Take{{Edge: 3}, {Edge: -1}}}, {Emissions: []Emission{{Stream: -1}}}, {Writes: []Write{{Component: -1}}}} {
		if new(Step).Read(s.Append(nil)) {
			t.Errorf("%+v was read", s)
		}
	}
}

func TestAComponentInsideAChainTakesThreeBytes(t *testing.T) {
	size := func(components int) int {
		var s Step
		for c := 500; c < 500+components; c++ {
			s.Parts, s.Takes = append(s.Parts, Part{Component: c, Version: 1 << 30}), append(s.Takes, Take{c, 300})
			s.Emissions = append(s.Emissions, Emission{Stream: c, Count: 300})
		}
		return len(s.Append(nil))
	}
	if grew := size(11) - size(1); grew != 30 {
		t.Errorf("ten more components took %d bytes", grew)
	}
}

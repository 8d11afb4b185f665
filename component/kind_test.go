package component_test

import (
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/component/kindtest"
)

type Reading struct {
	Room    string
	Celsius float64
}

type Streak struct {
	Room        string
	Readings    int64
	PeakCelsius float64
}

type streaks struct {
	above float64
	in    component.In[Reading]
	out   component.Out[Streak]
	saved component.Saved[Streak]
}

var streak = component.Kind{Name: "streak", Build: func(b component.Builder) component.Processor {
	return &streaks{
		above: component.Optional(b, "above", 30.0),
		in:    component.Reads[Reading](b),
		out:   component.Emits[Streak](b),
		saved: component.Keeps[Streak](b),
	}
}}

func (s *streaks) Process(ctx component.Context, _ int, v component.Value) error {
	reading := s.in.Get(v)
	if reading.Celsius <= s.above {
		return nil
	}
	old, _ := s.saved.Load(ctx, reading.Room)
	ctx.SetTimer(reading.Room, ctx.Now().Add(time.Hour))
	return s.saved.Store(ctx, reading.Room, Streak{reading.Room, old.Readings + 1, max(old.PeakCelsius, reading.Celsius)})
}

func (s *streaks) Wake(ctx component.Context, room string, _ time.Time) error {
	ended, _ := s.saved.Load(ctx, room)
	ctx.Delete(room)
	return s.out.Emit(ctx, ended)
}

func TestACustomKind(t *testing.T) { kindtest.Run(t, "testdata/streak.hcl", streak) }

func TestRegistry(t *testing.T) {
	var registry component.Registry
	if err := registry.Add(streak); err != nil || !reflect.DeepEqual(registry.Offers(), []string{"kind:streak"}) {
		t.Fatal(err, registry.Offers())
	}
	for _, name := range []string{"streak", "group", "two words"} {
		if registry.Add(component.Kind{Name: name, Build: streak.Build}) == nil {
			t.Errorf("added %q", name)
		}
	}
}

func TestACodecDropsNothingInSilence(t *testing.T) {
	type counts struct{ Count, Shadowed int64 }
	type state struct {
		counts
		Shadowed string
	}
	codec, err := component.CodecOf[state]()
	if err != nil {
		t.Fatal(err)
	}
	item := state{counts{Count: 3}, "outer"}
	if v, err := codec.Encode(item); err != nil || codec.Decode(v) != item {
		t.Errorf("%s gives back %+v, %v", codec.Type(), codec.Decode(v), err)
	}
	type moment time.Time
	if _, err := component.CodecOf[moment](); err == nil {
		t.Error("a type with only hidden fields has a codec")
	}
	if _, err := component.CodecOf[struct{ *counts }](); err == nil {
		t.Error("a pointer that cannot be set has a codec")
	}
}

func TestCodec(t *testing.T) {
	type everything struct {
		Renamed     []byte `json:"data,omitempty"`
		Skipped     bool   `json:"-"`
		Seen, Never time.Time
		Waits       map[string][]time.Duration
		Maybe, None *Reading
	}
	codec, err := component.CodecOf[everything]()
	if err != nil {
		t.Fatal(err)
	}
	item := everything{Renamed: []byte{1}, Seen: time.Unix(9, 0).UTC(), Waits: map[string][]time.Duration{"a": {1, 2}}, Maybe: &Reading{"hall", 2}}
	v, err := codec.Encode(item)
	if err != nil || !reflect.DeepEqual(codec.Decode(v), item) || codec.Type().FieldNames()[0] != "data" {
		t.Fatalf("%s: %+v, %v", codec.Type(), codec.Decode(v), err)
	}
	for _, bad := range []everything{{Maybe: &Reading{Celsius: math.NaN()}}, {Maybe: &Reading{Room: "\xff"}}, {Seen: time.Unix(1e11, 0)}} {
		if _, err := codec.Encode(bad); err == nil {
			t.Errorf("encoded %+v", bad)
		}
	}
	type tree struct{ Below []tree }
	if _, err := component.CodecOf[tree](); err == nil {
		t.Error("a recursive type has a codec")
	}
}

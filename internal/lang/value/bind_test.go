package value

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

type shouted string

func (s *shouted) MarshalText() ([]byte, error) { return bytes.ToUpper([]byte(*s)), nil }

type plainItem struct {
	N    int64   `json:"n"`
	Key  string  `json:"key"`
	Size float64 `json:"size"`
}

// Every Go value against every type, fitting or not, must fare exactly as its JSON would.
func TestGoValuesFareAsTheirJSON(t *testing.T) {
	testkit.Long(t)
	type nested struct {
		Items []plainItem `json:"items"`
		Maybe *uint8      `json:"maybe"`
		Loud  shouted     `json:"loud"`
		Skip  bool        `json:"-"`
	}
	type omitting struct {
		N    int64   `json:"n,omitempty"`
		Key  string  `json:"key"`
		Size float64 `json:"size,string"`
	}
	type sized struct {
		Key   string  `json:"key"`
		N     int16   `json:"n"`
		Size  float64 `json:"size"`
		other uint8
	}
	type inner struct {
		A int8      `json:"a"`
		B plainItem `json:"b"`
		C uint16    `json:"c"`
		D int32     `json:"d"`
	}
	values := []any{
		nil, true, int8(-3), 300, uint64(math.MaxUint64), 1.5, math.Copysign(0, -1), math.NaN(), float32(0.1), "a\xffb", json.Number("7"), shouted("a"),
		[]byte(nil), []byte{}, []int(nil), []int{}, []uint8{1}, (*int)(nil), new(new(4)), time.Unix(5, 6).UTC(), omitting{}, struct{}{},
		struct{ plainItem }{}, map[string]int{"b": 1, "a": 2}, make([]bool, MaxItems+1), new([]int(nil)), sized{N: -300, other: 1},
	}
	random := rand.New(rand.NewSource(1))
	for _, like := range []any{plainItem{}, &plainItem{}, nested{}, &nested{}, []*string{}, [][]byte{}, uint32(0), inner{}} {
		for range 20 {
			v, _ := quick.Value(reflect.TypeOf(like), random)
			values = append(values, v.Interface())
		}
	}
	const item = "{key = string, n = int, size = float}"
	for _, text := range []string{
		"bool", "int", "float", "string", "bytes", "time", "null", "{}", "optional(int)", "optional(list(int))", "list(int)", "list(bool)", "map(int)",
		"list(optional(string))", "list(bytes)", item, "optional(" + item + ")", "{items = list(" + item + "), loud = string, maybe = optional(int)}",
		"{a = int, b = " + item + ", c = int, d = int}",
	} {
		typ, err := ParseType(text)
		if err != nil {
			t.Fatal(err)
		}
		for _, v := range values {
			asText, wantErr := json.Marshal(v)
			want := []byte("kept")
			if wantErr == nil {
				want, wantErr = typ.FromJSON(want, asText)
			}
			got, err := typ.FromGo([]byte("kept"), reflect.ValueOf(v))
			if !bytes.Equal(got, want) || fmt.Sprint(err) != fmt.Sprint(wantErr) {
				t.Fatalf("%T %.80s as %s gave %.40q, %v, not %.40q, %v", v, asText, text, got, err, want, wantErr)
			}
			if err == nil && v != nil {
				compareDecoding(t, typ, got[len("kept"):], append(values[1:40:40], v))
			}
		}
	}
}

func compareDecoding(t *testing.T, typ *Type, data []byte, targets []any) {
	text, _ := typ.ToJSON(nil, data)
	for _, target := range targets {
		got, want := reflect.New(reflect.TypeOf(target)), reflect.New(reflect.TypeOf(target))
		got.Elem().Set(reflect.ValueOf(target)) // What was there before must not show.
		err, wantErr := typ.ToGo(got.Elem(), data), json.Unmarshal(text, want.Interface())
		if fmt.Sprint(err) != fmt.Sprint(wantErr) || !reflect.DeepEqual(got.Interface(), want.Interface()) {
			t.Fatalf("%.80s of %s into %T gave %v, %v, not %v, %v", text, typ, target, got.Elem(), err, want.Elem(), wantErr)
		}
	}
}

func TestPlainGoValuesAllocateNothing(t *testing.T) {
	typ := RecordOf(Field{"n", IntType}, Field{"key", StringType}, Field{"size", FloatType})
	in, out, data := reflect.ValueOf(&plainItem{7, "door", 0.5}).Elem(), reflect.ValueOf(new(plainItem)).Elem(), make([]byte, 0, 64)
	allocations := testing.AllocsPerRun(10, func() {
		if encoded, err := typ.FromGo(data, in); err != nil || typ.ToGo(out, encoded) != nil {
			t.Fatal(err)
		}
	})
	if allocations > 0 || !in.Equal(out) {
		t.Errorf("%v came back as %v, with %v allocations", in, out, allocations)
	}
}

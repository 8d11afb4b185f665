package payload

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

const (
	zigbee  = `{"occupancy":true,"battery":null,"linkquality":70}`
	tasmota = `{"Time":"2026-03-02T07:15:00","DS18B20-1":{"Temperature":18.5}}`
	button  = `{action = optional(enum("single", "double"))}`
)

// A want that starts with "!" is part of an error.
var cases = []struct{ data, typ, path, want string }{
	{zigbee, "{occupancy = bool, battery = optional(int)}", "", `{"battery":null,"occupancy":true}`},
	{zigbee, "{battery = int}", "", "!battery: there is no reading"},
	{zigbee, button, "", `{"action":null}`},
	{`{"action":null}`, button, "", `{"action":null}`},
	{`{"action":""}`, button, "", `{"action":null}`},
	{`{"action":""}`, "optional(string)", "action", `null`},
	{`{"action":"single"}`, button, "", `{"action":"single"}`},
	{`{"action":"hold"}`, button, "", `!got "hold"`},
	{tasmota, "float", "DS18B20-1/Temperature", "18.5"},
	{tasmota, "time", "Time", `"2026-03-02T06:15:00Z"`},
	{tasmota, "float", "DS18B20-2/Temperature", "!no reading"},
	{`{"Power":7}`, "list(int)", "Power", "[7]"},
	{`{"Power":[7,8]}`, "list(int)", "Power", "[7,8]"},
	{`{"Power":7}`, "int", "Power/0", "7"},
	{`{"Power":[7,8]}`, "int", "Power/1", "8"},
	{`{"Power":[7]}`, "int", "Power", "7"},
	{`{"Power":[7,8]}`, "int", "Power", "!a list of 2"},
	{`{"switch:0":{"output":true}}`, "bool", "switch:0/output", "true"},
	{`{"switch:0":{"apower":3}}`, "optional(bool)", "switch:0/output", "null"},
	{`{"t":nan,"s":"a nan","u":None}`, "{t = optional(float), s = string}", "", `{"s":"a nan","t":null}`},
	{`{"b":"2","a":1}`, "map(int)", "", `{"a":1,"b":2}`},
	{"ON", "bool", "", "true"},
	{"oFf\r\n", "bool", "", "false"},
	{"overpower", "bool", "", `!want bool, got "overpower"`},
	{"Overpower", `enum("on", "off", "overpower")`, "", `"overpower"`},
	{"none", `optional(enum("none", "some"))`, "", `"none"`},
	{"21.4", "float", "", "21.4"},
	{"\ufeff21", "int", "", "21"},
	{"21.0", "int", "", "21"},
	{`"21.0"`, "int", "", "21"},
	{"21.5", "int", "", "!want int"},
	{"9007199254740993", "int", "", "9007199254740993"},
	{"99999999999999999999", "int", "", "!want int"},
	{"nan", "float", "", "!no reading"},
	{"None", "optional(float)", "", "null"},
	{"", "optional(float)", "", "null"},
	{"inf", "float", "", "!no reading"},
	{"1e999", "float", "", "!want float"},
	{"21,4", "float", "", "!want float"},
	{"1.5", "duration", "", `"1.5s"`},
	{"1772435700", "time", "", `"2026-03-02T07:15:00Z"`},
	{"1772435700.123", "time", "", `"2026-03-02T07:15:00.123Z"`},
	{`{"a": 1}`, "string", "", `"{\"a\": 1}"`},
	{`"Küche"`, "string", "", `"Küche"`},
	{`{"a":1`, "{a = int}", "", "!invalid JSON"},
	{`{"a":1} x`, "{a = int}", "", "!invalid JSON"},
	{"Online", "optional(int)", "a", "!want an object"},
	{"\xff", "string", "", "!UTF-8"},
	{"\xff", "bytes", "", `"/w=="`},

	{"ON\x00\x00", "string", "", `"ON"`},
	{"ON\r\n\x00", "bool", "", "true"},
	{"O\x00N", "string", "", `"O\u0000N"`},
	{"\x00", "optional(int)", "", "null"},
	{"\x00", "bytes", "", `"AA=="`},
	{"{\"t\":1}\x00", "{t = float}", "", `{"t":1}`},
	{`{"t":1,"e":inf}`, "{t = float}", "", `{"t":1}`},
	{`[-Infinity, +INF, "+inf", Unknown, "UNAVAILABLE", +nan, NULL, 2 ]`, "list(optional(float))", "", `[null,null,null,null,null,null,null,2]`},
	{`{"t":-inf}`, "float", "t", "!no reading"},
	{`{"s":unknown}`, "string", "s", `"unknown"`},
	{"unavailable", "optional(bool)", "", "null"},
	{"unavailable", "string", "", `"unavailable"`},
	{"unknown", `optional(enum("home", "unknown"))`, "", `"unknown"`},
	{"info", "optional(string)", "", `"info"`},
	{"{\"n\xe4me\":\"K\xfcche\",\"t\":21.5,\"e\":nan}", "{t = float}", "", `{"t":21.5}`},
	{"{\"name\":\"K\xfcche\"}", "{name = string}", "", "!name: it is not UTF-8"},
	{"{\"name\":\"\\nK\xfcche\"}", "string", "name", "!UTF-8"},
	{"{\"a\":{\"b\":[\"\xfc\"]}}", "string", "a", "!UTF-8"},
	{"{\"K\xfcche\":1}", "map(int)", "", "!UTF-8"},
	{"{\"a\":\"\ufffd\"}", "string", "a", "\"\ufffd\""},
	{"-0.0", "float", "", "0"},
	{"1e3", "int", "", "1000"},
	{"9007199254740993.0", "int", "", "9007199254740993"},
	{"1.00000000000000000001", "int", "", "!want int"},

	{"2026-01-01 07:15", "time", "", `"2026-01-01T06:15:00Z"`},
	{"2026-01-01T07:15:00+0200", "time", "", `"2026-01-01T05:15:00Z"`},
	{"2026-01-01 07:15:00.25 -03", "time", "", `"2026-01-01T10:15:00.25Z"`},
	{"2026-01-01T07:15+05:30", "time", "", `"2026-01-01T01:45:00Z"`},
	{"2026-01-01 07:15Z", "time", "", `"2026-01-01T07:15:00Z"`},
	{"2021-10-23", "time", "", `"2021-10-22T23:00:00Z"`},
	{"20211023", "time", "", `"1970-08-22T22:10:23Z"`},
	{"1767225600000", "time", "", "!fromunix(value / 1000)"},
	{"01/02/2026", "time", "", "!parsetime"},
	{"2026-02-30", "time", "", "!want time"},
	{"2026-01-01 24:15", "time", "", "!want time"},
}

var now = time.Date(2026, time.July, 1, 12, 0, 0, 0, time.FixedZone("", 3600))

func steps(path string) []string {
	return strings.FieldsFunc(path, func(r rune) bool { return r == '/' })
}

func TestRead(t *testing.T) {
	for _, c := range cases {
		typ, err := value.ParseType(c.typ)
		if err != nil {
			t.Fatal(err)
		}
		v, err := Read(typ, []byte(c.data), now, steps(c.path)...)
		if cause, fails := strings.CutPrefix(c.want, "!"); fails || err != nil {
			if !fails || err == nil || !strings.Contains(err.Error(), cause) {
				t.Errorf("%q as %s: error %v, want %s", c.data, c.typ, err, c.want)
			}
		} else if got := string(typ.AppendJSON(nil, v)); got != c.want {
			t.Errorf("%q as %s: got %s, want %s", c.data, c.typ, got, c.want)
		}
	}
}

func FuzzRead(f *testing.F) {
	for _, c := range cases {
		f.Add([]byte(c.data), c.typ, c.path)
	}
	trees := Trees{Arena: new(value.Arena)}
	f.Fuzz(func(t *testing.T, data []byte, typeText, path string) {
		typ, err := value.ParseType(typeText)
		if err != nil {
			return
		}
		v, err := Read(typ, data, now, steps(path)...)
		for range 2 {
			shared, why := trees.Read(typ, slices.Clone(data), now, steps(path)...)
			shared = shared.Keep()
			if trees.Arena.Reset(); !shared.Equal(v) || fmt.Sprint(why) != fmt.Sprint(err) {
				t.Fatalf("%q reads otherwise from a tree that is kept: %v, and not %v", data, why, err)
			}
		}
		if err == nil {
			if err := typ.Check(v); err != nil {
				t.Fatalf("%q was read as something that is no %s: %v", data, typ, err)
			}
		}
	})
}

func TestAPayloadIsParsedOnceForAllItsReaders(t *testing.T) {
	var trees Trees
	for n := range 3 * mostTokens { // through several that fill it
		data := fmt.Appendf(nil, `{"a":%d,"b":%d}`, n, -n)
		a, _ := trees.Read(value.IntType, data, now, "a")
		tokens := len(trees.tokens)
		b, _ := trees.Read(value.IntType, slices.Clone(data), now, "b")
		if a.Int() != int64(n) || b.Int() != int64(-n) || tokens == 0 || len(trees.tokens) != tokens || cap(trees.tokens) > mostTokens+sharedBytes+1 {
			t.Fatalf("%s gave %d and %d, with %d and then %d tokens of %d", data, a.Int(), b.Int(), tokens, len(trees.tokens), cap(trees.tokens))
		}
	}
}

func BenchmarkRead(b *testing.B) {
	for b.Loop() {
		if _, err := Read(value.FloatType, []byte(tasmota), now, "DS18B20-1", "Temperature"); err != nil {
			b.Fatal(err)
		}
	}
}

func TestTooManyItemsAreRefusedBeforeTheyAreRead(t *testing.T) {
	many := strings.Repeat("0,", value.MaxItems)
	if _, err := Read(value.IntType, []byte("["+many+"0]"), now, "0"); !errors.Is(err, value.ErrTooManyItems) {
		t.Errorf("a long list: %v", err)
	}
	if v, err := Read(value.IntType, []byte(`[7, "\"`+many+`"]`), now, "0"); err != nil || v.Int() != 7 {
		t.Errorf("a long text: %v", err)
	}
}

func TestAMessageIsMissingOnlyIfItHasNoneOfTheRequiredReadings(t *testing.T) {
	const leak = "{battery = int, leak = bool}"
	for _, c := range []struct {
		data, typ string
		missing   bool
	}{
		{`[2.5,-3,null]`, "list(float)", false},
		{`[null,2.5]`, "list(float)", false},
		{`{"flue":240,"tank":null}`, "map(float)", false},
		{`{"leak":true,"battery":null}`, leak, false},
		{`{"leak":"very"}`, leak, false},
		{`[{},{"leak":true,"battery":1}]`, "list(" + leak + ")", false},
		{`{"a":{"leak":true}}`, "{a = optional(" + leak + ")}", false},
		{`{"rssi":-60}`, leak, true},
		{`[null,"nan"]`, "list(float)", true},
		{`{"a":{}}`, "{a = " + leak + "}", true},
		{`{"battery":90,"update":{"state":"idle"}}`, "{battery = optional(int), leak = bool, update = optional({state = string})}", true},
	} {
		typ, err := value.ParseType(c.typ)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Read(typ, []byte(c.data), now); err == nil || errors.Is(err, ErrMissing) != c.missing {
			t.Errorf("%s as %s: %v; want missing = %t", c.data, c.typ, err, c.missing)
		}
	}
}

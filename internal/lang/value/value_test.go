package value

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func mustType(t testing.TB, text string) *Type {
	t.Helper()
	parsed, err := ParseType(text)
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func drawType(t *rapid.T, depth int) *Type {
	scalars := []*Type{BoolType, IntType, FloatType, StringType, BytesType, TimeType, DurationType, NullType}
	names := rapid.SliceOfNDistinct(rapid.StringN(0, 4, -1), 0, 4, rapid.ID)
	switch choice := rapid.IntRange(0, 6).Draw(t, "kind"); {
	case depth == 0 || choice == 0:
		return rapid.SampledFrom(scalars).Draw(t, "scalar")
	case choice == 1:
		return ListOf(drawType(t, depth-1))
	case choice == 2:
		return MapOf(drawType(t, depth-1))
	case choice == 3:
		return OptionalOf(drawType(t, depth-1))
	case choice == 4:
		return EnumOf(append(names.Draw(t, "members"), "on")...)
	}
	var fields []Field
	for _, name := range names.Draw(t, "fields") {
		fields = append(fields, Field{name, drawType(t, depth-1)})
	}
	return RecordOf(fields...)
}

func drawValue(t *rapid.T, of *Type) Value {
	var items []Value
	switch of.kind {
	case KindBool:
		return Bool(rapid.Bool().Draw(t, "bool"))
	case KindInt:
		return Int(rapid.Int64().Draw(t, "int"))
	case KindFloat:
		return Float(rapid.Float64().Draw(t, "float"))
	case KindString:
		return String(rapid.String().Draw(t, "string"))
	case KindBytes:
		return Bytes(bytes.Repeat(rapid.SliceOf(rapid.Byte()).Draw(t, "bytes"), 20))
	case KindTime:
		return UnixNano(rapid.Int64().Draw(t, "time"))
	case KindDuration:
		return Duration(time.Duration(rapid.Int64().Draw(t, "duration")))
	case KindEnum:
		return String(rapid.SampledFrom(of.members).Draw(t, "member"))
	case KindOptional:
		if rapid.Bool().Draw(t, "present") {
			return drawValue(t, of.elem)
		}
	case KindList:
		for range rapid.IntRange(0, 3).Draw(t, "length") {
			items = append(items, drawValue(t, of.elem))
		}
		return List(items...)
	case KindMap:
		entries := map[string]Value{}
		for _, key := range rapid.SliceOfN(rapid.String(), 0, 3).Draw(t, "keys") {
			entries[key] = drawValue(t, of.elem)
		}
		return Map(entries)
	case KindRecord:
		for _, field := range of.fields {
			items = append(items, drawValue(t, field.Type))
		}
		return Record(items...)
	}
	return Null()
}

func TestEveryFormRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		of := drawType(t, 3)
		if parsed, err := ParseType(of.String()); err != nil || !parsed.Equal(of) {
			t.Fatalf("%s parsed as %v, %v", of, parsed, err)
		}
		v := drawValue(t, of)
		if err := of.Check(v); err != nil {
			t.Fatal(err)
		}
		if decoded, err := of.Decode(of.Append(nil, v)); err != nil || !decoded.Clone().Equal(v) {
			t.Fatalf("the binary form changed the value: %v", err)
		}
		if err := of.Validate(of.Append(nil, v)); err != nil {
			t.Fatal(err)
		}
		text := of.AppendJSON(nil, v)
		if parsed, err := of.ParseJSON(text); err != nil || !parsed.Equal(v) || !json.Valid(text) {
			t.Fatalf("%s changed the value: %v", text, err)
		}
	})
}

const reading = `{room = string, tenths = int, window = optional(enum("open", "shut"))}`

func TestJSON(t *testing.T) {
	for _, c := range []struct{ of, text, want string }{
		{reading, ` {"tenths": 21.0, "room":"Küche"} ` + "\r", `{"room":"Küche","tenths":21,"window":null}`},
		{reading, `{"window":"ajar"}`, `window: expected enum("open", "shut"), found "ajar"`},
		{reading, `{"room":"a"}`, `tenths: missing; expected int`},
		{reading, `{"room":"a","room":"b"}`, `room: given twice`},
		{reading, `{"rom":"a"}`, `unknown field "rom" (the fields are: room, tenths, window)`},
		{reading, `{"room":"a"`, `invalid JSON: it ends too soon`},
		{"list({a = list(int)})", `[{"a":[]},{"a":[1,"2"]}]`, `[1].a[1]: expected int, found "2"`},
		{"map(int)", `{"b":1,"a":2,"c":3}`, `{"a":2,"b":1,"c":3}`},
		{"map(int)", `{"b":1,"b":2}`, `b: given twice`},
		{"list(int)", "[" + strings.Repeat("1,", 300) + "2]", "[" + strings.Repeat("1,", 300) + "2]"},
		{"int", `1.5`, `expected int, found 1.5`},
		{"int", `9223372036854775808`, `9223372036854775808 does not fit in an int`},
		{"int", `1 2`, `invalid JSON: text follows the value`},
		{"int", `1 "`, `invalid JSON: text follows the value`},
		{"int", ``, `invalid JSON: it ends too soon`},
		{"float", `1e999`, `1e999 does not fit in a float`},
		{"string", "\"\xff\"", `the text is not valid UTF-8`},
		{"duration", `"1d2h"`, `"26h0m0s"`},
		{"time", `"2026-03-02T07:15:00+01:00"`, `"2026-03-02T06:15:00Z"`},
		{"time", `"2026-03-02 07:15:00.5+0100"`, `"2026-03-02T06:15:00.5Z"`},
		{"time", `"2026-03-02 07:15:00"`, `expected a time such as "2026-03-02T07:15:00Z", found "2026-03-02 07:15:00"`},
		{"int", "1\r2\r", `invalid JSON: text follows the value (it holds a bare CR; end lines with LF or CRLF)`},
		{"float", `NaN`, `invalid JSON: unexpected byte 78 'N' at 0`},
		{"string", `open`, `invalid JSON: unexpected byte 111 'o' at 0 (text needs double quotes; in a shell, write '"text"')`},
		{"time", `"0001-01-02T00:00:00Z"`, `"0001-01-02T00:00:00Z" is outside the years 1678 to 2261`},
	} {
		of := mustType(t, c.of)
		v, err := of.ParseJSON([]byte(c.text))
		got := fmt.Sprint(err)
		if err == nil {
			got = string(of.AppendJSON(nil, v))
		}
		if got != c.want {
			t.Errorf("%s as %s:\n got %s\nwant %s", c.text, c.of, got, c.want)
		}
	}
}

func TestCheckNamesThePlace(t *testing.T) {
	err := mustType(t, "list("+reading+")").Check(List(Record(String("a"), Float(1), Null())))
	if err == nil || err.Error() != "[0].tenths: expected int, found float" {
		t.Fatal(err)
	}
}

func TestHasText(t *testing.T) {
	for text, want := range map[string]bool{
		"int": false, "{bytes = int, mapped = list(optional(time))}": false,
		"bytes": true, "map(int)": true, `enum("x")`: true, "{a = int, b = list(optional({c = string}))}": true,
	} {
		if mustType(t, text).HasText() != want {
			t.Errorf("HasText of %s is not %v", text, want)
		}
	}
}

const everything = `{a = list(map(optional(float))), b = bytes, c = optional(time), d = enum("x"), e = {}, f = string, g = optional(int)}`

func FuzzFromJSON(f *testing.F) {
	f.Add([]byte(`{"f":"\u00e9","a":[{"z":1,"k":null}],"b":"AA==","d":"x","e":{},"g":-4}`))
	of := mustType(f, everything)
	f.Fuzz(func(t *testing.T, text []byte) {
		data, err := of.FromJSON(nil, text)
		if err != nil {
			return
		}
		if v, err := of.Decode(data); err != nil || of.Check(v) != nil || !json.Valid(text) {
			t.Fatalf("accepted %q: %v", text, err)
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte{1, 1, 1, 'k', 0, 0, 0, 0, 0, 1, 'f', 0})
	of := mustType(f, everything)
	f.Fuzz(func(t *testing.T, data []byte) {
		text, printErr := of.ToJSON(nil, data)
		v, err := of.Decode(data)
		if valid := err == nil && of.Check(v) == nil; valid != (of.Validate(data) == nil) {
			t.Fatalf("Validate and Decode disagree on %x", data)
		}
		if err == nil && (printErr != nil || !json.Valid(text)) {
			t.Fatalf("%x printed as %s, %v", data, text, printErr)
		}
	})
}

func FuzzParseType(f *testing.F) {
	f.Add(everything)
	f.Fuzz(func(t *testing.T, text string) {
		if of, err := ParseType(text); err == nil && !mustType(t, of.String()).Equal(of) {
			t.Fatalf("%q changed when printed", text)
		}
	})
}

func BenchmarkForms(b *testing.B) {
	of, text := mustType(b, reading), []byte(`{"tenths":215,"room":"the living room upstairs","window":"open"}`)
	v, _ := of.ParseJSON(text)
	data, scratch := of.Append(nil, v), make([]byte, 0, 256)
	run := func(name string, work func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				work()
			}
		})
	}
	run("FromJSON", func() { _, _ = of.FromJSON(scratch, text) })
	run("ToJSON", func() { _, _ = of.ToJSON(scratch, data) })
	run("Validate", func() { _ = of.Validate(data) })
	run("Append", func() { of.Append(scratch, v) })
	run("Decode", func() { _, _ = of.Decode(data) })
}

func TestAValueHasALimitOfItems(t *testing.T) {
	for _, c := range []struct {
		of, item string
		each     int
	}{{"list(int)", "0", 1}, {"list({ a = optional(int) })", "{}", 2}, {"list(map(list(int)))", `{"k":[0]}`, 4}} {
		of := mustType(t, c.of)
		items := strings.Repeat(c.item+",", MaxItems/c.each-1) + c.item
		most, err := of.ParseJSON([]byte("[" + items + "]"))
		if err != nil || most.CheckItems() != nil {
			t.Fatalf("%s at the limit: %v", c.of, err)
		}
		over := List(append(most.Items(), most.Index(0))...)
		_, scanned := of.FromJSON(nil, []byte("["+items+","+c.item+", and the scan never gets here"))
		_, decoded := of.Decode(of.Append(nil, over))
		for i, err := range []error{scanned, decoded, of.Validate(of.Append(nil, over)), of.Check(over)} {
			if !errors.Is(err, ErrTooManyItems) {
				t.Errorf("%s past the limit, by way %d: %v", c.of, i, err)
			}
		}
	}
}

func TestATypeIsSharedOnlyWhileInUse(t *testing.T) {
	const text = "{ shared = list(int) }"
	if first := mustType(t, text); first != mustType(t, text) {
		t.Error("one text gave two types")
	}
	for range 1000 {
		if _, known := parsed.Load(text); !known {
			return
		}
		runtime.GC()
	}
	t.Error("a type that nobody uses is still known")
}

package wasm_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/hearthnet/bodyline/component/kindtest"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
	"github.com/hearthnet/bodyline/internal/lang/trial"
)

func TestLimits(t *testing.T) {
	kindtest.Run(t, "testdata/unruly.hcl")
}

// The clock stands still, or on a busy machine the guest would reach its timeout before its stack overflows.
func TestAFailedCallEmitsNothingAndTheNextOneWorks(t *testing.T) {
	p, err := program.CompileFile("testdata/unruly.hcl", kinds.Builtin())
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		results, err := trial.Run(p, kinds.Builtin(), "cases", []byte(`case "failures" {
		  send "n" { values = [2, 0, 3, 4, 5, 6] }
		  expect "guest" { values = [0, 6] }
		  expect "errors" { values = ["unreachable", "outside the module's memory", "emit: expected int, found true", "stack overflow"] }
		}`))
		if err != nil || !results[0].Passed {
			t.Error(results, err)
		}
	})
}

func TestABadModuleIsAMistake(t *testing.T) {
	src, _ := os.ReadFile("testdata/unruly.hcl")
	good, _ := os.ReadFile("testdata/unruly.wasm")
	withTables := func(count int, table string) []byte {
		const declared = "\x04\x07\x02\x70\x00\x05\x70\x00\x07"
		section := append([]byte{byte(count)}, strings.Repeat(table, count)...)
		return bytes.Replace(good, []byte(declared), wire.AppendBytes([]byte{4}, section), 1)
	}
	for want, code := range map[string][]byte{
		"tables have 2080768 entries":   withTables(2, "\x70\x00\x80\xc0\x3f"),
		"has 17 tables":                 withTables(17, "\x70\x00\x01"),
		"not a WebAssembly module":      good[:len(good)/2],
		"imports bodyline.exit":         bytes.Replace(good, []byte("emit"), []byte("exit"), 1),
		"export a function named proce": bytes.Replace(good, []byte("process"), []byte("proceed"), 1),
		"-buildmode=c-shared":           wire.AppendBytes(append(bytes.Clone(good), 0), "\x0ago:buildid1"),
	} {
		_, err := program.Compile("p.hcl", src, kinds.Builtin(), program.Among(map[string][]byte{"unruly.wasm": code}))
		if err == nil || !strings.HasPrefix(err.Error(), "p.hcl:5:16: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

// Each of these few bytes had the runtime ask for gigabytes.
func TestAModuleCannotAskForMuch(t *testing.T) {
	src, _ := os.ReadFile("testdata/unruly.hcl")
	const huge = "\xff\xff\xff\xff\x07"
	field := func(text string) string { return string(wire.AppendBytes(nil, text)) }
	function := func(locals uint64, code string) string {
		return "\x0a" + field("\x01"+field(string(wire.AppendUints(nil, 1, locals))+"\x7f"+code+"\x0b"))
	}
	sections := map[string]string{
		"\x01" + field("\x01\x60"+huge):                      "malformed",
		"\x02" + field("\x01"+huge):                          "malformed",
		"\x09" + field("\x01\x00\x41\x00\x0b"+huge):          "malformed",
		"\x0b" + field("\x01\x01"+huge):                      "malformed",
		"\x00" + field(huge):                                 "malformed",
		"\x00" + field("\x04name\x01"+field(huge)):           "malformed",
		function(1<<30, ""):                                  "the locals of one function",
		function(1, strings.Repeat("\x01", 1<<20)):           "the bytes of one function",
		function(1, strings.Repeat("\x03\x40\x0b", 8000)):    "the loops of one function",
		function(1000, strings.Repeat("\x03\x40\x0b", 5000)): "variables times its branches",
	}
	looping := field("\x00" + strings.Repeat("\x03\x40\x0b", 2000) + "\x0b") // each is within the limits
	sections["\x0a"+field("\x19"+strings.Repeat(looping, 25))] = "too much to compile"
	for _, id := range "\x01\x02\x03\x06\x07\x09\x0a\x0b" {
		sections[string(id)+field(huge)] = "malformed"
	}
	for section, want := range sections {
		files := map[string][]byte{"unruly.wasm": []byte("\x00asm\x01\x00\x00\x00" + section)}
		if _, err := program.Compile("p.hcl", src, kinds.Builtin(), program.Among(files)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.20q: want %q, got %v", section, want, err)
		}
	}
}

func TestAModuleCountsOnceForEachMemoryLimit(t *testing.T) {
	good, _ := os.ReadFile("testdata/unruly.wasm")
	files := program.Among(map[string][]byte{"m.wasm": wire.AppendBytes(append(good, 0), make([]byte, 15<<20))})
	for limits, fits := range map[[4]int]bool{{64, 64, 64, 64}: true, {64, 65, 66, 67}: false} {
		src := `input "i" { type = int }` + "\n"
		for i, mib := range limits {
			src += fmt.Sprintf("wasm \"w%d\" {\nfrom = i\nmodule = \"m.wasm\"\ntype = int\nmemory_mib = %d\n}\n", i, mib)
		}
		if _, err := program.Compile("p.hcl", []byte(src), kinds.Builtin(), files); fits != (err == nil) {
			t.Errorf("with %v MiB: %v", limits, err)
		}
	}
}

package wasm_test

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component/kindtest"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

func TestLimits(t *testing.T) { kindtest.Run(t, "testdata/unruly.hcl") }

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
	} {
		_, err := program.Compile("p.hcl", src, kinds.Builtin(), program.Among(map[string][]byte{"unruly.wasm": code}))
		if err == nil || !strings.HasPrefix(err.Error(), "p.hcl:5:16: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

package wasm_test

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component/kindtest"
	"github.com/hearthnet/bodyline/internal/kinds"
	"github.com/hearthnet/bodyline/internal/program"
)

func TestLimits(t *testing.T) { kindtest.Run(t, "testdata/unruly.hcl") }

func TestABadModuleIsAMistake(t *testing.T) {
	src, _ := os.ReadFile("testdata/unruly.hcl")
	good, _ := os.ReadFile("testdata/unruly.wasm")
	for want, code := range map[string][]byte{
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

package wasm_test

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
	"github.com/hearthnet/bodyline/internal/lang/trial"
)

// counting is a module whose memory starts with the digit 0. It raises that, and emits it.
func counting() map[string][]byte {
	field := func(text string) string { return string(wire.AppendBytes(nil, text)) }
	code := "\x00asm\x01\x00\x00\x00" +
		"\x01" + field("\x02\x60\x02\x7f\x7f\x00\x60\x00\x00") +
		"\x02" + field("\x01"+field("bodyline")+field("emit")+"\x00\x00") +
		"\x03" + field("\x01\x01") +
		"\x05" + field("\x01\x00\x01") +
		"\x07" + field("\x02"+field("memory")+"\x02\x00"+field("process")+"\x00\x01") +
		"\x0a" + field("\x01"+field("\x00\x41\x00\x41\x00\x2d\x00\x00\x41\x01\x6a\x3a\x00\x00\x41\x00\x41\x01\x10\x00\x0b")) +
		"\x0b" + field("\x01\x00\x41\x00\x0b"+field("0"))
	return map[string][]byte{"m.wasm": []byte(code)}
}

const twoSources = `
input "whole" { type = int }
input "fraction" { type = float }
wasm "guest" {
  from       = [whole, fraction]
  module     = "m.wasm"
  type       = int
  memory_mib = 512
  timeout    = "2s"
}`

func TestACallSeesNoMemoryOfAnother(t *testing.T) {
	p, err := program.Compile("p.hcl", []byte(twoSources), kinds.Builtin(), program.Among(counting()))
	if err != nil {
		t.Fatal(err)
	}
	results, err := trial.Run(p, kinds.Builtin(), "cases", []byte(`case "three" {
	  send "whole" { values = [0, 0, 0] }
	  expect "guest" { values = [1, 1, 1] }
	}`))
	if err != nil || !results[0].Passed {
		t.Error(results, err)
	}
}

func TestAModuleWhoseSourcesAreConvertedStillNeedsItsMemory(t *testing.T) {
	p, err := program.Compile("p.hcl", []byte(twoSources), kinds.Builtin(), program.Among(counting()))
	if err != nil {
		t.Fatal(err)
	}
	if got := program.Load(p, kinds.Builtin())[2].MemoryBytes; got != 512<<20 {
		t.Errorf("it needs %d bytes", got)
	}
}

func TestACallSeesNothingThatAnotherLeftOutsideItsData(t *testing.T) {
	// It raises the byte at 9, and emits that as a digit.
	const raise = "\x41\x09\x41\x09\x2d\x00\x00\x41\x01\x6a\x3a\x00\x00" + "\x41\x00\x41\x09\x2d\x00\x00\x41\x30\x6a\x3a\x00\x00"
	results, err := trial.Run(runningIn(t, 1, "2s", raise+emitsDigit), kinds.Builtin(), "cases", []byte(`case "four" {
	  send "i" { values = [0, 0, 0, 0] }
	  expect "w" { values = [1, 1, 1, 1] }
	}`))
	if err != nil || !results[0].Passed {
		t.Error(results, err)
	}
}

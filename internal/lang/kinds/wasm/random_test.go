package wasm_test

import (
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
	"github.com/hearthnet/bodyline/internal/lang/trial"
)

// rollsDigit emits a digit from 0 to 7 that it has from random_get.
const rollsDigit = "\x41\x00\x41\x01\x10\x01\x1a" + "\x41\x00\x41\x00\x2d\x00\x00\x41\x07\x71\x41\x30\x6a\x3a\x00\x00" + emitsDigit

const emitsDigit = "\x41\x00\x41\x01\x10\x00"

// hearing is a Context that only takes what is emitted.
type hearing struct {
	component.Context
	hear func(component.Value)
}

func (h hearing) Emit(_ int, v component.Value) { h.hear(v) }

func TestEachCallGetsOtherRandomBytes(t *testing.T) {
	guest, digits := program.Load(running(t, "2s", rollsDigit), kinds.Builtin())[1], map[int64]bool{}
	for range 50 {
		testkit.Must(t, guest.Processor.Process(hearing{hear: func(v component.Value) { digits[v.Int()] = true }}, 0, component.Int(0)))
	}
	if len(digits) < 2 {
		t.Errorf("50 calls rolled only %v", digits)
	}
}

func TestACaseGetsTheSameRandomBytesOnEveryRun(t *testing.T) {
	results, err := trial.Run(running(t, "2s", rollsDigit), kinds.Builtin(), "cases", []byte(`case "dice" {
	  send "i" { values = [0, 0, 0, 0, 0, 0] }
	  expect "w" { values = [1, 7, 6, 6, 5, 6] }
	}`))
	if err != nil || !results[0].Passed {
		t.Error(results, err)
	}
}

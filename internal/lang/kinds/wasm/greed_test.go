package wasm_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
	"github.com/hearthnet/bodyline/internal/lang/trial"
)

// running returns a program whose module runs some code. Function 0 is emit and 1 random_get, and the 64 MiB of memory start with the digit 0.
func running(t *testing.T, timeout, code string) *shape.Program {
	return runningIn(t, 1024, timeout, code)
}

func runningIn(t *testing.T, pages uint64, timeout, code string) *shape.Program {
	field := func(text string) string { return string(wire.AppendBytes(nil, text)) }
	module := "\x00asm\x01\x00\x00\x00" +
		"\x01" + field("\x03\x60\x02\x7f\x7f\x00\x60\x02\x7f\x7f\x01\x7f\x60\x00\x00") +
		"\x02" + field("\x02"+field("bodyline")+field("emit")+"\x00\x00"+field("wasi_snapshot_preview1")+field("random_get")+"\x00\x01") +
		"\x03" + field("\x01\x02") +
		"\x05" + field(string(wire.AppendUints(nil, 1, 0, pages))) +
		"\x07" + field("\x02"+field("memory")+"\x02\x00"+field("process")+"\x00\x02") +
		"\x0a" + field("\x01"+field("\x00"+code+"\x0b")) +
		"\x0b" + field("\x01\x00\x41\x00\x0b"+field("0"))
	source := "input \"i\" { type = int }\nwasm \"w\" {\nfrom = i\nmodule = \"m.wasm\"\ntype = int\ntimeout = \"" + timeout + "\"\n}"
	p, err := program.Compile("p.hcl", []byte(source), kinds.Builtin(), program.Among(map[string][]byte{"m.wasm": []byte(module)}))
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// failsWith runs code once, and expects an error.
func failsWith(t *testing.T, timeout, code, want string) {
	results, err := trial.Run(running(t, timeout, code), kinds.Builtin(), "cases", []byte("case \"c\" {\nsend \"i\" { value = 0 }\nexpect \"errors\" { value = \""+want+"\" }\n}"))
	if err != nil || !results[0].Passed {
		t.Error(results, err)
	}
}

// The clock stands still, or on a busy machine the guest would reach its timeout first.
func TestAModuleCannotEmitWithoutEnd(t *testing.T) {
	testkit.Long(t)
	// It emits until the word at 8 has counted to 1,200,000.
	const count = "\x41\x08\x41\x08\x28\x02\x00\x41\x01\x6a\x36\x02\x00\x41\x08\x28\x02\x00\x41\x80\x9f\xc9\x00\x49"
	synctest.Test(t, func(t *testing.T) {
		failsWith(t, "2s", "\x03\x40\x41\x00\x41\x01\x10\x00"+count+"\x0d\x00\x0b", "more than a million values")
	})
}

func TestSlowInstructionsInARowEndAtTheTimeout(t *testing.T) {
	const all = "\x41\x80\x80\x80\x20"
	for name, code := range map[string]string{
		"random_get":  strings.Repeat("\x41\x00"+all+"\x10\x01\x1a", 20),
		"memory.fill": strings.Repeat("\x41\x00\x41\x01"+all+"\xfc\x0b\x00", 400),
	} {
		const trap = "\x00" // which is the error if the guest gets that far
		t.Run(name, func(t *testing.T) { failsWith(t, "10ms", code+trap, "past its timeout") })
	}
}

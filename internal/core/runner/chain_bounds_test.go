package runner

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// startWorld deploys a program, in which ; ends a line, on one host with the default limits.
func startWorld(t *testing.T, source string) *world {
	w := newWorld(t, 1, Config{CacheBytes: 8 << 20, WindowBytes: 1 << 20, UnsavedBytes: 4 << 20, LargeBytes: 320 << 10})
	compiled, err := program.Compile("it.hcl", []byte(strings.ReplaceAll(source, ";", "\n")), kinds.Builtin(), nil)
	w.must(err)
	w.now = trialStart
	w.deploy(compiled, program.Load(compiled, kinds.Builtin()), 1)
	return w
}

// repeated joins so many copies of a format, each with its number.
func repeated(format string, count int) (text string) {
	for i := range count {
		text += fmt.Sprintf(format, i)
	}
	return text
}

func TestOneValueOfAChainMakesNoStepThatAMessageCannotCarry(t *testing.T) {
	w := startWorld(t, `input "in" { type = string }; map "wide" {; from = in; to = { `+repeated("f%d = value,", 64)+` }; };`+
		repeated(`output "out%d" { from = wide };`, 80))
	w.send(component.StringType.Append(nil, component.String(strings.Repeat("x", 14_000))))
	w.settle()
	for _, p := range w.log {
		if len(p.record) > memoryBytes {
			t.Errorf("a step has %d MiB", len(p.record)>>20)
		}
	}
	if len(w.outbox("out79")) != 1 {
		t.Error("the value is not out")
	}
}

func TestAChainSavesNoValueWithTooManyItems(t *testing.T) {
	w := startWorld(t, `input "in" { type = list({ a = { on = bool } }) }; map "wide" {; from = in; to = { `+repeated("f%d = value,", 40)+
		` }; }; map "count" {; from = wide; to = length(value.f0); }; output "out" { from = count }`)
	item := component.Record(component.Record(component.Bool(true)))
	w.send(w.config.Instances[0].Inbox.Append(nil, component.List(slices.Repeat([]component.Value{item}, 10_000)...)))
	if w.settle(); len(w.outbox("out")) != 0 || len(w.failures()) != 1 {
		t.Errorf("%d values are out, and %d have failed", len(w.outbox("out")), len(w.failures()))
	}
}

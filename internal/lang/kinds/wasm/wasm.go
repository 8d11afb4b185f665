// Package wasm is the component kind whose behaviour is a WebAssembly module that travels with
// the program. A guest sees one value and one key's state, as JSON, and nothing else of the host.
package wasm

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/foreign"
)

// A call holds up the values behind it, and takes a core, so its time is kept short.
const (
	defaultTimeout = 100 * time.Millisecond
	maxTimeout     = 2 * time.Second
	startTimeout   = 2 * time.Second
	defaultMiB     = 64
	maxMiB         = 1024
)

type processor struct {
	foreign.Signature
	memoryBytes int64
	module      *module
	timeout     time.Duration
}

// codeBudget is the part of a program's Builder that bounds all of its modules together.
type codeBudget interface {
	Compiles(attribute string, key any, weight int64)
}

// goCommandsRefusedSince is a language. In an earlier one, every value fails at such a module.
const goCommandsRefusedSince = 6

// Build builds a wasm block.
func Build(b component.Builder) component.Processor {
	p := &processor{Signature: foreign.Build(b), timeout: component.Optional(b, "timeout", defaultTimeout)}
	if p.timeout <= 0 || p.timeout > maxTimeout {
		b.Fail("timeout", "timeout is more than zero and at most %v", maxTimeout)
	}
	mib := component.Optional[int64](b, "memory_mib", defaultMiB)
	if mib < 1 || mib > maxMiB {
		b.Fail("memory_mib", "memory_mib is from 1 to %d", maxMiB)
	}
	code := b.File("module")
	weight, err := weigh(code)
	if err != nil {
		b.Fail("module", "%v", err)
	}
	p.memoryBytes = mib << 20
	key := moduleKey{sha256.Sum256(code), uint32(mib)}
	b.(codeBudget).Compiles("module", key, weight)
	if p.module, err = load(code, key); err != nil {
		b.Fail("module", "%v", err)
	}
	if b.Language() >= goCommandsRefusedSince && p.module.isGoCommand() {
		b.Fail("module", "Go built the module as a program, which cannot be called; build it with -buildmode=c-shared")
	}
	return p
}

// MemoryBytes is what its host must set aside while the module runs there.
func (p *processor) MemoryBytes() int64 { return p.memoryBytes }

// LimitsItself keeps the host from giving a call up by the clock, which runs on while the host is busy.
func (*processor) LimitsItself() {}

func (p *processor) Process(ctx component.Context, _ int, v component.Value) error {
	given, ready, err := p.Give(ctx, nil, v)
	if !ready {
		return err
	}
	return p.run(&call{processor: p, Given: given, ctx: ctx})
}

// run gives the call a guest of its own. One that was used before would bring what other calls left in it,
// and a copy of one that has started would repeat the random numbers for which it has drawn a seed.
func (p *processor) run(c *call) error {
	defer runtime.KeepAlive(p.module)
	runtime.LockOSThread() // whose processor time the limits count
	defer runtime.UnlockOSThread()
	starting, cancel := withLimit(context.Background(), startTimeout)
	defer cancel()
	random := &noise{limit: starting, source: randomSource(c.ctx)}
	room := p.module.memories.Get().(*memory)
	defer func() {
		if cap(room.bytes) <= keptMemoryBytes {
			p.module.memories.Put(room)
		}
	}()
	guest, err := p.module.start(starting, random, room)
	if errors.Is(err, context.Canceled) {
		return fmt.Errorf("the module did not start within %v", startTimeout)
	} else if err != nil {
		return fmt.Errorf("the module did not start: %w", err)
	}
	defer func() { _ = guest.Close(context.Background()) }() // it holds only memory
	limited, cancel := withLimit(context.WithValue(context.Background(), callKey{}, c), p.timeout)
	defer cancel()
	random.limit = limited
	switch _, err = guest.ExportedFunction("process").Call(limited); {
	case errors.Is(err, context.Canceled):
		return fmt.Errorf("the module ran past its timeout of %v", p.timeout)
	case c.failure != nil:
		return c.failure
	}
	return err
}

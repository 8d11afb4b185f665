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
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/wrapped"
)

// A call holds up the values behind it, and takes a core, so its time is kept short.
const (
	defaultTimeout = 100 * time.Millisecond
	maxTimeout     = 2 * time.Second
	startTimeout   = 2 * time.Second
	defaultMiB     = 64
	maxMiB         = 1024
	// maxGivenBytes leaves room for the longest text, all in escapes.
	maxGivenBytes = 128 << 20
)

type processor struct {
	memoryBytes    int64
	module         *module
	key            *component.Expr
	in, out, state *component.Type
	timeout        time.Duration
}

// codeBudget is the part of a program's Builder that bounds all of its modules together.
type codeBudget interface {
	Compiles(attribute string, key any, weight int64)
}

// Build builds a wasm block.
func Build(b component.Builder) component.Processor {
	p := &processor{in: b.From(), out: b.Type("type"), timeout: component.Optional(b, "timeout", defaultTimeout)}
	if p.timeout <= 0 || p.timeout > maxTimeout {
		b.Fail("timeout", "timeout is more than zero and at most %v", maxTimeout)
	}
	mib := component.Optional[int64](b, "memory_mib", defaultMiB)
	if mib < 1 || mib > maxMiB {
		b.Fail("memory_mib", "memory_mib is from 1 to %d", maxMiB)
	}
	if b.Has("state") {
		p.state, p.key = b.Type("state"), b.Key(component.Var{Name: "value", Type: p.in})
		b.State(p.state)
	}
	b.Port("", p.out)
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
	return p
}

// MemoryBytes is what its host must set aside while the module runs there.
func (p *processor) MemoryBytes() int64 { return p.memoryBytes }

// LimitsItself keeps the host from giving a call up by the clock, which runs on while the host is busy.
func (*processor) LimitsItself() {}

func (p *processor) Process(ctx component.Context, _ int, v component.Value) error {
	c, whole := &call{processor: p, ctx: ctx}, false
	if c.value, whole = p.in.AppendJSONWithin(nil, v, maxGivenBytes); !whole {
		return value.ErrLongJSON
	}
	if p.state != nil {
		key, err := ctx.Evaluator().Eval(p.key, v)
		if err != nil {
			return err
		}
		c.stateKey = key.Text()
		if state, found := ctx.Load(c.stateKey); found {
			if c.saved, whole = p.state.AppendJSONWithin(nil, state, maxGivenBytes); !whole {
				return value.ErrLongJSON
			}
		}
	}
	if apart, ok := wrapped.As[interface{ Missed() bool }](ctx); ok && apart.Missed() {
		return nil // the call will be made again, with its state
	}
	return p.run(c)
}

// run gives the call a guest of its own. One that was used before would bring what other calls left in it.
func (p *processor) run(c *call) error {
	defer runtime.KeepAlive(p.module)
	runtime.LockOSThread() // whose processor time the limits count
	defer runtime.UnlockOSThread()
	starting, cancel := withLimit(context.Background(), startTimeout)
	defer cancel()
	random := &noise{limit: starting, source: randomSource(c.ctx)}
	guest, err := p.module.start(starting, random)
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

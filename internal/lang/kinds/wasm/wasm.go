// Package wasm is the component kind whose behaviour is a WebAssembly module that travels with
// the program. A guest sees one value and one key's state, as JSON, and nothing else of the host.
package wasm

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/tetratelabs/wazero/api"

	"github.com/hearthnet/bodyline/component"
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
	memoryBytes    int64
	module         *module
	key            *component.Expr
	in, out, state *component.Type
	timeout        time.Duration
	sandbox        *sandbox
}

// sandbox is a component's running guest. It is started by the first call, and again after a
// failure, which may have left its memory in any state.
type sandbox struct {
	sync.Mutex
	guest   api.Module
	process api.Function
}

func (s *sandbox) close() {
	if s.guest != nil {
		_ = s.guest.Close(context.Background()) // it holds only memory
		s.guest = nil
	}
}

// codeBudget is the part of a program's Builder that bounds all of its modules together.
type codeBudget interface {
	Compiles(attribute string, key any, weight int64)
}

// Build builds a wasm block.
func Build(b component.Builder) component.Processor {
	p := &processor{in: b.From(), out: b.Type("type"), timeout: component.Optional(b, "timeout", defaultTimeout), sandbox: new(sandbox)}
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
	runtime.AddCleanup(p, (*sandbox).close, p.sandbox)
	return p
}

// MemoryBytes is what its host must set aside while the module runs there.
func (p *processor) MemoryBytes() int64 { return p.memoryBytes }

func (p *processor) Process(ctx component.Context, _ int, v component.Value) error {
	c := &call{processor: p, ctx: ctx, value: p.in.AppendJSON(nil, v)}
	if p.state != nil {
		key, err := ctx.Evaluator().Eval(p.key, v)
		if err != nil {
			return err
		}
		c.stateKey = key.Text()
		if state, found := ctx.Load(c.stateKey); found {
			c.saved = p.state.AppendJSON(nil, state)
		}
	}
	if apart, ok := ctx.(interface{ Missed() bool }); ok && apart.Missed() {
		return nil // the call will be made again, with its state
	}
	p.sandbox.Lock()
	defer p.sandbox.Unlock()
	if err := p.start(); err != nil {
		return err
	}
	limited, cancel := context.WithTimeout(context.WithValue(context.Background(), callKey{}, c), p.timeout)
	defer cancel()
	_, err := p.sandbox.process.Call(limited)
	if err != nil || p.sandbox.guest.IsClosed() {
		p.sandbox.close()
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("the module ran past its timeout of %v", p.timeout)
	case c.failure != nil:
		return c.failure
	}
	return err
}

func (p *processor) start() (err error) {
	if p.sandbox.guest != nil && !p.sandbox.guest.IsClosed() {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	guest, err := p.module.start(ctx)
	if err != nil {
		return fmt.Errorf("the module did not start: %w", err)
	}
	p.sandbox.guest, p.sandbox.process = guest, guest.ExportedFunction("process")
	return nil
}

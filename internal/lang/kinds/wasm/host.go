package wasm

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/foreign"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// maxJSONBytes bounds one text from a guest, which is parsed outside its time limit.
const maxJSONBytes = 32 << 20

// What a guest emits and stores stays in the host's memory until its call ends. It may come to maxItems, and each value
// counts for valueItems more than it has.
const maxItems, valueItems = 4 * value.MaxItems, 4

// call is one value's visit to the guest.
type call struct {
	*processor
	foreign.Given
	ctx   component.Context
	items int
	// failure, once set, undoes the call.
	failure error
}

type callKey struct{}

// hostFunctions returns what a guest may import. Each takes an address and a length.
func hostFunctions(engine wazero.Runtime) wazero.HostModuleBuilder {
	host := engine.NewHostModuleBuilder("bodyline")
	span, length := []api.ValueType{api.ValueTypeI32, api.ValueTypeI32}, []api.ValueType{api.ValueTypeI32}
	export := func(name string, results []api.ValueType, use func(c *call, buffer []byte) int) {
		host.NewFunctionBuilder().WithGoModuleFunction(api.GoModuleFunc(func(ctx context.Context, guest api.Module, stack []uint64) {
			buffer, inside := guest.Memory().Read(uint32(stack[0]), uint32(stack[1]))
			if !inside {
				panic(fmt.Errorf("%s was given an address outside the module's memory", name))
			}
			stack[0] = uint64(use(callOf(ctx), buffer))
		}), span, results).Export(name)
	}
	export("value", length, func(c *call, buffer []byte) int { copy(buffer, c.Value); return len(c.Value) })
	export("load", length, func(c *call, buffer []byte) int { copy(buffer, c.Saved); return len(c.Saved) })
	export("emit", nil, (*call).emit)
	export("store", nil, (*call).store)
	export("fail", nil, func(c *call, cause []byte) int {
		c.failure = errors.New(strings.ToValidUTF8(string(cause[:min(len(cause), 1024)]), "?"))
		return 0
	})
	host.NewFunctionBuilder().WithFunc(func(ctx context.Context) int64 { return callOf(ctx).ctx.Now().UnixNano() }).Export("now")
	return host
}

func callOf(ctx context.Context) *call {
	c, ok := ctx.Value(callKey{}).(*call)
	if !ok {
		panic(errors.New("the functions of bodyline work only inside process"))
	}
	return c
}

func (c *call) emit(text []byte) int {
	if v, ok := c.parse("emit", c.Out, text); ok {
		c.ctx.Emit(0, v)
	}
	return 0
}

func (c *call) store(text []byte) int {
	if c.State == nil {
		c.failure = errors.New("store: the block has no state attribute")
	} else if len(text) == 0 {
		c.count(component.Value{})
		c.ctx.Delete(c.Key)
		c.Saved = nil
	} else if v, ok := c.parse("store", c.State, text); ok {
		c.ctx.Store(c.Key, v)
		c.Saved = append(c.Saved[:0], text...)
	}
	return 0
}

func (c *call) parse(function string, of *component.Type, text []byte) (v component.Value, ok bool) {
	if c.failure != nil {
		return v, false
	}
	err := fmt.Errorf("the text is longer than %d MiB", maxJSONBytes>>20)
	if len(text) <= maxJSONBytes {
		if c.failure = c.Reserve(c.ctx, text); c.failure != nil {
			panic(c.failure)
		}
		v, err = of.ParseJSON(text)
	}
	if err != nil {
		c.failure = fmt.Errorf("%s: %w", function, err)
	}
	c.count(v)
	return v, err == nil
}

// count stops a guest that has made too much.
func (c *call) count(v component.Value) {
	if c.items += valueItems + v.CountItems(); c.items > maxItems {
		c.failure = errors.New("the module emitted and stored more than a million values, or 4 million items, for one value")
		panic(c.failure)
	}
}

package wasm

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"weak"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"
	"github.com/tetratelabs/wazero/imports/wasi_snapshot_preview1"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/wrapped"
)

const pagesPerMiB = 16

// module is compiled code. Compiling can take seconds, so components share it while any lives.
type module struct {
	runtime  wazero.Runtime
	compiled wazero.CompiledModule
	// memories has those of calls that have ended.
	memories *sync.Pool
}

type moduleKey struct {
	hash [sha256.Size]byte
	mib  uint32
}

var modules sync.Map // moduleKey to weak.Pointer[module]

// load takes code that has been weighed.
func load(code []byte, key moduleKey) (*module, error) {
	if known, ok := modules.Load(key); ok {
		if m := known.(weak.Pointer[module]).Value(); m != nil {
			return m, nil
		}
	}
	ctx := context.Background()
	// Without CloseOnContextDone a guest that spins cannot be stopped, and stalls the collector.
	engine := wazero.NewRuntimeWithConfig(ctx, wazero.NewRuntimeConfig().WithCustomSections(true).WithCloseOnContextDone(true).WithMemoryLimitPages(key.mib*pagesPerMiB))
	m := &module{runtime: engine, memories: &sync.Pool{New: func() any { return new(memory) }}}
	shared := weak.Make(m)
	runtime.AddCleanup(m, func(engine wazero.Runtime) {
		modules.CompareAndDelete(key, shared)
		_ = engine.Close(ctx) // it holds only memory
	}, engine)
	if err := m.compile(ctx, code); err != nil {
		return nil, err
	}
	modules.Store(key, shared)
	return m, nil
}

func (m *module) compile(ctx context.Context, code []byte) (err error) {
	if code, err = bound(code); err != nil {
		return err
	}
	if m.compiled, err = m.runtime.CompileModule(ctx, code); err != nil {
		return fmt.Errorf("%w: %w", errNotAModule, err)
	}
	// Compilers expect WASI. This one has no files, network or environment, and a made-up clock.
	wasi, err := wasi_snapshot_preview1.NewBuilder(m.runtime).Compile(ctx)
	if err != nil {
		return err
	}
	own, err := hostFunctions(m.runtime).Compile(ctx)
	if err != nil {
		return err
	}
	offered := map[string]map[string]api.FunctionDefinition{}
	for _, host := range []wazero.CompiledModule{wasi, own} {
		offered[host.Name()] = host.ExportedFunctions()
		if _, err := m.runtime.InstantiateModule(ctx, host, wazero.NewModuleConfig()); err != nil {
			return err
		}
	}
	return m.fits(offered)
}

// isGoCommand reports whether Go built the module as a program, whose runtime only its main function can start.
func (m *module) isGoCommand() bool {
	byGo := slices.ContainsFunc(m.compiled.CustomSections(), func(s api.CustomSection) bool { return s.Name() == "go:buildid" })
	return byGo && m.compiled.ExportedFunctions()["_initialize"] == nil
}

// fits checks the module's imports and exports, without running any of it.
func (m *module) fits(offered map[string]map[string]api.FunctionDefinition) error {
	for _, wanted := range m.compiled.ImportedFunctions() {
		from, name, _ := wanted.Import()
		have := offered[from][name]
		if have == nil || !slices.Equal(have.ParamTypes(), wanted.ParamTypes()) || !slices.Equal(have.ResultTypes(), wanted.ResultTypes()) {
			return fmt.Errorf("the module imports %s.%s, which does not exist with that signature", from, name)
		}
	}
	if process := m.compiled.ExportedFunctions()["process"]; process == nil || len(process.ParamTypes()) > 0 {
		return errors.New("the module must export a function named process, without parameters")
	}
	if m.compiled.ExportedMemories()["memory"] == nil {
		return errors.New("the module must export its memory, as memory")
	}
	return nil
}

func (m *module) start(ctx context.Context, random *noise, room *memory) (api.Module, error) {
	return m.runtime.InstantiateModule(experimental.WithMemoryAllocator(ctx, room), m.compiled, wazero.NewModuleConfig().WithName("").WithStartFunctions("_initialize").WithRandSource(random))
}

// noise gives a guest its random bytes. It stops one whose time is up, since one request can take seconds.
type noise struct {
	limit  context.Context
	source io.Reader
}

// randomSource returns the system's, unless the call is part of a test, which must give the same on every run.
// A call that is made again may well get other bytes, since nothing of the first was saved, or has left the Body.
func randomSource(ctx component.Context) io.Reader {
	if test, seeded := wrapped.As[interface{ Random() io.Reader }](ctx); seeded {
		return test.Random()
	}
	return rand.Reader
}

func (n *noise) Read(to []byte) (int, error) {
	const pieceBytes = 64 << 10
	if err := n.limit.Err(); err != nil {
		panic(err)
	}
	return n.source.Read(to[:min(len(to), pieceBytes)])
}

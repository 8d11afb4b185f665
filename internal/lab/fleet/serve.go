package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/host/node"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/workload"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
)

// heapProfileVariable names a file for a heap profile, which is written at each census.
const heapProfileVariable = "BODYLAB_HEAP_PROFILE"

// Serve is one process of a fleet: the product's host, until ctx ends. When it is serving, and
// then at each SIGUSR2, it writes a line with the bytes of heap and stack that it has in use.
// At each SIGUSR1 it applies its conditions, and then leaves a copy to show that they are in force.
func Serve(ctx context.Context, dir, listen string, consents bool, census io.Writer) error {
	registry, err := harmlessKinds()
	if err != nil {
		return err
	}
	node.OwnProcess()
	if os.Getenv(heapProfileVariable) != "" {
		host.SampleHeap()
	}
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.SIGUSR2)
	changed := make(chan os.Signal, 1)
	signal.Notify(changed, syscall.SIGUSR1)
	conditions, err := readConditions(dir)
	if err != nil {
		return err
	}
	n, err := node.Start(host.Options{Conditions: &conditions, Dir: dir, Listen: listen, Registry: registry, Logger: slog.New(slog.NewTextHandler(os.Stderr, nil))})
	if err != nil {
		return err
	}
	if consents {
		go consent(ctx, n.Host)
	}
	for err = writeCensus(census); err == nil; {
		select {
		case <-asked:
			err = writeCensus(census)
		case <-changed:
			err = applyConditions(n.Host, dir)
		case <-ctx.Done():
			return n.Close()
		}
	}
	return errors.Join(err, n.Close())
}

func applyConditions(h *host.Host, dir string) error {
	conditions, err := readConditions(dir)
	if err == nil {
		err = h.SetConditions(conditions)
	}
	if err != nil {
		return err
	}
	return lab.WriteConditions(inForce(dir), conditions)
}

// consent plays an operator who lets every Body use the host as a stand-in, as only its first Body may by default.
func consent(ctx context.Context, h *host.Host) {
	for tick := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		for _, b := range h.Bodies() {
			if a := b.Allowance(); a != nil && a.Guest && !a.Offers(view.Storage) {
				// A failure is tried again at the next tick.
				_ = b.Resources().Allow(func(a *allow.Allowance) error { a.Guest = false; return nil })
				b.Review()
			}
		}
	}
}

// harmlessKinds leaves out all that touch the machine, since a fleet's keys are easily worked out.
func harmlessKinds() (*component.Registry, error) {
	builtin, registry := kinds.Builtin(), new(component.Registry)
	for _, name := range []workload.Kind{workload.Input, workload.Map, workload.Filter, workload.Fold, workload.Merge, workload.Output} {
		kind, _ := builtin.Lookup(string(name))
		if err := registry.Add(kind); err != nil {
			return nil, err
		}
	}
	return registry, nil
}

func writeCensus(w io.Writer) error {
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	if path := os.Getenv(heapProfileVariable); path != "" {
		file, err := os.Create(path)
		if err != nil {
			return err
		}
		if err := errors.Join(pprof.WriteHeapProfile(file), file.Close()); err != nil {
			return err
		}
	}
	return json.NewEncoder(w).Encode(memory.HeapAlloc + memory.StackInuse)
}

package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/mqttmodel"
	"github.com/hearthnet/bodyline/internal/lab/workload"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

func (w *world) drawHabits() {
	t := &w.timeline
	w.habits = habits{
		latency:     pick(t, ms/10, ms, ms, 5*ms),
		batching:    pick(t, 0, ms/10, 2*ms),
		pace:        pick(t, 150*ms, 300*ms, 300*ms),
		doubleSends: pick(t, 5, 50),
		withDevices: w.oneIn(3),
		patient:     w.oneIn(8),
		// Zero is the product's own size. The others make a short run trim, copy, evict and block.
		tuning: body.Tuning{
			Senders:         1,
			CheckpointBytes: pick(t, 0, 2<<10, 8<<10, 32<<10),
			KeptLogBytes:    pick(t, 0, 1, 1, 8<<10),
			ChunkBytes:      pick(t, 0, 512, 4<<10),
			CacheBytes:      pick(t, 0, 1, 1<<10),
			WindowBytes:     pick(t, 0, 256, 4<<10),
			UnsavedBytes:    pick(t, 0, 0, 2<<10),
		},
	}
	w.drawHarshness()
	w.prepareForRemote()
	w.trace("the run", w.result.Story, w.habits)
}

func (w *world) drawProgram(withStorage bool) {
	if strings.HasPrefix(w.result.Story, bulkStory) {
		w.drawBulkProgram()
	} else {
		w.drawWorkload()
	}
	for i := range w.workload.Components {
		c := &w.workload.Components[i]
		c.Needs = filter(c.Needs, func(need string) bool { return withStorage || need != view.Storage })
	}
	if w.onDisplays {
		w.showOnDisplays()
	}
	w.kinds = kinds.Builtin()
	w.must(w.kinds.Add(append(w.deviceKinds(), w.dawdlerKind())...))
	w.first = w.compile(0)
}

func (w *world) drawWorkload() {
	form := pick(&w.timeline, workload.Reference, workload.Wide, workload.FanOut, workload.FanIn, workload.Merges, workload.Mixed, workload.Custom)
	if w.oneIn(50) && !w.light && w.slowestUplink != 2*mbit || w.largeState {
		form, w.largeState = workload.LargeState, true
	}
	var err error
	w.workload, err = workload.Generate(form, w.random.Uint64(), 4+w.random.IntN(7))
	w.must(err)
	load := drawBulkLoad(w.workload.Seed)
	if slices.Contains(flapStories, w.result.Story) {
		load = bulkLoad{piece: 8}
	}
	if w.heavy {
		load = bulkLoad{piece: pick(&w.timeline, 8, 16, 32, 64), every: 8}
	}
	if load.piece > 0 && !w.light && form != workload.LargeState {
		w.tuning.PieceBytes, w.workload = load.piece, w.workload.Enlarged(load.every, 8*load.piece)
	}
	w.trace("the load", form, "in pieces of", w.tuning.PieceBytes)
}

// bulkLoad has pieces of a size, and a value of eight pieces among every so many, if that is not 0.
type bulkLoad struct {
	piece int
	every uint64
}

// drawBulkLoad gives half of the runs a light load, and a quarter a heavy one. With the smallest
// pieces, ordinary values are blobs.
func drawBulkLoad(seed uint64) bulkLoad {
	heavy := [...]bulkLoad{{256, 8}, {1024, 8}, {256, 8}, {1024, 8}, {8, 0}, {16, 0}, {32, 0}, {64, 0}}
	return [...]bulkLoad{{}, heavy[seed/4%uint64(len(heavy))], {256, 32}, {1024, 32}}[seed%4]
}

func (w *world) compile(revision int) *shape.Program {
	if revision == 0 && w.first != nil {
		return w.first
	}
	dialect := program.Dialect{Language: w.language(), AsWritten: true}
	source := w.workload.In(dialect.Language).Source()
	if revision > 0 {
		source = w.workload.In(dialect.Language).Revised(revision)
	}
	if w.withDevices {
		source += devicesSource
	}
	if revision > 0 {
		source += w.remarks
	}
	if revision > 0 && w.usesBroker {
		source += mqttmodel.Source
		if !w.withoutRovers {
			source += mqttmodel.RoverSource + mqttmodel.AuditorSource
		}
	}
	compiled, err := dialect.Compile("sim.hcl", []byte(source), w.kinds, nil)
	w.must(err)
	return compiled
}

// opening is the program with which a story begins.
func (w *world) opening() *shape.Program { return cmp.Or(w.withBroker, w.first) }

func (w *world) load(p *shape.Program) []component.Instance {
	text := fmt.Sprint(p.Language, p.Source)
	if w.built[text] == nil {
		w.built[text] = program.Load(p, w.kinds)
	}
	return w.built[text]
}

// instance returns a component that every revision has.
func (w *world) instance(name string) component.Instance {
	for c := range w.first.Components {
		if w.first.Components[c].Name == name {
			return w.load(w.first)[c]
		}
	}
	panic("sim: the program has no component " + name)
}

// language is the newest that the Body's version allows. So a deploy after an upgrade changes it, as an owner's does.
func (w *world) language() version.Number {
	switch {
	case w.newest != nil:
		return w.newest.Version
	case w.foundedOld:
		return thisRelease
	}
	return nextRelease
}

// extend adds blocks to a program, in its own language.
func (w *world) extend(p *shape.Program, blocks string) (*shape.Program, error) {
	return program.Dialect{Language: p.Language, AsWritten: true}.Compile("sim.hcl", []byte(p.Source+blocks), w.kinds, nil)
}

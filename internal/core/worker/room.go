package worker

import (
	"fmt"
	"maps"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// cramp lists the components of one program that have a call which does not fit in so many bytes. It outlasts
// each runner, so that the next plan places them elsewhere.
type cramp struct {
	program ident.Hash
	bytes   int64
	reasons map[string]string
}

// Unable gives the reason for each component, by name, that has proved to need more memory than the host allows.
func (w *Worker) Unable() map[string]string {
	reasons := map[string]string{}
	maps.Copy(reasons, w.cramp.reasons)
	for name, o := range w.timers.ousted {
		reasons[name] = o.reason
	}
	return reasons
}

// ReviewRoom follows a Round, and reports whether Unable has changed. Another program, or more memory, gets a new try.
func (w *Worker) ReviewRoom() (changed bool) {
	changed = w.reviewTimers()
	c, program, room := &w.cramp, w.member.Program(), w.member.Condition.CallBytes
	if len(c.reasons) > 0 && (program == nil || program.Hash != c.program || room == 0 || room > c.bytes) {
		c.reasons, changed = nil, true
	}
	if w.runner == nil || program == nil || program.Hash != w.plan.Program {
		return changed
	}
	for _, component := range w.runner.Cramped() {
		if name := program.Components[component].Name; c.reasons[name] == "" {
			if c.reasons == nil {
				*c = cramp{program.Hash, room, map[string]string{}}
			}
			c.reasons[name], changed = fmt.Sprintf("one of its values needs more than the %d MiB that this host allows the Body (`bodyline allow memory`)", room>>20), true
		}
	}
	return changed
}

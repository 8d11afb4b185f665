package program

import (
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/resident"
)

// onlyGuards reports whether a worker's state stays as it is, but for the list of its secrets.
func (e editor) onlyGuards() bool {
	if resident.Of(e.running) == nil || e.running.State == nil || e.before.Kind != e.after.Kind || !e.onlyRetypes() {
		return false
	}
	return resident.Unguarded(e.running.State).Equal(resident.Unguarded(e.built().instance.State))
}

// disclosures asks before a worker loses its secrets and keeps its state, since reports hide that only while it has some.
// A Body that cannot ask refuses it.
func (e editor) disclosures(state shape.StateEdit) []shape.Leftover {
	before := resident.Of(e.running)
	kept := e.before.State == e.after.State && !state.Dropped || state.Converted
	if before == nil || !before.HasSecrets() || e.running.State == nil || !kept || e.before.Config == e.after.Config {
		return nil
	}
	if after := resident.Of(&e.built().instance); after == nil || after.HasSecrets() {
		return nil
	}
	const risk = "the secrecy of its state, which reports will show, with any secret that it has stored"
	if e.language < gapsSince {
		reject(e.built().block.DefRange(), "%s would lose %s; finish the upgrade, and the deploy will ask about that", e.after.Name, risk)
	}
	return []shape.Leftover{{Component: e.before.Name, Risk: risk, Remedy: "keep its secret_env, or give it another name so that it starts afresh"}}
}

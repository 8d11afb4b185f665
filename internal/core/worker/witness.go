package worker

import (
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/runner"
)

// witnessOf returns one for a new runner, if the host is simulated and wants that.
func witnessOf(env local.Env) runner.Witness {
	if host, found := local.Watcher[interface{ Witness() runner.Witness }](env); found {
		return host.Witness()
	}
	return nil
}

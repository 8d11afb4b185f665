package worker

import (
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/runner"
)

// witnessOf returns one for a new runner, if the host is simulated and wants that.
func witnessOf(env local.Env) runner.Witness {
	switch env := env.(type) {
	case interface{ Witness() runner.Witness }:
		return env.Witness()
	case interface{ Unwrap() local.Env }:
		return witnessOf(env.Unwrap())
	}
	return nil
}

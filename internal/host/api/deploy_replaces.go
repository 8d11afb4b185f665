package api

import (
	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
)

// checkReplaces refuses a deploy that was meant for another program than the running one.
// The judge rejects the deploy if that is no longer running either.
func checkReplaces(meant string, running ident.Hash) error {
	version := api.NoProgram
	if !running.IsZero() {
		version = running.Short()
	}
	if meant != "" && meant != version {
		return api.Errorf(body.Rejected, "nothing was deployed, because the running program is %s, and not %.70q", version, meant)
	}
	return nil
}

package api

import (
	"github.com/dustin/go-humanize"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// checkQuotas refuses histories that could take over half of what a holder allows the Body, since they would one day block its inputs.
func checkQuotas(view *view.View, program *shape.Program) error {
	var quotas int64
	for c := range program.Components {
		quotas += program.Components[c].HistoryQuota
	}
	if least := view.LeastShare(); least != nil && quotas > least.DiskShare/2 {
		return api.Errorf(body.Rejected, "the histories may grow to %s, but %s allows the Body only %s (`bodyline allow disk`); give them a quota of at most half that in all",
			humanize.IBytes(uint64(quotas)), least.Name, humanize.IBytes(uint64(least.DiskShare)))
	}
	return nil
}

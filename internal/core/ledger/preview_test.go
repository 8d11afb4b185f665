package ledger_test

import (
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/record"
)

func init() {
	ledger.DeployCheck = func(t *ledger.Speculative, deploy *record.Deploy, offers [][]string) (record.Result, *record.Rejection) {
		return preview.CheckDeploy(t, deploy, preview.Facts{Offers: offers})
	}
}

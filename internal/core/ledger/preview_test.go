package ledger_test

import (
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/preview"
)

func init() { ledger.DeployCheck = preview.CheckDeploy }

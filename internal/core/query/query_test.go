package query

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ledger"
)

func TestAPanicFailsOnlyItsQuestion(t *testing.T) {
	logged := 0
	withoutGraph := &ledger.Ledger{}
	_, err := Question{Traffic: true}.Run(withoutGraph, func(string, ...any) { logged++ })
	if err == nil || !strings.HasPrefix(err.Error(), "panic: ") || logged != 1 {
		t.Errorf("it gave %v, and logged %d times", err, logged)
	}
}

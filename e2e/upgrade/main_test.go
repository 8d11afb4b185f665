package upgrade

import (
	"testing"

	"github.com/hearthnet/bodyline/e2e/harness"
)

func TestMain(m *testing.M) {
	runWithDial()
	harness.Main(m)
}

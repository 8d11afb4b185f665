package disk

import (
	"testing"

	"github.com/hearthnet/bodyline/e2e/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

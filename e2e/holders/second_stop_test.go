package holders

import (
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/reboot-at-night.md
func TestASecondStopInOneNightLeavesAFarewellToo(t *testing.T) {
	testkit.Long(t)
	server, pi, _ := Nightfall(t)
	pi.Host.Stop()
	pi.Run().Await("a majority", LedBy("server", "pi"))
	SendNumbers(t, pi.Dir, 4, 5)
	pi.Host.Stop()
	pi.Reboot().Await("a majority", LedBy("server", "pi"))
	SendNumbers(t, pi.Dir, 6, 6)
	ReceiveSums(t, server.Dir, 1, 6)
}

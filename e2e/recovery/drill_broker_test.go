package recovery

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// journal/bugs/drill-connects-to-broker.md
func TestADrillMakesNoConnectionToAnOutsideBroker(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker, home := testbroker.Start(t), NewDevice(t, "home").Found("storage,network")
	broker.Stop() // so that no connection of the home's is counted
	home.Deploy(fmt.Sprintf(`
		variable "armed" {
		  start    = false
		  announce = { broker = %[1]q }
		}
		mqtt_in "button" {
		  broker = %[1]q
		  topic  = "button"
		  type   = string
		}
		mqtt_out "lamp" {
		  from   = button
		  broker = %[1]q
		  topic  = "lamp/set"
		}`, broker.URL))
	file := filepath.Join(t.TempDir(), "backup")
	home.Do("backup", file)
	home.Host.Stop()
	broker.Restart()

	drill := NewDevice(t, "drill")
	drill.Do("recover", file, "--offer", "storage,network", "--listen", drill.Listen)
	drill.Run().Await("the lamp's host", func(s bodyline.Status) bool { return s.Settled && s.Placement["lamp"] != "" })
	time.Sleep(300 * time.Millisecond)
	if made := broker.Connections(); made != 0 {
		t.Fatalf("a held Body has made %d connections", made)
	}
	drill.Do("release", "--yes")
	Eventually(t, "a connection", func() bool { return broker.Connections() > 0 })
}

package main

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// journal/bugs/drill-connects-to-broker.md
func TestADrillMakesNoConnectionToAnOutsideBroker(t *testing.T) {
	t.Parallel()
	broker, home := testbroker.Start(t), newDevice(t, "home").found("storage,network")
	broker.Stop() // so that no connection of the home's is counted
	home.deploy(fmt.Sprintf(`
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
	home.do("backup", file)
	home.host.stop()
	broker.Restart()

	drill := newDevice(t, "drill")
	drill.do("recover", file, "--offer", "storage,network", "--listen", drill.listen)
	drill.run().await("the lamp's host", func(s bodyline.Status) bool { return s.Settled && s.Placement["lamp"] != "" })
	time.Sleep(300 * time.Millisecond)
	if made := broker.Connections(); made != 0 {
		t.Fatalf("a held Body has made %d connections", made)
	}
	drill.do("release", "--yes")
	eventually(t, "a connection", func() bool { return broker.Connections() > 0 })
}

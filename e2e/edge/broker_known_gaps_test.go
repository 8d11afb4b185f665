package edge

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// See journal/bugs/broker-restart-erases-announcement.md.
func TestAnnouncingNeedsOnlyOneConnection(t *testing.T) {
	t.Parallel()
	addr, reservation, err := lab.ReserveAddr()
	must(t, err)
	defer reservation.Close()
	ip, port, _ := strings.Cut(addr, ":")
	testbroker.Start(t, "listener "+port+" "+ip, "use_username_as_clientid true")
	h := up(t, 1, `input "in" { type = int }`)
	h.replace(`input "in" { type = int }
		output "out" {
			from     = in
			keep     = 1
			announce = { broker = { url = %q, username = "home" } }
		}`, "mqtt://"+addr)
	time.Sleep(5 * time.Second)
	if refused := h.status().Refused; len(refused) > 0 {
		t.Errorf("a part is refused: %v", refused)
	}
}

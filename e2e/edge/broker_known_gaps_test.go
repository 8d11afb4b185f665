package edge

import (
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/known"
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

// See journal/bugs/mqtt-orphan-takes-its-share.md.
func TestAMovedInputLeavesItsGroupThoughItsHostDiedAtTheNewBrokersDoor(t *testing.T) {
	t.Parallel()
	old, next := testbroker.Start(t), testbroker.Start(t)
	if known.Bug(t, "the moved input still takes its turns") {
		return
	}
	var hellos sync.Map
	h := up(t, 1, sharedMeter, "meter", old.Behind(func(hello []byte) ([]byte, bool) {
		hellos.Store(string(hello), nil)
		return nil, true
	}))
	h.awaitMeter(old)
	// A host that dies just after it has looked for its session at the new broker leaves an empty one there.
	for hello := range hellos.Range {
		conn, err := net.Dial("tcp", strings.TrimPrefix(next.URL, "mqtt://"))
		must(t, err)
		_, err = conn.Write([]byte(hello.(string)))
		must(t, err)
		_, err = conn.Read(make([]byte, 64))
		must(t, err)
		must(t, conn.Close())
	}
	h.replace(sharedMeter, "meter", next.URL)
	time.Sleep(5 * time.Second)
	if !getsEverything(old, old.Subscribe("$share/home/meter")) {
		t.Error("the moved input still takes its turns")
	}
}

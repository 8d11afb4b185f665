package mqtt_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

func TestABrokerIsReachedByWebSocketAndByItsOwnCertificate(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	own, folder := rig.Certify(t, nil, "shed"), t.TempDir()
	pair := filepath.Join(folder, "pair.pem")
	must(t, os.WriteFile(pair, append(own.Public, own.Private...), 0o600))
	secure, pin := fmt.Sprintf("certfile %s\nkeyfile %[1]s\n", pair), fmt.Sprintf(", pin = %q", own.Pin)
	for _, c := range []struct{ url, listener, trust string }{
		{"ws://%s/mqtt", "protocol websockets", ""},
		{"wss://%s/mqtt", secure + "protocol websockets", pin},
		{"mqtts://%s", secure, pin},
	} {
		t.Run(c.url[:3], func(t *testing.T) {
			addr, reservation, err := lab.ReserveAddr()
			must(t, err)
			defer reservation.Close()
			testbroker.Start(t, fmt.Sprintf("listener %d 127.0.0.1\nsocket_domain ipv4", netip.MustParseAddrPort(addr).Port()), c.listener)
			broker := fmt.Sprintf("{ url = %q%s }", fmt.Sprintf(c.url, addr), c.trust)
			out := rig.New(t, `mqtt_out "it" { ; from = in ; broker = %s ; topic = "shed" ; retain = true ; }`, broker)
			out.Eventually("the broker listens", func() bool { return out.Probe() == nil })
			large := strings.Repeat("x", 40_000)
			must(t, out.Act(large))
			in := rig.New(t, `mqtt_in "it" { ; broker = %s ; topic = "shed" ; emit = length(value) ; }`, broker)
			run := in.Start()
			run.SaveUntil("40000")
			must(t, out.Act("open"))
			run.SaveUntil("4")
			rig.Equal(t, in.Emitted, "40000", "4")
		})
	}
}

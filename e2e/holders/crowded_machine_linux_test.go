package holders

import (
	"fmt"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// Kubernetes keeps the addresses of its services on one device, which is usually down.
func TestAnInviteHasTheRealAddressOfAMachineWithManyOthers(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for _, state := range []string{"down", "up"} {
		lan := NewLAN(t)
		server, pi := lan.Plug("server", "198.51.100.1"), lan.Plug("pi", "198.51.100.2")
		server.Ip(t, "link add kube-ipvs0 type bridge", "link set kube-ipvs0 "+state)
		for n := range 10 {
			server.Ip(t, fmt.Sprintf("address add 192.0.2.%d/32 dev kube-ipvs0", n+1))
		}
		pi.Join(server.Found("storage"), "storage").AwaitUp("server", "pi")
	}
}

package recovery

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/host/mdns"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestADrillLeavesTheAddressAndTheNameOfAHomeThatIsOff(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := NewThreeHosts(t, ServingMQTT)
	server, phone, file := h.Hosts[0], h.Plug("phone", "192.0.2.103"), filepath.Join(t.TempDir(), "backup")
	server.Do("set", "address", OneNetwork)
	h.AwaitOwner()
	name := server.Await("the name", func(s bodyline.Status) bool { return s.Address != nil }).Address.Name
	server.Do("backup", file)
	for _, m := range h.Hosts {
		m.Host.Stop()
		m.Ip(t, "link set eth0 down")
	}

	laptop := h.Plug("laptop", "192.0.2.104")
	laptop.Do("recover", file, "--keep-devices", "--listen", "192.0.2.104:7447")
	laptop.Run(ServingMQTT(laptop)...).Await("the drill", Settled)
	answered := func() (valid bool) {
		Must(t, phone.Inside(func() error {
			found, _ := mdns.Lookup(t.Context(), name)
			valid = found.IsValid()
			return nil
		}))
		return valid
	}
	time.Sleep(3 * time.Second)
	named := answered()
	laptop.Host.Stop() // Only then may its log be read.
	if took := strings.Contains(laptop.Host.Stderr.String(), "taking the Body's address"); took || named {
		t.Fatalf("the drill has answered for the name, or taken the address (%v)", took)
	}
	laptop.Run(ServingMQTT(laptop)...).Await("the drill again", Settled)
	laptop.Do("release", "--yes")
	Eventually(t, "the address and the name after the release", func() bool { return laptop.Has(OneAddress) && answered() })
}

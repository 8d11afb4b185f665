package main

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/host/mdns"
)

func TestADrillLeavesTheAddressAndTheNameOfAHomeThatIsOff(t *testing.T) {
	t.Parallel()
	h := newThreeHosts(t, servingMQTT)
	server, phone, file := h.hosts[0], h.plug("phone", "192.0.2.103"), filepath.Join(t.TempDir(), "backup")
	server.do("set", "address", oneNetwork)
	h.awaitOwner()
	name := server.await("the name", func(s bodyline.Status) bool { return s.Address != nil }).Address.Name
	server.do("backup", file)
	for _, m := range h.hosts {
		m.host.stop()
		m.ip(t, "link set eth0 down")
	}

	laptop := h.plug("laptop", "192.0.2.104")
	laptop.do("recover", file, "--keep-devices", "--listen", "192.0.2.104:7447")
	laptop.run(servingMQTT(laptop)...).await("the drill", settled)
	answered := func() (valid bool) {
		must(t, phone.inside(func() error {
			found, _ := mdns.Lookup(t.Context(), name)
			valid = found.IsValid()
			return nil
		}))
		return valid
	}
	time.Sleep(3 * time.Second)
	named := answered()
	laptop.host.stop() // Only then may its log be read.
	if took := strings.Contains(laptop.host.stderr.String(), "taking the Body's address"); took || named {
		t.Fatalf("the drill has answered for the name, or taken the address (%v)", took)
	}
	laptop.run(servingMQTT(laptop)...).await("the drill again", settled)
	laptop.do("release", "--yes")
	eventually(t, "the address and the name after the release", func() bool { return laptop.has(oneAddress) && answered() })
}

package host

import (
	"net/netip"
	"testing"
)

func TestAPeerAtThisHostsOwnAddressAndPortIsElsewhere(t *testing.T) {
	own := []netip.Addr{netip.MustParseAddr("192.0.2.1")}
	for addr, want := range map[string]bool{
		"192.0.2.2:7448": true, "192.0.2.1:7447": true, "127.0.0.1:7447": true, "192.0.2.1:7448": false, "127.0.0.1:7448": false,
		"pi.lan:7448": true, "localhost:7448": false,
	} {
		if distant(addr, own, 7447) != want {
			t.Errorf("%s is taken to be on another machine: %v", addr, !want)
		}
	}
}

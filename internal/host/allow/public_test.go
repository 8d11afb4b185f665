package allow

import (
	"net/netip"
	"testing"
)

// The home has 2001:db8:1::/56, and its cameras are on the next subnet.
func TestPublicLeavesOutTheHomesOtherSubnets(t *testing.T) {
	near, camera := Near{netip.MustParsePrefix("2001:db8:1:1::5/64")}, netip.MustParseAddrPort("[2001:db8:1:2::9]:80")
	a := Allowance{Network: []string{Public}}
	if a.Reaches(camera.Addr().String(), camera, near) {
		t.Errorf("%s counts as public", camera)
	}
	if neighbour := netip.MustParseAddrPort("[2001:db8:1:100::9]:7000"); !a.Dials("", neighbour, near) {
		t.Errorf("a member at %s is out of reach", neighbour)
	}
}
